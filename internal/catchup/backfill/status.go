package backfill

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Status says what a node still lacks. Each entry is the newest such item of its part.
type Status struct {
	Begun    bool        // The archive has been looked through once.
	LookedTo unit.Height // Every part has been sought up to this.
	Fetching []Lack      // Some peer may have these.
	Gone     []Lack      // Every peer has said that it lacks these receipts or blocks.
	Forgone  []Lack      // The same, of outcomes and their terms.
	Untied   []Untied    // Sources offer these for what is Gone, highest first.
	// Unvouched is the newest block, of those to be kept, whose finished orders are gone because
	// no peer has them, or too few vouch for them. It is 0 if there is none.
	Unvouched unit.Height
	// IsStuck says that all who answer have been asked in vain for what is Fetching. A silent peer or a cold store may yet give it.
	IsStuck bool
	// LostInVain is how many files that the cold store has lost every peer has been asked for.
	LostInVain int
	// AwaitsStore says that the oldest blocks cannot be looked at before the node's own cold store is back.
	AwaitsStore bool
}

// A Lack is one item that is not in the archive.
type Lack struct {
	Part   archive.Part
	Number uint64
}

// IsUnfinished reports whether a node may still have something to fetch, if its book began at that height.
func (s Status) IsUnfinished(bookBegan unit.Height) bool {
	return s.isSeeking(bookBegan) || s.AwaitsStore
}

// IsGaining is IsUnfinished without the waits that a silent peer, a false claim or a cold store can make endless.
func (s Status) IsGaining(bookBegan unit.Height) bool { return s.isSeeking(bookBegan) && !s.IsStuck }

func (s Status) isSeeking(bookBegan unit.Height) bool {
	return !s.Begun || s.LookedTo < bookBegan || len(s.Fetching) > 0
}

// AreOutcomesGone reports whether no peer has the outcomes of a block, or their terms, if this node lacks them.
func (s Status) AreOutcomesGone(h unit.Height) bool {
	return slices.ContainsFunc(s.Forgone, func(l Lack) bool { return l.Number >= uint64(h) })
}

// describe follows a look at the heights up to last. What the cold store has lost shows only in LostInVain, since the
// node has all that is recent.
func (b *Backfill) describe(last unit.Height) Status {
	status := Status{
		Begun: true, LookedTo: last, Untied: b.stillUntied(), LostInVain: b.lostInVain, AwaitsStore: !b.hasCheckedOld || b.isStoreResting(),
	}
	areAllStuck := true
	for _, s := range b.searches {
		switch lack, verdict := (Lack{s.part, s.lacking}), s.standing(); {
		case s.lacking == 0 || s.isOfLost || s.part == archive.Records: // A block that lacks its record is listed.
		case verdict != gone:
			status.Fetching, areAllStuck = append(status.Fetching, lack), areAllStuck && verdict == stuck
			if comesFromTheBook(s.part) || s.part == archive.Blocks && verdict == mayGain {
				status.LookedTo = b.Status().LookedTo
			}
		case s.part == archive.Endings:
			status.Unvouched = unit.Height(s.lacking)
		case comesFromTheBook(s.part):
			status.Forgone = append(status.Forgone, lack)
		default:
			status.Gone = append(status.Gone, lack)
		}
	}
	slices.SortFunc(status.Gone, func(a, b Lack) int { return cmp.Compare(a.Part, b.Part) })
	status.IsStuck = areAllStuck && len(status.Fetching) > 0
	if p := &b.receiptPass; p.isAwaited {
		status.Fetching = append(status.Fetching, Lack{archive.Headers, uint64(p.from)})
	}
	return status
}
