package thief

import (
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// deskKinds are the kinds that only actAsDesk plays, since the games of lower seeds do not know them.
var deskKinds = []envelope.Kind{envelope.Shrink, envelope.WithOptions, envelope.Quote, envelope.CancelQuotesAfter, envelope.Protect}

func (t *gang) actAsDesk(member player) {
	t.report.Seen["action of a desk"]++
	switch kind := pick(t.dice, deskKinds...); kind {
	case envelope.Shrink:
		size := pick(t.dice, 1, unit.Lots(t.between(1, 1e6)), envelope.WholePosition)
		t.send(member, envelope.Action{Kind: kind, Target: t.someOpenOrder(member), Order: envelope.Order{Size: size}})
	case envelope.Quote:
		level := t.someTrade(member)
		level.TimeInForce, level.Expiry = envelope.PostOnly, t.height+100
		t.send(member, envelope.Action{Kind: kind, Order: envelope.Order{Market: level.Market}}, testkit.Place(level), testkit.Place(level))
	case envelope.CancelQuotesAfter:
		t.send(member, envelope.Action{Kind: kind, Deadline: t.time + unit.Time(t.between(1, 60))*unit.Second})
	case envelope.Protect:
		t.send(member, envelope.Protection{Limit: t.dollars(1, 100_000), Window: 10 * unit.Second}.Action())
	case envelope.WithOptions:
		order := t.someOrder(member)
		order.Trigger, order.TriggerPrice = envelope.NoTrigger, 0
		options := pick(t.dice, 0, envelope.CancelTaker, envelope.CancelBoth) | pick(t.dice, 0, envelope.AcrossOwner)
		if !order.ReduceOnly && order.TimeInForce != envelope.FOK && t.oneIn(2) {
			order.Replaces = t.someOpenOrder(member)
			options |= envelope.OnlyWhatIsLeft
		}
		t.send(member, envelope.Action{Kind: kind, Options: options}, testkit.Place(order))
	}
}
