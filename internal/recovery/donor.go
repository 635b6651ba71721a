package recovery

import (
	"context"
	"errors"
	"io"
	"os"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/replica"
	"github.com/halyard-exchange/halyard/internal/watch"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// keptCheckpoints lets a slow download finish while newer ones are written.
	keptCheckpoints = 3
	// keepUnused is how long checkpoints stay on disk after the last want or get.
	keepUnused = time.Minute
	// Checkpoints are at least minPeriod blocks apart, and further for a large
	// book: a peer that never stops asking gets at most ordersPerBlock written
	// out for each block.
	minPeriod      = 8
	ordersPerBlock = 100_000
	// maxQueued is the backlog to a peer above which its gets are ignored.
	maxQueued = 2 * window * chunkBytes
)

// nextCheckpoint is the first height after at where one may be taken. Periods
// are powers of two, so validators that see slightly different sizes still meet.
func nextCheckpoint(at replica.Position) unit.Height {
	period := unit.Height(minPeriod)
	for uint64(period)*ordersPerBlock < at.Book.Orders {
		period *= 2
	}
	return (at.Height/period + 1) * period
}

// donor writes checkpoints for the peers that want one, and serves them.
type donor struct {
	Config
	wanted *watch.Value[time.Time] // when a peer last asked

	mu      sync.Mutex
	shelf   []*shelved // oldest first
	lastUse time.Time
}

// shelved is a checkpoint on disk.
type shelved struct {
	height unit.Height
	file   *os.File
	tree   merkle.Tree
}

func newDonor(cfg Config) *donor { return &donor{Config: cfg, wanted: watch.New(time.Time{})} }

func (d *donor) onWant(from unit.Validator) {
	o := offer{HasBook: d.Replica.Position.Load().HasBook}
	d.wanted.Store(time.Now())
	for _, s := range d.use() {
		o.Checkpoints = append(o.Checkpoints, checkpoint{s.height, block.ListOf(s.tree)})
	}
	d.Control.Send(int(from), kindOffer, o.Append(nil))
}

func (d *donor) onGet(from unit.Validator, g *get) {
	if d.Orders.Queued(int(from)) > maxQueued {
		return
	}
	for _, s := range d.use() {
		if s.height != g.Height || int(g.Index) >= s.tree.Len() {
			continue
		}
		data := make([]byte, chunkBytes)
		n, err := s.file.ReadAt(data, int64(g.Index)*chunkBytes)
		if err == nil || err == io.EOF { // else it was just discarded; the peer will ask another
			c := chunk{*g, data[:n], s.tree.AppendPath(nil, int(g.Index))}
			d.Orders.Send(int(from), kindChunk, c.Append(nil))
		}
	}
}

func (d *donor) use() []*shelved {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.lastUse = time.Now()
	return d.shelf
}

// restock adds s, if any, and discards what is no longer to be kept.
func (d *donor) restock(s *shelved) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if s != nil {
		d.shelf = append(d.shelf, s)
	}
	for len(d.shelf) > keptCheckpoints || (len(d.shelf) > 0 && time.Since(d.lastUse) > keepUnused) {
		d.shelf[0].file.Close()
		d.shelf = d.shelf[1:]
	}
}

func (d *donor) run(ctx context.Context) error {
	defer func() {
		for _, s := range d.use() {
			s.file.Close()
		}
	}()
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
	height := nextCheckpoint(at)
	at, err = d.Replica.Position.Await(ctx, func(p replica.Position) bool { return p.Height+1 >= height })
	if err != nil || at.Height > height || time.Since(d.wanted.Load()) > 2*askEvery {
		return nil
	}
	s, err := d.write(ctx, height)
	if err != nil && ctx.Err() == nil {
		d.Logger.Warn("could not write a checkpoint of the book", "height", height, "err", err)
	}
	return s
}

func (d *donor) write(ctx context.Context, height unit.Height) (*shelved, error) {
	file, err := os.CreateTemp(d.Dir, "checkpoint")
	if err != nil {
		return nil, err
	}
	// With no name, the file goes when it is closed, even by a crash.
	w := &chunker{file: file}
	err = errors.Join(os.Remove(file.Name()), d.Replica.WriteCheckpoint(ctx, height, w), w.flush())
	if err != nil {
		file.Close()
		return nil, err
	}
	return &shelved{height, file, merkle.Build(len(w.leaves), func(i int) unit.Hash { return w.leaves[i] })}, nil
}

// chunker writes to a file, hashing a chunk at a time.
type chunker struct {
	file   *os.File
	chunk  []byte
	leaves []unit.Hash
}

func (c *chunker) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		n := min(len(p)-written, chunkBytes-len(c.chunk))
		c.chunk, written = append(c.chunk, p[written:written+n]...), written+n
		if len(c.chunk) == chunkBytes {
			err = c.flush()
		}
	}
	return written, err
}

func (c *chunker) flush() error {
	if len(c.chunk) == 0 {
		return nil
	}
	c.leaves = append(c.leaves, merkle.Leaf(c.chunk))
	_, err := c.file.Write(c.chunk)
	c.chunk = c.chunk[:0]
	return err
}
