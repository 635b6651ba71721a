package follow

// This file sees to it that no order is sent again without a cancel that may end it. While the tracker has
// the cancel, that goes ahead of the order. If the tracker gives the cancel up, it gives the order up too.

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A reach covers all the orders that some cancels of one account may end.
type reach struct {
	arrival uint64  // those that came no later than this
	id      unit.ID // and those whose envelope's nonce is no higher, since a cancel can overtake its order
}

func (r reach) covers(order *tracked) bool { return order.arrival <= r.arrival || order.Nonce <= r.id }

// giveUp stops tracking an envelope that no block has taken. It needs the lock, as do noteGivenUp and dropEndangered.
func (t *tracker) giveUp(key envelopeKey) {
	if x := t.tracked[key]; x.keepsCancel() {
		t.noteGivenUp(x, x.arrival)
	}
	t.remove(key)
}

// noteGivenUp notes for dropEndangered a cancel that will not be sent again.
func (t *tracker) noteGivenUp(cancel *tracked, arrival uint64) {
	r := t.givenUp[cancel.Account]
	r.arrival, r.id = max(r.arrival, arrival), max(r.id, cancel.Nonce)
	for i := range cancel.Actions {
		action := &cancel.Actions[i]
		r.id = max(r.id, action.Target, action.Order.Replaces)
	}
	t.givenUp[cancel.Account] = r
}

// dropEndangered gives up the orders that the cancels which have been given up may end.
func (t *tracker) dropEndangered() {
	if len(t.givenUp) == 0 {
		return
	}
	for key, x := range t.tracked {
		if r, found := t.givenUp[x.Account]; found && x.isPromised() && r.covers(x) {
			t.remove(key)
		}
	}
	clear(t.givenUp)
}

// withTheirCancels is for a lot that is about to go to u. It leaves out what was to be sent again and is no longer tracked.
// If orders are being sent again, it also returns those cancels of their accounts that u lacks, which must go first.
func (t *tracker) withTheirCancels(u *upstream, lot []*parcel) (cancels, rest []*parcel) {
	if !slices.ContainsFunc(lot, func(p *parcel) bool { return p.resent || p.tries > 0 }) {
		return nil, lot
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.dropEndangered()
	accounts := map[unit.Address]bool{}
	inLot := map[*tracked]bool{}
	for _, p := range lot {
		x := t.tracked[keyOfPart(p.Envelope, p.isRemainder)]
		if p.resent && x == nil {
			continue
		}
		isResentOrder := p.resent && x.isPromised()
		isReroutedOrder := !p.resent && p.tries > 0 && !p.OnlyCancels()
		if (isResentOrder || isReroutedOrder) && p.behindCancelsAt != u {
			p.behindCancelsAt = u
			accounts[p.Account] = true
		}
		inLot[x] = true
		rest = append(rest, p)
	}
	if len(accounts) == 0 {
		return nil, rest
	}
	var lacking []*tracked
	for _, x := range t.tracked {
		if accounts[x.Account] && x.keepsCancel() && !inLot[x] && !slices.Contains(x.holders, u) {
			lacking = append(lacking, x)
		}
	}
	sortByArrival(lacking)
	for _, x := range lacking {
		x.dropPlacements()
		cancels = append(cancels, &parcel{Envelope: x.Envelope, resent: true})
	}
	return cancels, rest
}
