package hlapi

// A subscription's events begin after some block, and its snapshot is made later, when the book may have gone on.
// The snapshot must show the orders that were open after that block, or it would repeat some events and skip others.

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// errCannotRewind says that an order has changed since the block of a snapshot, in a way that cannot be undone.
var errCannotRewind = refusal.Errorf(refusal.CatchingUp, "the account's orders changed while their snapshot was made; subscribe again")

// openAfter lists the orders and TWAPs that an account had open after a recent block, oldest first.
// It reads the book, and undoes the later blocks.
func (s *presenter) openAfter(ctx context.Context, user unit.Address, height unit.Height) ([]openOrder, error) {
	if err := s.checkBook(); err != nil {
		return nil, err
	}
	inBook, bookHeight, err := s.Node.OpenOrders(user)
	if err != nil {
		return nil, err
	}
	if bookHeight < height {
		return nil, errNoHistory
	}
	open := make(map[unit.ID]openOrder, len(inBook))
	for i := range inBook {
		open[inBook[i].ID] = fromBook(&inBook[i])
	}
	ctx, cancel := context.WithTimeout(ctx, s.times.trail)
	defer cancel()
	for later := bookHeight; later > height; later-- {
		if err := s.undoBlock(ctx, user, later, open); err != nil {
			return nil, err
		}
	}
	return slices.SortedFunc(maps.Values(open), func(x, y openOrder) int { return cmp.Compare(x.ID, y.ID) }), nil
}

// undoBlock turns the orders that an account had open after a block into those that it had before.
func (s *presenter) undoBlock(ctx context.Context, user unit.Address, height unit.Height, open map[unit.ID]openOrder) error {
	updates, err := s.History.Updates(ctx, height)
	if err != nil || updates.Reset {
		return errFeedBroken
	}
	b, err := s.History.Block(ctx, height)
	if err != nil {
		return errFeedBroken
	}
	for _, o := range slices.Backward(updates.Orders(user)) {
		switch isFirstOutcome := !o.Envelope.IsZero(); {
		case isFirstOutcome:
			delete(open, o.ID)
		case hidesEarlierState(&o):
			open[o.ID] = openOrder{Order: o, isUncertain: true}
		case o.Known && o.Status.Ends():
			open[o.ID] = reopened(&o)
		}
	}
	for _, f := range b.Fills(user) {
		if o, wasOpen := open[f.Order]; wasOpen {
			o.Filled -= f.Size
			open[f.Order] = o
		}
	}
	return nil
}

// hidesEarlierState reports whether an order's later outcome leaves in doubt how it was listed before.
// No outcome says which exits waited for which entry, whether a stop had fired, or what size it had until then.
func hidesEarlierState(o *history.Order) bool {
	if o.Link == envelope.Entry || o.Link == envelope.EntryExit {
		return true
	}
	wasCancelledWhileArmed := o.Status == block.Cancelled && !o.TimeInForce.Rests()
	return o.Trigger.IsPrice() && !wasCancelledWhileArmed
}

// reopened is an order as it was before its last outcome.
func reopened(ended *history.Order) openOrder {
	outcome := block.Outcome{ID: ended.ID, Filled: ended.Filled, ClientID: ended.ClientID, Status: block.Resting}
	if ended.Trigger != envelope.NoTrigger {
		outcome.Status = block.Armed
	}
	return openOrder{Order: history.Order{Outcome: outcome, Terms: ended.Terms}}
}
