package signguard

// This file has rules 8 and 9: why the word of every peer may not be enough.

import (
	"bytes"
	"time"
)

// NewsWait is how long a validator lets strangers show it that the chain has gone further, before it asks for a go-ahead.
// Later validators and observers each try about once a second. They may reach only one peer, so the wait begins when all are up.
const NewsWait = 3 * time.Second

// outside is what a Guard knows beyond its peers' answers.
type outside struct {
	allAnswered time.Time // when every peer first had, or zero
	hasListened bool      // for NewsWait since

	shownHeight int64 // of the highest commit that a stranger has shown
	shownHash   []byte
}

func (g *Guard) listen(now time.Time) {
	if g.allAnswered.IsZero() && g.cfg.Powers.All(func(peer int) bool { return g.answered[peer] }) {
		g.allAnswered = now
	}
	g.hasListened = !g.allAnswered.IsZero() && now.Sub(g.allAnswered) >= NewsWait
}

// Show notes a commit that someone other than a peer holds. The caller must have verified it.
func (g *Guard) Show(height int64, hash []byte) {
	if g.Disk() == Doubted && height > g.shownHeight {
		g.shownHeight, g.shownHash = height, hash
	}
}

// Shown returns the height of a shown commit against which the validator might sign, or 0 if there is none.
// A lock on that very block keeps it from doing so.
func (g *Guard) Shown() int64 {
	lock := g.open.signed.lock
	isLockedOnIt := g.shownHeight == g.open.height && lock != nil && bytes.Equal(lock.BlockID.Hash, g.shownHash)
	if g.Disk() != Doubted || g.shownHeight <= g.decidedHeight || isLockedOnIt {
		return 0
	}
	return g.shownHeight
}

// EveryPeerSuffices reports whether the answers of all the validators that this one knows would show where the chain is.
func (g *Guard) EveryPeerSuffices() bool {
	return g.Shown() == 0 && (!g.cfg.SeatsMayChange || g.hasWitnesses())
}

// hasWitnesses reports whether so many validators are intact that the rest cannot have decided a block by themselves.
func (g *Guard) hasWitnesses() bool {
	if g.Disk() == Intact {
		return g.cfg.Powers.Third(g.isIntact)
	}
	return g.cfg.Powers.ThirdWithoutSelf(g.isIntact)
}

func (g *Guard) isIntact(peer int) bool { return g.answered[peer] && g.peerDisks[peer] == Intact }

// AllInDoubt reports whether the validator has heard every peer, and still waits by rule 8.
func (g *Guard) AllInDoubt() bool {
	isLevel := g.Disk() == Doubted && g.decidedHeight < g.open.height && g.cfg.Powers.All(g.heardAtOpenHeight)
	return isLevel && g.hasListened && g.Shown() == 0 && !g.EveryPeerSuffices()
}

// AwaitsGoAheads reports whether the validator is intact, and its peers wait by rule 8.
func (g *Guard) AwaitsGoAheads() bool {
	return g.Disk() == Intact && g.hasListened && g.cfg.Powers.All(g.heard) && !g.EveryPeerSuffices()
}
