package main

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// spendersNetwork has room for four liars, and so many lanes that a block can give one less credit than a batch takes.
const spendersNetwork = 13

// ownRun is that of the batches which liars seal by hand. It is above any that their validators begin, in every protocol.
const ownRun = 1 << 50

// A spender is a liar that writes its lane by hand. Every batch of it is sound.
type spender struct {
	*machine
	last   block.Tip
	sealed map[block.Tip]lane.Work // the work of each batch and those before it in its incarnation
}

// runSpenders has liars spend their lanes' credit, which random lies never do. One claims the spare budget, so that the
// others have little. When their credit is gone, their lanes go on in ways that differ among the honest validators.
func (w *world) runSpenders() {
	w.count("seeds in which liars spend their credit")
	w.corrupt(false)
	w.settings.Gossip.Capacity = 300_000 // With the usual figure every lane would have ample credit.
	w.begin()
	usual := w.judge.measurePace()

	mute := &act{mutes: true}
	w.plot.act = mute
	var liars []*spender
	for _, m := range w.liars() {
		liars = append(liars, &spender{m, block.Tip{Incarnation: ownRun}, map[block.Tip]lane.Work{}})
	}
	go func() {
		for ; w.plot.act == mute; time.Sleep(time.Second) {
			liars[0].claimDemand()
		}
	}()
	time.Sleep(8 * time.Second) // for the credit that they had saved to fade
	// They try several times, since a cut that happens to read nothing fresh is level whatever it leaves out.
	for range dice.Between(3, 4) {
		w.spendCredit(liars[1:])
	}
	w.endLies()
	w.judge.requireRecovery(usual)
	w.judge.compareBooks()
}

// spendCredit empties the spenders' credit, and then has each lane restart while some validators hold one more batch.
func (w *world) spendCredit(spenders []*spender) {
	const patience = 30 * time.Second
	state := func() *ledger.State { return w.judge.Top().State }
	all := func(holds func(*spender) bool) func() bool {
		return func() bool { return !slices.ContainsFunc(spenders, func(s *spender) bool { return !holds(s) }) }
	}
	small, large := filler(32), filler(dice.Between(1500, 1990))
	for _, s := range spenders {
		share := state().Budget().Lanes[s.id]
		s.fillUpTo(s.sealed[s.last]+share.Credit+3*share.Rate, large)
	}
	poll(patience, all(func(s *spender) bool {
		share := state().Budget().Lanes[s.id]
		return share.Credit <= lane.MaxBatchWork+share.Rate && state().Cut()[s.id].Incarnation == s.last.Incarnation
	}))

	// Each backlog is made to last as long as the others, so that all end in one block.
	seconds := dice.Between[lane.Work](4, 6)
	ends := make([]block.Tip, len(spenders))
	for i, s := range spenders {
		share := state().Budget().Lanes[s.id]
		s.fillUpTo(s.sealed[state().Cut()[s.id]]+share.Credit+seconds*share.Rate, small)
		ends[i] = s.last
		s.last = block.Tip{Incarnation: s.last.Incarnation + 1}
		s.extend(new(lane.Contents))
	}
	time.Sleep(dice.Between(100*time.Millisecond, time.Second))
	groups := dice.OneOf(len(spenders), dice.Between(1, len(spenders)))
	for i, victim := range dice.Shuffled(w.honest()) {
		s := spenders[i%groups]
		s.push(s.sealAfter(ends[i%groups], large), victim)
	}
	w.note("the lanes of %d liars with no credit go on differently for %d groups", len(spenders), groups)
	poll(patience, all(func(s *spender) bool { return state().Cut()[s.id] == s.last }))
}

// filler is so many actions of an account that does not exist.
func filler(actions int) *lane.Contents {
	contents := new(lane.Contents)
	for part := range slices.Chunk(slices.Repeat([]envelope.Action{{Kind: envelope.CancelAll}}, actions), envelope.MaxActions) {
		contents.Envelopes = append(contents.Envelopes, testkit.Sign(testkit.Key("nobody"), 1, part...))
	}
	return contents
}

func (s *spender) sealAfter(parent block.Tip, contents *lane.Contents) *lane.Batch {
	header := lane.Header{
		Origin: s.id, Incarnation: parent.Incarnation, Number: parent.Number + 1, Previous: parent.Hash, Stamp: unit.TimeOf(time.Now()),
	}
	return lane.Seal(s.genesis.ChainID, s.key, header, contents)
}

func (s *spender) push(b *lane.Batch, to *machine) {
	deliver(s.machine, to, forge.Message{Kind: forge.Push, Data: b.Raw})
}

func (s *spender) extend(contents *lane.Contents) {
	b := s.sealAfter(s.last, contents)
	s.sealed[b.Tip()] = s.sealed[s.last] + b.Work()
	s.last = b.Tip()
	for _, m := range s.honest() {
		s.push(b, m)
	}
}

func (s *spender) fillUpTo(work lane.Work, contents *lane.Contents) {
	for s.sealed[s.last] < work {
		s.extend(contents)
	}
}

// claimDemand reports more demand than the network has room for. Every other lane is then left with its floor.
func (s *spender) claimDemand() {
	report := &block.Report{
		Validator: s.id, Time: unit.TimeOf(time.Now()), Prices: make([]unit.Ticks, len(s.genesis.Markets)), Load: block.Load{Demand: unit.MaxWork},
	}
	report.Signature = signature.Sign(s.key, report.Message(s.genesis.ChainID))
	s.extend(&lane.Contents{Report: report})
}
