package gossip

import (
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/conduct"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A validator that finds two batches signed for one place in a lane sends the
	// proof to everyone. It does that at most once per forkProofInterval for each
	// lane, so that a liar who keeps forking cannot make it flood the network.
	forkProofInterval = 2 * unit.Second

	// forkChecksPerLane is how many proofs from one peer are verified each second,
	// for each lane that there is. An honest peer's proofs are seldom news.
	forkChecksPerLane = 4
)

// expose reports a fork that this validator has found, and tells the others. That
// includes the origin, which may be one of two copies run by mistake.
func (g *holdings) expose(f *lane.Fork, now unit.Time) {
	g.noteFork(f)
	origin := &g.peers[f.Origin()]
	if now < origin.exposedUntil {
		return
	}
	origin.exposedUntil = now + forkProofInterval
	g.cfg.Control.Broadcast(mesh.KindForks, (&forks{[]lane.Fork{*f}}).Append(nil))
}

// explainForks sends everyone the proof of each open fork. A cut may leave those
// lanes out, and a witness must know why. The proofs and the request to witness
// take the same connection, so the proofs come first.
func (g *holdings) explainForks() {
	if open := g.store.Forks(); len(open) > 0 {
		g.cfg.Control.Broadcast(mesh.KindForks, (&forks{open}).Append(nil))
	}
}

func (g *holdings) onForks(from unit.Validator, m *forks) {
	for _, f := range m.proofs {
		if !g.worthChecking(from, &f) {
			continue
		}
		valid := f.Verify(g.seating.Load())
		g.mu.Lock()
		if valid {
			g.noteFork(&f)
		} else {
			g.punish(from)
		}
		g.mu.Unlock()
	}
}

// worthChecking reports whether a proof would be news, and if so charges its sender for the check.
func (g *holdings) worthChecking(from unit.Validator, f *lane.Fork) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	if !g.store.IsNews(f) {
		return false
	}
	return g.peers[from].forkChecks.AllowN(time.Now(), 1)
}

func (g *holdings) noteFork(f *lane.Fork) {
	g.store.NoteFork(f)
	if f.IsLie() {
		g.accuse(conduct.ForkedLane, &f[0].Header, f[0].Append(nil), f[1].Append(nil))
	}
}
