package model

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (w *world) compareMarkets() {
	for id := range unit.Market(len(w.x.markets)) {
		m, real := w.x.markets[id], w.state.Market(id)
		same(w, "index", real.Price, m.index)
		same(w, "staleness", real.Stale, m.stale)
		same(w, "funding total", real.FundingTotal, m.fundingTotal().micros())
		same(w, "open interest", real.OpenInterest, w.x.openInterest(id).lots())
		var net num
		for _, a := range w.x.accounts {
			net = net.add(a.positions[id].size)
		}
		same(w, "longs less shorts", 0, net.lots())
	}
}

func (w *world) compareFunds() {
	x := w.x
	real := w.state.Funds()
	same(w, "custody", real.Custody, x.custody.micros())
	same(w, "insurance fund", real.Insurance, x.fund.micros())
	same(w, "treasury", real.Treasury, x.treasury.micros())
	money := x.fund.add(x.treasury).add(x.held()).sub(x.advanced())
	for _, a := range x.accounts {
		money = money.add(x.equity(a))
	}
	same(w, "all money against custody", real.Custody, money.micros())
	x.seen.count(x.fund.sign() == 0, "fund: empty")
	same(w, "end of the pause", real.WithdrawalsResume, x.pausedUntil)
	same(w, "room for withdrawals", real.WithdrawalRoom, x.hourlyLimit().sub(x.outflow).max(zero).micros())
}

func (w *world) compareAccounts() {
	same(w, "accounts", len(slices.Collect(w.state.Addresses())), len(w.x.accounts))
	for _, a := range w.x.byAddress() {
		real, _ := w.state.View(a.address)
		s, equity, rules := w.x.standing(a.cross()), w.x.equity(a), &w.x.g.Rules
		type figures struct{ Equity, Balance, Cross, Initial, Maintenance, Withdrawable unit.Micros }
		same(w, a.address,
			figures{real.Equity, real.Balance, real.CrossEquity, real.InitialMargin, real.MaintenanceMargin, real.Withdrawable},
			figures{equity.micros(), a.balance.micros(), s.equity.micros(), s.initial.micros(), s.maintenance.micros(), s.withdrawable().micros()})
		if w.x.time < w.x.pausedUntil {
			w.x.seen.count(real.MayTransfer > 0, "view: free money in a pause")
			same(w, "what may be withdrawn in a pause", real.MayWithdraw, 0)
		}
		const countedExactly = 300e9 * unit.USD
		same(w, "volume", min(real.Volume, countedExactly), w.x.volume(a.address).min(of(countedExactly)).micros())
		earned := func(each unit.Micros) num { return equity.max(zero).div(of(each)).floor() }
		same(w, "open orders", int64(real.MaxOpenOrders), earned(rules.EquityPerOrder).min(of(200_000)).shown())
		same(w, "message rate", int64(real.MessageRate), earned(rules.EquityPerMessage).add(of(20)).min(of(20_000)).shown())

		positions := make([]ledger.PositionView, len(w.x.markets))
		for _, p := range real.Positions {
			positions[p.Market] = p
		}
		for id, p := range positions {
			w.comparePosition(a, unit.Market(id), p)
		}
	}
}

func (w *world) comparePosition(a *account, id unit.Market, real ledger.PositionView) {
	m, p := w.x.markets[id], a.positions[id]
	type figures struct {
		Size                              unit.Lots
		Cost, Unrealised, Funding, Margin unit.Micros
		Leverage                          uint16
		Isolated                          bool
	}
	same(w, a.address,
		figures{real.Size, real.Cost, real.Unrealised, real.FundingOwed, real.Margin, real.Leverage, real.Isolated},
		figures{p.size.lots(), p.cost.micros(), p.unrealised(m).micros(), p.fundingOwed(m).micros(), p.balance.micros(), p.leverage, p.isolated})
	if real.Size == 0 || m.IsSettled() {
		same(w, "the liquidation price of a position that cannot be liquidated", real.LiquidationPrice, 0)
		return
	}
	dueAt := func(price unit.Ticks) bool {
		defer func(was market) { *m = was }(*m)
		w.x.setIndex(m, price)
		return w.x.standing(a.poolOf(id)).due()
	}
	price, safer := real.LiquidationPrice, real.LiquidationPrice+unit.Ticks(p.size.sign())
	if price == 0 && real.Size < 0 {
		safer = m.highest()
	}
	if price != 0 && !dueAt(price) || 1 <= safer && safer <= m.highest() && dueAt(safer) {
		w.failf("%v: wrong liquidation price in %+v", a.address, real)
	}
}

// A block shows only the trades that were made. The probes show that the ledger
// refuses no more than it should, and that its limits are exact.

// scratch is a draft that will be dropped, at the last block's height and time.
func (w *world) scratch() *ledger.Draft {
	d := w.state.Begin(w.x.height, w.x.time, w.state.Cut())
	d.Open(nil, nil)
	return d
}

// probeTrade bisects for the largest trade between two random orders, asking both
// the ledger and the model at each step.
func (w *world) probeTrade() {
	t, id := w.traffic, unit.Market(w.traffic.IntN(len(w.x.markets)))
	var sides [2]*envelope.Excerpt
	for i := range sides {
		a := pick(t.dice, w.x.byAddress()...)
		o := t.order(a.address, id)
		o.TimeInForce, o.Trigger, o.TriggerPrice = envelope.Limit, envelope.NoTrigger, 0
		if i > 0 {
			maker := sides[0].Action.Order
			o.Side, o.Price, o.Size = maker.Side.Opposite(), pick(t.dice, maker.Price, maker.Price, maker.Price, o.Price), maker.Size
		}
		signedAt := w.x.time
		if i > 0 && t.oneIn(4) { // a proposer may offer a slice of any size at any time
			t.makeTWAP(&o)
			signedAt -= pick(t.dice, -1, 0, unit.Second-1, unit.Second, 5*unit.Second, 62*unit.Second)
		}
		sides[i] = unsigned(a.owner, a.address, unit.ID(signedAt), testkit.Place(o))
	}
	d := w.scratch()
	for _, m := range w.x.markets {
		if !m.stale && w.x.awaitsSettlement(m) { // This block has decreed that, and the scratch comes after it.
			m.stale = true
			defer func() { m.stale = false }()
		}
	}
	low, high := unit.Lots(0), min(sides[0].Action.Order.Size, maxOrderLots)+1
	for lots := high - 1; low+1 < high; lots = low + (high-low)/2 {
		mark := d.Mark()
		makerCode, takerCode := d.Trade(sides[0], sides[1], lots)
		d.Rollback(mark)
		_, v := w.x.try(sides[0], sides[1], lots)
		if v == allowed && takerCode == refusal.OrderClosed && w.x.mayBeFolded(sides[1]) {
			v = "folded"
		}
		w.x.seen.verdict("probe", v)
		if (makerCode == refusal.None && takerCode == refusal.None) != (v == allowed) {
			w.failf("%d lots of %v %+v with %v %+v: the ledger says %q, %q and the model %q", lots,
				sides[0].Account, sides[0].Action.Order, sides[1].Account, sides[1].Action.Order, makerCode, takerCode, v)
		}
		if v == allowed {
			low = lots
		} else if high = lots; low == 0 {
			high = min(high, lots/16+2) // most refusals have nothing to do with size
		}
	}
}

// probeWithdrawal asks for a micro more than an account's withdrawable.
func (w *world) probeWithdrawal() {
	a := pick(w.traffic.dice, w.x.byAddress()...)
	args := &envelope.AccountAction{Amount: w.x.standing(a.cross()).withdrawable().add(one).micros(), Destination: "home"}
	if args.Amount == envelope.AllWithdrawable {
		return // its withdrawable is beyond 64 bits
	}
	if w.scratch().Act(unsigned(a.owner, a.address, unit.ID(w.x.time), envelope.Action{Kind: envelope.Withdraw, Account: args})) == refusal.None {
		w.failf("%v may withdraw %v", a.address, args.Amount)
	}
}
