package booksync

// This file offers and serves a copy, when too few books are left to vouch for a checkpoint. copyseeker.go fetches one.

import (
	"errors"
	"io"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A reset waits for whoever offers a copy, so each of these bounds how long a liar can put one off.
const (
	// These two begin when the reset would otherwise be due.
	// writingWait is how long a peer may take to write its copy, and before that to read its own book back from disk.
	// It is also the time in which a copy must be offered, if a reset is to wait for its download.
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
	Ledger unit.Hash           // the root after the last block in the copy
	Copy   transfer.Checkpoint // with no chunks until it has been written

	Certificate unit.Hash // of the anchor; zero from a release that does not name it
}

func (m *copyOffer) Append(b []byte) []byte {
	b = m.Copy.Append(append(wire.AppendUint(b, m.Anchor), m.Ledger[:]...))
	return append(b, m.Certificate[:]...)
}

func (m *copyOffer) Read(r *wire.Reader) {
	m.Anchor = wire.Uint[unit.Height](r)
	r.Fill(m.Ledger[:])
	m.Copy.Read(r)
	if len(r.Rest()) > 0 {
		r.Fill(m.Certificate[:])
	}
}

// A copyDonor writes a copy once for each time that trading stops, and serves it.
type copyDonor struct {
	Config
	*transfer.Shelf
	rebuilding func() *certified // the anchor of which this validator is making a book, if any

	mu      sync.Mutex
	written copyOffer
	triedBy time.Time // when every honest peer will have had it, or will have failed to
	failed  copyOffer // the promise that could not be kept. Another anchor gets another try, since it may have been the cause.

	// Only prepare uses these: the promise that it is working on, and since when.
	promise  copyOffer
	promised time.Time
}

func newCopyDonor(cfg Config) *copyDonor {
	return &copyDonor{Config: cfg, Shelf: transfer.NewShelfOf(cfg.Node, mesh.KindCopyChunk, 1, copyChunkBurst), rebuilding: func() *certified { return nil }}
}

// offer is nil if this validator has no copy to give for that head.
func (d *copyDonor) offer(head voter.Head) *copyOffer {
	anchor, root := d.rebuilding(), head.State.Root()
	if book := d.Replica.Position.Load(); book.HasBook || book.Restoring {
		anchor = d.provenAnchor()
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	switch {
	case d.written.Ledger == root && d.Has(d.written.Copy.Height):
		written := d.written
		return &written
	case anchor == nil:
		return nil
	}
	promise := copyOffer{Anchor: anchor.Height, Ledger: root}
	if promise == d.failed {
		return nil
	}
	promise.Certificate = anchor.hash()
	return &promise
}

func (d *copyDonor) onWant(from unit.Validator) {
	if o := d.offer(d.Head.Load()); o != nil {
		d.Control.Send(int(from), mesh.KindCopyOffer, o.Append(nil))
	}
}

// prepare writes the copy for that head, unless it has been written or cannot be.
func (d *copyDonor) prepare(head voter.Head) {
	o, anchor := d.offer(head), d.provenAnchor()
	if o == nil || o.Copy.Chunks.Count > 0 || anchor == nil {
		return
	}
	began := time.Now()
	if promise := (copyOffer{Anchor: anchor.Height, Ledger: o.Ledger}); promise != d.promise {
		d.promise, d.promised = promise, began
	}
	item, err := d.Write(head.Height, func(w io.Writer) error { return writeCopy(w, d.Config, anchor, head) })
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
	d.Logger.Info("wrote a copy of the book, since too few can vouch for a checkpoint", "anchor", anchor.Height, "chunks", item.Chunks.Count, "took", time.Since(began))
	d.Restock(item)
	d.written = copyOffer{anchor.Height, o.Ledger, item.Checkpoint, anchor.hash()}
	d.triedBy = time.Now().Add(copyTries * (copySlack + copyPace*time.Duration(item.Chunks.Count)))
}

// mayBeFetching reports whether an honest peer may still be fetching the copy for the ledger with that root.
func (d *copyDonor) mayBeFetching(root unit.Hash) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.written.Ledger == root && time.Now().Before(d.triedBy)
}
