package recovery

import (
	"context"
	"io"
	"time"

	"github.com/halyard-exchange/halyard/internal/replica"
	"github.com/halyard-exchange/halyard/internal/watch"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// Checkpoints are at least minPeriod blocks apart, and further for a large
	// book: a peer that never stops asking gets at most ordersPerBlock written
	// out for each block.
	minPeriod      = 8
	ordersPerBlock = 100_000
	// firstPeriod stands in for the period when a whole one has passed without a
	// checkpoint. Donors whose ledgers are within two blocks of each other then
	// choose between two heights, so one has half of them: f+1 of any quorum.
	firstPeriod = 2
)

// nextCheckpoint is the height at which to take one, given the ledger's height and
// that of the last one taken, or 0. Periods are powers of two, so validators that
// see slightly different sizes, or that first chose differently, still meet.
func nextCheckpoint(head, last unit.Height, orders uint64) unit.Height {
	period := unit.Height(minPeriod)
	for uint64(period)*ordersPerBlock < orders {
		period *= 2
	}
	if last == 0 || head > last+period {
		period = firstPeriod
	}
	return (head/period + 1) * period
}

// donor writes checkpoints for the peers that want one, and serves them.
type donor struct {
	*shelf
	wanted *watch.Value[time.Time] // when a peer last asked
	last   unit.Height             // of the last checkpoint written; belongs to run
}

func newDonor(cfg Config) *donor {
	return &donor{shelf: &shelf{Config: cfg, chunkKind: kindChunk}, wanted: watch.New(time.Time{})}
}

func (d *donor) onWant(from unit.Validator) {
	o := offer{d.Replica.Position.Load().HasBook, d.checkpoints()}
	d.wanted.Store(time.Now())
	d.Control.Send(int(from), kindOffer, o.Append(nil))
}

func (d *donor) run(ctx context.Context) error {
	defer d.close()
	for ctx.Err() == nil {
		idle, cancel := context.WithTimeout(ctx, keepUnused)
		_, err := d.wanted.Await(idle, func(t time.Time) bool { return time.Since(t) < 2*askEvery })
		cancel()
		if err != nil {
			d.restock(nil)
			continue
		}
		d.restock(d.prepare(ctx))
	}
	return ctx.Err()
}

// prepare writes the next checkpoint, if it is still wanted when it falls due.
func (d *donor) prepare(ctx context.Context) *shelved {
	at, err := d.Replica.Position.Await(ctx, func(p replica.Position) bool { return p.HasBook })
	if err != nil {
		return nil
	}
	height := nextCheckpoint(d.Head.Load().Height, d.last, at.Book.Orders)
	at, err = d.Replica.Position.Await(ctx, func(p replica.Position) bool { return p.Height+1 >= height })
	if err != nil || at.Height > height || time.Since(d.wanted.Load()) > 2*askEvery {
		return nil
	}
	d.last = height
	began := time.Now()
	s, err := d.write(height, func(w io.Writer) error { return d.Replica.WriteCheckpoint(ctx, height, w) })
	if err == nil {
		d.Logger.Info("wrote a checkpoint of the book for a peer", "height", height, "chunks", s.tree.Len(), "took", time.Since(began))
	} else if ctx.Err() == nil {
		d.Logger.Warn("could not write a checkpoint of the book", "height", height, "err", err)
	}
	return s
}
