package hlapi

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// exitStatuses are Hyperliquid's names for the ends that an order meets through another order or its position.
var exitStatuses = map[refusal.Code]string{
	refusal.PositionClosed: "reduceOnlyCanceled",
	refusal.SiblingFilled:  "siblingFilledCanceled",
	refusal.EntryUnfilled:  "canceled",
}

// exitAnswer is the answer to an exit that was sent with a grouping and is open after its block.
// Hyperliquid gives these bare strings, with no order ID: a bot finds that among its open orders.
func exitAnswer(o *envelope.Order, status block.Status) (answer string, ok bool) {
	switch {
	case o.Link != envelope.EntryExit && o.Link != envelope.PositionExit:
		return "", false
	case status == block.Waiting:
		return "waitingForFill", true
	case status == block.Armed:
		return "waitingForTrigger", true
	}
	return "", false
}

// triggerCondition says in Hyperliquid's words what an order waits for.
func triggerCondition(m *genesis.Market, o *history.Order) string {
	signed := envelope.Order{Side: o.Side, Trigger: o.Trigger}
	switch {
	case o.Trigger == envelope.NoTrigger:
		return "N/A"
	case o.Status == block.Resting || o.Filled > 0:
		return "Triggered"
	case signed.TriggersOnRise():
		return "Price above " + m.FormatPrice(o.TriggerPrice)
	}
	return "Price below " + m.FormatPrice(o.TriggerPrice)
}

// An openOrder is an order in the book, with the exits that wait for it to fill.
type openOrder struct {
	history.Order
	bracket  unit.ID
	children []history.Order
	// isUncertain marks an order that was open after an earlier block, though its state and its bracket then are not known.
	isUncertain bool
}

// attachChildren lists each waiting exit under its entry. As on Hyperliquid, it stays in the list itself too.
func attachChildren(open []openOrder) {
	waiting := map[unit.ID][]history.Order{}
	for _, o := range slices.Backward(open) {
		if o.Status == block.Waiting {
			waiting[o.bracket] = append(waiting[o.bracket], o.Order)
		}
	}
	for i := range open {
		if open[i].Link == envelope.Entry {
			open[i].children = waiting[open[i].bracket]
		}
	}
}

func (s *describer) describeOpen(o *openOrder) order {
	described := s.describeOrder(&o.Order)
	described.Children = each(o.children, s.describeOrder)
	return described
}

func (s *describer) describeOpenUpdate(o *openOrder) update {
	u := s.describeUpdate(&o.Order)
	u.Order = s.describeOpen(o)
	return u
}

// withChildren looks up the exits of an order, if it is an entry that is still open.
func (s *presenter) withChildren(user unit.Address, o history.Order) (*openOrder, error) {
	found := &openOrder{Order: o}
	if o.Link != envelope.Entry || !o.Status.IsOpen() {
		return found, nil
	}
	open, err := s.open(user)
	if i := slices.IndexFunc(open, func(other openOrder) bool { return other.ID == o.ID }); i >= 0 {
		found.children = open[i].children
	}
	return found, err
}
