package ledger

// This file puts a charter's terms into effect.
//
// Its rules, custodians and new markets hold from its height. But the plan of a bankruptcy assumes that no margin,
// price or balance changes until it is carried out. So changes to the other markets, and payouts, wait for its end.

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// progress says how far the charters have taken effect.
type progress struct {
	charter   charter.Number // of a Draft's block, or of the last block that changed a State
	ofMarkets charter.Number // whose terms the markets have
	marginsAt unit.Time      // the markets have the margins of that time
	paid      charter.Number // the last whose payouts have been made
}

func (p *progress) append(b []byte) []byte {
	b = wire.AppendUint(wire.AppendUint(b, p.charter), p.ofMarkets)
	return wire.AppendUint(wire.AppendInt(b, p.marginsAt), p.paid)
}

func (p *progress) read(r *wire.Reader) {
	p.charter = wire.Uint[charter.Number](r)
	p.ofMarkets = wire.UpTo(r, p.charter)
	p.marginsAt = wire.Int[unit.Time](r)
	p.paid = wire.UpTo(r, p.charter)
}

// Terms are the markets, rules and custodians of a Draft's block, or of the last block that changed a State.
// Charters has those of any other height.
func (h *head) Terms() *genesis.Genesis { return h.genesis }

// Spec gives the terms of a market, even if its listing is still pending.
func (h *head) Spec(m unit.Market) *genesis.Market {
	if int(m) < len(h.markets) {
		return h.markets[m].spec
	}
	return &h.charters.Newest().Markets[m]
}

// AsOf is s with the terms of the block at a height, for queries and for Admit. Those may be later than its own, since an
// empty block leaves the state as it is. Unless the result is s itself, it must neither be stored nor begin a block.
func (s *State) AsOf(height unit.Height) *State {
	n := s.charters.At(height)
	marketsLag := n == s.charter && s.ofMarkets < n && s.FollowsReset() // A reset enters a charter, but amends no market.
	if n <= charter.OfUpgrade || n <= s.charter && !marketsLag {
		return s
	}
	view := *s
	view.charter, view.viewOf = n, cmp.Or(s.viewOf, s)
	if !s.unsettled {
		view.ofMarkets, view.marginsAt = n, view.MarginsTime()
	}
	view.deriveTerms()
	return &view
}

// enterCharter puts the head under the charter of the block at a height. Every block that is not empty begins with it.
// A charter never goes back, so a trial that has no height stays under the state's own.
func (h *head) enterCharter(height unit.Height, lastTime unit.Time) {
	n := max(h.charter, h.charters.At(height))
	if h.protocol < genesis.Protocol4 && h.charters.Protocol(n) >= genesis.Protocol4 {
		h.protocol4From = lastTime
	}
	if h.protocol == genesis.Protocol2 && h.charters.Protocol(n) > h.protocol { // No block so far could say that it had one.
		h.noteFarTarget()
	}
	h.protocol = h.charters.Protocol(n)
	if n != h.charter {
		h.charter = n
		h.deriveTerms()
	}
}

// deriveTerms sets the terms from the progress. It leaves the head with markets of its own, one for each of the terms'.
func (h *head) deriveTerms() {
	h.genesis = h.charters.Terms(h.charter)
	if held := h.charters.Terms(h.ofMarkets).AsOf(h.marginsAt); held != h.genesis {
		h.genesis = h.genesis.Amendable()
		copy(h.genesis.Markets, held.Markets)
	}
	h.nextMargins = h.genesis.NextMargins()
	h.markets = withListings(h.markets, h.genesis)
	for i := range h.markets {
		m := &h.markets[i]
		m.spec = &h.genesis.Markets[i]
		m.isRiskless = m.spec.IsSettled() && h.charters.Protocol(h.ofMarkets) >= genesis.Protocol3
		m.insuranceUsed = min(m.insuranceUsed, m.spec.InsurancePerDay)
		m.setIndex(m.index)
		m.setVolatilityMargins()
	}
}

// withListings is a copy of markets, and then those of the terms that it lacks.
func withListings(markets []market, terms *genesis.Genesis) []market {
	all := slices.Clone(markets)
	for i := len(markets); i < len(terms.Markets); i++ {
		start := terms.Markets[i].StartPrice()
		m := market{spec: &terms.Markets[i], stale: true, thisRange: rangeAt(start), lastRange: rangeAt(start)}
		m.setIndex(start)
		all = append(all, m)
	}
	return all
}

// knowing is s as if it had had the markets that those terms list, so that a block can compare each with its parent's.
func (s *State) knowing(terms *genesis.Genesis) *State {
	if len(s.markets) == len(terms.Markets) {
		return s
	}
	extended := *s
	extended.markets = withListings(s.markets, terms)
	return &extended
}

// MarginsTime is the time whose margins are due. It is the block's, unless a pending charter has withdrawn some of those.
func (h *head) MarginsTime() unit.Time { return h.charters.MarginsTime(h.charter, h.marginsAt, h.time) }

// amendMarkets gives the markets the terms of the block's charter and time. No bankruptcy may be under way.
func (d *Draft) amendMarkets() {
	marginsAreDue := d.nextMargins != 0 && d.nextMargins <= d.MarginsTime()
	if d.ofMarkets != d.charter || marginsAreDue {
		d.ofMarkets, d.marginsAt = d.charter, d.MarginsTime()
		d.deriveTerms()
		d.rules = &d.genesis.Rules
	}
}

// payOut makes the payouts of the charters that have begun. The treasury covers them, since only they lower it.
func (d *Draft) payOut() {
	for d.paid < d.charter {
		d.paid++
		for _, p := range d.charters.Payouts(d.paid) {
			_, isWallet := holderOf(p.To, d.wallets)
			if isWallet || d.protocol >= genesis.Protocol5 && d.payees().checkPaidByTreasury(p.To) != nil {
				continue // The payee has changed since the decree committed, and could not spend the money.
			}
			d.treasury = d.treasury.Sub(wide.Of(p.Amount))
			d.pay(p.To, p.Amount)
			d.payouts = append(d.payouts, p)
		}
	}
}

// unpromised is the part of the treasury that no charter is yet to pay out.
func (h *head) unpromised() wide.Int {
	left := h.treasury
	for n := h.paid + 1; n <= h.charters.Last(); n++ {
		left = left.Sub(wide.Of(h.charters.Payouts(n).Total()))
	}
	return left
}
