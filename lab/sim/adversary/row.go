package main

import (
	"context"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/lab/sim/checker"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/block"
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
	// Liars say that their books trail until their turns are next, so that the others' deadlines are longer.
	malinger waste = "show an empty block to a few, and malinger before"
	// Each height then begins with the liar that has just made its parent, and whom the others have yet to pass over.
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

// A row is f liars whose turns are adjacent. They never vote, so every step waits for the last honest validator.
type row struct {
	*world
	waste waste
	first *machine   // the liar whose turn comes first
	few   []*machine // the honest validators that are shown a split block

	spoilers *spoilers // or nil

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
	last := first + int(w.f()) - 1
	for i, v := range turns {
		w.machines[v].distance = farthest
		w.machines[v].liar = first <= i && i <= last
	}
	w.row = &row{world: w, waste: wastes[seed%uint64(len(wastes))], first: w.machines[turns[first]], few: w.honest()[:2], proposer: -1}
	for _, m := range w.liars() {
		if w.row.waste == postdated {
			m.ahead = 500 * time.Millisecond
		}
	}
	if w.row.waste == malinger {
		go w.row.malinger(turns[first : last+1])
	}
	tactic := string(w.row.waste)
	if *spoiling {
		w.row.spoilers = &spoilers{row: w.row, spoil: spoils[seed%uint64(len(spoils))]}
		tactic += ", and " + string(w.row.spoilers.spoil)
	}
	w.begin()
	if *spoiling {
		// The first honest turn after a fresh cut is the easiest to spoil, so some seeds keep that for just before the row.
		w.row.spoilers.spoilFrom(first - dice.OneOf(1, 2, int(w.f())))
	}

	if *spoiling {
		last += 2 * suspectedBlocks
	}
	var longest time.Duration
	for read, lastRead := w.honestTips(), time.Now(); w.judge.lastMaker(turns) <= min(last, len(turns)-2); time.Sleep(10 * time.Millisecond) {
		longest = max(longest, time.Since(lastRead))
		if longest > checker.LongestStall {
			w.fail("trading: %d liars in a row %s, and no block has read an honest lane for %v", w.f(), tactic, checker.LongestStall)
		}
		if tips := w.honestTips(); !slices.Equal(tips, read) {
			read, lastRead = tips, time.Now()
			if *spoiling {
				w.row.spoilers.requireNoneIsPassedOver()
			}
		}
	}
	w.counts["milliseconds of stall, if liars in a row "+tactic] = int(longest.Milliseconds())
}

// honestTips is how far blocks have read the honest lanes.
func (w *world) honestTips() (tips []block.Tip) {
	cut := w.judge.Top().State.Cut()
	for _, m := range w.honest() {
		tips = append(tips, cut[m.id])
	}
	return tips
}

// lastMaker is the place among the turns of the validator that made the last block with a cut.
func (j *judge) lastMaker(turns []int) int {
	if j.lastCut.IsZero() {
		return 0
	}
	return slices.Index(turns, j.lastCutBy)
}

// withholds reports whether the liars keep a message from a validator.
func (r *row) withholds(liar, to *machine, m forge.Message) bool {
	switch {
	case r.spoilers != nil && r.spoilers.withholds(to, m):
		return true
	case m.Kind.Name == mesh.KindBorrow.String():
		return true // An honest lender's cut would end the stall.
	case to.liar || !slices.Contains(forge.ConsensusKinds, m.Kind):
		return false
	case m.Kind.Name == mesh.KindSuspects.String():
		return r.waste == malinger
	case m.Kind == forge.Vote, r.waste == idle, r.waste == staggered && liar == r.first:
		return true
	}
	return (r.waste == split || r.waste == malinger) && !slices.Contains(r.few, to)
}

// malinger has each liar name itself as a suspect, which says that its book trails, until its turn is next.
func (r *row) malinger(liars []int) {
	for ; ; time.Sleep(100 * time.Millisecond) {
		next := max(slices.Index(liars, r.proposer), 0) + 1
		for i, v := range liars {
			suspects := make([]byte, (len(r.machines)+7)/8)
			if i > next {
				suspects[v/8] = 1 << (v % 8)
			}
			for _, m := range r.honest() {
				r.machines[v].transmit(m, forge.Packet{Link: forge.Control, ID: byte(mesh.KindSuspects), Data: suspects})
			}
		}
	}
}

// awaitLastMoment holds up a liar's cut until there is only just time to have it witnessed, so that it is dated late.
func (r *row) awaitLastMoment(liar *machine) {
	defer useClock(nil)()
	const witnessRound = 4*farthest + 20*time.Millisecond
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
	const journey = 2*farthest + 30*time.Millisecond
	restoreClock := useClock(nil)
	due := latest(time.Now(), a.parts.Head.Load().Earliest().Clock())
	a.proposer = int(a.liar.id)
	a.note("%v has a deadline of %v", a.liar, a.parts.Deadline())
	a.sendAt = due.Add(a.parts.Deadline() - journey)
	restoreClock()
	if a.waste == lateCut || a.waste == postdated {
		txs = a.App.Propose(ctx, height, round) // Its censor chooses the cut.
	}
	defer useClock(nil)()
	_ = watch.Sleep(ctx, time.Until(a.sendAt))
	return txs
}
