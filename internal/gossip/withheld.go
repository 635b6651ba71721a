package gossip

// A liar can give batches of its lane to the next proposer alone. The witnesses must then pull them, and the honest
// proposer misses its deadline. Every witness sees which lane that was. In its own cuts it then reads that lane
// only as far as others say that they have it.
//
// Other lanes are read as soon as they arrive, since waiting for adverts would delay their cancels. But each liar has a
// lane to spend, so after a wasted turn a proposer treats all lanes in that way.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A cut whose reading waits for slowPull has put its turn in danger.
	slowPull = 150 * unit.Millisecond
	// withheldMemory is how long a lane is held back after it has spoiled a cut.
	withheldMemory = 120 * unit.Second
	// What a validator has held for spreadTime, the others have had time to hear of and to pull, and are about to insist on.
	spreadTime = lane.LevelTolerance - 250*unit.Millisecond
)

// noteWithheld follows the reading of a cut, which took that long, and for which those lanes had to be pulled.
func (g *Gossip) noteWithheld(pulled []unit.Validator, took unit.Time) {
	validators := g.cfg.Genesis.Validators
	var power int64
	for _, origin := range pulled {
		power += validators[origin].Power
	}
	ownGossipIsLate := power >= validators.OneHonest()
	if took < slowPull || ownGossipIsLate {
		return
	}
	for _, origin := range pulled {
		g.peers[origin].withholdsUntil = g.now() + withheldMemory
	}
}

// holdBack lowers the credits of the lanes that have spoiled a cut, to what enough witnesses have.
func (g *Gossip) holdBack(from block.Cut, credits lane.Credits) lane.Credits {
	credits = slices.Clone(credits)
	for origin := range unit.Validator(len(credits)) {
		if g.now() < g.peers[origin].withholdsUntil {
			credits[origin] = min(credits[origin], g.spreadWork(origin, from[origin]))
		}
	}
	return credits
}

// OnlySpread lowers every lane's credit to what enough witnesses have, so that they need pull nothing for the cut.
// Nobody can tell which branch of a forked lane they have, and none insists on it, so such a lane gets no credit.
func (g *Gossip) OnlySpread(from block.Cut, credits lane.Credits) lane.Credits {
	g.mu.Lock()
	defer g.mu.Unlock()
	credits = slices.Clone(credits)
	for origin := range unit.Validator(len(credits)) {
		credits[origin] = min(credits[origin], g.spreadWork(origin, from[origin]))
		if g.store.Forked(origin) {
			credits[origin] = 0
		}
	}
	return credits
}

// spreadWork is how much of a lane after from is widely held, or has been here for so long that it should be. The second
// part keeps the cut level when liars do not advertise: it covers all that a witness is about to insist on.
func (g *Gossip) spreadWork(origin unit.Validator, from block.Tip) lane.Work {
	isWidelyHeld := func(tip block.Tip) bool { return g.isWidelyHeld(origin, tip) }
	return max(g.store.WorkWhile(origin, from, isWidelyHeld), g.store.WorkHeldSince(origin, from, g.now()-spreadTime))
}

// isWidelyHeld reports whether so many have that much of a lane that they are enough to witness it, even if f of them lie.
// The origin counts, as it either has its own batches or is one of the liars.
func (g *Gossip) isWidelyHeld(origin unit.Validator, tip block.Tip) bool {
	validators := g.cfg.Genesis.Validators
	var power int64
	for v := range unit.Validator(len(g.peers)) {
		if v == g.cfg.Self || v == origin || g.peers[v].reaches(origin, tip) {
			power += validators[v].Power
		}
	}
	mostFaulty := validators.OneHonest() - 1
	return power-mostFaulty >= validators.OneHonest()
}
