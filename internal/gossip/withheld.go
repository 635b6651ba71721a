package gossip

// A liar can give batches of its lane to the next proposer alone. The witnesses must then pull them, and the honest
// proposer misses its deadline. Every witness sees which lane that was. In its own cuts it then reads that lane
// only as far as others say that they have it.
//
// Other lanes are read as soon as they arrive, since waiting for adverts would delay their cancels.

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

// holdBack lowers the credits of the lanes that have spoiled a cut, to what over a third of the power advertises.
// The cut stays level for most witnesses, since a witness insists only on what it advertises.
func (g *Gossip) holdBack(from block.Cut, credits lane.Credits) lane.Credits {
	credits = slices.Clone(credits)
	for origin := range unit.Validator(len(credits)) {
		if g.now() < g.peers[origin].withholdsUntil {
			isWidelyHeld := func(tip block.Tip) bool { return g.isWidelyHeld(origin, tip) }
			credits[origin] = min(credits[origin], g.store.WorkWhile(origin, from[origin], isWidelyHeld))
		}
	}
	return credits
}

// isWidelyHeld reports whether other validators with over a third of the power advertise that much of a lane.
func (g *Gossip) isWidelyHeld(origin unit.Validator, tip block.Tip) bool {
	validators := g.cfg.Genesis.Validators
	var power int64
	for v := range unit.Validator(len(g.peers)) {
		if v != g.cfg.Self && g.peers[v].reaches(origin, tip) {
			power += validators[v].Power
		}
	}
	return power >= validators.OneHonest()
}
