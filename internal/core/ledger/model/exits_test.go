package model

import (
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// exits attaches a stop-loss and a take-profit to an owner's whole position, or to a new order if it has none.
func (t *traffic) exits(id unit.Market) *envelope.Envelope {
	owner := pick(t.dice, owners...)
	entry := t.order(owner.address, id)
	entry.ReduceOnly = false
	side := entry.Side.Opposite()
	a := t.x.accounts[owner.address]
	hasPosition := a != nil && a.positions[id].size.sign() != 0
	if hasPosition {
		side = a.positions[id].closingSide()
	}
	var exits []envelope.Order
	for _, trigger := range []envelope.Trigger{envelope.Stop, envelope.TakeProfit} {
		exits = append(exits, envelope.Order{
			Market: id, Side: side, TimeInForce: pick(t.dice, envelope.IOC, envelope.Limit), Expiry: t.x.height + 12,
			Trigger: trigger, TriggerPrice: max(1, t.near(t.prices[id], 2*t.x.markets[id].InitialMargin)),
			Price: max(1, t.near(t.prices[id], t.x.markets[id].Band)),
		})
	}
	if hasPosition {
		return t.sign(owner, owner.address, envelope.PositionExits(exits...)...)
	}
	return t.sign(owner, owner.address, envelope.Bracket(entry, exits...)...)
}

// guards lists the open orders that can do nothing but reduce a position which the model holds.
func (w *world) guards() map[name]envelope.Order {
	guards := map[name]envelope.Order{}
	for address := range w.x.accounts {
		for _, o := range w.matcher.OpenOrders(address) {
			if o.Order.ReduceOnly && !o.Waiting && w.canReduce(address, &o.Order) {
				guards[name{address, o.ID}] = o.Order
			}
		}
	}
	return guards
}

func (w *world) canReduce(address unit.Address, o *envelope.Order) bool {
	a := w.x.accounts[address]
	return a != nil && a.positions[o.Market].size.sign() != 0 && a.positions[o.Market].closingSide() == o.Side
}

// checkGuards requires that none of the guards from before a block has outlived its position.
func (w *world) checkGuards(before map[name]envelope.Order, made *match.Result) {
	for address := range w.x.accounts {
		for _, o := range w.matcher.OpenOrders(address) {
			if _, wasGuard := before[name{address, o.ID}]; wasGuard && !w.canReduce(address, &o.Order) {
				w.failf("%+v of %v has outlived its position", o, address)
			}
		}
	}
	for _, x := range made.Body.Orders {
		w.x.seen.count(x.Action.Order.ClosesWholePosition(), "exit: of a whole position fills")
	}
	for guard, o := range before {
		for _, f := range made.Fills {
			closedIt := f.Taker.Account == guard.account && f.Market == o.Market && !w.canReduce(guard.account, &o)
			w.x.seen.count(closedIt && f.Kind != block.Trade, "exit: its position is closed by force")
		}
	}
}

// noteSizesInBook remembers the sizes with which reduce-only orders rested during a block. These can be
// less than was signed: an exit takes the position's size when it fires, and the book cuts an order down
// to the position. Call it before the block is committed.
func (w *world) noteSizesInBook(made *match.Result) {
	w.x.sizesInBook = map[name]unit.Lots{}
	for address := range w.x.accounts {
		for _, o := range w.matcher.OpenOrders(address) {
			w.x.sizesInBook[name{address, o.ID}] = o.Order.Size
		}
	}
	for _, s := range made.Statements {
		for i, o := range s.Outcomes {
			if o.Status == block.Resting {
				w.x.sizesInBook[name{s.Account, o.ID}] = made.Terms[int(s.First)+i].Size
			}
		}
	}
}

// leftInBook is how much of a resting reduce-only order a liquidation can meet.
func (x *exchange) leftInBook(maker *envelope.Excerpt) unit.Lots {
	signed := maker.Action.Order.Size
	cut := signed - min(signed, x.sizesInBook[name{maker.Account, maker.ID()}])
	return x.left(maker) - cut
}
