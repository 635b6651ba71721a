package match

// This file finds the envelopes for Result.Unheeded. Receipts depend on that list, and nothing that a block commits does.

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// noteUnheeded keeps e from being called received on the strength of this block, if it is meant to end orders.
func (d *desk) noteUnheeded(e *envelope.Envelope) {
	isNoted := len(d.unheeded) > 0 && d.unheeded[len(d.unheeded)-1] == unheeded{d.reading, e}
	if !isNoted && e.EndsOrders() {
		d.unheeded = append(d.unheeded, unheeded{d.reading, e})
	}
}

// An unheeded envelope was noted during that reading.
type unheeded struct {
	reading keyedIndex
	*envelope.Envelope
}

// appendUnheeded appends a desk's, as if it had read its inbox in the block's order.
func (d *desk) appendUnheeded(envelopes []*envelope.Envelope) []*envelope.Envelope {
	slices.SortStableFunc(d.unheeded, func(x, y unheeded) int { return cmp.Compare(x.reading, y.reading) })
	for i, u := range d.unheeded {
		if i == 0 || u.Envelope != d.unheeded[i-1].Envelope {
			envelopes = append(envelopes, u.Envelope)
		}
	}
	return envelopes
}

// noteVerdict notes e as unheeded, unless its cancel at index i has been carried out or has no order to end.
func (d *desk) noteVerdict(e *envelope.Envelope, i int, c claim, code refusal.Code) {
	isHeeded := code == refusal.None || code == refusal.OrderClosed || code == refusal.UnknownMarket
	if kind := e.Actions[i].Kind; kind.SetsSafeguard() || kind == envelope.Noop {
		// These run only under a fresh ID. But it may be another lane's copy of e that has just used the ID.
		action := signedAction{e.Fingerprint, i}
		if c.fresh() {
			d.ranOnce[action] = isHeeded
		}
		isHeeded = d.ranOnce[action]
	}
	if !isHeeded {
		d.noteUnheeded(e)
	}
}

// A signedAction is one action of an envelope, in whichever copy.
type signedAction struct {
	in    unit.Fingerprint
	index int
}

// claimCancel claims the ID of a cancel or a replacement in e. If that ID or the target is early, it uses no ID
// and says early, and the action must be left undone.
func (r *canceller) claimCancel(t *trader, e *envelope.Envelope, id, target unit.ID) claim {
	c := early
	if !r.targetIsEarly(target) {
		c = r.ids.claim(t, e, id)
	}
	if c == early {
		t.desk.noteUnheeded(e)
	}
	t.desk.useHint(target)
	return c
}
