package booksync

import (
	"context"
	"errors"
	"io"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// donor writes checkpoints for the peers that want one, and serves them.
type donor struct {
	Config
	*transfer.Shelf

	mu     sync.Mutex
	ration *transfer.Ration // has each validator twice: for itself, and for its observers
}

func newDonor(cfg Config) *donor {
	ration := transfer.NewRation(2*cfg.Room(), cfg.Genesis.Rules.Pace())
	ration.LeastStep = transfer.LeastStepOf(cfg.Genesis.Rules.BlockInterval.Duration())
	return &donor{Config: cfg, Shelf: transfer.NewShelf(cfg.Node, mesh.KindChunk), ration: ration}
}

func (d *donor) onWant(from unit.Validator, w *transfer.Want) {
	d.mu.Lock()
	d.ration.Ask(from, *w, d.Head.Load().Height, time.Now())
	d.mu.Unlock()
	d.offer(from)
}

// offer sends any signatures too, which the asker keeps with its book as the anchor.
func (d *donor) offer(to unit.Validator) {
	d.attest(to)
	at := d.Replica.Position.Load()
	o := transfer.Offer{HasBook: at.HasBook || at.Restoring, Checkpoints: d.Checkpoints()}
	d.Control.Send(int(to), mesh.KindOffer, o.Append(nil))
}

// run writes no height that the ledger passed while it was busy, syncing or without a
// book. The others have long been by it, and a book that is catching up would meet many.
func (d *donor) run(ctx context.Context, syncing func() bool) error {
	defer d.Close()
	for passed := unit.Height(0); ctx.Err() == nil; {
		at, moved := d.Replica.Position.Watch()
		if syncing() {
			passed = d.Head.Load().Height
		} else if height, askers := d.due(at, passed); askers != nil {
			d.donate(ctx, height, askers)
			passed = d.Head.Load().Height
			continue
		}
		select {
		case <-moved:
			if !at.HasBook {
				passed = d.Head.Load().Height
			}
		case <-time.After(transfer.KeepUnused):
		case <-ctx.Done():
		}
		d.Restock(nil)
	}
	return ctx.Err()
}

// due is the checkpoint to write now, if anybody is due one. It looks a block ahead,
// so that the replica has notice and matches nothing that it would have to undo.
func (d *donor) due(at replica.Position, passed unit.Height) (height unit.Height, askers []unit.Validator) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.ration.Stalled = d.Head.Load().Idle >= stalledAfter
	for height = max(at.Height, passed+1); at.HasBook && height <= at.Height+1; height++ {
		if askers = d.ration.Grant(height, at.Book.Orders, time.Now()); askers != nil {
			break
		}
	}
	return height, askers
}

// donate writes a checkpoint, and then offers it unasked: those who wanted it may
// be fetching it already, from the first f+1 to offer it, of whom f may be liars.
func (d *donor) donate(ctx context.Context, height unit.Height, askers []unit.Validator) {
	began := time.Now()
	s, err := d.Write(height, func(w io.Writer) error { return d.Replica.WriteCheckpoint(ctx, height, whileWanted{w, d}) })
	if errors.Is(err, errUnwanted) {
		d.Logger.Info("left a checkpoint of the book to quicker peers", "height", height, "after", time.Since(began))
		return
	}
	if err != nil {
		if ctx.Err() == nil {
			d.Logger.Warn("could not write a checkpoint of the book", "height", height, "err", err)
		}
		return
	}
	d.Logger.Info("wrote a checkpoint of the book for a peer", "height", height, "chunks", s.Chunks.Count, "took", time.Since(began), "askers", askers)
	d.Restock(s)
	if !d.needsSigners(height) {
		d.Vote(block.Snapshot{Height: height, Chunks: s.Chunks})
	}
	for v := range unit.Validator(len(d.Sitting())) {
		if d.askedSince(v, began.Add(-transfer.AskLife)) {
			d.offer(v)
		}
		if d.askedSince(d.observersOf(v), began.Add(-transfer.AskLife)) {
			d.attest(v)
		}
	}
}

// wantedFor is how long a checkpoint goes on being written after the last want. An asker falls silent once f+1 have
// offered, and its download is about over by then. So the slowest hosts, which can least afford to, need not finish.
const wantedFor = 5 * time.Second

var errUnwanted = errors.New("nobody asks for it any more")

// whileWanted is a writer that fails once nobody has asked the donor for wantedFor.
type whileWanted struct {
	to    io.Writer
	donor *donor
}

func (w whileWanted) Write(p []byte) (int, error) {
	if !w.donor.anyAskedSince(time.Now().Add(-wantedFor)) {
		return 0, errUnwanted
	}
	return w.to.Write(p)
}

func (d *donor) anyAskedSince(t time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.ration.AnyAskedSince(t)
}

func (d *donor) askedSince(v unit.Validator, t time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.ration.AskedSince(v, t)
}

// powerAskingAfter is the power of those that are asking for a book, and cannot use a checkpoint as old as that height.
func (d *donor) powerAskingAfter(height unit.Height) int64 {
	return d.powerAsking(func(_ unit.Validator, from unit.Height) bool { return from > height })
}

func (d *donor) powerAsking(counts func(v unit.Validator, from unit.Height) bool) (power int64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for v := range d.Sitting() {
		if w, isAsking := d.ration.WantOf(unit.Validator(v), time.Now()); isAsking && counts(unit.Validator(v), w.From) {
			power += d.Sitting()[v].Power
		}
	}
	return power
}
