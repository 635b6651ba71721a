package replica

import (
	"time"

	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/gossip"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Watcher hears what the book does, for the sake of admission; see package gossip.
type Watcher interface {
	Unheeded(envelopes []*envelope.Envelope) // comes before the block's Took, if its match.Result has any
	Took(cutTime unit.Time, envelopes []*envelope.Envelope, statements []block.Statement, terms []match.Terms)
	Summarise(list func(add func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool))) (adopted func(cutTime unit.Time))
}

// InputOf is the input of a block whose cut reads span.
func InputOf(height unit.Height, cutTime unit.Time, cut block.Cut, span gossip.Span) match.Input {
	return match.Input{
		Height: height, Time: cutTime, Cut: cut,
		Reports: span.Reports, Votes: span.Votes, Envelopes: span.Envelopes,
		Origins: span.Origins, Work: span.Work, Sound: span.Sound,
		Oldest: span.Oldest,
		Under: func(charters charter.History, n charter.Number) (match.Input, bool) {
			judged, differs := span.Under(charters, n)
			return InputOf(height, cutTime, cut, judged), differs
		},
	}
}

// A trial is a block that has been matched and has not committed.
type trial struct {
	*match.Result
	envelopes []*envelope.Envelope
	took      time.Duration
	isPartial bool // it was known to have committed, and so may lack what a witness needs
}

func (t trial) work() (work unit.Work) {
	for _, used := range t.Witnessed() {
		work += used.Work
	}
	return work
}

// tellLanes tells the Watcher of a trial that has committed.
func (r *Replica) tellLanes(t trial) {
	if len(t.Unheeded) > 0 {
		r.cfg.Lanes.Unheeded(t.Unheeded)
	}
	r.cfg.Lanes.Took(t.Header.Time, t.envelopes, t.Statements, t.Terms)
}

// try matches a block with the matcher's Run or Stack.
func (r *Replica) try(run func(*ledger.State, match.Input) *match.Result, parent *ledger.State, in match.Input) trial {
	in = in.After(parent) // so that the Watcher is not told of envelopes that were void
	began := time.Now()
	r.matching.set(true, began)
	result := run(parent, in)
	r.matching.set(false, time.Now())
	t := trial{result, in.Envelopes, time.Since(began), in.Committed != nil}
	r.matched.add(t)
	return t
}

// startEmpty replaces whatever book there is, however far behind, with an empty one at that height.
func (r *Replica) startEmpty(height unit.Height, state *ledger.State) {
	matcher, adopted, _ := r.readBook(state.Genesis(), nil) // It reads nothing.
	if !r.saveEmpty(height, state, matcher) {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.Mirrors.Interrupt()
	r.matcher = matcher
	r.trials = nil
	adopted(state.Time())
	r.beginPeriod()
	r.endReplay()
	r.arrive(height, state)
}

// blank reports whether the book has nothing to lose. Either it has followed no cut since it started empty,
// or no cut so far has read a batch, as is usual in a network's first block.
func (r *Replica) blank() bool {
	r.mu.RLock()
	defer r.mu.RUnlock()
	if r.state == nil {
		return false
	}
	hasReadABatch := slices.ContainsFunc(r.state.Cut(), func(tip block.Tip) bool { return tip != block.Tip{} })
	return StartsEmpty(r.state) || !hasReadABatch
}
