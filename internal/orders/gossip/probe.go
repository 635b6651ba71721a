package gossip

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	probeTicks     = 4
	openProbes     = 32 // an answer counts only if fewer probes than this have been sent since
	latencySamples = 9
	maxLatency     = 4 * unit.Second
	// slowAnswers is far more than distance explains.
	slowAnswers = 400 * unit.Millisecond
)

// A probe is a pull with no wants. Its answer takes the same road as a batch,
// through the orders mesh and the queue for verification.
type probe struct {
	peer unit.Validator
	sent unit.Time
}

// A prober measures how long answers take. Only probes count, and their peers
// are drawn by power, so liars supply no more than their share of the samples.
type prober struct {
	open          [openProbes]probe
	mayBeLost     [openProbes]bool // its peer has been silent since it was sent
	samples       [latencySamples]unit.Time
	sent, sampled int
	overdue       unit.Time // see noteOverdue
}

// latency is the lower third of recent samples: a liar can make an answer slow, but not fast.
func (p *prober) latency() unit.Time {
	sorted := p.samples
	slices.Sort(sorted[:])
	return max(sorted[latencySamples/3-1], p.overdue)
}

// noteOverdue finds the latency that the open probes will show at the least, once they are answered. The samples alone
// would tell of a full link only when it had carried those answers. A silent peer's probe says nothing of the link.
//
// A few liars that never answer may be drawn many times in a row. So the probes must have gone to as many peers, or to an honest one.
func (p *prober) noteOverdue(now unit.Time, seats genesis.Validators, isAudible func(unit.Validator) bool) {
	const outvoting = latencySamples - latencySamples/3 + 1
	var waiting []probe // newest first
	for back, answered := 1, 0; back <= min(p.sent, openProbes) && answered < latencySamples/3; back++ {
		i := (p.sent - back) % openProbes
		if p.open[i].sent == 0 {
			answered++
		} else if p.mayBeLost[i] = p.mayBeLost[i] || !isAudible(p.open[i].peer); !p.mayBeLost[i] {
			waiting = append(waiting, p.open[i])
		}
	}
	p.overdue = 0
	var peers []unit.Validator
	var power int64
	for i, open := range slices.Backward(waiting) {
		if !slices.Contains(peers, open.peer) {
			peers, power = append(peers, open.peer), power+seats.PowerOf(open.peer)
		}
		areManyPeers := len(peers) >= outvoting || power >= seats.OneHonest()
		if len(waiting)-i >= outvoting && areManyPeers {
			p.overdue = min(now-open.sent, maxLatency)
			return
		}
	}
}

// answersAreSlow reports whether this validator, or most of its peers, are short of processors or bandwidth. Any lane
// may then come late, with no liar's help. What defends a turn against liars is more messages and older cuts, which
// would only lose the next turn too. So gossip then chases no lane, holds none back, and does not hurry its adverts.
func (g *puller) answersAreSlow() bool {
	return g.repair.latency() >= slowAnswers || g.now() < g.repair.fullUntil
}

func (p *prober) note(answered probe, now unit.Time) {
	if i := slices.Index(p.open[:], answered); i >= 0 && answered.sent != 0 {
		p.open[i] = probe{}
		p.samples[p.sampled%latencySamples] = min(now-answered.sent, maxLatency)
		p.sampled++
	}
}

func (g *puller) probe(tick int) {
	seats := g.seats()
	if tick%probeTicks != 0 || seats.Power() == seats.PowerOf(g.cfg.Self) {
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	p, next := &g.repair.prober, probe{drawPeer(seats, g.cfg.Self), g.now()}
	p.noteOverdue(next.sent, seats, func(v unit.Validator) bool {
		return max(time.Since(g.cfg.Orders.LastHeard(int(v))), time.Since(g.cfg.Control.LastHeard(int(v)))) < silentAfter
	})
	p.open[p.sent%openProbes], p.mayBeLost[p.sent%openProbes] = next, false
	p.sent++
	g.cfg.Control.Send(int(next.peer), mesh.KindPull, (&pull{sent: next.sent}).Append(nil))
}

// drawPeer draws a validator other than self, in proportion to its power. There must be one that has any.
func drawPeer(seats genesis.Validators, self unit.Validator) unit.Validator {
	left := rand.Int64N(seats.Power() - seats.PowerOf(self))
	for v := unit.Validator(0); ; v++ {
		if v == self {
			continue
		}
		if left -= seats[v].Power; left < 0 {
			return v
		}
	}
}
