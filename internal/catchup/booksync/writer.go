package booksync

// This file writes a snapshot at each of their heights, and keeps it once it is proven.

import (
	"bufio"
	"context"
	"errors"
	"io"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/background"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/statesync"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// Snapshots are at least leastPeriod blocks apart, and more for a large book, so that they come to at most
	// ordersPerBlock written for each block of the usual interval. That is 1,024 blocks with 3 million orders.
	leastPeriod, ordersPerBlock = 256, 3125
	// notice is how many blocks beforehand the book is told of a snapshot. The last one has until then to be proven.
	notice = 8
	// Once more than maxUnproven in a row have not been proven, the old snapshot is given up, to bound the batches kept.
	maxUnproven = 2
	// A snapshot that a peer is using is kept until one is due over longestLoan blocks later, since a liar could use it for ever.
	longestLoan = 2048
	// repeatVoteAfter is how long a vote has to reach the ledger.
	repeatVoteAfter = time.Second
)

// periodOf is a power of two, so nodes that see slightly different sizes still meet, at the larger.
func periodOf(orders uint64, pace int) unit.Height {
	period := unit.Height(leastPeriod)
	for uint64(period)*ordersPerBlock < orders*uint64(pace) {
		period *= 2
	}
	return period
}

type writer struct {
	Config
	signatures    *signatures
	areManyAsking func() bool
	unproven      atomic.Int32 // how many have been begun since the last that was kept
}

// run works until ctx ends. A failure costs only one snapshot.
func (w *writer) run(ctx context.Context, syncing func() bool) error {
	var lastRoot unit.Hash
	stopProving := func() {}
	defer func() { stopProving() }()
	for {
		at, err := w.Replica.Position.Await(ctx, func(p replica.Position) bool { return p.HasBook })
		if err != nil {
			return err
		}
		period := periodOf(at.Book.Orders, w.Genesis.Rules.Pace())
		height := (w.Head.Load().Height/period + 1) * period
		head, err := w.Head.Await(ctx, func(h voter.Head) bool { return h.Height+notice >= height })
		if err != nil {
			return err
		}
		// Just before a handover of protocol 3 the last snapshot is the safer: no block that holds the book's hash may follow this one.
		if head.State.Root() != lastRoot && !syncing() && !head.State.NearsHandover(height) {
			lastRoot = head.State.Root()
			stopProving()
			stopProving = w.begin(ctx, height)
		}
		if _, err := w.Head.Await(ctx, func(h voter.Head) bool { return h.Height >= height }); err != nil {
			return err
		}
	}
}

// begin writes the snapshot of a height, and then has it proven in the background until stop is called.
func (w *writer) begin(ctx context.Context, height unit.Height) (stop func()) {
	release := w.Snapshots.reserve(height)
	isStale := w.unproven.Add(1) > maxUnproven && !w.areManyAsking()
	w.Snapshots.lendUsed(height, w.Genesis.Rules.Blocks(longestLoan))
	err := w.Snapshots.keep(func(kept []*snapshot) []*snapshot {
		if isStale {
			return nil
		}
		return kept[:min(len(kept), 1)]
	})
	var s *snapshot
	if err == nil {
		s, err = w.write(ctx, height)
	}
	if err != nil {
		if release(); ctx.Err() == nil {
			w.Logger.Info("could not write a snapshot of the book", "height", height, "err", err)
		}
		return func() {}
	}
	ctx, cancel := context.WithCancel(ctx)
	ended := make(chan struct{})
	go func() {
		defer close(ended)
		defer release()
		if isKept := w.prove(ctx, s); !isKept {
			s.close()
		}
	}()
	return func() { cancel(); <-ended }
}

func (w *writer) write(ctx context.Context, height unit.Height) (*snapshot, error) {
	var base replica.Base
	err := w.Snapshots.write(height, bookSuffix, func(file io.Writer) (err error) {
		base, err = w.Replica.WriteBase(ctx, height, file)
		return err
	})
	if err != nil {
		return nil, err
	}
	base.KeptAt(w.Snapshots.path(height, bookSuffix))
	if err := w.Snapshots.writeLedger(height, base.State); err != nil {
		return nil, err
	}
	return w.Snapshots.open(height, true)
}

func (f *Folder) writeLedger(height unit.Height, state *ledger.State) error {
	return f.write(height, ledgerSuffix, func(file io.Writer) error { return encodeLedger(file, state) })
}

func encodeLedger(file io.Writer, state *ledger.State) error {
	buffered := bufio.NewWriter(background.FileWriter(file, nil))
	return errors.Join(statesync.WriteLedger(buffered, state), buffered.Flush())
}

// prove votes for a snapshot until the ledger records it, and then keeps it.
// No vote is repeated after a restart, since blocks may have been given up meanwhile.
func (w *writer) prove(ctx context.Context, s *snapshot) (isKept bool) {
	if w.needsSigners(s.Height) {
		return w.gatherSignatures(ctx, s)
	}
	vote := block.SnapshotVote{Validator: w.Self, Snapshot: block.Snapshot{Height: s.Height, Chunks: s.Chunks}}
	for voted := (time.Time{}); ctx.Err() == nil; {
		head, moved := w.Head.Watch()
		if head.State.HasSnapshot(s.Height, s.Chunks) {
			return w.keepNewest(s)
		}
		if !w.isObserver() && head.State.LacksVote(vote) && time.Since(voted) >= repeatVoteAfter {
			voted = time.Now()
			w.Vote(vote.Snapshot)
		}
		select {
		case <-moved:
		case <-ctx.Done():
		}
	}
	return false
}

// keepNewest keeps a snapshot that this node's own book has given, unless the folder has a later one.
func (w *writer) keepNewest(s *snapshot) (isKept bool) {
	err := w.Snapshots.keep(func(kept []*snapshot) []*snapshot {
		// One that is beyond the chain is of blocks that were given up, unless the chain is being replayed from an empty book.
		if len(kept) > 0 && kept[0].Height > s.Height && (s.book == nil || kept[0].Height <= w.Head.Load().Height) {
			return kept
		}
		isKept = true
		if len(kept) > 0 && kept[0].Height >= s.Height {
			kept = kept[1:]
		}
		return append([]*snapshot{s}, kept[:min(len(kept), 1)]...)
	})
	if err != nil {
		w.Logger.Warn("could not save a snapshot of the book", "height", s.Height, "err", err)
		return false
	}
	w.unproven.Store(0)
	return isKept
}

// keepEmptyBooks makes a snapshot of the ledger at genesis and after each reset.
func (w *writer) keepEmptyBooks(ctx context.Context) error {
	var lastRoot unit.Hash
	for {
		head, err := w.Head.Await(ctx, func(h voter.Head) bool { return replica.StartsEmpty(h.State) && h.State.Root() != lastRoot })
		if err != nil {
			return err
		}
		lastRoot = head.State.Root()
		release := w.Snapshots.reserve(head.Height)
		var s *snapshot
		if err = w.Snapshots.writeLedger(head.Height, head.State); err == nil {
			s, err = w.Snapshots.open(head.Height, false)
		}
		if err != nil {
			w.Logger.Warn("could not save a snapshot of the book", "height", head.Height, "err", err)
		} else if !w.keepNewest(s) {
			s.close()
		}
		release()
	}
}

// abstainWhileStale stops this validator witnessing while f+1 want a book and its snapshots go unproven. Liars may be
// trading with it as their one honest witness, and voting for nothing. Its snapshot would then get too old to replay from.
func (w *writer) abstainWhileStale(ctx context.Context) error {
	for watch.Sleep(ctx, peering.AskEvery) == nil {
		w.Abstain(w.unproven.Load() >= maxUnproven && w.areManyAsking() && w.ownSnapshot() != nil)
	}
	return ctx.Err()
}
