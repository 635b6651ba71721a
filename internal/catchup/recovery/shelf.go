package recovery

import (
	"errors"
	"io"
	"os"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// Only the newest checkpoints are offered. More are kept, so that a download begun
	// at the last offer has over two periods, however often others ask meanwhile.
	offeredCheckpoints, keptCheckpoints = 3, 8
	// keepUnused is how long checkpoints stay on disk after the last want or get.
	keepUnused = time.Minute
	// maxQueued is the backlog to a peer above which its gets are ignored.
	maxQueued = maxAsked * chunkBytes
	// A peer may get chunkBurst chunks, which is two books at the design peak, and then
	// chunksPerSecond. So a liar cannot have them read and sent for ever at full speed.
	chunkBurst, chunksPerSecond = 2048, 1
)

// A shelf holds checkpoints, of the book or of the ledger, and serves their chunks.
type shelf struct {
	Config
	chunkKind mesh.Kind
	keeps     int             // how many checkpoints
	gets      []*rate.Limiter // by validator

	mu      sync.Mutex
	items   []*shelved // oldest first
	lastUse time.Time
}

func newShelf(cfg Config, chunkKind mesh.Kind) *shelf {
	s := &shelf{Config: cfg, chunkKind: chunkKind, keeps: keptCheckpoints}
	for range cfg.room() {
		s.gets = append(s.gets, rate.NewLimiter(chunksPerSecond, chunkBurst))
	}
	return s
}

// shelved is a checkpoint on disk.
type shelved struct {
	height unit.Height
	since  unit.Height // the checkpoints on the shelf from that height to this one have had the same bytes
	file   *os.File
	tree   merkle.Tree
	bytes  uint64

	signing   sync.Once
	signature signature.Signature // made when an observer first needs it
}

// checkpoints lists those that are on offer.
func (s *shelf) checkpoints() (all []checkpoint) {
	items := s.use()
	for _, item := range items[max(len(items)-offeredCheckpoints, 0):] {
		all = append(all, checkpoint{item.height, block.ListOf(item.tree)})
	}
	return all
}

func (s *shelf) has(height unit.Height) bool {
	return slices.ContainsFunc(s.use(), func(item *shelved) bool { return item.height == height })
}

func (s *shelf) onGet(from unit.Validator, g *get) {
	if s.Orders.Queued(int(from)) > maxQueued || !s.gets[from].Allow() {
		return
	}
	if encoded := s.chunk(g); encoded != nil {
		s.Orders.Send(int(from), s.chunkKind, encoded)
	}
}

// chunk is the answer to a get, or nil if that chunk is not here.
//
// While trading has stopped, every checkpoint has the same bytes, and the newest stands in for those that have been
// discarded. Otherwise liars could keep a seeker busy for ever, with true signatures of checkpoints that are gone.
func (s *shelf) chunk(g *get) []byte {
	for _, item := range s.use() {
		if g.Height < item.since || g.Height > item.height || int(g.Index) >= item.tree.Len() {
			continue
		}
		data := make([]byte, chunkBytes)
		n, err := item.file.ReadAt(data, int64(g.Index)*chunkBytes)
		if err == nil || err == io.EOF { // else it was just discarded; the peer will ask another
			c := chunk{*g, data[:n], item.tree.AppendPath(nil, int(g.Index))}
			return c.Append(nil)
		}
	}
	return nil
}

func (s *shelf) use() []*shelved {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastUse = time.Now()
	return s.items
}

// restock adds item, if any, and discards what is no longer to be kept.
func (s *shelf) restock(item *shelved) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if item != nil {
		if n := len(s.items); n > 0 && s.items[n-1].tree.Root() == item.tree.Root() {
			item.since = min(item.since, s.items[n-1].since)
		}
		s.items, s.lastUse = append(s.items, item), time.Now()
	}
	for len(s.items) > s.keeps || (len(s.items) > 0 && time.Since(s.lastUse) > keepUnused) {
		s.items[0].file.Close()
		s.items = s.items[1:]
	}
}

func (s *shelf) close() {
	for _, item := range s.use() {
		item.file.Close()
	}
}

func (s *shelf) write(height unit.Height, contents func(io.Writer) error) (*shelved, error) {
	return writeChunked(s.Dir, height, contents)
}

// writeChunked writes a temporary file in dir, and hashes its chunks. The caller closes the file.
func writeChunked(dir string, height unit.Height, contents func(io.Writer) error) (*shelved, error) {
	file, err := durable.Scratch(dir)
	if err != nil {
		return nil, err
	}
	w := &chunker{file: file}
	err = errors.Join(contents(w), w.finish())
	if err != nil {
		file.Close()
		return nil, err
	}
	return &shelved{height: height, since: height, file: file, tree: w.tree(), bytes: w.bytes}, nil
}

func (s *shelved) contents() io.Reader { return io.NewSectionReader(s.file, 0, int64(s.bytes)) }

// chunker writes to a file. Each full chunk is hashed and written on another
// goroutine while the next is filled, since a peer is waiting for the last.
type chunker struct {
	file  io.Writer
	chunk []byte // being filled

	// The rest may be read only after storing.Wait.
	storing errgroup.Group
	stored  []byte
	leaves  []unit.Hash
	bytes   uint64
}

func (c *chunker) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		n := min(len(p)-written, chunkBytes-len(c.chunk))
		c.chunk = append(c.chunk, p[written:written+n]...)
		written += n
		if len(c.chunk) == chunkBytes {
			err = c.flush()
		}
	}
	return written, err
}

// flush begins to store the chunk that has been filled, once the one before has been stored.
func (c *chunker) flush() error {
	if err := c.storing.Wait(); err != nil || len(c.chunk) == 0 {
		return err
	}
	c.chunk, c.stored = c.stored[:0], c.chunk
	c.storing.Go(func() error {
		c.leaves = append(c.leaves, merkle.Leaf(c.stored))
		c.bytes += uint64(len(c.stored))
		_, err := c.file.Write(c.stored)
		return err
	})
	return nil
}

func (c *chunker) finish() error { return errors.Join(c.flush(), c.storing.Wait()) }

// tree may be called only after finish.
func (c *chunker) tree() merkle.Tree {
	return merkle.Build(len(c.leaves), func(i int) unit.Hash { return c.leaves[i] })
}
