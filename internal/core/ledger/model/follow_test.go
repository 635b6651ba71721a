package model

import (
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// followActions requires that just those account actions succeeded that the model allows.
func (w *world) followActions(envelopes []*envelope.Envelope, made *match.Result) {
	var receipts []block.Withdrawal
	done := made.Body.Actions
	for _, sent := range envelopes {
		e := sent.Excerpt(0)
		if e.Action.Kind == envelope.Decree {
			continue
		}
		if !e.Action.Kind.IsAccount() {
			for i := range sent.Actions {
				w.signers[name{e.Account, sent.ID(i)}] = e.Signer
			}
			continue
		}
		v := w.x.act(&e, &receipts)
		w.x.seen.verdict("action", v)
		succeeded := len(done) > 0 && done[0].ID() == e.ID()
		if succeeded != (v == allowed) {
			w.failf("the ledger says %v and the model %q to action %d of %v: %+v", outcomes(made, &e), v, e.Action.Kind, e.Account, e.Action.Account)
		}
		if succeeded {
			done = done[1:]
		}
	}
	if len(done) > 0 || !slices.Equal(made.Withdrawals, receipts) {
		w.failf("%d actions came from nowhere, or the receipts differ:\nledger %+v\nmodel  %+v", len(done), made.Withdrawals, receipts)
	}
}

func outcomes(made *match.Result, e *envelope.Excerpt) (found []string) {
	for _, s := range made.Statements {
		for _, o := range s.Outcomes {
			if s.Account == e.Account && o.ID == e.ID() {
				found = append(found, fmt.Sprint(o.Status, " ", o.Reason))
			}
		}
	}
	return found
}

// fills is what is left to explain of a block's fills.
type fills struct {
	*world
	made *match.Result
	next int

	hasOpened bool              // the fills that open the block are over
	offered   map[*account]bool // to the book
	closedFor map[*vault]bool   // by a withdrawal
}

// followBankruptcies explains the fills that open a block, and returns the rest.
func (w *world) followBankruptcies(made *match.Result) *fills {
	for _, a := range w.x.accounts {
		a.beganPoor = w.x.nearlyEmpty(a)
	}
	f := &fills{world: w, made: made}
	w.x.closeBankrupt(f.expect)
	if w.x.isSettling {
		for _, a := range w.x.accounts {
			a.emptied = false
		}
		return f
	}
	w.x.closeSettled(f.expect)
	w.x.payOut()
	w.x.paySeats()
	w.x.raiseFloors()
	return f
}

func (w *world) followFills(f *fills) {
	made := f.made
	f.hasOpened = true
	for f.nextIs(block.Trade) {
		m := made.Body.Matches[f.next]
		f.settle(w.x.try(&made.Body.Orders[m.Maker], &made.Body.Orders[m.Taker], m.Size))
		w.x.seen.count(w.x.settlement != nil, "settling: others trade")
	}
	list := w.x.listDue()
	if w.x.isSettling {
		list = nil
	}
	f.offered = map[*account]bool{}
	for _, p := range list {
		if w.x.standing(p).due() {
			f.offered[p.account] = true
			for _, id := range w.x.liquidable(p) {
				f.liquidate(p, id)
			}
		}
	}
	if !w.x.isSettling {
		f.serveVaults()
	}
	f.workOff(f.offered)
	w.x.deleverage(list, f.expect)
	if f.next < len(made.Fills) {
		w.failf("the model does not make %+v", made.Fills[f.next])
	}
	for _, fill := range made.Fills {
		for _, party := range []unit.Address{fill.Maker.Account, fill.Taker.Account} {
			w.x.strip(w.x.accounts[party])
			if v := w.x.vaults[party]; v != nil {
				w.x.renew(v)
			}
		}
	}
	for _, a := range w.x.accounts {
		for _, p := range a.pools() {
			if s := w.x.standing(p); s.equity.sign() < 0 && !w.x.isParty(a.address) {
				w.failf("%v is left with a pool of equity %v", a.address, s.equity)
			}
		}
	}
}

func (f *fills) nextIs(kind block.FillKind) bool {
	return f.next < len(f.made.Fills) && f.made.Fills[f.next].Kind == kind && !f.nextIsForWithdrawal()
}

func (f *fills) nextIsForWithdrawal() bool {
	return f.next < len(f.made.Fills) && f.made.Fills[f.next].Kind == block.Trade && f.made.Fills[f.next].Taker.Order == 0
}

func (f *fills) settle(settle func() block.Fill, v verdict) {
	if v != allowed {
		f.failf("the model refuses %+v: %s", f.made.Fills[f.next], v)
	}
	f.expect(settle())
}

// expect requires that the model's fill is the next, and left no collateral below zero.
func (f *fills) expect(fill block.Fill) {
	if f.next == len(f.made.Fills) {
		f.failf("the ledger does not make %+v", fill)
	}
	same(f.world, "the next fill", f.made.Fills[f.next], fill)
	f.next++
	if f.hasOpened {
		f.x.noteLosses(fill)
	}
	for _, party := range []block.Party{fill.Maker, fill.Taker} {
		a := f.x.accounts[party.Account]
		if f.x.standing(a.poolOf(fill.Market)).equity.sign() < 0 || fill.HasBothOrders() && f.x.equity(a).sign() < 0 {
			f.failf("%+v leaves %v below zero", fill, party.Account)
		}
		f.x.seen.count(f.x.equity(a).sign() < 0, "forced fill: beside a bankrupt pool of the same account")
	}
}

// liquidate follows one position into the book. The matcher says which makers
// it met. If it stops early, no order that is still resting may be one that it
// should have met.
func (f *fills) liquidate(p pool, id unit.Market) {
	wants := func() bool {
		return p.positions[id].size.sign() != 0 && (f.x.isWorkingOff || f.x.standing(p).shortfall().sign() > 0)
	}
	for wants() && f.nextIs(block.Liquidation) && f.made.Fills[f.next].Taker.Account == p.address && f.made.Fills[f.next].Market == id {
		f.settle(f.x.offer(p, &f.made.Body.Orders[f.made.Body.Matches[f.next].Maker]))
	}
	if !wants() {
		return
	}
	f.x.seen.count(len(f.depth(id, p.positions[id].closingSide().Opposite())) == 0, "liquidation: the book is empty")
	for _, maker := range f.resting(id) {
		_, v := f.x.offer(p, maker)
		if v == allowed {
			f.failf("%v was not liquidated into %+v", p.address, maker.Action.Order)
		}
	}
}

func (w *world) resting(id unit.Market) (orders []*envelope.Excerpt) {
	for address := range w.x.accounts {
		for _, o := range w.matcher.OpenOrders(address) {
			if o.Order.Market == id && o.Status() == block.Resting {
				orders = append(orders, unsigned(w.signers[name{address, o.ID}], address, o.ID, envelope.Action{Kind: envelope.Place, Order: o.Order}))
			}
		}
	}
	return orders
}

// unsigned is good enough for the model and for a Draft, which check no signatures.
func unsigned(signer, address unit.Address, id unit.ID, action envelope.Action) *envelope.Excerpt {
	return &envelope.Excerpt{Seal: envelope.Seal{Signer: signer, Account: address, Nonce: id, Count: 1}, Action: action}
}
