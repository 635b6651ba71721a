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

// These bound a batch and a claim. The chain's estimate of gas may make either smaller: see transactMost.
const (
	paymentsPerBatch, refundsPerBatch, depositsPerBatch = 160, 16, 512
	paymentsPerClaim                                    = 128
)

// idleBatches is how many times BatchEvery passes before a batch that pays nothing is worth its gas.
// Such a batch only spares a program that restarts from proving old deposits again.
const idleBatches = 60

// Nothing but a lock may use the ether that a lock needs at reserveMarkup times the going fee. Traders decide how much is relayed,
// and a thief among them must not be able to disarm the guard first. A lock is counted as leastLockGas at least, since an order
// can move the key to a later seat, which costs more to find.
const reserveMarkup, leastLockGas = 50, 200_000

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
	whole := b
	err = p.transactMost(ctx, "post", sizeOf(whole), func(size int) (evm.Call, error) {
		b = cutTo(whole, size)
		quorum := p.gatherSignatures(ctx, committee, b)
		if quorum == nil && len(b.Withdrawals) > 0 && len(b.Refunds) > 0 {
			// Deposits that others cannot prove must not hold up withdrawals.
			b.Refunds = nil
			quorum = p.gatherSignatures(ctx, committee, b)
		}
		if quorum == nil {
			return evm.Call{}, fmt.Errorf("too few custodians have signed the batch of %d after withdrawal %d and deposit %d", len(b.Withdrawals), b.LastWithdrawal, b.LastSettled)
		}
		return p.EVM.Post(b, quorum), nil
	})
	if err == nil {
		p.Log.Info("posted a batch", "after", b.LastWithdrawal, "withdrawals", len(b.Withdrawals), "deposits", len(b.Refunds))
	}
	return err
}

// depositsPerPayment is how many deposits a batch may settle for each unit of its size. Only a refund costs much gas.
const depositsPerPayment = 3

// sizeOf is the least size to which cutTo leaves a batch whole.
func sizeOf(b *contract.Batch) int {
	return max(len(b.Withdrawals)+countRefunds(b.Refunds), (len(b.Refunds)+depositsPerPayment-1)/depositsPerPayment)
}

func countRefunds(settled []bool) int {
	return len(slices.DeleteFunc(slices.Clone(settled), func(isRefund bool) bool { return !isRefund }))
}

// cutTo is the start of a batch that has at most size payments. Withdrawals leave refunds the share that they have in a full batch.
func cutTo(whole *contract.Batch, size int) *contract.Batch {
	b := *whole
	b.Refunds = b.Refunds[:min(len(b.Refunds), size*depositsPerPayment)]
	kept := min(countRefunds(b.Refunds), size*refundsPerBatch/(paymentsPerBatch+refundsPerBatch))
	b.Withdrawals = b.Withdrawals[:min(len(b.Withdrawals), size-kept)]
	room := size - len(b.Withdrawals)
	for i, isRefund := range b.Refunds {
		if isRefund {
			if room--; room < 0 {
				b.Refunds = b.Refunds[:i]
				break
			}
		}
	}
	return &b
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

// transactMost sends the call of some size, or else that of the largest smaller size that the chain takes and the key can afford.
func (p *program) transactMost(ctx context.Context, kind string, size int, callOf func(size int) (evm.Call, error)) error {
	reserve, err := p.reserveGas(ctx)
	if err != nil {
		return err
	}
	var tooLarge error
	for {
		call, err := callOf(size)
		if err != nil {
			return errors.Join(err, tooLarge)
		}
		if p.alarmed.Load() {
			return errors.New("nothing is relayed while the contract holds a payment that the ledger does not bear out")
		}
		call.SpareGas, call.Divisible = reserve, size > 1
		tooLarge = p.transact(ctx, kind, call)
		share := evm.ShareToTry(tooLarge)
		if share == 0 || size == 1 {
			return tooLarge
		}
		size = max(1, int(share*float64(size)))
	}
}

// reserveGas is the gas that the hot key must always be able to afford.
func (p *program) reserveGas(ctx context.Context) (uint64, error) {
	lock := p.EVM.Lock()
	lock.From = new(p.HotKey.Address())
	gas, err := p.EVM.Node.Gas(ctx, lock)
	if evm.IsRevert(err) { // the key may not lock now, but an order can change that
		err = nil
	}
	return reserveMarkup * max(gas, leastLockGas), err
}

// watchReserve exports what the reserve is worth, so that an alert comes before the program stops relaying.
func (p *program) watchReserve(ctx context.Context) error {
	gas, err := p.reserveGas(ctx)
	if err != nil {
		return err
	}
	wei, err := p.EVM.Node.Cost(ctx, gas)
	if err == nil {
		p.metrics.reserve.Set(wei / weiPerEther)
		sleep(ctx, p.Turn.Duration)
	}
	return err
}

// transact sends a call, and waits a while for it. The next call replaces a batch or a claim that is still waiting, and only a lock replaces a lock.
func (p *program) transact(ctx context.Context, kind string, call evm.Call) error {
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
