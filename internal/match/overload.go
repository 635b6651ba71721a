package match

import (
	"github.com/halyard-exchange/halyard/internal/book"
	"github.com/halyard-exchange/halyard/internal/grow"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// cancelAlone carries out the cancels of an envelope whose origin had no room for the rest.
// The other actions use up no ID and get no outcome, so the envelope can still be carried whole.
func (r *run) cancelAlone(t *trader, e posting) {
	if e.Lapsed(r.time) {
		return
	}
	for i := range e.Actions {
		if !e.Cancels(i) || e.ID(i) > r.newest {
			continue
		}
		if e.Actions[i].Kind != envelope.Place {
			r.cancelAction(t, e.Envelope, i)
			continue
		}
		r.endDeadTargets(t, e.Envelope, i)
		// No trader has agreed to lose a stop with nothing in its place.
		oldOrderStays := r.voided(t, e.Envelope) || r.replacesGuard(t, e.Envelope, i)
		if !oldOrderStays {
			r.cancelReplaced(t, e.Envelope, i)
		}
	}
}

// cancelReplaced carries out the cancel of a replacement. If that ends the old order, the book remembers so, and the new
// order is placed when the envelope comes whole. Any validator can carry the cancels of an envelope that it has seen.
func (r *run) cancelReplaced(t *trader, e *envelope.Envelope, i int) {
	var ended bool
	if name, byName := e.ReplacedName(i); byName {
		ended = r.cancelNamed(t, name, e.ID(i), stale, refusal.Replaced)
	} else {
		ended = r.cancelOrder(t, e.Actions[i].Order.Replaces, refusal.Replaced) == refusal.None
	}
	// A cancel that overtakes its order uses that order's ID, so the message rate bounds these marks.
	if ended && t.overflow == 0 {
		r.mark(t, book.Parted(e.ID(i), e.Fingerprint), e.ID(i))
	}
}

// An ending is how many open orders the cancels of one envelope ended.
type ending struct {
	position int // of the envelope in the block
	orders   int
}

// noting runs the cancels of an envelope, and notes how many open orders they ended.
func (r *run) noting(t *trader, e posting, cancel func(*trader, posting)) {
	before := t.OpenCount()
	cancel(t, e)
	if ended := before - t.OpenCount(); ended > 0 {
		t.desk.ended = grow.Append(t.desk.ended, ending{position: e.position, orders: ended})
	}
}

// usage is what each lane carried, once the block's cancels have run.
func (r *run) usage(in Input) []block.Usage {
	usage := make([]block.Usage, len(in.Work))
	for lane, work := range in.Work {
		usage[lane].Work = work
	}
	for lane, sound := range in.Sound {
		usage[lane].Sound = sound
	}
	if len(usage) == 0 {
		return usage
	}
	for i := range r.desks {
		for _, e := range r.desks[i].ended {
			usage[in.Origins[e.position]].Cancelled += uint32(e.orders)
		}
	}
	return usage
}
