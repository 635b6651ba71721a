package backfill

// This file decides what is fetched first. That is what the fewest hold: the newest heights, which no copy, cold store or
// stopped node has yet, and then the old ones that most peers have pruned. A round of the rescue fetches those.

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/store/archive"
)

// newestBlocks is how many go before the old ones that are scarce.
const newestBlocks = 4 * pageItems

// beginScarceRound begins at most one after each start.
func (b *Backfill) beginScarceRound() {
	r := &b.rescue
	if b.ScarceUpTo == nil || r.hasSoughtScarce || r.round != nil || b.searchFor(archive.Blocks).next == 0 {
		return
	}
	if top := b.ScarceUpTo(); top >= b.archive.KeptFrom() && uint64(top) < b.searchFor(archive.Blocks).next {
		r.round = &round{parts: []archive.Part{archive.Blocks, archive.Endings}, scarceUpTo: uint64(top), isAwaited: true, began: time.Now()}
		r.hasSoughtScarce, r.notBefore = true, time.Time{}
	}
}

// yieldsToRescue reports whether a search leaves its turn to the round in hand. One that is getting nowhere
// does so too, until a round has been in vain, since the node's vote waits for that.
func (b *Backfill) yieldsToRescue(s *search) bool {
	switch r := &b.rescue; {
	case r.round == nil || time.Now().Before(r.notBefore):
		return false
	case r.round.scarceUpTo != 0:
		return s.part == archive.Blocks && s.next+newestBlocks <= uint64(b.loaded.Height)
	default:
		return !r.wasInVain && time.Since(r.movedAt) > stalledAfter
	}
}
