package lane

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// strayLife is how many blocks a batch is kept while nothing links it to the
	// committed lane. Its ancestors may yet arrive, or it may be a liar's litter.
	strayLife unit.Height = 20

	// A cut that has been read whole may have been signed, and this validator may
	// be the only honest holder of its batches. They are never evicted for readLife
	// blocks. The cut is for one of the next two heights, so by then it has either
	// committed or lost.
	readLife unit.Height = 3

	// maxReadWork is how much of one lane may be protected in that way before
	// further cuts get no room in it. One branch never comes to so much, so the
	// lane has an open fork, and a proposer's fallback cut leaves it out.
	maxReadWork = 3 * MaxBlockWork
)

// Admits reports whether Add would now take b, if it proves to be its origin's.
//
// There are four kinds of room in a lane, so that a liar who fills one cannot
// keep out the batches that another is for.
func (s *Store) Admits(b *Batch) bool {
	if int(b.Origin) >= len(s.lanes) || s.Holds(b) {
		return false
	}
	l := s.lanes[b.Origin]
	namedByACut := slices.ContainsFunc(l.wanted[b.Tip()], func(t *trail) bool { return t.hasRoom })
	if namedByACut {
		return true
	}
	passed := l.committed
	if s.followed != nil {
		passed = s.followed[b.Origin]
	}
	if !passed.Before(b.Tip()) {
		return false
	}
	fitsAnywhere := l.looseWork < s.limits.held
	fitsTheChain := l.extends(b) && s.chainHasRoom(l)
	witnessesMayInsist := b.Parent() == l.front && l.frontWork < s.limits.quota
	return fitsAnywhere || fitsTheChain || witnessesMayInsist
}

func (s *Store) chainHasRoom(l *lane) bool {
	return l.chainWork < s.limits.held && l.chainLength < maxChainLength
}

// makeRoom empties a crowded lane of all but its chain and the batches that cuts
// still need. It reports whether there is then room for those of another cut.
// Only a liar's lane is ever crowded.
func (s *Store) makeRoom(l *lane) bool {
	if l.looseWork < s.limits.held+MaxBlockWork {
		return true
	}
	chain := map[*entry]bool{}
	var chainWork Work
	for e := l.successor(l.committed); e != nil && chainWork < s.limits.held; e = l.successor(e.Tip()) {
		chain[e] = true
		chainWork += e.Work()
	}
	var readWork Work
	l.evict(func(e *entry) bool {
		if s.height < e.keptUntil {
			readWork += e.Work()
			return false
		}
		return !chain[e] && e.walks == 0
	})
	l.relink(s.height, s.clock)
	return readWork < maxReadWork
}

// evict drops the loose batches that unwanted picks, and counts the uncommitted work afresh.
func (l *lane) evict(unwanted func(*entry) bool) {
	l.loose = slices.DeleteFunc(l.loose, func(e *entry) bool {
		if e.settled {
			return true
		}
		if !unwanted(e) || e.isPinned {
			return false
		}
		l.looseWork -= e.Work()
		l.unindex(e)
		return true
	})
	l.sweepStarts()
	l.uncommittedWork = 0
	for _, e := range l.loose {
		l.countIfUncommitted(e)
	}
}
