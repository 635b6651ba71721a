package gossip

// This file knows which committed blocks this validator can serve from its disk. The log of cuts has minutes of them
// for the book's own sake, so memory need hold only the last few seconds, and a peer that was away can still replay.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// shelved is the last run of blocks that the book has followed one by one, each of which it saved first.
type shelved struct {
	after, last unit.Height // the run
	cut         block.Cut   // after the last, or nil before there has been a book
	blocks      []followed  // those of the run that read any batch, oldest first
}

type followed struct {
	height unit.Height
	at     unit.Time
}

// follow notes where the book is. One that has come from a checkpoint begins a new run.
func (s *shelved) follow(height unit.Height, cut block.Cut, isSaved bool, now unit.Time) {
	switch {
	case height >= s.last && s.cut != nil && slices.Equal(cut, s.cut): // These blocks read nothing.
	case height == s.last+1 && s.cut != nil && isSaved:
		s.blocks = append(s.blocks, followed{height, now})
	default:
		s.after, s.blocks = height, nil
	}
	s.last, s.cut = height, slices.Clone(cut)
}

// trim drops the blocks that the log may have freed, and those that were followed before a time and are not awaited.
func (s *shelved) trim(keptAfter unit.Height, since unit.Time, firstAwaited unit.Height) {
	for _, oldest := range s.blocks {
		isWanted := oldest.at >= since || oldest.height >= firstAwaited
		if isWanted && oldest.height > keptAfter {
			return
		}
		s.after, s.blocks = oldest.height, s.blocks[1:]
	}
}

func (s *shelved) has(height unit.Height) bool { return s.after < height && height <= s.last }

// oldestServed is the oldest block from which on the batches are in memory or on the disk. It needs the lock.
func (g *holdings) oldestServed() unit.Height {
	oldest, _, _ := g.store.Heights()
	if g.shelved.has(oldest - 1) {
		return g.shelved.after + 1
	}
	return oldest
}

// prune frees the batches of committed blocks that laggards are unlikely to ask for. It needs the lock.
func (g *holdings) prune(quorumPast unit.Height) {
	keep := lane.Retention{For: span(g.cfg.RetainFor), Bytes: g.cfg.RetainBytes}
	awaited := g.firstAwaited()
	g.cfg.Cuts.KeepAwaited(awaited)
	g.shelved.trim(g.cfg.Cuts.KeptAfter(), g.now()-keep.For, awaited)
	if !g.cfg.HasObservers {
		keep.IsOnDisk = g.shelved.has
	}
	g.store.Prune(keep, quorumPast, g.now())
}
