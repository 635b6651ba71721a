package main

import (
	"context"
	"errors"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A judge sees everything, and ends the run at the first broken promise. This
// file holds validators to each other; orders.go holds them to what traders signed.
type judge struct {
	*world
	heights   []*committed // from genesis
	verdicts  map[*proposal]bool
	batches   map[unit.Hash]*lane.Batch
	orders    map[unit.ID]*order
	positions map[holding]unit.Lots
	envelopes map[string]bool // all that traders signed

	lastCarried []unit.Time // by lane: the stamp of its newest committed batch
	lastTraded  unit.ID     // the newest order that has rested and then traded
	lastOpen    unit.Height // the newest block in which an order could fill
}

// committed is the truth at one height.
type committed struct {
	state      *ledger.State
	book       block.BookSummary
	statements block.List
	told       bool // its outcomes have been checked
}

func newJudge(w *world) *judge {
	return &judge{
		world: w, heights: []*committed{{state: ledger.New(w.genesis)}},
		verdicts: map[*proposal]bool{}, batches: map[unit.Hash]*lane.Batch{}, orders: map[unit.ID]*order{},
		positions:   startingPositions(w),
		envelopes:   map[string]bool{},
		lastCarried: make([]unit.Time, len(w.genesis.Validators)),
	}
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
	before := j.heights[height-1]
	b, err := block.Decode(p.txs)
	if b == nil && err == nil {
		j.note("block %d, by v%d, is empty", height, p.author)
		j.count("blocks, empty")
		j.heights = append(j.heights, &committed{state: before.state, book: before.book, told: true})
		return
	}
	var result *ledger.Result
	if err == nil {
		result, err = before.state.Check(height, b)
	}
	if err == nil {
		err = result.State.Audit()
	}
	if err != nil {
		j.fail("committed block %d: %v", height, err)
	}
	j.note("block %d, by v%d: %d fills, %d orders rest, ledger %.8s", height, p.author, len(result.Fills), b.Header.Book.Orders, b.Header.Ledger)
	j.count("blocks")
	j.heights = append(j.heights, &committed{state: result.State, book: b.Header.Book, statements: b.Header.Statements})
	if b.Header.Reset {
		j.reset(height, b.Certificate)
		return
	}
	if !b.Header.CancelOnly {
		j.lastOpen = height
	}
	j.witnessed(height, b.Certificate)
	j.readCut(&b.Header, before.state.Cut(), b.Body.Cut)
	for i := range result.Fills {
		j.filled(&b.Header, &result.Fills[i])
	}
}

func (j *judge) witnessed(height unit.Height, certificate block.Certificate) {
	if len(certificate) == 0 { // If no honest book gave its header, they all drift when they follow it.
		j.count("blocks without a certificate")
		return
	}
	var power int64
	for _, e := range certificate {
		power += j.machines[e.Validator].power
	}
	if 3*power < j.genesis.Validators.Power() {
		j.fail("block %d has witnesses of power %d, all of whom could be liars", height, power)
	}
}

// reset requires that fewer than f+1 honest books live. A book that trails counts
// unless its validator signed and was wiped while that signature could be on its way.
func (j *judge) reset(height unit.Height, certificate block.Certificate) {
	j.note("block %d resets the book", height)
	j.count("resets")
	if j.withinF {
		j.fail("block %d resets the book, though no more than f have failed", height)
	}
	if !j.anyBookWasLost() {
		j.fail("block %d resets the book, though every honest validator has kept its disk", height)
	}
	live := j.power(func(m *machine) bool {
		signed := slices.ContainsFunc(certificate, func(e block.Endorsement) bool { return e.Validator == m.id })
		wiped := m.wipedAt > 0 && m.wipedAt+1 >= height // a round may begin a block early
		return m.liar == nil && m.hasBook() && (!signed || !wiped || j.heights[m.process.Replica.Position.Load().Height].state == j.heights[height-1].state)
	})
	if live >= j.genesis.Validators.OneHonest() {
		j.fail("block %d resets the book, but honest validators of power %d have one", height, live)
	}
	for _, o := range j.orders {
		if o.arrived != 0 {
			o.kill(height, "the reset")
		}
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
		if j.heights[height].statements.Count > 0 && !slices.ContainsFunc(j.machines, serves) {
			j.fail("no honest validator has the outcomes of block %d, though each has kept its disk", height)
		}
	}
}

func (j *judge) ledgerAt(p *process, height unit.Height, root unit.Hash) {
	if want := j.heights[height].state.Root(); root != want {
		j.fail("%v's ledger at height %d is %v, not %v", p, height, root, want)
	}
}

func (j *judge) watchBook(p *process) {
	for last := p.Replica.Position.Load(); ; {
		at, _ := p.Replica.Position.Await(context.Background(), func(at replica.Position) bool { return at != last })
		switch {
		case at.HasBook && at.Book != j.heights[at.Height].book:
			j.fail("%v's book at height %d is %+v, not %+v", p, at.Height, at.Book, j.heights[at.Height].book)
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
		truth := j.heights[height]
		// The archive's tree gives the proofs, but it may be older than the statements beside it.
		for _, tree := range []merkle.Tree{outcomes.StatementTree(), merkle.Of(outcomes.Statements)} {
			if truth.statements.Count > 0 && block.ListOf(tree) != truth.statements {
				j.fail("%v serves outcomes that are not block %d's", p, height)
			}
		}
		if len(outcomes.Statements) > 0 && p.Archive.BookHeight() < height {
			j.count("outcomes served ahead of the book")
		}
		if !truth.told {
			truth.told = true
			j.told(height, outcomes.Statements)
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
