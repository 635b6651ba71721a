package gossip

// A liar can give batches of its lane to the next proposer alone. The witnesses must then pull them, and the honest
// proposer misses its deadline. Every witness sees which lane that was. In its own cuts it then reads that lane
// only as far as others say that they have it.
//
// Other lanes are read as soon as they arrive, since waiting for adverts would delay their cancels. But each liar has a
// lane to spend, so after a wasted turn a proposer treats all lanes in that way. So does one whose own turn was wasted lately.

import (
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A cut whose reading waits for slowPull has put its turn in danger.
	slowPull = 150 * unit.Millisecond
	// A lane that has spoiled a cut is held back for firstHold, since the fault was most often a link's or this validator's.
	// If it does so again, once released and within withheldMemory, it is held back for that long.
	firstHold      = 10 * unit.Second
	withheldMemory = 120 * unit.Second
	// What a validator has held for spreadTime, the others have had time to hear of and to pull, and are about to insist on.
	spreadTime = lane.LevelTolerance - 250*unit.Millisecond
	// A careful cut leaves the rest advertsToChase adverts in which to chase what others hold. Otherwise liars could give
	// each of their lanes to different validators, and leave none that has them all.
	advertsToChase = 2
)

// noteWithheld follows the reading of a cut, which took that long, and for which those lanes had to be pulled.
func (g *Gossip) noteWithheld(pulled []unit.Validator, took unit.Time) {
	validators := g.seats()
	var power int64
	for _, origin := range pulled {
		power += validators[origin].Power
	}
	ownGossipIsLate := power >= validators.OneHonest()
	if took < slowPull || ownGossipIsLate || g.answersAreSlow() {
		return
	}
	for _, origin := range pulled {
		p, now, hold := &g.peers[origin], g.now(), firstHold
		if now < p.withholdsUntil {
			p.withholdsUntil = max(p.withholdsUntil, now+hold)
			continue
		}
		if now-p.withholdsUntil < withheldMemory {
			hold = withheldMemory
		}
		p.withholdsUntil = now + hold
		g.cfg.Logger.Info("holding a lane back, since a cut had to wait for it", "lane", origin, "waited", took.Duration(), "for", hold.Duration())
	}
}

// holdBack lowers the credits of the lanes that have spoiled a cut, to what enough witnesses have.
//
// The cut reads the other lanes to their ends, and is not level if these are a second older. So it goes by the newest
// adverts. While a third lags nothing is widely held, and it is enough that most witnesses are getting the lane.
func (g *Gossip) holdBack(from block.Cut, credits lane.Credits) lane.Credits {
	aThirdLags := sync.OnceValue(func() bool { return g.aThirdLags(from) })
	distrusts := func(origin unit.Validator) bool {
		if g.now() >= g.peers[origin].withholdsUntil {
			return false
		}
		return !aThirdLags() || !g.mostHoldMore(origin, from[origin], g.store.RunAfter(origin, from[origin]), 0)
	}
	return g.limitToSpread(from, credits, distrusts, 0)
}

// OnlySpread lowers every lane's credit to what enough witnesses have, so that they need pull nothing for the cut.
func (g *Gossip) OnlySpread(from block.Cut, credits lane.Credits) lane.Credits {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.limitToSpread(from, credits, func(unit.Validator) bool { return true }, advertsToChase)
}

// OnlyEntering is OnlySpread for the lanes whose next run no block has entered, which have no claims. The others get no credit.
func (g *Gossip) OnlyEntering(from block.Cut, credits lane.Credits) lane.Credits {
	g.mu.Lock()
	defer g.mu.Unlock()
	entering := make(lane.Credits, len(credits))
	for origin := range unit.Validator(min(len(credits), len(g.peers))) {
		if committed, next := g.store.Branch(origin); next.Incarnation != committed.Incarnation {
			entering[origin] = credits[origin]
		}
	}
	return g.limitToSpread(from, entering, func(origin unit.Validator) bool { return entering[origin] > 0 }, advertsToChase)
}

// limitToSpread lowers the credit of each distrusted origin's lane to what is widely held, or has been here for so
// long that it should be. The second part keeps the cut level when some validators lag.
//
// No witness insists on a lane that has forked or restarted, once it has the proof. Each such lane may be held by
// other witnesses than the next. So they are drawn by lot, and each is read only if enough hold it and all those before.
func (g *Gossip) limitToSpread(from block.Cut, credits lane.Credits, distrusts func(origin unit.Validator) bool, advertsAgo int) lane.Credits {
	if g.answersAreSlow() {
		return credits
	}
	spread := slices.Clone(credits)
	claimed := sync.OnceValue(func() block.Cut { return g.tally.Claimed(widePower(g.seats())) })
	var rare, forked []rareLane
	lacksAFork := make([]bool, len(g.peers))
	for _, i := range rand.Perm(min(len(credits), len(g.peers))) {
		origin := unit.Validator(i)
		if !distrusts(origin) {
			continue
		}
		g.store.NoteRestart(origin, from[origin])
		run := g.store.RunAfter(origin, from[origin])
		widely, byMost := g.heldWork(origin, run, advertsAgo)
		if advertsAgo == 0 { // Claims say the same sooner.
			widely = max(widely, run.WorkThrough(tipOf(claimed(), origin)))
		}
		old := run.WorkHeldSince(g.now() - spreadTime)
		isForked := g.store.ForkedAfter(origin, from[origin])
		switch {
		case !isForked && g.store.SingleSince(origin) > g.now()-spreadTime:
			spread[origin] = 0 // Those who were on another branch have yet to fetch this one.
		case !isForked:
			spread[origin] = max(widely, min(old, byMost))
			if old > spread[origin] && g.mostHoldMore(origin, from[origin], run, spread[origin]) {
				spread[origin] = old
			}
			if old > spread[origin] {
				rare = append(rare, rareLane{origin, old - spread[origin]})
			}
		default:
			spread[origin] = 0
			if work := g.addFork(origin, run, advertsAgo, lacksAFork); work > 0 {
				forked = append(forked, rareLane{origin, work})
			}
		}
	}
	for _, l := range slices.Concat(g.worthReading(rare), g.worthReading(forked)) {
		spread[l.origin] += l.work
	}
	for origin := range spread {
		spread[origin] = min(spread[origin], credits[origin])
	}
	return spread
}

// addFork returns how much of a forked lane's run is widely held, up to one batch's worth, by validators that lack none
// of the cut's other forked lanes. It marks in lacksAFork those that have not named that much.
//
// That may include the origin, since a restart has emptied its store. So only one origin's holding is ever taken on trust.
func (g *Gossip) addFork(origin unit.Validator, run lane.Run, advertsAgo int, lacksAFork []bool) lane.Work {
	validators := g.seats()
	work := reachedBy(widePower(validators), validators, func(v int) lane.Work {
		switch {
		case lacksAFork[v]:
			return 0
		case v == int(origin):
			return run.Work()
		}
		return g.namedWork(v, origin, run, advertsAgo)
	})
	work = min(work, lane.MaxBatchWork)
	for v := range lacksAFork {
		lacksAFork[v] = lacksAFork[v] || g.namedWork(v, origin, run, advertsAgo) < work
	}
	return work
}

// mostHoldMore reports whether most witnesses hold more than so much of a lane. They may have had it for longer than this validator.
// It goes by the newest adverts, and leaves out validators that lack even the committed part of the lane. Otherwise
// a busy honest lane would count as rare whenever many validators are down or lag.
func (g *Gossip) mostHoldMore(origin unit.Validator, from block.Tip, run lane.Run, read lane.Work) bool {
	var all, holdingMore int64
	for v, validator := range g.seats() {
		if !g.isHeard(unit.Validator(v)) || !g.peers[v].reaches(origin, from) {
			continue
		}
		all += validator.Power
		if held, _ := run.HeldBy(g.peers[v].head(origin)); held > read {
			holdingMore += validator.Power
		}
	}
	return 2*holdingMore > all && holdingMore >= g.seats().OneHonest()
}

// A rareLane has so much work that many validators may have to pull. Either that has long been here, though most do not
// say that they have it, or the lane has forked.
type rareLane struct {
	origin unit.Validator
	work   lane.Work
}

// worthReading picks the rare lanes that a cut reads all the same. Liars can give this validator more than it can
// pass on in time, so that is one batch's worth in all. If the lanes are too many to be liars', it is the peers that
// lag or have restarted, and all are read.
func (g *Gossip) worthReading(rare []rareLane) (picked []rareLane) {
	validators := g.seats()
	var power int64
	room := lane.MaxBatchWork
	for _, l := range rare {
		power += validators[l.origin].Power
		if l.work <= room {
			room -= l.work
			picked = append(picked, l)
		}
	}
	if power >= validators.OneHonest() {
		return rare
	}
	return picked
}

// widePower is the power that holds a batch *widely*: enough to witness it, even if f of those who say so lie.
func widePower(validators genesis.Validators) int64 {
	mostFaulty := validators.OneHonest() - 1
	return mostFaulty + validators.OneHonest()
}

// heldWork is how much of a lane's run is widely held, and how much most validators have long held.
// The origin counts, as it either has its own batches or is one of the liars.
//
// Widely goes by what peers named so many adverts ago.
func (g *Gossip) heldWork(origin unit.Validator, run lane.Run, advertsAgo int) (widely, byMost lane.Work) {
	validators := g.seats()
	heldBy := func(power int64, ago int) lane.Work {
		return reachedBy(power, validators, func(v int) lane.Work {
			if v == int(origin) {
				return run.Work()
			}
			return g.namedWork(v, origin, run, ago)
		})
	}
	return heldBy(widePower(validators), advertsAgo), heldBy(validators.Power()/2+1, keptTips-1)
}

// namedWork is how much of a lane's run validator v had named so many adverts ago. This validator holds it all.
func (g *Gossip) namedWork(v int, origin unit.Validator, run lane.Run, advertsAgo int) lane.Work {
	if v == int(g.cfg.Self) {
		return run.Work()
	}
	views := &g.peers[v].branches
	return max(views[nextBranch].workHeld(origin, run, advertsAgo), views[latestBranch].workHeld(origin, run, advertsAgo))
}
