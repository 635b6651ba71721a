package follow

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/store/cutlog"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// The batches of up to fetchAhead blocks beyond the book are fetched, all at once.
	fetchAhead = 4
	// An upstream has fetchWait for a block's batches. Once all have failed, each has twice as long, up to
	// longestFetchWait, in case it is the observer's own link that is slow.
	fetchWait        = 1500 * time.Millisecond
	longestFetchWait = 12 * time.Second
	fetchPause       = 20 * time.Millisecond
	// maxInputs is how many blocks are remembered, unless the book has yet to follow them.
	maxInputs = 2048
)

// LanesConfig connects a Lanes.
type LanesConfig struct {
	Genesis   *genesis.Genesis
	Charters  func() charter.History // the ledger's; by default the founding ones
	Upstreams *Upstreams
	Cuts      *cutlog.Log // of the saved book
	// Batches that the book has followed are kept for downstreams, within both of these.
	RetainBytes int
	RetainFor   time.Duration
	// Took is told of the envelopes of each block that the book follows, and Skipped when it skips blocks.
	Took    func(cutTime unit.Time, envelopes []*envelope.Envelope)
	Skipped func()
	// Unheeded is told, before Took, of those whose cancels the block may have left undone.
	Unheeded func([]*envelope.Envelope)
	// Orders is kept in step with the book.
	Orders *admission.Summary
}

// Lanes is an observer's stand-in for gossip: it gives the replica the batches below each committed cut.
// It is safe for concurrent use.
type Lanes struct {
	cfg     LanesConfig
	changed *watch.Value[struct{}] // is stored to after each change to the fields below

	lastSave func() error // waits for the last cut that SaveCut was given

	mu       sync.Mutex
	inputs   []*input // of committed blocks that moved the cut, oldest first
	bytes    int      // of their batches
	upcoming *input   // from the newest preview
	book     unit.Height
	hasBook  bool
}

// An input is what one block read from the lanes.
type input struct {
	height    unit.Height
	from, to  block.Cut
	unsound   block.Bits // the lanes whose batches no witness vouches for
	committed time.Time

	batches  []*lane.Batch // nil until they are here
	bytes    int
	fetching bool
	lost     bool // every upstream says that it no longer keeps them
}

func newInput(from block.Cut, s lane.Step) *input {
	in := &input{height: s.Height, from: from, to: s.Cut, committed: time.Now()}
	for origin := range s.Cut {
		if origin >= len(s.Usage) || !s.Usage[origin].Sound {
			in.unsound.Set(origin)
		}
	}
	return in
}

func (in *input) spans(from, to block.Cut) bool {
	return slices.Equal(in.to, to) && slices.Equal(in.from, from)
}

// NewLanes holds no batches.
func NewLanes(cfg LanesConfig) *Lanes {
	return &Lanes{cfg: cfg, changed: watch.New(struct{}{}), lastSave: func() error { return nil }}
}

// change makes a change, and wakes all who wait for one.
func (l *Lanes) change(f func()) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f()
	l.prune()
	l.changed.Store(struct{}{})
}

// Committed notes the next block. Usage is its witnesses' word on each lane.
func (l *Lanes) Committed(height unit.Height, from, to block.Cut, usage []block.Usage) {
	l.cfg.Cuts.Committed(height, to, height) // No other node counts on this one for batches.
	if slices.Equal(from, to) {
		return
	}
	in := newInput(from, lane.Step{Height: height, Cut: to, Usage: usage})
	l.change(func() {
		if l.at(height) != nil {
			return // Rebuilding came first.
		}
		l.inputs = append(l.inputs, in)
		if l.upcoming != nil && l.upcoming.spans(from, to) {
			l.hold(in, l.upcoming.batches)
		}
		l.upcoming = nil
	})
}

// hold needs the lock.
func (l *Lanes) hold(in *input, batches []*lane.Batch) {
	if in.batches != nil {
		return
	}
	in.batches = batches
	for _, b := range batches {
		in.bytes += batchOverhead + len(b.Raw)
	}
	l.bytes += in.bytes
}

// batchOverhead estimates the memory that goes with each batch.
const batchOverhead = 256

// prune drops the oldest inputs beyond the retention, but none that the book is about to read. It needs the lock.
func (l *Lanes) prune() {
	for len(l.inputs) > maxInputs && (!l.hasBook || l.inputs[0].height <= l.book || len(l.inputs) > lane.MaxReplay) {
		l.release(l.inputs[0])
		l.inputs = slices.Delete(l.inputs, 0, 1)
	}
	needed := l.needed()
	for _, in := range l.inputs {
		if l.bytes <= l.cfg.RetainBytes && time.Since(in.committed) <= l.cfg.RetainFor {
			return
		}
		if !slices.Contains(needed, in) {
			l.release(in)
		}
	}
}

func (l *Lanes) release(in *input) {
	l.bytes -= in.bytes
	in.bytes = 0
	in.batches = nil
}

// from is the inputs of that height and above. It needs the lock.
func (l *Lanes) from(height unit.Height) []*input {
	byHeight := func(in *input, h unit.Height) int { return cmp.Compare(in.height, h) }
	i, _ := slices.BinarySearchFunc(l.inputs, height, byHeight)
	return l.inputs[i:]
}

// at is the input of that height, or nil. It needs the lock.
func (l *Lanes) at(height unit.Height) *input {
	if later := l.from(height); len(later) > 0 && later[0].height == height {
		return later[0]
	}
	return nil
}

// needed is the inputs that the book will read next. It needs the lock.
func (l *Lanes) needed() []*input {
	if !l.hasBook {
		return nil
	}
	ahead := l.from(l.book + 1)
	return ahead[:min(len(ahead), fetchAhead)]
}

// expect keeps the batches of a preview, for the block that may commit them.
func (l *Lanes) expect(from block.Cut, p *Preview) (*input, error) {
	linked, err := lane.Link(from, p.Cut, p.Batches)
	if err != nil {
		return nil, err
	}
	in := &input{height: p.Height, from: from, to: p.Cut, unsound: p.Unsound, batches: linked}
	l.change(func() { l.upcoming = in })
	return in, nil
}

// Run fetches the batches that no preview has brought, until ctx ends.
func (l *Lanes) Run(ctx context.Context) error {
	var fetches sync.WaitGroup
	defer fetches.Wait()
	for {
		_, changed := l.changed.Watch()
		l.mu.Lock()
		for _, in := range l.needed() {
			if in.batches == nil && !in.fetching && !in.lost {
				in.fetching = true
				fetches.Go(func() { l.fetch(ctx, in) })
			}
		}
		l.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// fetch tries the disk, and then asks one upstream after another, for as long as the book needs the batches.
func (l *Lanes) fetch(ctx context.Context, in *input) {
	defer l.change(func() { in.fetching = false })
	if l.loadSaved(in) {
		return
	}
	ups := l.cfg.Upstreams
	dropped := map[*upstream]bool{} // those that say that they no longer keep them
	wait := fetchWait
	u := ups.source.Load()
	for tries := 1; l.needs(in); tries++ {
		began := time.Now()
		linked, err := fetchBatches(ctx, u, in, wait)
		if err == nil {
			l.change(func() { l.hold(in, linked) })
			if time.Since(began) > lateAfter && ups.hasOther(u) && ups.hasRested(u) {
				ups.leave(u, errors.New("its batches come late"))
			}
			return
		}
		dropped[u] = errors.Is(err, errNotKept)
		if !dropped[u] && ctx.Err() == nil {
			ups.leave(u, fmt.Errorf("asked for the batches of block %d: %w", in.height, err))
		}
		mayHold := func(u *upstream) bool { return !dropped[u] && u.standing() != down }
		if dropped[u] && !slices.ContainsFunc(ups.all, mayHold) {
			l.change(func() { in.lost = true })
			return
		}
		if tries%len(ups.all) == 0 {
			wait = min(2*wait, longestFetchWait)
		}
		u = ups.all[(u.index+1)%len(ups.all)]
		if watch.Sleep(ctx, min(time.Duration(tries)*fetchPause, time.Second)) != nil {
			return
		}
	}
}

func fetchBatches(ctx context.Context, u *upstream, in *input, wait time.Duration) ([]*lane.Batch, error) {
	answer, err := u.call(ctx, wait, fmt.Sprint("/batches/", in.height), nil, maxFrameBytes)
	if err != nil {
		return nil, err
	}
	raws, err := wire.DecodeMessage[batches](answer)
	if err != nil {
		return nil, lie(err)
	}
	linked, err := lane.Link(in.from, in.to, *raws)
	if err != nil {
		return nil, lie(err)
	}
	return linked, nil
}

func (l *Lanes) needs(in *input) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Contains(l.needed(), in)
}

// Batches is those of a committed block, if they are here. None has been verified.
func (l *Lanes) Batches(height unit.Height) ([]lane.Checked, error) {
	batches := l.held(height)
	if batches == nil {
		return nil, lane.ErrNotHeld
	}
	return vouched(batches), nil
}

// held is the batches of a committed block, or nil if they are not in memory.
func (l *Lanes) held(height unit.Height) []*lane.Batch {
	l.mu.Lock()
	defer l.mu.Unlock()
	if in := l.at(height); in != nil {
		return in.batches
	}
	return nil
}

func vouched(batches []*lane.Batch) []lane.Checked {
	checked := make([]lane.Checked, len(batches))
	for i, b := range batches {
		checked[i] = lane.Checked{Batch: b, Verdict: lane.Vouched}
	}
	return checked
}

// merge makes a block's input of its batches. It checks signatures only in the unsound lanes.
func (l *Lanes) merge(in *input) lane.Span {
	charters := charter.Founding(l.cfg.Genesis)
	if l.cfg.Charters != nil {
		charters = l.cfg.Charters()
	}
	checked := vouched(in.batches)
	var doubted []*lane.Checked
	for i := range checked {
		if in.unsound.Has(int(checked[i].Origin)) {
			doubted = append(doubted, &checked[i])
		}
	}
	if len(doubted) > 0 {
		lane.Verify(charters, nil, doubted) // Span.Under verifies those of later charters.
	}
	return lane.MergeAmong(checked, len(in.to), lane.WeightsUnder(charters, charters.Last()))
}

// Read waits for the batches between two committed cuts. It and the methods below are replica.Lanes.
func (l *Lanes) Read(ctx context.Context, from, to block.Cut, _ unit.Validator) (lane.Span, error) {
	found := input{to: to}
	_, err := l.changed.Await(ctx, func(struct{}) bool {
		l.mu.Lock()
		defer l.mu.Unlock()
		for _, in := range l.needed() {
			if in.spans(from, to) {
				found = *in
			}
		}
		return found.batches != nil || slices.Equal(from, to)
	})
	if err != nil {
		return lane.Span{}, err
	}
	return l.merge(&found), nil
}

// Followed says that the book is at that height.
func (l *Lanes) Followed(height unit.Height, _ block.Cut) {
	l.change(func() {
		l.book = height
		l.hasBook = true
	})
}

// Rebuilding is Followed for a book that is being made from a snapshot. The first call gives the blocks since that.
func (l *Lanes) Rebuilding(height unit.Height, cut block.Cut, since []lane.Step) {
	l.change(func() {
		var added []*input
		for _, s := range since {
			if in := l.at(s.Height); in != nil {
				in.lost = false
			} else if !slices.Equal(cut, s.Cut) {
				added = append(added, newInput(cut, s))
			}
			cut = s.Cut
		}
		l.inputs, l.book, l.hasBook = append(l.inputs, added...), height, true
		slices.SortFunc(l.inputs, func(a, b *input) int { return cmp.Compare(a.height, b.height) })
	})
}

// Forgotten reports whether no upstream keeps the batches of that block.
func (l *Lanes) Forgotten(height unit.Height, _ bool) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	in := l.at(height)
	return in != nil && in.lost
}

// Unheeded passes on the envelopes whose cancels a block may have left undone.
func (l *Lanes) Unheeded(envelopes []*envelope.Envelope) { l.cfg.Unheeded(envelopes) }

// Took passes on what a block took.
func (l *Lanes) Took(cutTime unit.Time, envelopes []*envelope.Envelope, statements []block.Statement, terms []match.Terms) {
	l.cfg.Took(cutTime, envelopes)
	l.cfg.Orders.Followed(cutTime, statements, terms)
}

// Summarise has a new book read.
func (l *Lanes) Summarise(list func(add func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool))) (adopted func(unit.Time)) {
	book := admission.NewBook()
	list(book.Add)
	return func(cutTime unit.Time) {
		l.cfg.Orders.Adopt(book, cutTime)
		l.cfg.Skipped()
	}
}

// RetainedBytes estimates the memory that batches hold.
func (l *Lanes) RetainedBytes() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.bytes
}
