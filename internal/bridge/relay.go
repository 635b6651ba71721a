package bridge

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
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
		return max(waited, time.Since(p.firstProved(b))) >= p.BatchEvery.Duration // since anyone's batch sets PostedAt
	}
	return len(b.Refunds) > 0 && waited >= idleBatches*p.BatchEvery.Duration
}

// firstProved is when this custodian proved a batch's first withdrawal or first refund, whichever was earlier.
func (p *program) firstProved(b *contract.Batch) time.Time {
	first := time.Now()
	if w, ok := p.receipts.get(b.LastWithdrawal + 1); ok {
		first = w.provedAt
	}
	if i := slices.Index(b.Refunds, true); i >= 0 {
		if d, ok := p.deposits.get(b.LastSettled + uint64(i) + 1); ok && d.provedAt.Before(first) {
			first = d.provedAt
		}
	}
	return first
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

// transact sends a call, and waits a while for it. The next call replaces a batch or a claim that is still waiting, and only a lock replaces a lock.
func (p *program) transact(ctx context.Context, kind string, call evm.Call) error {
	if !call.Urgent {
		if p.alarmed.Load() {
			return errors.New("nothing is relayed while the contract holds a payment that the ledger does not bear out")
		}
		call.SpareGas = lockReserve
	}
	sent, err := p.sender.Submit(ctx, call)
	if err != nil {
		return err
	}
	p.metrics.transactions.WithLabelValues(kind).Inc()
	ctx, cancel := context.WithTimeout(ctx, lateTurns*p.Turn.Duration)
	defer cancel()
	_, err = sent.Await(ctx)
	return err
}
