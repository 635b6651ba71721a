package bridge

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// These keep a transaction, with its margin, under Ethereum's limit of 2^24 gas.
const (
	paymentsPerBatch, refundsPerBatch, depositsPerBatch = 160, 16, 512
	paymentsPerClaim                                    = 128
)

// idleBatches is how many times BatchEvery passes before a batch that pays nothing is worth its gas.
// Such a batch only spares a program that restarts from proving old deposits again.
const idleBatches = 60

// lockReserve is the gas for which nothing but a lock may use the hot key's ether: that of a lock at fifty times the going fee.
// Traders decide how much is relayed, and a thief among them must not be able to disarm the guard first.
const lockReserve = 50 * 200_000

// relay posts a batch and claims what is due, in this custodian's turn.
func (p *program) relay(ctx context.Context) error {
	s := p.chain.Load()
	if s == nil || s.latest.Locked || !p.hasTurn(s.committee.Seat(contract.Signer.HotKey, p.HotKey.Address()), len(s.committee.Signers)) {
		return nil
	}
	return errors.Join(p.post(ctx, s.committee), p.claim(ctx, s))
}

func (p *program) post(ctx context.Context, committee contract.Committee) error {
	v, err := p.EVM.View(ctx, evm.Latest)
	if err != nil {
		return err
	}
	b := p.batch(span{v.Era, v.LastWithdrawal, v.LastSettled, paymentsPerBatch, depositsPerBatch})
	if !p.isWorthPosting(b, v) {
		return nil
	}
	quorum := p.gatherSignatures(ctx, committee, b)
	if quorum == nil && len(b.Withdrawals) > 0 && len(b.Refunds) > 0 {
		// Deposits that others cannot prove must not hold up withdrawals.
		b.Refunds = nil
		quorum = p.gatherSignatures(ctx, committee, b)
	}
	if quorum == nil {
		return fmt.Errorf("too few custodians have signed the batch after withdrawal %d and deposit %d", b.LastWithdrawal, b.LastSettled)
	}
	if err := p.transact(ctx, "post", p.EVM.Post(b, quorum)); err != nil {
		return err
	}
	p.Log.Info("posted a batch", "after", b.LastWithdrawal, "withdrawals", len(b.Withdrawals), "deposits", len(b.Refunds))
	return nil
}

func (p *program) isWorthPosting(b *contract.Batch, v *contract.View) bool {
	waited := v.Time().Sub(v.PostedAt)
	switch {
	case len(b.Withdrawals) == paymentsPerBatch || len(b.Refunds) == depositsPerBatch:
		return true
	case len(b.Withdrawals) > 0 || slices.Contains(b.Refunds, true):
		return waited >= p.BatchEvery.Duration
	}
	return len(b.Refunds) > 0 && waited >= idleBatches*p.BatchEvery.Duration
}

// gatherSignatures returns nil unless enough sitting signers sign.
func (p *program) gatherSignatures(ctx context.Context, committee contract.Committee, b *contract.Batch) contract.Quorum {
	quorum, digest := contract.Quorum{}, p.EVM.BatchDigest(b)
	request := span{b.Era, b.LastWithdrawal, b.LastSettled, len(b.Withdrawals), len(b.Refunds)}
	for sig := range askPeers(ctx, p, signPath, request, p.sign) {
		if quorum.Add(committee, contract.Signer.HotKey, digest, sig) && len(quorum) == int(committee.Threshold) {
			return quorum
		}
	}
	return nil
}

// claim tries the due payments without a transaction first, so that those that cannot be paid cost no gas.
func (p *program) claim(ctx context.Context, s *chainState) error {
	var due []uint64
	for _, payment := range s.unpaid {
		if !payment.Due.After(s.latest.Time()) && p.mayClaim(ctx, payment) {
			due = append(due, payment.Number)
		}
	}
	if len(due) == 0 {
		return nil
	}
	v, err := p.EVM.View(ctx, evm.Latest)
	if err != nil || v.Locked {
		return err
	}
	claimable, err := firstClaimable(ctx, v, due, paymentsPerClaim)
	if len(claimable) == 0 {
		return err
	}
	return p.transact(ctx, "claim", p.EVM.Claim(claimable))
}

// firstClaimable tries the payments in groups of a size, and returns what can be claimed of the first that has any.
// A token that calls its recipients lets one of them make a whole claim revert, so such a group is tried in halves.
func firstClaimable(ctx context.Context, v *contract.View, numbers []uint64, size int) (_ []uint64, failure error) {
	for group := range slices.Chunk(numbers, size) {
		claimable, err := v.Claimable(ctx, group)
		if _, isRefused := errors.AsType[*evm.Error](err); err != nil && !isRefused {
			return nil, err
		} else if isRefused && len(group) > 1 {
			claimable, err = firstClaimable(ctx, v, group, (len(group)+1)/2)
		}
		if len(claimable) > 0 {
			return claimable, nil
		}
		failure = cmp.Or(failure, err)
	}
	return nil, failure
}

func (p *program) mayClaim(ctx context.Context, payment contract.Payment) bool {
	if !p.terms.IsRefund(payment.Number) {
		return p.judge(payment) == borneOut
	}
	if payment.To == (unit.Address{}) {
		// The ledger has refused this return once. Another is of use only when the account can take it.
		account, err := p.ledger.Holdings(ctx, payment.Account)
		if err != nil {
			return false
		}
		if equity, err := unit.ParseMicros(account.Equity); err != nil || equity == 0 {
			return false
		}
	}
	_, isHeld := p.deposits.get(payment.Number) // if not, it is older than this run, and its block may be gone
	return !isHeld || p.judge(payment) == borneOut
}

// transact sends a call, and waits a while for it. The next call replaces one that is still waiting.
func (p *program) transact(ctx context.Context, kind string, call evm.Call) error {
	if kind != "lock" {
		if p.alarmed.Load() {
			return errors.New("nothing is relayed while the contract holds a payment that the ledger does not bear out")
		}
		call.SpareGas = lockReserve
	}
	hash, err := p.sender.Submit(ctx, call)
	if err != nil {
		return err
	}
	p.metrics.transactions.WithLabelValues(kind).Inc()
	ctx, cancel := context.WithTimeout(ctx, lateTurns*p.Turn.Duration)
	defer cancel()
	_, err = p.EVM.Node.Await(ctx, hash)
	return err
}
