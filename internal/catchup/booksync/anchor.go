package booksync

// This file keeps the anchor, which makes one validator's book checkable.
//
// A snapshot needs the word of f+1 validators, and those who have lost their books can no longer give it. So they give it
// beforehand. Every few minutes all write a snapshot at the same height, and each keeps the newest that is proven (recorded.go),
// with the batches since. An empty book, at genesis or after a reset, needs nobody's word, since its ledger shows that it
// is empty. copy.go uses the anchor, and inherit.go gives one to a book that is fetched.

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/halyard-exchange/halyard/internal/base/background"
	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/catchup/statesync"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// Anchors are anchorPeriods of the ration's periods apart: 256 blocks, or 1,024 with 3 million orders.
	anchorPeriods = 32
	// maxMisses is how many later anchors may fail to be proven before the old one is given up, to bound the batches kept.
	maxMisses = 2

	certificateName = "certificate"
	previousName    = certificateName + ".previous"
	ledgerSuffix    = ".ledger"
	bookSuffix      = ".book"
)

// certified is a snapshot. Before protocol 4 it has the signatures of f+1 validators, in the order of their numbers.
type certified struct {
	transfer.Checkpoint
	Signers []block.Endorsement
}

func (m *certified) Append(b []byte) []byte {
	return wire.AppendList(m.Checkpoint.Append(b), m.Signers)
}

func (m *certified) Read(r *wire.Reader) {
	m.Checkpoint.Read(r)
	m.Signers = wire.List[block.Endorsement](r, genesis.MaxValidators)
}

// isEmpty reports whether m stands for an empty book.
func (m *certified) isEmpty() bool { return m.Chunks.Count == 0 }

// Cuts is the batches of followed blocks, on disk; see package cutlog.
type Cuts interface {
	KeepAfterAnchor(height unit.Height)
	Stage(height unit.Height, cut block.Cut, batches []*lane.Batch) error
	Sync() error
	LoadBetween(height unit.Height, from, to block.Cut) ([]*lane.Batch, error)
}

// An AnchorFolder holds the anchor, and the next one until it is proven. Nothing in it is trusted:
// whoever is given the anchor checks all of it.
type AnchorFolder struct {
	dir  string
	cuts Cuts

	// current is nil if there is no anchor. That of an empty book has no chunks and no signers.
	current atomic.Pointer[certified]
	// previous is kept until the next is expected. A copy of a running validator may have blocks that do not reach the current one.
	previous atomic.Pointer[certified]

	mu       sync.Mutex  // held while the folder changes, which waits for the disk
	next     unit.Height // of the anchor that is awaited or is yet to be proven, or 0
	incoming *certified  // the anchor that is being fetched, if any
	misses   int         // anchors in a row that have been expected and not adopted
}

// OpenAnchors finds the anchor of an earlier run. Call it before cuts is told of any block, or it may free the anchor's.
func OpenAnchors(dir string, cuts Cuts) (*AnchorFolder, error) {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	f := &AnchorFolder{dir: dir, cuts: cuts}
	f.current.Store(f.readCertificate(certificateName))
	f.previous.Store(f.readCertificate(previousName))
	f.tidy()
	return f, nil
}

// readCertificate takes a damaged one for none.
func (f *AnchorFolder) readCertificate(name string) *certified {
	encoded, readErr := os.ReadFile(filepath.Join(f.dir, name))
	c, err := wire.Decode[certified](encoded)
	if readErr != nil || err != nil {
		return nil
	}
	return c
}

func (f *AnchorFolder) path(height unit.Height, suffix string) string {
	return filepath.Join(f.dir, fmt.Sprint(height, suffix))
}

func (f *AnchorFolder) anchor() *certified { return f.current.Load() }

// expect says which anchor is to be written next. Any other that has not been proven is dropped.
// So is the current one, after too many of those.
func (f *AnchorFolder) expect(height unit.Height) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	defer f.tidy()
	f.next = height
	f.misses++
	f.previous.Store(nil)
	if err := os.RemoveAll(filepath.Join(f.dir, previousName)); err != nil {
		return err
	}
	if f.misses <= maxMisses {
		return nil
	}
	f.current.Store(nil)
	return os.RemoveAll(filepath.Join(f.dir, certificateName))
}

// adoptExpected makes the expected anchor the current one. It does nothing if another is expected by now.
func (f *AnchorFolder) adoptExpected(c *certified) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if c.Height != f.next {
		return nil
	}
	return f.adopt(c)
}

// adoptEmpty makes an anchor of a ledger at which the book is empty.
func (f *AnchorFolder) adoptEmpty(head voter.Head) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	if err := f.writeLedger(head.Height, head.State); err != nil {
		return err
	}
	return f.adopt(&certified{Checkpoint: transfer.Checkpoint{Height: head.Height}})
}

// adopt leaves alone an anchor that is later than c. It needs the lock.
func (f *AnchorFolder) adopt(c *certified) error {
	if current := f.anchor(); current != nil && current.Height > c.Height {
		return nil
	}
	return f.replace(c)
}

// replace needs the lock.
func (f *AnchorFolder) replace(c *certified) error {
	if old := f.anchor(); old != nil && old.Height < c.Height {
		if err := durable.WriteFile(filepath.Join(f.dir, previousName), old.Append(nil), 0o600); err != nil {
			return err
		}
		f.previous.Store(old)
	}
	if err := durable.WriteFile(filepath.Join(f.dir, certificateName), c.Append(nil), 0o600); err != nil {
		return err
	}
	f.current.Store(c)
	f.misses = 0
	f.tidy()
	return nil
}

// tidy frees the files and the batches that no anchor needs, present or to come. It needs the lock.
func (f *AnchorFolder) tidy() {
	kept := map[string]bool{certificateName: true}
	oldest := unit.Height(math.MaxUint64)
	for _, anchor := range []*certified{f.anchor(), f.previous.Load(), f.incoming} {
		if anchor != nil {
			kept[fmt.Sprint(anchor.Height)] = true
			oldest = min(oldest, anchor.Height)
		}
	}
	if f.next != 0 {
		kept[fmt.Sprint(f.next)] = true
		oldest = min(oldest, f.next)
	}
	f.cuts.KeepAfterAnchor(oldest)
	entries, _ := os.ReadDir(f.dir) // What cannot be removed now is tried again the next time.
	for _, entry := range entries {
		height, _, _ := strings.Cut(entry.Name(), ".")
		if !kept[height] {
			_ = os.Remove(filepath.Join(f.dir, entry.Name()))
		}
	}
}

// writeFile replaces one file of the anchor of that height. A draft that a crash leaves goes with its anchor.
func (f *AnchorFolder) writeFile(height unit.Height, suffix string, fill func(io.Writer) error) error {
	return durable.Replace(f.path(height, suffix), 0o600, fill)
}

func (f *AnchorFolder) writeLedger(height unit.Height, state *ledger.State) error {
	return f.writeFile(height, ledgerSuffix, func(file io.Writer) error {
		buffered := bufio.NewWriter(background.Writer(file))
		return errors.Join(statesync.WriteLedger(buffered, state), buffered.Flush())
	})
}

// An anchorer writes the anchors, and adopts each once it is proven.
type anchorer struct {
	Config
	signer     *anchorSigner
	unrecorded atomic.Pointer[transfer.Checkpoint] // the newest that it has written, until the ledger records it
}

func newAnchorer(cfg Config) *anchorer { return &anchorer{Config: cfg, signer: newAnchorSigner(cfg)} }

// run writes an anchor at each of their heights. A failure costs only that anchor.
func (a *anchorer) run(ctx context.Context) error {
	var lastRoot unit.Hash
	for {
		if _, err := a.Replica.Position.Await(ctx, func(p replica.Position) bool { return p.HasBook }); err != nil {
			return err
		}
		period := anchorPeriods * transfer.PeriodOf(a.Replica.Position.Load().Book.Orders, a.Genesis.Rules.Pace())
		height := (a.Head.Load().Height/period + 1) * period
		// The last anchor has until shortly before this one to be proven.
		head, err := a.Head.Await(ctx, func(h voter.Head) bool { return h.Height+transfer.MinPeriod >= height })
		if err != nil {
			return err
		}
		hasTraded := head.State.Root() != lastRoot
		// Just before a handover of protocol 3 the last anchor is the safer: no block that holds the book's hash may follow this one.
		if hasTraded && !head.State.NearsHandover(height) {
			lastRoot = head.State.Root()
			err = a.write(ctx, height)
		}
		if err != nil && ctx.Err() == nil {
			a.Logger.Info("could not write the book's anchor", "height", height, "err", err)
		}
		if _, err := a.Head.Await(ctx, func(h voter.Head) bool { return h.Height >= height }); err != nil {
			return err
		}
	}
}

func (a *anchorer) write(ctx context.Context, height unit.Height) error {
	a.signer.forget()
	if err := a.Anchors.expect(height); err != nil {
		return err
	}
	var state *ledger.State
	var chunks *transfer.Chunker
	var keptAt func(path string)
	err := a.Anchors.writeFile(height, bookSuffix, func(file io.Writer) (err error) {
		chunks = transfer.NewChunker(file)
		// The ledger is at hand when the book has just reached its height, and may not be once the book has been written.
		w := &firstWrite{Writer: chunks, before: func() { state = a.Replica.LedgerAt(height) }}
		keptAt, err = a.Replica.WriteBase(ctx, height, w)
		return errors.Join(err, chunks.Finish())
	})
	if err != nil {
		return err
	}
	keptAt(a.Anchors.path(height, bookSuffix))
	if state == nil {
		return errors.New("its ledger is no longer at hand")
	}
	if err := a.Anchors.writeLedger(height, state); err != nil {
		return err
	}
	c := transfer.Checkpoint{Height: height, Chunks: block.ListOf(chunks.Tree())}
	if a.needsSigners(height) {
		a.signer.sign(c)
		return nil
	}
	a.unrecorded.Store(&c)
	a.Vote(block.Snapshot{Height: height, Chunks: c.Chunks, IsAnchor: true})
	return nil
}

// adoptRecorded makes each anchor the current one once the ledger has recorded it.
func (a *anchorer) adoptRecorded(ctx context.Context) error {
	for {
		var c *transfer.Checkpoint
		_, err := a.Head.Await(ctx, func(h voter.Head) bool {
			c = a.unrecorded.Load()
			return c != nil && h.State.HasSnapshot(c.Height, c.Chunks)
		})
		if err != nil {
			return err
		}
		a.unrecorded.CompareAndSwap(c, nil)
		if err := a.Anchors.adoptExpected(&certified{Checkpoint: *c}); err != nil {
			a.Logger.Warn("could not save the book's anchor", "height", c.Height, "err", err)
		}
	}
}

// A firstWrite calls before ahead of its first Write.
type firstWrite struct {
	io.Writer
	before func()
	once   sync.Once
}

func (w *firstWrite) Write(p []byte) (int, error) {
	w.once.Do(w.before)
	return w.Writer.Write(p)
}

// anchorEmptyBooks makes an anchor of the ledger at genesis and after each reset.
func (a *anchorer) anchorEmptyBooks(ctx context.Context) error {
	var lastRoot unit.Hash
	for {
		head, err := a.Head.Await(ctx, func(h voter.Head) bool { return replica.StartsEmpty(h.State) && h.State.Root() != lastRoot })
		if err != nil {
			return err
		}
		lastRoot = head.State.Root()
		if err := a.Anchors.adoptEmpty(head); err != nil {
			a.Logger.Warn("could not save the book's anchor", "height", head.Height, "err", err)
		}
	}
}
