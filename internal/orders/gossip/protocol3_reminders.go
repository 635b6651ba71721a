package gossip

import (
	"math/rand/v2"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A proposer tries again about 900 ms after a refusal. A batch that is remindAfter
// old at the first attempt would be too old to leave out by then, so it is sent too.
const remindAfter = 300 * unit.Millisecond

// Remind sends a proposer the batches for which Judge refused the last cut, so that
// its own can hold them. Pulling is not enough: a liar may have given them
// to this validator alone, while other liars keep the proposer's pulls busy.
func (g *server) Remind(proposer unit.Validator, from, to block.Cut, credits lane.Credits) {
	if proposer == g.cfg.Self || !g.canServe(proposer) {
		return
	}
	for _, b := range g.answer(proposer, g.toRemindOf(from, to, credits)) {
		g.cfg.Orders.Send(int(proposer), mesh.KindRelay, b.Raw)
	}
}

// toRemindOf picks this validator's share of what a cut left out.
func (g *server) toRemindOf(from, to block.Cut, credits lane.Credits) []lane.Want {
	g.mu.Lock()
	defer g.mu.Unlock()
	validators := g.seats()
	omissions, _ := g.store.Omissions(from, to, credits, remindAfter)
	var omitted int64
	var wants []lane.Want
	for _, o := range omissions {
		if o.Age > lane.LevelTolerance {
			omitted += validators[o.Origin].Power
		}
		if rand.IntN(g.honestHolders(o.First)) < reminders {
			wants = append(wants, o.Want)
		}
	}
	if omitted >= validators.OneHonest() {
		return nil // Liars alone cannot cause that. The last proposer was behind.
	}
	return wants
}

// honestHolders estimates how many honest validators hold b, counting this one,
// if all who may be liars claim to and do not.
func (g *server) honestHolders(b *lane.Batch) int {
	claims := 0
	for i := range g.peers {
		if g.advertised(i, b) {
			claims++
		}
	}
	return max(claims-g.seats().MostFaulty(), 1)
}
