package ledger

// This file values a vault for a deposit or a withdrawal, so that whoever chooses the moment gains nothing by it.
//
//   - The index trails the true price. So a request is priced only once every report that counts is later than the request,
//     and cannot be taken back meanwhile.
//   - An index can be pushed, and come back. So a request waits while it would gain by a recent move.
//   - Funding is known before it is paid. So what has built up counts against whoever asks.
//
// A vault with no position has none of these faults, and its requests do not wait.

import (
	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// calmMove is the share of its index by which a market may lately have moved, and also the share of the vault that moves beyond that may come to.
const calmMove unit.Decimal = unit.Million / 200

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

// hasFairPrice reports whether a deposit in the vault t, or else a withdrawal, may be priced now.
func (t *Trader) hasFairPrice(isDeposit bool) bool {
	d := t.draft
	if t.account().flat() {
		return true
	}
	if d.time < d.pausedUntil || t.isListed || t.cross.Due() {
		return false
	}
	var swing wide.Int // what the vault would gain, or else lose, if each index went back
	for i := range t.account().positions {
		p := &t.account().positions[i]
		m := &d.markets[p.Market]
		if p.Size != 0 && (m.stale || m.spec.IsSettled()) { // A settled market's positions are about to be closed.
			return false
		}
		back := m.mark.LongVolatility // down to the recent low
		if (p.Size > 0) == isDeposit {
			back = m.mark.ShortVolatility
		}
		calm := margin.LotValue(m.spec, m.shareOfIndex(calmMove))
		swing = swing.Add(wide.Product(p.Lots(), max(back-calm, 0)))
	}
	return !margin.Share(t.equity(), calmMove).Less(swing)
}
