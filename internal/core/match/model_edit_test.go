package match

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// TestEditsAgreeWithModel is TestDeskActionsAgreeWithModel for traffic that has edits too.
func TestEditsAgreeWithModel(t *testing.T) {
	for seed := uint64(300); seed < 304; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			c := newComparison(t, seed, false)
			c.traffic.desks, c.traffic.editable = true, func() []*modelOrder { return c.model.orders }
			for c.seen["actions"] < 30_000 {
				c.traffic.signed = c.seen["actions"] < 3_000
				c.block()
			}
			c.requireSeen("an edit that rests", "an edit that trades", "an edit of an entry", "an edit held to what is left")
			for _, code := range []refusal.Code{
				refusal.OrderClosed, refusal.OrderUnseen, refusal.BadRequest, refusal.OutsideBand, refusal.InsufficientMargin, refusal.WouldCross,
			} {
				c.requireSeen(fmt.Sprint("an edit dropped with ", code))
			}
		})
	}
}

// edit draws an edit, most often of an order that is open. It may share its envelope with an action that names either order.
func (t *traffic) edit(account int, nonce unit.ID) []envelope.Action {
	o := t.order(account)
	o = envelope.Order{
		Market: o.Market, Side: o.Side, Price: o.Price, Size: o.Size, Expiry: o.Expiry, ClientID: o.ClientID, ReduceOnly: o.ReduceOnly,
		TimeInForce: []envelope.TimeInForce{envelope.Limit, envelope.PostOnly}[t.IntN(2)], Replaces: max(t.target(account), 1),
	}
	own := slices.DeleteFunc(slices.Clone(t.editable()), func(open *modelOrder) bool { return open.x.Account != addressOf(account) })
	if len(own) > 0 && !t.oneIn(6) {
		old := own[t.IntN(len(own))]
		o.Replaces = old.x.ID()
		if !t.oneIn(10) && old.Market != o.Market {
			o.Market, o.Price = old.Market, old.Price
		}
		if !t.oneIn(10) {
			o.Side = old.Side
		}
	}
	switch t.IntN(12) {
	case 0:
		o.Size = unit.Lots(1 + t.IntN(20_000))
	case 1:
		o.Price = []unit.Ticks{80_000, 120_000}[t.IntN(2)]
	}
	options := envelope.OrKeepOld | []envelope.Options{0, envelope.CancelTaker, envelope.CancelBoth, envelope.AcrossOwner}[t.IntN(4)]
	if !o.ReduceOnly && t.oneIn(2) {
		options |= envelope.OnlyWhatIsLeft
	}
	actions := []envelope.Action{{Kind: envelope.WithOptions, Options: options}, testkit.Place(o)}
	o.Replaces = []unit.ID{o.Replaces, nonce + 1}[t.IntN(2)]
	switch t.IntN(16) {
	case 0:
		actions = append(actions, envelope.Action{Kind: envelope.Cancel, Target: o.Replaces})
	case 1:
		actions = append(actions, shrinkTo(o.Replaces, unit.Lots(1+t.IntN(8))))
	case 2:
		actions = append(actions, testkit.Place(o))
	case 3:
		actions = append(actions, actions[0], testkit.Place(o))
	}
	return actions
}

func (o *modelOrder) isEdit() bool { return o.options.Has(envelope.OrKeepOld) }

func (m *model) queueEdit(o *modelOrder) {
	if claimedAmong(m.orders, o.x.Account, o.Replaces) != nil {
		m.inherit(o)
	} else {
		o.editsUnseen = m.isUnused(o.x.Account, o.Replaces) || claimedAmong(m.queue, o.x.Account, o.Replaces) != nil
	}
	m.queue = append(m.queue, o)
}

func (m *model) placeEdit(o *modelOrder) {
	old := claimedAmong(m.orders, o.x.Account, o.Replaces)
	code := m.refuseEdit(o, old)
	if code == refusal.None {
		code = m.take(o)
	}
	switch {
	case code == refusal.Expired:
		m.settle(o, block.Expired, refusal.None)
	case code != refusal.None && o.filled == 0:
		m.seen[fmt.Sprint("an edit dropped with ", code)]++
		m.settle(o, block.Dropped, code)
	default:
		m.seen[[]string{"an edit that rests", "an edit that trades"}[min(o.filled, 1)]]++
		if o.Link == envelope.Entry {
			m.seen["an edit of an entry"]++
		}
		m.settle(old, block.Cancelled, refusal.Replaced)
		m.settleEntered(o, code, false)
		if o.filled == 0 && !slices.Contains(m.orders, o) {
			panic("an edit has ended its old order, and has neither traded nor rested")
		}
	}
}

// refuseEdit says why an edit could not rest whole if its old order were gone.
func (m *model) refuseEdit(o, old *modelOrder) refusal.Code {
	switch {
	case o.editsUnseen:
		return refusal.OrderUnseen
	case old == nil || m.isOver(old):
		return refusal.OrderClosed
	case old.armed || old.Market != o.Market || old.Side != o.Side:
		return refusal.BadRequest
	}
	if left := old.Size - old.filled; o.options.Has(envelope.OnlyWhatIsLeft) && left < o.Size && m.hasGoodSize(o) {
		o.Size = left
		m.seen["an edit held to what is left"]++
	}
	t := m.draft.Trader(o.x.Account)
	others := slices.DeleteFunc(m.open(), func(open *modelOrder) bool { return open == old })
	switch code := m.draft.CheckSignedOrder(t, &o.x.Seal, o.x.ID(), &o.Order); {
	case code != refusal.None:
		return code
	case m.draft.CancelOnly():
		return refusal.CancelOnly
	case m.draft.BeyondBand(o.Market, o.Side, o.Price):
		return refusal.OutsideBand
	case countOf(o.x.Account, append(slices.Clone(others), o)) > t.MaxOpenOrders():
		return refusal.TooManyOrders
	case !o.ReduceOnly && !t.CouldFill(o.Market, o.Side, lotsLeft(beside(o, others)), m.draft.MakerCost(o.Market, o.Side, o.Price, o.Size)):
		return refusal.InsufficientMargin
	case m.draft.Protocol() < genesis.Protocol5:
		return refusal.None
	}
	if opposite := m.side(o.Market, o.Side.Opposite()); len(opposite) > 0 && o.Side.Accepts(o.Price, opposite[0].Price) {
		return refusal.None
	}
	sweep, free := t.Sweep(o.Market, o.Side), -o.Side.Signed(t.Position(o.Market))
	hasTooMany := len(m.ordersOf(o.x.Account)) > 256
	for _, p := range m.side(o.Market, o.Side) {
		switch {
		case hasTooMany || p == old || p.x.Account != o.x.Account || p.ReduceOnly != o.ReduceOnly || !o.Side.Accepts(p.Price, o.Price):
		case p.ReduceOnly:
			free -= p.Size - p.filled
		default:
			sweep.Fill(p.Price, p.Size-p.filled)
		}
	}
	if !o.ReduceOnly {
		return sweep.Fill(o.Price, o.Size)
	}
	if free <= 0 {
		return refusal.NothingToReduce
	}
	return refusal.None
}
