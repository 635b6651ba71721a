package main

import (
	"context"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/consensus/rota"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/lab/sim/checker"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A waste is a way for a liar to use up its turn.
type waste string

const (
	idle      waste = "propose nothing"
	split     waste = "show an empty block to a few at the last moment"
	lateEmpty waste = "commit an empty block at the last moment"
	lateCut   waste = "commit a cut that reads nothing at the last moment"
	// The liars' clocks are as far ahead as witnesses allow, so that each next turn has to wait.
	postdated waste = "commit a postdated cut that reads nothing"
	// A third of the liars report nothing, so that the timeout doubles after fewer of the others' turns.
	malinger waste = "show an empty block to a few, while some malinger"
	// A liar that makes an empty block in a later round may also be about to open a height.
	staggered waste = "commit an empty block at the last moment, after the first has proposed nothing"
)

var wastes = []waste{idle, split, lateEmpty, lateCut, postdated, malinger, staggered}

const (
	// farthest is the distance of every host in a row's network, so that each message takes 100 ms.
	farthest = 50 * time.Millisecond
	// honestFirst is the share of the validators that have a turn before the liars do. So few leave the liars most of the
	// turns from which a new network learns how long to wait.
	honestFirst = 6
)

// A row is f liars whose turns are adjacent: the rounds of one height if they commit nothing, and otherwise the
// first rounds of several. They never vote, so every step waits for the last honest validator.
type row struct {
	*world
	waste waste
	first *machine   // the liar whose turn comes first
	few   []*machine // the honest validators that are shown a split block

	malingerers []*machine
	spoilers    *spoilers // or nil
	deserts     bool      // once some lag, they send honest validators no vote after round 0

	proposer int       // the last liar whose turn has begun, or -1
	sendAt   time.Time // the last moment for its block
}

// runRow has a row of liars waste their turns in the first lap of a new network. The seed picks how.
func (w *world) runRow(seed uint64) {
	turns := w.genesis.Turns()
	first := max(len(turns)/honestFirst, 2)
	if *spoiling {
		first = len(turns) / 2 // There are then enough honest turns before theirs to double the deadline.
	}
	waste := wastes[seed%uint64(len(wastes))]
	liars := w.turnsFrom(first+1, waste)[:w.f()]
	for _, m := range w.machines {
		m.distance = farthest
		m.liar = slices.Contains(liars, int(m.id))
	}
	w.pardonsLiars = false
	w.row = &row{world: w, waste: waste, first: w.machines[liars[0]], few: w.honest()[:2], proposer: -1}
	for _, m := range w.liars() {
		if w.row.waste == postdated {
			m.ahead = 500 * time.Millisecond
		}
	}
	if w.row.waste == malinger {
		w.row.malingerers = w.those(func(m *machine) bool { return slices.Index(liars, int(m.id)) >= 2*len(liars)/3 })
	}
	tactic := string(w.row.waste)
	if *spoiling {
		w.row.spoilers = &spoilers{row: w.row, spoil: spoils[seed%uint64(len(spoils))]}
		tactic += ", and " + string(w.row.spoilers.spoil)
	}
	w.begin()
	go w.reportOften() // Reports from before all are up would have some passed over, and the liars' turns would move.
	if *spoiling {
		// The first honest turn after a fresh cut is the easiest to spoil, so some seeds keep that for just before the row.
		w.row.spoilers.spoilFrom(first - dice.OneOf(1, 2, int(w.f())))
	}

	lastHeight := unit.Height(first + len(liars) + rota.Lookahead)
	longest := w.longestStall(func() bool { return w.judge.Height() > lastHeight })
	if longest > checker.LongestStall {
		w.fail("trading: %d liars in a row %s, and no block has read an honest lane for %v", w.f(), tactic, checker.LongestStall)
	}
	w.counts["milliseconds of stall, if liars in a row "+tactic] = int(longest.Milliseconds())
}

// longestStall times the gaps between blocks that read an honest lane. It returns once isOver is true after such a
// block, or a gap is longer than the checker allows.
func (w *world) longestStall(isOver func() bool) (longest time.Duration) {
	for read, lastRead := w.honestTips(), time.Now(); longest <= checker.LongestStall; time.Sleep(10 * time.Millisecond) {
		longest = max(longest, time.Since(lastRead))
		if tips := w.honestTips(); !slices.Equal(tips, read) {
			if read, lastRead = tips, time.Now(); isOver() {
				break
			}
		}
	}
	return longest
}

// honestTips is how far blocks have read the honest lanes.
func (w *world) honestTips() (tips []block.Tip) {
	cut := w.judge.Top().State.Cut()
	for _, m := range w.honest() {
		tips = append(tips, cut[m.id])
	}
	return tips
}

// turnsFrom lists the proposers whose turns would follow each other from a height on, if all wasted them in that way.
// Liars could not arrange that, since the rounds go by lots, but the promise of trading holds for the worst draw.
func (w *world) turnsFrom(height int, waste waste) (proposers []int) {
	r := rota.First(rota.Network{Validators: w.genesis.Validators, Draw: w.genesis.Turns()}, 1)
	ledger := rota.Ledger{Protocol: w.genesis.Upgrade.Protocol()}
	mostLiars := w.genesis.Validators.MostFaulty()
	for h := 1; len(proposers) < mostLiars; h++ {
		rounds := 1
		if h == height && waste == staggered {
			rounds = 2
		} else if h == height && (waste == idle || waste == split || waste == malinger) {
			rounds = mostLiars
		}
		for round := range int32(rounds) {
			if v := r.Proposer(round); h >= height && !slices.Contains(proposers, v) {
				proposers = append(proposers, v)
			}
		}
		r = r.After(rota.Block{Height: unit.Height(h), Maker: r.Proposer(int32(rounds - 1)), IsEmpty: h >= height, Ledger: ledger})
	}
	return proposers
}

// withholds reports whether the liars keep a message from a validator.
func (r *row) withholds(liar, to *machine, m forge.Message) bool {
	switch {
	case r.spoilers != nil && r.spoilers.withholds(to, m):
		return true
	case r.deserts && len(r.laggards) > 0 && !to.liar && m.Vote() != nil && m.Vote().Round > 0:
		return true
	case to.liar || r.waste == falsify || r.waste == dawdle || !slices.Contains(forge.ConsensusKinds, m.Kind):
		return false
	case r.waste == abstain:
		return m.Kind == forge.Vote
	case r.waste == abandon:
		return m.Kind != forge.Vote && m.Kind != forge.Notice
	case r.waste == framing:
		isPrecommit := m.Vote() != nil && m.Vote().Type == cmtproto.PrecommitType // Without those they would lose their turns.
		return !r.isLiarsTurn() && m.Kind != forge.Notice && !isPrecommit
	case r.waste == drawAhead:
		return m.Kind != forge.Vote && m.Kind != forge.Notice || !slices.Contains(r.few, to)
	case m.Kind == forge.Vote, m.Kind == forge.Notice, r.waste == idle, r.waste == heavyCut, r.waste == staggered && liar == r.first:
		return true
	}
	return (r.waste == split || r.waste == malinger) && !slices.Contains(r.few, to)
}

// readsNothing reports whether there is a row, whose liars' cuts are useless ones.
func (r *row) readsNothing() bool {
	return r != nil && r.waste != framing && r.waste != abandon && r.waste != abstain
}

// malingers reports whether a machine sends no price reports, and so is not ready.
func (m *machine) malingers() bool { return m.row != nil && slices.Contains(m.row.malingerers, m) }

// awaitLastMoment holds up a liar's cut until there is only just time to have it witnessed, so that it is dated late.
func (r *row) awaitLastMoment(liar *machine) {
	defer useClock(nil)()
	const witnessRound = 2*farthest + 20*time.Millisecond
	poll(time.Second, func() bool { return r.proposer == int(liar.id) })
	time.Sleep(time.Until(r.sendAt.Add(-witnessRound)))
}

// A rowApp is a liar's part in a row.
type rowApp struct {
	engine.App
	*row
	liar  *machine
	parts node.Parts
}

func (a rowApp) Propose(ctx context.Context, height uint64, round int32) (txs [][]byte) {
	if !a.readsNothing() {
		return a.App.Propose(ctx, height, round)
	}
	a.count("turns, if liars in a row " + string(a.waste))
	if a.waste == falsify {
		return append(a.App.Propose(ctx, height, round), []byte("one transaction too many"))
	}
	const margin = 30 * time.Millisecond // The block travels while the others' notices do.
	restoreClock := useClock(nil)
	due := latest(time.Now(), a.parts.Head.Load().Earliest().Clock())
	a.proposer = int(a.liar.id)
	a.note("%v has a timeout of %v", a.liar, a.parts.Turn().Timeout)
	a.sendAt = due.Add(a.parts.Turn().Timeout - margin)
	restoreClock()
	if a.waste == lateCut || a.waste == postdated || a.waste == heavyCut {
		txs = a.App.Propose(ctx, height, round) // Its censor chooses the cut.
	}
	defer useClock(nil)()
	_ = watch.Sleep(ctx, time.Until(a.sendAt))
	return txs
}
