package signguard

// This file has rules 8 and 9: why the word of every peer may not be enough.

import (
	"bytes"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// NewsWait is how long a validator lets strangers show it that the chain has gone further, before it asks for a go-ahead.
// Later validators and observers each try about once a second. They may reach only one peer, so the wait begins when all are up.
const NewsWait = 3 * time.Second

// PeersWait is how long after its start a validator takes a silent peer to be still connecting, and not to be down.
const PeersWait = 10 * time.Second

// outside is what a Guard knows beyond its peers' answers.
type outside struct {
	began       time.Time
	allAnswered time.Time // when every peer first had, or zero
	hasListened bool      // for NewsWait since

	shownHeight int64 // of the highest commit that a stranger has shown
	shownHash   []byte

	laterTimelineAt int64 // the highest block that a stranger has shown of a timeline which gave this validator's newest up
}

func (g *Guard) listen(now time.Time) {
	if g.allAnswered.IsZero() && g.cfg.Powers.All(func(peer int) bool { return g.answered[peer] }) {
		g.allAnswered = now
	}
	g.hasListened = !g.allAnswered.IsZero() && now.Sub(g.allAnswered) >= NewsWait
}

// IsListening reports whether a running peer or observer may have later blocks, and have had no time yet to say so.
// No go-ahead should be advised or given meanwhile.
func (g *Guard) IsListening(now time.Time) bool {
	return g.Disk() == Doubted && !g.hasListened && now.Sub(g.began) < PeersWait
}

// Show notes a commit that someone other than a peer holds. The caller must have verified it.
func (g *Guard) Show(height int64, hash []byte) {
	if g.MayHaveForgotten() && height > g.shownHeight {
		g.shownHeight, g.shownHash = height, hash
	}
}

// ShowLaterTimeline is Show for a block that is no higher than this validator's newest, and whose timeline has given that up.
func (g *Guard) ShowLaterTimeline(height int64) {
	if g.MayHaveForgotten() {
		g.laterTimelineAt = max(g.laterTimelineAt, height)
	}
}

// ForgetLaterTimeline follows any opening block. What was shown may be of an earlier timeline than that one.
func (g *Guard) ForgetLaterTimeline() { g.laterTimelineAt = 0 }

// ShowsLaterTimeline reports whether the validator waits for a block that was given to ShowLaterTimeline.
func (g *Guard) ShowsLaterTimeline() bool {
	return g.Disk() == Doubted && g.laterTimelineAt > g.word.GivenUpTo
}

// ShowOwn takes this validator's precommit in a commit, before Show. One that its record lacks exposes a rollback that left
// no other trace. Just after a doubt it may be of a block that was given up, and the chain is too young for its date to tell.
func (g *Guard) ShowOwn(precommit *cmtproto.Vote) {
	if g.forgotTo < g.open.height-heightsInDoubt && g.isUnrecorded(precommit) {
		g.expose()
	}
}

// MayHaveForgotten reports whether the validator is Doubted, or will be once it has the blocks on which it has signed.
func (g *Guard) MayHaveForgotten() bool { return g.forgotTo >= g.open.height }

// KeepShown gives a new guard the commit that was shown to the one before it.
func (g *Guard) KeepShown(last *Guard) {
	g.Show(last.shownHeight, last.shownHash)
	g.laterTimelineAt = last.laterTimelineAt
}

// Shown returns the height of a shown commit against which the validator might sign, or 0 if there is none.
// A lock on that very block keeps it from doing so, and a go-ahead may have given the block up.
func (g *Guard) Shown() int64 {
	lock := g.open.signed.lock
	isLockedOnIt := g.shownHeight == g.open.height && lock != nil && bytes.Equal(lock.BlockID.Hash, g.shownHash)
	switch {
	case g.Disk() == Doubted && g.shownHeight > max(g.decidedHeight, g.word.GivenUpTo) && !isLockedOnIt:
		return g.shownHeight
	case g.ShowsLaterTimeline():
		return g.laterTimelineAt
	}
	return 0
}

// EveryPeerSuffices reports whether the answers of all the validators that this one knows would show where the chain is.
func (g *Guard) EveryPeerSuffices() bool {
	return g.Shown() == 0 && g.hasWitnesses(g.isIntact)
}

// hasWitnesses is rule 8. It reports whether every quorum has an honest one of those peers, or this validator if it is intact.
func (g *Guard) hasWitnesses(isWitness func(peer int) bool) bool {
	switch {
	case !g.cfg.SeatsMayChange:
		return true
	case g.Disk() == Intact:
		return g.cfg.Powers.WitnessEveryQuorumWithSelf(isWitness)
	}
	return g.cfg.Powers.WitnessEveryQuorum(isWitness)
}

func (g *Guard) isIntact(peer int) bool { return g.answered[peer] && g.peerDisks[peer] == Intact }

// AllInDoubt reports whether the validator has heard every peer, and still waits by rule 8.
func (g *Guard) AllInDoubt() bool {
	isLevel := g.Disk() == Doubted && g.decidedHeight < g.open.height && g.cfg.Powers.All(g.heardAtOpenHeight)
	return isLevel && g.hasListened && g.Shown() == 0 && !g.HasGoAhead() && !g.EveryPeerSuffices()
}

// AwaitsGoAheads reports whether the validator is intact or has a go-ahead, and its peers wait by rule 8.
func (g *Guard) AwaitsGoAheads() bool {
	return g.HasGoAhead() || g.Disk() == Intact && g.hasListened && g.cfg.Powers.All(g.heard) && !g.EveryPeerSuffices()
}
