package backfill

import (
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
	Rescuing bool        // Observers and copies may have some of what the peers lack.
	// Unvouched is the newest block, of those to be kept, whose finished orders were given up because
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
	return !s.Begun || s.LookedTo < bookBegan || len(s.Fetching) > 0 || s.Rescuing
}

// add takes in how one search stands.
func (s *Status) add(one *search, keptFrom unit.Height) {
	switch {
	case one.part == archive.Records && !one.goneSince.IsZero(): // Their blocks are listed as gone.
	case one.isSweeping():
		s.Fetching = append(s.Fetching, Lack{one.part, one.sweep.reached})
	case !one.goneSince.IsZero():
		s.Gone = append(s.Gone, Lack{one.part, one.next})
	case one.next > one.soughtTo && !one.awaitsLeader():
		s.Fetching = append(s.Fetching, Lack{one.part, one.next})
	}
	switch {
	case unit.Height(one.givenUp) < keptFrom:
	case one.part == archive.Endings:
		s.Unvouched = unit.Height(one.givenUp)
	default:
		s.Forgone = append(s.Forgone, Lack{one.part, one.givenUp})
	}
}
