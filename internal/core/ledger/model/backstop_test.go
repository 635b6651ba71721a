package model

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file is the section "The backstop".

// In these worlds decrees name backstops, which trade like everyone else too. In every other one, pools begin thinly backed and hedged.
func TestLedgerAgreesWithModelWithABackstop(t *testing.T) {
	total := tally{}
	for i := range uint64(*blocks / blocksPerWorld) {
		seed := *firstSeed + i
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			d := dice{rand.New(rand.NewPCG(seed, 3))}
			g := d.genesis()
			if seed%2 == 0 {
				g = d.hedgedGenesis()
				g.Insurance = 1000 * unit.USD
			}
			g.Rules.DecreeNotice, g.Rules.LiquidationGrace, g.Rules.LiquidationFee = 16, pick[uint32](d, 0, 0, 1), pick[unit.Decimal](d, 5000, 50_000)
			for i := range g.Markets { // so that most falls leave a pool due, and not bankrupt
				m := &g.Markets[i]
				m.MaintenanceMargin, m.Tiers = m.InitialMargin, nil
			}
			room := genesis.MaxMoney - g.Insurance
			for _, a := range g.Accounts {
				room -= a.Collateral
			}
			g.Accounts = append(g.Accounts, genesis.Account{Address: saver.address, Collateral: min(g.Accounts[0].Collateral/2+100*unit.USD, room)})
			w := newWorldAt(t, seed, d, testkit.WithOperators(g))
			w.x.seen, w.hasBackstops = total, true
			for range blocksPerWorld {
				w.step()
			}
		})
	}
	for _, what := range []string{
		"takes a solvent pool's lots", "earns part of the fee", "is held by its cap", "is held by its margin", "reduces its position",
		"takes an insured fill", "works a position off", "has not agreed",
	} {
		t.Logf("%d %s", total["backstop: "+what], what)
		if *blocks > blocksPerWorld && total["backstop: "+what] == 0 {
			t.Errorf("never happened: %s", what)
		}
	}
}

// The saver does nothing but be the backstop.
var saver = named("saver")

// nameBackstop draws a decree, and mostly the account's consent too.
func (t *traffic) nameBackstop(charters charter.History) []*envelope.Envelope {
	who, scale := pick(t.dice, saver, saver, pick(t.dice, owners...)), t.x.g.Accounts[0].Collateral
	if v := t.someVault(); v != nil {
		who = person{ownerAt(v.leader).key, v.address}
	}
	drawCap := func() unit.Micros { return min(pick(t.dice, upTo(t.dice, 10*scale), maxCustody), maxCustody) }
	terms := charter.Backstop{
		Account: who.address, FeeShare: pick[unit.Decimal](t.dice, 0, 333_333, unit.Million),
		MarginShare: pick[unit.Decimal](t.dice, 100_000, 500_000, unit.Million), Slippage: pick[unit.Decimal](t.dice, 0, 3000, 100_000),
		Cap: drawCap(), Caps: []charter.MarketCap{{Name: pick(t.dice, t.x.markets...).Name, Cap: drawCap()}},
	}
	clerk := named("clerk")
	envelopes := []*envelope.Envelope{t.sign(clerk, clerk.address, testkit.Enact(testkit.Amend(charters, charter.Amendment{Backstop: terms})))}
	if !t.oneIn(6) {
		consent := &envelope.AccountAction{Address: genesis.BackstopKey, Until: t.now + pick[unit.Time](t.dice, 200, 9000, 9000)*unit.Second}
		envelopes = append(envelopes, t.sign(who, who.address, envelope.Action{Kind: envelope.GrantKey, Account: consent}))
	}
	return envelopes
}

// activeBackstop is its account, or nil.
func (x *exchange) activeBackstop() *account {
	a := x.accounts[x.backstop.Account]
	if a == nil || x.seen.count(a.keys[genesis.BackstopKey] <= x.time, "backstop: has not agreed") {
		return nil
	}
	return a
}

func (x *exchange) backstopCap(m *market) num {
	for _, own := range x.backstop.Caps {
		if own.Name == m.Name {
			return of(own.Cap)
		}
	}
	return of(x.backstop.Cap)
}

// backstopRoom is the most of some lots, which close on that side, that the backstop takes.
func (x *exchange) backstopRoom(b *account, id unit.Market, closing unit.Side, lots num) num {
	m, held := x.markets[id], b.positions[id]
	x.seen.count(x.vaults[b.address] != nil, "backstop: is a vault")
	if held.isolated || m.IsSettled() {
		return zero
	}
	fault := func(taken num) string {
		change := signed(closing.Opposite(), taken)
		after := b.copy()
		x.move(after, id, change, m.index)
		switch s := x.standing(after.cross()); {
		case held.reducedBy(change):
			return ""
		case x.withinLimits(b, false) != allowed:
			return "backstop: is held by its vault's limits"
		case x.backstopCap(m).less(after.positions[id].size.abs().mul(m.v)):
			return "backstop: is held by its cap"
		case s.equity.mul(rate(x.backstop.MarginShare)).less(s.initial):
			return "backstop: is held by its margin"
		}
		return ""
	}
	room := of(sort.Search(int(lots.lots()), func(n int) bool { return fault(of(n+1)) != "" }))
	x.seen.count(room.less(lots), fault(room.add(one)))
	return room
}

// takeOver gives the backstop what it has room for of a due pool.
func (x *exchange) takeOver(b *account, p pool, made func(block.Fill)) {
	for _, id := range x.liquidable(p) {
		m, shortfall, side := x.markets[id], x.standing(p).shortfall(), p.positions[id].closingSide()
		if shortfall.sign() <= 0 {
			return
		}
		lots := x.backstopRoom(b, id, side, m.toClose(p.positions[id].size.abs(), shortfall, m.f))
		if lots.sign() == 0 {
			continue
		}
		earned := lots.mul(m.f).min(x.spare(p)).mul(rate(x.backstop.FeeShare))
		discount := earned.div(lots.mul(m.value(1))).floor().min(of(m.index).mul(rate(m.Band)).floor()).min(of(m.highest() - m.index))
		price := of(m.index).add(signed(side, discount)).ticks()
		x.seen.count(true, "backstop: takes a solvent pool's lots")
		x.seen.count(discount.sign() > 0, "backstop: earns part of the fee")
		x.seen.count(b.positions[id].size.sign() == -p.positions[id].size.sign(), "backstop: reduces its position")
		charge := x.closeFor(p.account, id, lots, price, m.f.sub(discount.mul(m.value(1))))
		x.move(b, id, signed(side.Opposite(), lots), price)
		x.fund, m.paidIn = x.fund.add(charge), m.paidIn.add(charge)
		made(block.Fill{
			Kind: block.Deleverage, Market: id, TakerSide: side, Price: price, Size: lots.lots(),
			Maker: block.Party{Account: b.address}, Taker: block.Party{Account: p.address, Fee: charge.micros()},
		})
	}
}

// backstopOf is the one that may take some of a block's planned fills, or nil.
func (s *settlement) backstopOf(due []*plannedFill) *account {
	b := s.activeBackstop()
	if s.isSettling || slices.ContainsFunc(due, func(f *plannedFill) bool { return f.taker.account == b || f.to == b }) {
		return nil
	}
	return b
}

// takeOverInsured makes a planned fill with the backstop as its maker, and reports false if it may not.
func (s *settlement) takeOverInsured(b *account, f *plannedFill) bool {
	side := f.taker.positions[f.market].closingSide()
	if b == nil || f.haircut.sign() > 0 || s.backstopRoom(b, f.market, side, f.lots).less(f.lots) {
		return false
	}
	s.seen.count(f.insured.sign() > 0, "backstop: takes an insured fill")
	takerFee := s.charge(f.taker.account, f.handover, f.insured.neg())
	s.move(b, f.market, signed(side.Opposite(), f.lots), s.markets[f.market].index)
	s.announce(f.taker, handover{f.market, b, f.lots}, side, takerFee, zero)
	return true
}

// workOff follows the backstop's positions into the book, unless it has been liquidated there.
func (f *fills) workOff(offered map[*account]bool) {
	if b := f.x.activeBackstop(); b != nil && !offered[b] && !f.x.isSettling {
		f.x.isWorkingOff = true
		for _, id := range f.x.liquidable(b.cross()) {
			f.liquidate(b.cross(), id)
		}
		f.x.isWorkingOff = false
	}
}
