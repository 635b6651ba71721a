package ledger

// This file values a vault for a deposit or a withdrawal, so that whoever chooses the moment gains nothing by it.
//
//   - The index trails the true price. So a request is priced only once every report that counts is later than the request,
//     and cannot be taken back meanwhile.
//   - A leader that could call a friend's request off, or hold it back, would let it pass only when the index was late in its
//     favour. So nothing that a leader can change for free decides whether a request that waits is paid, or when.
//   - An index can be pushed, and come back. So a request waits while it would gain by a recent move. A leader can make that
//     so for ever. After longestWait a deposit therefore goes back, and a withdrawal sells its share, and so needs no true index.
//   - Funding is known before it is paid. So what has built up counts against whoever asks.
//   - A stale position may be worth anything, and its market may never return. So a withdrawal waits for longestWait, and then
//     counts the position's whole value as lost. It ends unpaid if that is more than the closing cost that it allows.
//
// A vault with no position has none of these faults, and its requests do not wait.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// calmMove is the share of its index by which a market may lately have moved, and also the share of the vault that moves beyond that may come to.
const calmMove unit.Decimal = unit.Million / 200

// longestWait is longer than any one move counts as recent.
const longestWait = 15 * 60 * unit.Second

// pricingDelay is how long a request waits at least. A report may be dated ahead of the block that takes it.
func (h *head) pricingDelay() unit.Time {
	return h.genesis.Rules.ReportLife + h.genesis.Rules.NonceAhead
}

// vaultValue is a vault's equity with the funding that has built up, if that is against the holder who asks. It is never negative.
func (h *head) vaultValue(a *Account, equity wide.Int, isDeposit bool) wide.Int {
	elapsed, period := h.time-h.fundingSpanAfter(h.time).from, wide.Product(h.genesis.Rules.FundingPeriod, int64(unit.Million))
	var owed wide.Int
	for i := range a.positions {
		p := &a.positions[i]
		if m := &h.markets[p.Market]; m.funding.sum != 0 {
			owed = owed.Add(wide.Floor(wide.Product(p.Size, m.mark.Value), wide.Product(m.funding.premium(), elapsed), period))
		}
	}
	if owed.Negative() == isDeposit {
		equity = equity.Sub(owed)
	}
	return wide.Max(equity, wide.Zero)
}

func (t *Trader) valueFor(isDeposit bool) wide.Int {
	return t.draft.vaultValue(t.account(), t.equity(), isDeposit)
}

// vaultSpare is what a vault could pay with no position closed. It goes by the markets' margins, and not by the leader's choice of leverage.
func (h *head) vaultSpare(a *Account, cross margin.Health) wide.Int {
	for _, p := range a.positions {
		if mark := &h.markets[p.Market].mark; p.Leverage != 0 {
			cross.Exclude(&p, mark)
			p.Leverage = 0
			cross.Include(&p, mark)
		}
	}
	return cross.Withdrawable()
}

func (t *Trader) spare() wide.Int { return t.draft.vaultSpare(t.account(), t.cross) }

// hasFairPrice reports whether a deposit in the vault t, or else a withdrawal, may be priced now.
func (t *Trader) hasFairPrice(isDeposit bool) bool {
	return !t.isFrozen() && !t.staleValue().Positive() && t.isCalmFor(isDeposit)
}

// isFrozen reports whether nothing may leave the vault t at any price, for a reason that passes by itself.
func (t *Trader) isFrozen() bool {
	d := t.draft
	if t.account().flat() {
		return false
	}
	isAboutToClose := func(p margin.Position) bool { return p.Size != 0 && d.markets[p.Market].spec.IsSettled() }
	return d.time < d.pausedUntil || t.isListed() || t.cross.Due() || slices.ContainsFunc(t.account().positions, isAboutToClose)
}

func (t *Trader) isCalmFor(isDeposit bool) bool {
	var swing wide.Int // what the vault would gain, or else lose, if each index went back
	for i := range t.account().positions {
		p := &t.account().positions[i]
		swing = swing.Add(wide.Product(p.Lots(), t.draft.markets[p.Market].moveBeyondCalm((p.Size > 0) != isDeposit)))
	}
	return !margin.Share(t.equity(), calmMove).Less(swing)
}

// moveBeyondCalm is how much more than calmMove a lot's value has lately risen, or else fallen.
func (m *market) moveBeyondCalm(isRise bool) unit.Micros {
	move := m.mark.ShortVolatility
	if isRise {
		move = m.mark.LongVolatility
	}
	return max(move-margin.LotValue(m.spec, m.shareOfIndex(calmMove)), 0)
}
