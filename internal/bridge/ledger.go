package bridge

import (
	"context"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// RefundAccount takes the number of a deposit that its own account cannot.
var RefundAccount = block.RefundAccount

const (
	historyPage     = 1000
	receiptsAtOnce  = 16
	receiptsPerStep = 1024
)

// A Ledger proves facts about a Halyard network.
type Ledger struct {
	*client.Client
	config client.Config
}

// NewLedger prepares to read a network.
func NewLedger(config client.Config) (*Ledger, error) {
	if config.Verifier == nil {
		config.Verifier = client.NewVerifier(config.Genesis)
	}
	c, err := client.New(config)
	return &Ledger{c, config}, err
}

// A regime is what the ledger's next block will ask of a deposit.
type regime struct {
	terms    *genesis.Genesis // Nothing is asked about margins, so its markets may have old ones.
	protocol genesis.Protocol
	epoch    unit.Time // 0 if deposits cannot name one
}

// presentRegime is proved.
func (l *Ledger) presentRegime(ctx context.Context) (regime, error) {
	charters, epoch, asOf, err := l.ChartersAndEpoch(ctx)
	if err != nil {
		return regime{}, err
	}
	terms := charters.TermsAt(asOf.Height + 1)
	if terms.Custodians.Threshold == envelope.MaxAttestations { // That leaves no room for the epoch's mark.
		epoch = 0
	}
	return regime{terms, charters.ProtocolAt(asOf.Height + 1), epoch}, nil
}

// through is a Ledger that asks another validator first, for when one may be hiding something.
func (l *Ledger) through(validator int) (*Ledger, error) {
	config := l.config
	first := validator % len(config.Endpoints)
	config.Endpoints = slices.Concat(config.Endpoints[first:], config.Endpoints[:first])
	return NewLedger(config)
}

// A Credit is the proved fact that a block credited a deposit's number.
type Credit struct {
	Number  uint64
	Account unit.Address
	Amount  unit.Micros
	Height  unit.Height // 0 if only the ledger's list of refunds has proved it
}

// IsOf reports whether c gave a deposit's amount to its account, or to the refund account.
func (c Credit) IsOf(d contract.Deposit) bool {
	return c.Amount == d.Amount && (c.Account == d.Account || c.Account == RefundAccount)
}

// Credits looks through some pages of an account's history, newest first, for deposits that are still wanted.
// History is a validator's word, and only says where to look: found hears of every deposit in those blocks.
func (l *Ledger) Credits(ctx context.Context, account unit.Address, pages int, wanted func(uint64) bool, found func(Credit)) error {
	r := &halyardv1.Range{Limit: historyPage}
	read := map[unit.Height]bool{}
	for range pages {
		page, err := l.TransferHistory(ctx, account, r)
		if err != nil {
			return err
		}
		for _, x := range page.Transfers {
			height := unit.Height(x.Height)
			if x.Kind != "deposit" || read[height] || !wanted(x.Number) {
				continue
			}
			read[height] = true
			if err := l.creditsAt(ctx, height, found); err != nil && refusal.CodeOf(err) != refusal.NotKept {
				return err
			}
		}
		if r.After = page.GetCoverage().GetNext(); len(r.After) == 0 {
			break
		}
	}
	return nil
}

// creditsSoFar is Credits for a whole history, once that has reached the newest block. So it has any credit that has been heard of.
func (l *Ledger) creditsSoFar(ctx context.Context, account unit.Address, wanted func(uint64) bool, found func(Credit)) error {
	head, err := l.Head(ctx)
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(ledgerPatience); ; {
		page, err := l.TransferHistory(ctx, account, &halyardv1.Range{Limit: 1})
		if err != nil {
			return err
		}
		if unit.Height(page.GetCoverage().GetHeight()) >= head.Height {
			return l.Credits(ctx, account, math.MaxInt, wanted, found)
		}
		if time.Now().After(deadline) || !sleep(ctx, indexPause) {
			return fmt.Errorf("the validator's history has not reached block %d", head.Height)
		}
	}
}

func (l *Ledger) creditsAt(ctx context.Context, height unit.Height, found func(Credit)) error {
	actions, err := l.AccountActions(ctx, height)
	for _, done := range actions {
		if d := done.Action.Account; done.Action.Kind == envelope.Deposit {
			found(Credit{d.Number, d.Address, d.Amount, height})
		}
	}
	return err
}

// Withdrawals proves those after a number, in order, until there are no more or it has a step's worth.
// It returns what it has proved even with an error.
func (l *Ledger) Withdrawals(ctx context.Context, after uint64) ([]client.Withdrawal, error) {
	numbers := make([]uint64, receiptsPerStep)
	for i := range numbers {
		numbers[i] = after + uint64(i) + 1
	}
	var proved []client.Withdrawal
	_, err := proveInOrder(ctx, l.Withdrawal, numbers, func(w client.Withdrawal) { proved = append(proved, w) })
	return proved, err
}

// A prover fetches and checks the receipt of a withdrawal.
type prover func(ctx context.Context, number uint64) (client.Withdrawal, error)

// proveInOrder hands over withdrawals as it proves them, up to the first that is not kept. It returns that one's number, or 0.
func proveInOrder(ctx context.Context, prove prover, numbers []uint64, found func(client.Withdrawal)) (missing uint64, _ error) {
	// Often there is none, so it asks for one first, and for more at once as they turn up.
	for width := 1; len(numbers) > 0; width = min(2*width, receiptsAtOnce, len(numbers)) {
		list, failures := make([]client.Withdrawal, width), make([]error, width)
		var calls sync.WaitGroup
		for i, number := range numbers[:width] {
			calls.Go(func() { list[i], failures[i] = prove(ctx, number) })
		}
		calls.Wait()
		for i, err := range failures {
			if refusal.CodeOf(err) == refusal.NotKept {
				return numbers[i], nil
			} else if err != nil {
				return 0, err
			}
			found(list[i])
		}
		numbers = numbers[width:]
	}
	return 0, nil
}

// Payee is the address that a withdrawal's destination names, or zero. The contract returns a payment to zero.
func Payee(destination string) unit.Address {
	address, err := unit.ParseAddress(strings.TrimSpace(destination))
	if err != nil {
		return unit.Address{}
	}
	return address
}

func inBatch(w client.Withdrawal) contract.Withdrawal {
	return contract.Withdrawal{Account: w.Account, To: Payee(w.Destination), Amount: w.Amount}
}

// Pays reports whether a payment is that of a withdrawal, and does not only share its number.
func Pays(p contract.Payment, w client.Withdrawal) bool { return p.Withdrawal() == inBatch(w) }
