package client

// This file notices when operators have restarted the chain from an earlier block. protocol/spec/timelines.md has the rules.

import (
	"errors"
	"fmt"
	"sync"

	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ErrRolledBack is wrapped by a RollbackError.
var ErrRolledBack = errors.New("rolled_back")

// A RollbackError says that the network has given up a block that this Verifier had proved. Fills, cancels and withdrawals
// above Kept may be undone, and their heights and numbers are used again. It ends a Client as ErrFork does, and is one too.
// Make a new Client and Verifier, with the handovers that are Standing, and read your account afresh.
type RollbackError struct {
	// Kept is a height up to which every block still stands.
	Kept unit.Height
}

func (e *RollbackError) Error() string {
	return fmt.Sprintf("%v: the operators have restarted the chain, and what was proved above block %d may be undone", ErrRolledBack, e.Kept)
}

func (e *RollbackError) Unwrap() []error { return []error{ErrRolledBack, ErrFork} }

// A timelineWatch is the highest block that a Verifier has proved of the latest timeline.
type timelineWatch struct {
	mu       sync.Mutex
	newest   timeline.Place
	rollback error // once there has been one
}

// Place is the highest block that v has proved of the latest timeline. Save it with anything that you keep of the chain.
func (v *Verifier) Place() timeline.Place {
	v.timelines.mu.Lock()
	defer v.timelines.mu.Unlock()
	return v.timelines.newest
}

// Recall takes the Place that an earlier run saved, so that v notices a rollback that came in between. Call it before v is shared.
func (v *Verifier) Recall(saved timeline.Place) { v.timelines.newest = saved }

// RolledBack returns the RollbackError that v has met, or nil. It proves nothing more after one.
func (v *Verifier) RolledBack() error {
	v.timelines.mu.Lock()
	defer v.timelines.mu.Unlock()
	return v.timelines.rollback
}

// checkHandoversStand fails with a RollbackError if a header shows that the newest handover was given up. Such a header may
// name other validators than v expects, so it takes the word of over a third of those whom that handover has seated.
func (v *Verifier) checkHandoversStand(header *cmt.Header, signed []byte) error {
	if v.history.Len() == 0 || timeline.Of(header).Count == 0 {
		return nil
	}
	seated := v.history.Newest()
	last := v.history.LastHeader(seated.First - 1)
	if !timeline.GivesUp(header, &last) || seated.CheckWitnessed(v.chainID, signed, header.Hash()) != nil {
		return nil
	}
	place, w := timeline.PlaceOf(header, header.Hash()), &v.timelines
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.newest.Timelines.RulesOut(place) && !place.Follows(w.newest) { // A later restart may have brought the handover back.
		return nil
	}
	w.newest = place
	w.rollback = &RollbackError{min(place.Timelines.SharedWith(timeline.Of(&last)), unit.Height(last.Height)-1)}
	return w.rollback
}

// Standing returns those of some saved handovers, oldest first, that no restart has given up as far as v has proved.
// After a RollbackError, save only these for the next Verifier.
func (v *Verifier) Standing(saved []handover.Handover) []handover.Handover {
	present := v.Place()
	for i, h := range saved {
		header, err := handover.ParseHeader(v.chainID, h.SignedHeader)
		if err != nil {
			continue // Resume refuses it.
		}
		if place := timeline.PlaceOf(&header, header.Hash()); present.Follows(place) && present.Timelines.RulesOut(place) {
			return saved[:i]
		}
	}
	return saved
}

// note takes a header with a good commit. It refuses one that was given up.
func (w *timelineWatch) note(header *cmt.Header, hash []byte) error {
	place := timeline.PlaceOf(header, hash)
	w.mu.Lock()
	defer w.mu.Unlock()
	switch known := w.newest; {
	case place.Follows(known):
		w.newest = place
		if known.Height > 0 && (place.Timelines.RulesOut(known) || !place.Timelines.Reaches(known.Height)) {
			w.rollback = &RollbackError{min(place.Timelines.SharedWith(known.Timelines), known.Height-1)}
		}
	case known.Height > 0 && known.Timelines.RulesOut(place):
		return badProof("block %d was given up when the operators restarted the chain", place.Height)
	case place.Height > known.Height && !timeline.MayOpen(header): // An opening block does not list its own timeline.
		w.newest = place
	}
	return w.rollback
}
