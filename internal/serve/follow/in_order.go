package follow

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file keeps an account's orders in order when they move to another upstream. The rule is that an upstream
// is offered an order only after all of that account's earlier ones that were called received and are in no block.

// A place is where a promised order stands among those of its account.
type place struct {
	earlier, later *tracked
	// offeredTo is the upstreams that have been offered this order, and so all earlier ones, and have not been down since.
	offeredTo []*upstream
}

// link makes x the last of its account's promised orders. It needs the lock, as does unlink.
func (t *tracker) link(x *tracked) {
	x.earlier = t.lastOrder[x.Account]
	if x.earlier != nil {
		x.earlier.later = x
	}
	t.lastOrder[x.Account] = x
}

func (t *tracker) unlink(x *tracked) {
	if x.earlier != nil {
		x.earlier.later = x.later
	}
	switch {
	case x.later != nil:
		x.later.earlier = x.earlier
	case x.earlier != nil:
		t.lastOrder[x.Account] = x.earlier
	default:
		delete(t.lastOrder, x.Account)
	}
}

func sortByArrival(list []*tracked) {
	slices.SortFunc(list, func(a, b *tracked) int { return cmp.Compare(a.arrival, b.arrival) })
}

// withEarlierOrders is for a lot that is about to go to u. It returns the lot with more parcels:
// before each order come those that it would overtake.
func (t *tracker) withEarlierOrders(u *upstream, lot []*parcel, now unit.Time) []*parcel {
	if u.standing() == down {
		return lot // Each sweep forgets what it has been offered, so the same orders would be added again and again.
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	longer := make([]*parcel, 0, len(lot))
	for _, p := range lot {
		for _, x := range t.overtakenBy(p, u) {
			x.offeredTo = append(x.offeredTo, u)
			x.sent = now
			x.sampledAt = nil // Another lane may now carry it, though it need not be late.
			longer = append(longer, &parcel{Envelope: x.Envelope, resent: true, isRemainder: x.isRemainder})
		}
		if x := t.promisedOrder(p); x != nil {
			x.offeredTo = including(x.offeredTo, u)
		}
		longer = append(longer, p)
	}
	return longer
}

// overtakenBy lists, oldest first, the promised orders that came before p and have not been offered to u.
func (t *tracker) overtakenBy(p *parcel, u *upstream) (overtaken []*tracked) {
	if p.OnlyCancels() {
		return nil
	}
	var before *tracked
	if x := t.promisedOrder(p); x != nil {
		before = x.earlier
	} else if !p.resent {
		before = t.lastOrder[p.Account]
	}
	for before != nil && !slices.Contains(before.offeredTo, u) {
		overtaken = append(overtaken, before)
		before = before.earlier
	}
	slices.Reverse(overtaken)
	return overtaken
}

// promisedOrder returns the promised order that p carries, or nil if it carries none.
func (t *tracker) promisedOrder(p *parcel) *tracked {
	if p.OnlyCancels() {
		return nil
	}
	x := t.tracked[keyOfPart(p.Envelope, p.HasCancel())]
	if x == nil || !x.isPromised() {
		return nil
	}
	return x
}
