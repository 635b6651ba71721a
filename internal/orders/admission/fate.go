package admission

// This file is the one way out of the Queue for an envelope that was taken whole: it enters a lane, or it is dropped
// and whoever asks is told so. Cancels have a Standing besides.

import (
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// rememberedDrops is how many of the latest drops are sure to be remembered. It is more than a lane lets wait at once.
const rememberedDrops = 1 << 18

// ErrWaiting is the Fate of an envelope that has yet to enter a lane.
var ErrWaiting = refusal.Errorf(refusal.UnknownOutcome,
	"the envelope waits at this validator, which may yet pass it on or drop it: send the same bytes to another, and do not sign it again")

// ErrHeldBack is ErrWaiting while the wait may well be long, and in vain.
var ErrHeldBack = fmt.Errorf("a third of the validators are silent: %w", ErrWaiting)

// ErrDropped is the Fate of an envelope that no other validator has had from this one.
var ErrDropped = refusal.Errorf(refusal.Overloaded,
	"the order waited in vain at this validator, which has dropped it and never passed it on: send it to another, or sign it again")

var errLeftToOthers = refusal.Errorf(refusal.UnknownOutcome,
	"this validator has dropped the order, but another has it: send the same bytes again, and do not sign it again")

type fates struct {
	waiting map[unit.Fingerprint]int      // how many copies of each envelope
	dropped [2]map[unit.Fingerprint]error // the later ones first
}

func newFates() fates {
	return fates{waiting: map[unit.Fingerprint]int{}, dropped: [2]map[unit.Fingerprint]error{{}, {}}}
}

// await follows the taking of all of an envelope.
func (q *Queue) await(w *waiting) {
	if w.OnlyCancels() {
		return
	}
	w.isAwaited = true
	q.fates.waiting[w.Fingerprint]++
	for _, dropped := range q.fates.dropped {
		delete(dropped, w.Fingerprint)
	}
}

// settle follows the entry of an envelope into this lane or a block.
func (q *Queue) settle(w *waiting) {
	if w.isAwaited {
		w.isAwaited = false
		countDown(q.fates.waiting, w.Fingerprint)
	}
}

// drop lets go of all but the cancels of an envelope.
func (q *Queue) drop(w *waiting) {
	if !w.isAwaited {
		return
	}
	q.settle(w)
	dropped := &q.fates.dropped
	if len(dropped[0]) >= rememberedDrops {
		dropped[0], dropped[1] = map[unit.Fingerprint]error{}, dropped[0]
	}
	dropped[0][w.Fingerprint] = ErrDropped
	if w.HasCancel() { // To carry those is to show every validator the rest.
		dropped[0][w.Fingerprint] = ErrPlacementsShed
	}
}

// Fate is nil if an envelope that Offer took whole is in a lane. Otherwise it is what to tell the sender:
// ErrWaiting, or what the drop of its orders means.
func (q *Queue) Fate(f unit.Fingerprint) error {
	isWaiting := q.fates.waiting[f] > 0
	why := q.fates.dropped[0][f]
	if why == nil {
		why = q.fates.dropped[1][f]
	}
	if !isWaiting && why == nil {
		return nil
	}
	switch known := q.copies.marksUnder(f); {
	case known.any((carried | committed).ofWhole()), isWaiting && known.any(heard.ofWhole()):
		return nil
	case isWaiting && q.holdsOrders(q.lastTick):
		return ErrHeldBack
	case isWaiting:
		return ErrWaiting
	case known.any(heard) && why == error(ErrDropped):
		return errLeftToOthers
	}
	return why
}
