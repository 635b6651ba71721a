package gossip

import "github.com/halyard-exchange/halyard/protocol/unit"

const (
	// A validator is strained while batches from a third of the power wait longer
	// than maxCheckWait for their verdicts. Liars can delay only their own. Level
	// cuts are judged by when batches pass, so that wait must stay well within
	// lane.LevelTolerance: it has to stop admission before blocks run late.
	maxCheckWait = 250 * unit.Millisecond
	// strainPatience is how long that must last. Less may be a burst or a pause.
	strainPatience = 400 * unit.Millisecond
)

// gauge has the Writer let in less, for each strainPatience that the validator
// is strained and is not alone in that. Nearly all that it verifies comes from others,
// so shedding by itself would hurt its clients and relieve nobody. The cuts cannot
// tell it that: one that is short of CPU also hears of them late.
func (g *Gossip) gauge() {
	g.mu.Lock()
	now, late := g.now(), int64(0)
	for i := range g.inbox.queues {
		if waiting := g.inbox.queues[i].since; i != int(g.cfg.Self) && len(waiting) > 0 && now-waiting[0] > maxCheckWait {
			late += g.cfg.Genesis.Validators[i].Power
		}
	}
	shared := g.strainIsShared(now)
	g.mu.Unlock()

	switch {
	case late < g.cfg.Genesis.Validators.OneHonest():
		g.strainedSince = 0
	case g.strainedSince == 0:
		g.strainedSince = now
	case now-g.strainedSince >= strainPatience:
		g.strainedSince = now
		var less bool
		g.write(func(clock unit.Time) { less = shared && g.writer.Strained(clock) })
		g.cfg.Logger.Info("strained: batches wait too long to be verified", "letting_in_less", less)
	}
}

// strainIsShared reports whether this validator and the peers that say they are strained have a third of the power.
func (g *Gossip) strainIsShared(now unit.Time) bool {
	var power int64
	for i := range g.peers {
		if p := &g.peers[i]; i == int(g.cfg.Self) || (p.strained && now-p.advertised <= advertLife) {
			power += g.cfg.Genesis.Validators[i].Power
		}
	}
	return power >= g.cfg.Genesis.Validators.OneHonest()
}
