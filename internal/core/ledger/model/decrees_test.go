package model

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file is "Changes by decree" in the ledger's doc.go. The model takes from a block only that its decree was enacted.

func TestLedgerAgreesWithModelThroughDecrees(t *testing.T) { playDecrees(t, false) }

// In these worlds a block closes only one pair of a settled market's positions, and traders pay the funds' addresses.
func TestLedgerAgreesWithModelAtTheEdgesOfDecrees(t *testing.T) {
	playDecrees(t, true, "a settled position waits", "a payment to the treasury", "all that may leave is less than the margin allows",
		"two tiers' fees cancel out")
}

func playDecrees(t *testing.T, hasEdges bool, needed ...string) {
	total := tally{}
	for i := range uint64(max(1, *blocks/blocksPerWorld/2)) {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d := dice{rand.New(rand.NewPCG(seed, 2))}
			g := testkit.WithOperators(d.genesis())
			g.Rules.DecreeNotice, g.Rules.MarginNotice = 16, 200*unit.Second
			w := newWorldAt(t, seed, d, g)
			w.x.seen, w.hasOperators = total, true
			if w.traffic.hasEdges = hasEdges; hasEdges {
				w.x.closings, w.state = 1, w.state.WithClosingShare(1)
			}
			for range blocksPerWorld {
				w.step()
			}
		})
	}
	for _, what := range append(needed, "listing", "fees", "rules", "margins", "payout", "a settlement's fill", "a position in a listed market",
		"a taker's discount", "a tier's rebate", "a withdrawal's fee") {
		t.Logf("%d %s", total["decree: "+what], what)
		if *blocks > blocksPerWorld && total["decree: "+what] == 0 {
			t.Errorf("never happened: %s", what)
		}
	}
}

// decree draws changes. Some are unsafe, and the ledger refuses those.
func (t *traffic) decree(charters charter.History) *envelope.Envelope {
	var a charter.Amendment
	m, like := pick(t.dice, t.x.markets...), t.market(fmt.Sprint("M", len(t.x.markets)))
	t.boundRisk(&like, pick(t.dice, t.x.g.Accounts...).Collateral+unit.USD)
	if t.oneIn(3) {
		a.Listings = charter.Listings{charter.Listing(like)}
	}
	kind := t.IntN(3)
	if t.hasEdges {
		kind %= 2
		if crowded := t.x.crowdedMarket(); crowded != nil {
			m, kind = crowded, 2
		}
	}
	switch kind {
	case 0:
		a.Markets = charter.MarketChanges{{
			Name: m.Name, MakerFee: &like.MakerFee, TakerFee: &like.TakerFee, Band: &like.Band,
			OpenInterestCap: &like.OpenInterestCap, InsurancePerDay: &like.InsurancePerDay,
		}}
	case 1:
		a.Margins = charter.MarginChanges{{
			Name: m.Name, From: (t.now + unit.Time(t.IntN(300)+190)*unit.Second).Clock(),
			InitialMargin: like.InitialMargin, MaintenanceMargin: like.MaintenanceMargin, MinMargin: like.MinMargin, Tiers: like.Tiers,
		}}
	case 2:
		a.Settlements = charter.Settlements{{Name: m.Name, Price: unit.Micros(max(1, t.near(m.index, m.Band))) * m.Tick}}
	}
	if t.oneIn(2) {
		a.Rules.InsuranceShare, a.Rules.LiquidationFee = new(pick[unit.Decimal](t.dice, 0, 250_000)), new(pick[unit.Decimal](t.dice, 0, 1234))
	}
	if all := t.x.treasury.micros(); all > 0 {
		a.Payouts = charter.Payouts{{To: pick(t.dice, owners[0].address, genesis.InsuranceAddress), Amount: pick(t.dice, all, all/2+1)}}
	}
	if t.oneIn(2) {
		a.Fees = t.feeChanges()
	}
	if t.hasVaults {
		a.Sharing = t.sharing()
	}
	clerk := named("clerk")
	return t.sign(clerk, clerk.address, testkit.Enact(testkit.Amend(charters, a)))
}

// crowdedMarket finds one that is not settled and has at least four holders, or gives nil.
func (x *exchange) crowdedMarket() *market {
	for id, m := range x.markets {
		holders := slices.DeleteFunc(x.byAddress(), func(a *account) bool { return a.positions[id].size.sign() == 0 })
		if len(holders) >= 4 && !m.IsSettled() {
			return m
		}
	}
	return nil
}

// A decreed is a charter that has not begun.
type decreed struct {
	charter.Amendment
	begins unit.Height
}

func (w *world) followDecree(made *block.Body) {
	if made.Decree != nil {
		a, err := made.Decree.Action.Account.Decree.Changes.Amendment()
		same(w, "a decree's error", err, nil)
		same(w, "a pending charter", nil, w.x.decreed)
		w.x.decreed = &decreed{*a, w.x.height + w.x.g.Rules.DecreeNotice}
	}
}

func (x *exchange) marketNamed(name string) *market {
	return x.markets[slices.IndexFunc(x.markets, func(m *market) bool { return m.Name == name })]
}

func (x *exchange) awaitsSettlement(m *market) bool {
	return x.decreed != nil && slices.ContainsFunc(x.decreed.Settlements, func(s charter.Settlement) bool { return s.Name == m.Name })
}

// amend gives the exchange the terms of a block.
func (x *exchange) amend() {
	if x.decreed != nil && x.decreed.begins == x.height {
		x.beginCharter(&x.decreed.Amendment)
		x.decreed = nil
	}
	due := x.marginsDue()
	for _, m := range x.markets {
		for ; len(m.coming) > 0 && unit.TimeOf(m.coming[0].From) <= due; m.coming = m.coming[1:] {
			c := m.coming[0]
			m.InitialMargin, m.MaintenanceMargin, m.MinMargin, m.Tiers = c.InitialMargin, c.MaintenanceMargin, c.MinMargin, c.Tiers
			x.seen.count(true, "decree: margins")
		}
	}
}

// marginsDue is the block's time, but short of any margins that a pending charter overrides.
func (x *exchange) marginsDue() unit.Time {
	due := x.time
	if x.decreed == nil {
		return due
	}
	for _, c := range x.decreed.Margins {
		for _, old := range x.marketNamed(c.Name).coming {
			if !old.From.Before(c.From) {
				due = min(due, unit.TimeOf(old.From)-1)
			}
		}
	}
	x.seen.count(due < x.time, "decree: withdrawn margins do not begin")
	return due
}

func (x *exchange) beginCharter(a *charter.Amendment) {
	x.g, x.payouts = x.g.Amendable(), a.Payouts
	if x.seen.count(a.Rules.InsuranceShare != nil, "decree: rules") {
		x.g.Rules.InsuranceShare, x.g.Rules.LiquidationFee = *a.Rules.InsuranceShare, *a.Rules.LiquidationFee
	}
	if a.Fees.Tiers != nil {
		x.g.FeeTiers, x.g.WithdrawalFee = *a.Fees.Tiers, *a.Fees.Withdrawal
	}
	if a.Backstop.Account != (unit.Address{}) {
		x.backstop = a.Backstop
	}
	if s := &a.Sharing; s.Referrers != nil {
		x.referrersShare, x.validatorsShare, x.seats[0].payee = *s.Referrers, *s.Validators, s.Payees[0].To
	}
	for _, l := range a.Listings {
		x.seen.count(true, "decree: listing")
		x.g.Markets = append(x.g.Markets, genesis.Market(l))
		x.markets = append(x.markets, &market{Market: genesis.Market(l), stale: true, index: unit.Ticks(l.Price / l.Tick)})
		for _, holder := range x.accounts {
			holder.positions = append(holder.positions, position{})
		}
	}
	for _, c := range a.Markets {
		x.seen.count(true, "decree: fees")
		m := x.marketNamed(c.Name)
		m.MakerFee, m.TakerFee, m.Band, m.OpenInterestCap, m.InsurancePerDay = *c.MakerFee, *c.TakerFee, *c.Band, *c.OpenInterestCap, *c.InsurancePerDay
		m.insured = m.insured.min(of(m.InsurancePerDay))
	}
	for _, c := range a.Margins {
		m := x.marketNamed(c.Name)
		m.coming = append(slices.DeleteFunc(m.coming, func(old charter.MarginChange) bool { return !old.From.Before(c.From) }), c)
	}
	for _, s := range a.Settlements {
		m := x.marketNamed(s.Name)
		m.Settlement = unit.Ticks(s.Price / m.Tick)
	}
	for _, m := range x.markets {
		x.setIndex(m, m.index)
	}
}

// closeSettled closes longs against shorts, each by address.
func (x *exchange) closeSettled(made func(block.Fill)) {
	room := x.closings
	for i, m := range x.markets {
		id := unit.Market(i)
		first := func(sign int) *account {
			all := x.byAddress()
			return all[slices.IndexFunc(all, func(a *account) bool { return a.positions[id].size.sign() == sign })]
		}
		x.seen.count(i >= markets && x.openInterest(id).sign() > 0, "decree: a position in a listed market")
		for m.IsSettled() && x.seen.count(x.openInterest(id).sign() > 0, "decree: a settlement's fill") {
			if room--; x.seen.count(room < 0, "decree: a settled position waits") {
				break
			}
			long, short := first(1), first(-1)
			lots := long.positions[id].size.min(short.positions[id].size.abs())
			x.move(long, id, lots.neg(), m.Settlement)
			x.move(short, id, lots, m.Settlement)
			long.release(id)
			short.release(id)
			made(block.Fill{
				Kind: block.Deleverage, Market: id, TakerSide: unit.Sell, Price: m.Settlement, Size: lots.lots(),
				Taker: block.Party{Account: long.address}, Maker: block.Party{Account: short.address},
			})
		}
	}
	x.closingsWait = room < 0
}

func (x *exchange) payOut() {
	for _, p := range x.payouts {
		x.seen.count(true, "decree: payout")
		x.treasury = x.treasury.sub(of(p.Amount))
		x.receive(p.To, of(p.Amount))
	}
	x.payouts = nil
}
