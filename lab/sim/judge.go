package main

import (
	"context"
	"errors"
	"slices"

	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/lab/sim/checker"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A judge ends the run at the first broken promise. Its Checker has the rules of the chain and of trading. The judge
// adds those that depend on which faults the seed has had.
type judge struct {
	*world
	*checker.Checker
	verdicts map[*proposal]bool

	lastTraded unit.ID     // the newest order that has rested and then traded
	lastOpen   unit.Height // the newest block in which an order could fill
}

func newJudge(w *world) *judge {
	log := checker.Log{Note: w.note, Count: w.count, Fail: w.fail}
	return &judge{world: w, Checker: checker.New(w.genesis, log), verdicts: map[*proposal]bool{}}
}

// checked hears a validator's verdict on a proposal.
func (j *judge) checked(p *process, b *proposal, err error) {
	if valid, seen := j.verdicts[b]; seen && valid != (err == nil) {
		j.fail("validators disagree on a block; %v says %v", p, err)
	} else if !seen && err != nil {
		j.count("blocks voted down")
	}
	if j.verdicts[b] = err == nil; b.honest && err != nil {
		j.fail("%v rejects honest v%d's block: %v", p, b.author, err)
	}
}

func (j *judge) decided(height unit.Height, p *proposal) {
	b := j.Commit(p.txs, unit.Validator(p.author))
	if b.Contents != nil && b.Contents.Header.Reset {
		j.checkReset(height, b.Contents.Certificate)
	}
	if b.IsOpen() {
		j.lastOpen = height
	}
	for _, f := range b.Fills {
		j.lastTraded = max(j.lastTraded, f.Maker.Order)
	}
}

// checkReset requires that fewer than f+1 honest books live. A book that trails counts
// unless its validator signed and was wiped while that signature could be on its way.
func (j *judge) checkReset(height unit.Height, certificate block.Certificate) {
	if j.withinF {
		j.fail("block %d resets the book, though no more than f have failed", height)
	}
	if !j.anyBookWasLost() {
		j.fail("block %d resets the book, though every honest validator has kept its disk", height)
	}
	live := j.power(func(m *machine) bool {
		signed := slices.ContainsFunc(certificate, func(e block.Endorsement) bool { return e.Validator == m.id })
		wiped := m.wipedAt > 0 && m.wipedAt+1 >= height // a round may begin a block early
		return m.liar == nil && m.hasBook() && (!signed || !wiped || j.At(m.process.Replica.Position.Load().Height).State == j.At(height-1).State)
	})
	if live >= j.genesis.Validators.OneHonest() {
		j.fail("block %d resets the book, but honest validators of power %d have one", height, live)
	}
}

func (j *judge) anyBookWasLost() bool {
	return slices.ContainsFunc(j.machines, func(m *machine) bool { return m.liar == nil && m.lostBook })
}

// requireOutcomes checks that, unless a disk was lost, some honest validator serves the outcomes of every block up to that height.
// To lose the saved book alone is no excuse.
func (j *judge) requireOutcomes(last unit.Height) {
	if slices.ContainsFunc(j.machines, func(m *machine) bool { return m.liar == nil && m.wipedAt != 0 }) {
		return
	}
	j.count("networks that kept every disk")
	for height := unit.Height(1); height <= last; height++ {
		serves := func(m *machine) bool { return m.liar == nil && m.process.Archive.HasOutcomes(height) }
		if j.At(height).HasOutcomes() && !slices.ContainsFunc(j.machines, serves) {
			j.fail("no honest validator has the outcomes of block %d, though each has kept its disk", height)
		}
	}
}

func (j *judge) watchBook(p *process) {
	for last := p.Replica.Position.Load(); ; {
		at, _ := p.Replica.Position.Await(context.Background(), func(at replica.Position) bool { return at != last })
		switch {
		case at.HasBook && at.Book != j.At(at.Height).Book:
			j.fail("%v's book at height %d is %+v, not %+v", p, at.Height, at.Book, j.At(at.Height).Book)
		case at.HasBook && !last.HasBook && at.Book.Orders > 0:
			j.count("books recovered")
		case last.HasBook && !at.HasBook:
			j.count("books given up")
		}
		last = at
	}
}

// watchOutcomes reads what a trader who streams from p would.
func (j *judge) watchOutcomes(p *process) {
	for height := p.Archive.Height() + 1; ; height++ {
		outcomes, err := outcomesAt(p.Archive, height)
		if _, skipped := errors.AsType[*archive.NotKeptError](err); skipped {
			j.count("outcomes not kept")
			continue
		} else if err != nil {
			j.fail("%v's outcomes of block %d: %v", p, height, err)
		}
		j.CheckOutcomes(p.id, height, outcomes)
		if len(outcomes.Statements) > 0 && p.Archive.BookHeight() < height {
			j.count("outcomes served ahead of the book")
		}
	}
}

func outcomesAt(a *archive.Archive, height unit.Height) (*archive.Outcomes, error) {
	if err := a.AwaitOutcomes(context.Background(), height); err != nil {
		return nil, err
	}
	record, err := a.Block(height)
	if err != nil {
		return nil, err
	}
	return a.Outcomes(record)
}
