package recovery

// This file moves a copy from one validator to another, when too few books are left to vouch for a checkpoint.

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"runtime"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/voter"
	"github.com/halyard-exchange/halyard/internal/watch"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A reset waits for whoever offers a copy, so each of these bounds how long a liar can put one off.
const (
	// These two begin when the reset would otherwise be due.
	// writingWait is how long a peer may take to write its copy, and before that to read its own book back from disk.
	writingWait = 2 * time.Minute
	// blocksWait is how long this validator may take to fetch the blocks since a copy's anchor, if it jumped over them.
	blocksWait = 10 * time.Minute
	// copyTries is how often each peer's copy is tried.
	copyTries = 2
	// A download may keep its reader waiting copySlack, and copyPace more for each chunk, which is 1 MB/s.
	// That is slow because one donor may be serving everybody.
	copySlack, copyPace = 5 * time.Second, 500 * time.Millisecond
)

// backfillWait is how long a donor keeps its promise of a copy while it lacks a block, which it may have jumped over and be fetching.
const backfillWait = time.Minute

// copyChunkBurst is how many chunks of copies a peer may get at full speed: 8 GiB, or three at the design peak.
const copyChunkBurst = 16384

// A copyOffer answers a want, if the sender has a book and an anchor.
type copyOffer struct {
	Anchor unit.Height
	Ledger unit.Hash  // the root after the last block in the copy
	Copy   checkpoint // with no chunks until it has been written
}

func (m *copyOffer) Append(b []byte) []byte {
	return m.Copy.Append(append(wire.AppendUint(b, m.Anchor), m.Ledger[:]...))
}

func (m *copyOffer) Read(r *wire.Reader) {
	m.Anchor = wire.Uint[unit.Height](r)
	r.Fill(m.Ledger[:])
	m.Copy.Read(r)
}

// A copyDonor writes a copy once for each time that trading stops, and serves it.
type copyDonor struct {
	*shelf

	mu      sync.Mutex
	written copyOffer
	triedBy time.Time // when every honest peer will have had it, or will have failed to
	failed  copyOffer // the promise that could not be kept. Another anchor gets another try, since it may have been the cause.

	// Only prepare uses these: the promise that it is working on, and since when.
	promise  copyOffer
	promised time.Time
}

func newCopyDonor(cfg Config) *copyDonor {
	s := newShelf(cfg, mesh.KindCopyChunk)
	s.keeps = 1
	for _, gets := range s.gets {
		gets.SetBurst(copyChunkBurst)
	}
	return &copyDonor{shelf: s}
}

// offer is nil if this validator has no copy to give for that head.
func (d *copyDonor) offer(head voter.Head) *copyOffer {
	anchor, root, book := d.Anchors.anchor(), head.State.Root(), d.Replica.Position.Load()
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.written.Ledger == root && d.has(d.written.Copy.Height):
		written := d.written
		return &written
	case anchor == nil || (!book.HasBook && !book.Restoring):
		return nil
	}
	promise := copyOffer{Anchor: anchor.Height, Ledger: root}
	if promise == d.failed {
		return nil
	}
	return &promise
}

func (d *copyDonor) onWant(from unit.Validator) {
	if o := d.offer(d.Head.Load()); o != nil {
		d.Control.Send(int(from), mesh.KindCopyOffer, o.Append(nil))
	}
}

// prepare writes the copy for that head, unless it has been written or cannot be.
func (d *copyDonor) prepare(head voter.Head) {
	o, anchor := d.offer(head), d.Anchors.anchor()
	if o == nil || o.Copy.Chunks.Count > 0 || anchor == nil {
		return
	}
	began := time.Now()
	if promise := (copyOffer{Anchor: anchor.Height, Ledger: o.Ledger}); promise != d.promise {
		d.promise, d.promised = promise, began
	}
	item, err := d.write(head.Height, func(w io.Writer) error { return writeCopy(w, d.Config, anchor, head) })
	someArePruned := d.KeepBlocks > 0 && head.Height > anchor.Height+unit.Height(d.KeepBlocks)
	blockMayCome := errors.Is(err, errNoBlock) && !someArePruned
	if blockMayCome && began.Sub(d.promised) < backfillWait {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil {
		d.Logger.Warn("could not write a copy of the book", "anchor", anchor.Height, "err", err)
		d.failed = d.promise
		return
	}
	d.Logger.Info("wrote a copy of the book, since too few can vouch for a checkpoint", "anchor", anchor.Height, "chunks", item.tree.Len(), "took", time.Since(began))
	d.restock(item)
	d.written = copyOffer{anchor.Height, o.Ledger, checkpoint{item.height, block.ListOf(item.tree)}}
	d.triedBy = time.Now().Add(copyTries * (copySlack + copyPace*time.Duration(item.tree.Len())))
}

// mayBeFetching reports whether an honest peer may still be fetching the copy for the ledger with that root.
func (d *copyDonor) mayBeFetching(root unit.Hash) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.written.Ledger == root && time.Now().Before(d.triedBy)
}

// A copySeeker gathers offers of copies, and fetches one.
type copySeeker struct {
	*finder

	heardMu sync.Mutex
	heard   map[unit.Validator]heardCopy

	// These belong to the seeker's goroutine, and begin afresh whenever a block changes the ledger.
	ledger unit.Hash
	since  time.Time // when a reset was last not due
	tried  map[unit.Validator]int
}

type heardCopy struct {
	*copyOffer
	at time.Time
}

func newCopySeeker(cfg Config) *copySeeker {
	return &copySeeker{finder: newFinder(cfg, mesh.KindCopyGet), heard: map[unit.Validator]heardCopy{}}
}

func (s *copySeeker) onCopyOffer(from unit.Validator, o *copyOffer) {
	s.heardMu.Lock()
	defer s.heardMu.Unlock()
	s.heard[from] = heardCopy{o, time.Now()}
}

// recent is the recent offers of the book that goes with that ledger.
func (s *copySeeker) recent(ledger unit.Hash) map[unit.Validator]*copyOffer {
	s.heardMu.Lock()
	defer s.heardMu.Unlock()
	offers := map[unit.Validator]*copyOffer{}
	for v, h := range s.heard {
		if time.Since(h.at) < offerLife && h.Ledger == ledger {
			offers[v] = h.copyOffer
		}
	}
	return offers
}

// choose picks at random among the copies that can be fetched now and have been tried least.
// If there is none, it reports whether one is still to be waited for.
func (s *copySeeker) choose(head voter.Head, resetDue bool) (donor unit.Validator, chosen *copyOffer, awaited bool) {
	offers := s.recent(head.State.Root())
	if s.ledger != head.State.Root() || s.tried == nil {
		s.ledger, s.since, s.tried = head.State.Root(), time.Time{}, map[unit.Validator]int{}
	}
	if s.since.IsZero() || !resetDue {
		s.since = time.Now()
	}
	for _, i := range rand.Perm(len(s.Genesis.Validators)) {
		v := unit.Validator(i)
		switch o := offers[v]; {
		case o == nil || s.tried[v] >= copyTries || o.Anchor > head.Height:
		case o.Copy.Chunks.Count == 0:
			awaited = awaited || time.Since(s.since) < writingWait
		case !s.hasBlocksAfter(o.Anchor, head):
			awaited = awaited || time.Since(s.since) < blocksWait
		case chosen == nil || s.tried[v] < s.tried[donor]:
			donor, chosen = v, o
		}
	}
	return donor, chosen, awaited
}

// hasBlocksAfter looks only at the oldest, since blocks that were jumped over are fetched newest first.
func (s *copySeeker) hasBlocksAfter(anchor unit.Height, head voter.Head) bool {
	if anchor == head.Height {
		return true
	}
	_, err := s.Blocks(anchor + 1)
	return err == nil
}

// seek makes one attempt to get the book from a copy. It reports whether there is still any hope of that.
//
// It calls ask all the while. Otherwise liars could keep every seeker busy, and no honest holder would see the need for a copy.
func (s *copySeeker) seek(ctx context.Context, resetDue bool, ask func()) (hope bool) {
	head := s.Head.Load()
	donor, o, awaited := s.choose(head, resetDue)
	if o == nil {
		return awaited
	}
	s.tried[donor]++

	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	asking.Go(func() {
		defer cancel() // Once trading has resumed, there are books enough for a checkpoint.
		for watch.Sleep(ctx, askEvery) == nil && s.Head.Load().State.Root() == head.State.Root() {
			ask()
		}
	})
	began := time.Now()
	if err := s.adopt(ctx, donor, o.Copy, head); err != nil {
		s.Logger.Warn("could not use a copy of the book", "donor", donor, "err", err)
	} else {
		s.Logger.Info("recovered the book from one validator's copy", "donor", donor, "anchor", o.Anchor, "took", time.Since(began))
	}
	return true
}

func (s *copySeeker) adopt(ctx context.Context, donor unit.Validator, c checkpoint, head voter.Head) error {
	book, err := s.rebuild(ctx, donor, c, head)
	runtime.GC() // The rebuilt book's memory is outside Go's heap, but only a collection gives it back.
	if err != nil {
		return err
	}
	defer book.file.Close()
	// Empty blocks have gone on meanwhile. The book is the same at each of them.
	height := max(head.Height, s.Replica.AdoptsFrom())
	state := s.Replica.LedgerAt(height)
	if state == nil || state.Root() != head.State.Root() {
		return errors.New("the chain has moved on")
	}
	return s.Replica.Adopt(height, book.contents())
}

// rebuild fetches a copy, and writes out as a checkpoint the book that it gives.
func (s *copySeeker) rebuild(ctx context.Context, donor unit.Validator, c checkpoint, head voter.Head) (*shelved, error) {
	d := s.newDownload(ctx, c, []unit.Validator{donor})
	d.unvouched = true
	d.pace = copyPace
	d.earning = 0
	d.waited = giveUpAfter - copySlack
	s.download.Store(d)
	defer s.download.Store(nil)
	matcher, err := readCopy(d, s.Config, head, func(bytes int64) { d.earning += bytes })
	if err != nil {
		return nil, err
	}
	book := matcher.Checkpoint()
	defer book.Release()
	return writeChunked(s.Dir, head.Height, func(w io.Writer) error {
		_, err := book.WriteTo(w)
		return err
	})
}
