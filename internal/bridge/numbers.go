package bridge

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ErrNumbersUsed means that the ledger will not credit a contract's next deposit, since it credits each number once.
var ErrNumbersUsed = errors.New("the ledger has already credited the number of the contract's next deposit, so that deposit would be lost. " +
	"Unless the EVM node is far behind, an earlier contract had the same numbers, and the custodians must deploy another")

// CheckNextDeposit fails with ErrNumbersUsed if the validators say that the number after a view's last deposit is taken.
func CheckNextDeposit(ctx context.Context, ledger *Ledger, c contract.Contract, v *contract.View) error {
	for {
		if isTaken, err := ledger.HasCredited(ctx, v.LastDeposit+1); err != nil || !isTaken[v.LastDeposit+1] {
			return err
		}
		since, err := c.View(ctx, evm.Latest)
		if err != nil {
			return err
		}
		if since.LastDeposit <= v.LastDeposit {
			return ErrNumbersUsed
		}
		v = since
	}
}

// ErrNumbersSkipped means that a contract will not pay the ledger's next withdrawal, since it takes each number once.
var ErrNumbersSkipped = errors.New("the ledger has not reached that number, and the contract would never pay its next withdrawals")

// CheckLastWithdrawal proves the withdrawal after which a contract goes on. It fails with ErrNumbersSkipped if the validators have none.
func CheckLastWithdrawal(ctx context.Context, ledger *client.Client, number uint64) error {
	if number == 0 {
		return nil
	}
	_, err := ledger.Withdrawal(ctx, number)
	if refusal.CodeOf(err) == refusal.NotKept {
		return fmt.Errorf("withdrawal %d counts as dealt with, but %w", number, ErrNumbersSkipped)
	}
	return err
}

// numbersPerQuestion is how many numbers HasCredited should be given at once.
const numbersPerQuestion = 32

// HasCredited is the word of a few validators if they agree, and otherwise of most, on each number.
// It needs no history: it offers deposits that nobody has attested, and reads the refusals.
func (l *Ledger) HasCredited(ctx context.Context, numbers ...uint64) (_ map[uint64]bool, err error) {
	if len(numbers) == 0 {
		return nil, nil
	}
	key := config.NewKey()
	nobody := signature.KeyOf(key).Address()
	signer, offers := client.NewSigner(l.config.Genesis.ChainID, key, nobody), make([]*envelope.Envelope, len(numbers))
	for i, number := range numbers {
		if offers[i], err = signer.Sign(client.Deposit(number, nobody, unit.Micros(1))); err != nil {
			return nil, err
		}
	}
	ask := func(endpoint string) ([]bool, error) { return l.offer(ctx, endpoint, offers) }
	answers, err := pollWord(l.config.Endpoints, pollSize, ask, func(answers [][]bool) bool {
		return !slices.ContainsFunc(answers, func(other []bool) bool { return !slices.Equal(other, answers[0]) })
	})
	if err != nil {
		return nil, fmt.Errorf("too few validators say whether deposit %d has been credited: %w", numbers[0], err)
	}
	isCredited := map[uint64]bool{}
	for i, number := range numbers {
		ayes := 0
		for _, areReplayed := range answers {
			if areReplayed[i] {
				ayes++
			}
		}
		isCredited[number] = 2*ayes >= len(answers)
	}
	return isCredited, nil
}

// hasCreditedEach is HasCredited for any count of numbers.
func (l *Ledger) hasCreditedEach(ctx context.Context, numbers []uint64) (map[uint64]bool, error) {
	isCredited := map[uint64]bool{}
	for some := range slices.Chunk(numbers, numbersPerQuestion) {
		answers, err := l.HasCredited(ctx, some...)
		if err != nil {
			return nil, err
		}
		maps.Copy(isCredited, answers)
	}
	return isCredited, nil
}

// offer fails unless the validator's ledger has judged every offer.
func (l *Ledger) offer(ctx context.Context, endpoint string, offers []*envelope.Envelope) (areReplayed []bool, _ error) {
	ctx, cancel := context.WithTimeout(ctx, ledgerPatience/2)
	defer cancel()
	conn, err := client.NewConn(endpoint, l.config.Verifier)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	receipts, err := conn.Submit(ctx, offers...)
	for _, refused := range receipts.Refusals {
		code := refusal.CodeOf(refused)
		if code != refusal.Replayed && code != refusal.BadAmount && code != refusal.BadDeposit {
			return nil, fmt.Errorf("%s answers: %v", endpoint, refused)
		}
		areReplayed = append(areReplayed, code == refusal.Replayed)
	}
	return areReplayed, err
}

// checkNumbers fails until it has seen that the contract's numbers are its own. The other loops go on, so that money can leave it.
func (p *program) checkNumbers(ctx context.Context) error {
	s := p.chain.Load()
	if s == nil || p.hasOwnNumbers {
		return nil
	}
	err := errors.Join(CheckNextDeposit(ctx, p.ledger, p.EVM, s.latest), CheckLastWithdrawal(ctx, p.ledger.Client, s.latest.LastWithdrawal))
	p.hasOwnNumbers = err == nil
	return err
}
