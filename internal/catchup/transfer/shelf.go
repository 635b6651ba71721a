package transfer

import (
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// Only the newest checkpoints are offered. More are kept, so that a download begun
	// at the last offer has over two periods, however often others ask meanwhile.
	OfferedCheckpoints, keptCheckpoints = 3, 8
	// KeepUnused is how long checkpoints stay on disk after the last want or get.
	KeepUnused = time.Minute
	// maxQueued is the backlog to a peer above which its gets are ignored.
	maxQueued = peering.MaxOwed * ChunkBytes
	// A peer may get chunkBurst chunks, which is two books at the design peak, and then
	// chunksPerSecond. So a liar cannot have them read and sent for ever at full speed.
	chunkBurst, chunksPerSecond = 2048, 1
)

// A Shelf holds checkpoints, of the book or of the ledger, and serves their chunks.
type Shelf struct {
	node      peering.Node
	chunkKind mesh.Kind
	keeps     int             // how many checkpoints
	gets      []*rate.Limiter // by validator

	mu      sync.Mutex
	items   []*Shelved // oldest first
	lastUse time.Time
}

// NewShelf sends its chunks as messages of that kind.
func NewShelf(node peering.Node, chunkKind mesh.Kind) *Shelf {
	return NewShelfOf(node, chunkKind, keptCheckpoints, chunkBurst)
}

// NewShelfOf keeps so many checkpoints, and gives each peer a burst of so many chunks at full speed.
func NewShelfOf(node peering.Node, chunkKind mesh.Kind, keeps, burst int) *Shelf {
	s := &Shelf{node: node, chunkKind: chunkKind, keeps: keeps}
	for range node.Room() {
		s.gets = append(s.gets, rate.NewLimiter(chunksPerSecond, burst))
	}
	return s
}

// Shelved is a checkpoint on disk.
type Shelved struct {
	Checkpoint
	since unit.Height // the checkpoints on the shelf from that height to this one have had the same bytes
	file  vfs.File
	tree  merkle.Tree
	Bytes uint64

	signing   sync.Once
	signature signature.Signature // made when an observer first needs it
}

// SignedBy returns what sign gave the first time.
func (s *Shelved) SignedBy(sign func() signature.Signature) signature.Signature {
	s.signing.Do(func() { s.signature = sign() })
	return s.signature
}

// Close frees the checkpoint's room on the disk.
func (s *Shelved) Close() { _ = s.file.Close() }

// Offered lists the checkpoints that are on offer.
func (s *Shelf) Offered() []*Shelved {
	items := s.use()
	return items[max(len(items)-OfferedCheckpoints, 0):]
}

// Checkpoints names those that are on offer.
func (s *Shelf) Checkpoints() (all []Checkpoint) {
	for _, item := range s.Offered() {
		all = append(all, item.Checkpoint)
	}
	return all
}

// Has reports whether the checkpoint of that height is here.
func (s *Shelf) Has(height unit.Height) bool {
	return slices.ContainsFunc(s.use(), func(item *Shelved) bool { return item.Height == height })
}

// OnGet answers a peer, within its limits.
func (s *Shelf) OnGet(from unit.Validator, g *Get) {
	if s.node.Orders.Queued(int(from)) > maxQueued || !s.gets[from].Allow() {
		return
	}
	if encoded := s.Chunk(g); encoded != nil {
		s.node.Orders.Send(int(from), s.chunkKind, encoded)
	}
}

// Chunk is the answer to a get, or nil if that chunk is not here.
//
// While trading has stopped, every checkpoint has the same bytes, and the newest stands in for those that have been
// discarded. Otherwise liars could keep a seeker busy for ever, with true signatures of checkpoints that are gone.
func (s *Shelf) Chunk(g *Get) []byte {
	for _, item := range s.use() {
		if g.Height < item.since || g.Height > item.Height || int(g.Index) >= item.tree.Len() {
			continue
		}
		data := make([]byte, ChunkBytes)
		n, err := item.file.ReadAt(data, int64(g.Index)*ChunkBytes)
		if err == nil || err == io.EOF { // else it was just discarded; the peer will ask another
			c := Chunk{*g, data[:n], item.tree.AppendPath(nil, int(g.Index))}
			return c.Append(nil)
		}
	}
	return nil
}

func (s *Shelf) use() []*Shelved {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lastUse = time.Now()
	return s.items
}

// Restock adds item, if any, and discards what is no longer to be kept.
func (s *Shelf) Restock(item *Shelved) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if item != nil {
		if n := len(s.items); n > 0 && s.items[n-1].tree.Root() == item.tree.Root() {
			item.since = min(item.since, s.items[n-1].since)
		}
		s.items, s.lastUse = append(s.items, item), time.Now()
	}
	for len(s.items) > s.keeps || (len(s.items) > 0 && time.Since(s.lastUse) > KeepUnused) {
		s.items[0].Close()
		s.items = s.items[1:]
	}
}

// Close frees every checkpoint.
func (s *Shelf) Close() {
	for _, item := range s.use() {
		item.Close()
	}
}

// Write makes a checkpoint that the caller may then put on the shelf.
func (s *Shelf) Write(height unit.Height, contents func(io.Writer) error) (*Shelved, error) {
	return WriteChunked(s.node.Dir, height, contents)
}

// WriteChunked writes a temporary file in dir, and hashes its chunks. The caller closes the file.
func WriteChunked(dir string, height unit.Height, contents func(io.Writer) error) (*Shelved, error) {
	file, err := durable.Scratch(dir)
	if err != nil {
		return nil, err
	}
	w := NewChunker(file)
	err = errors.Join(contents(w), w.Finish())
	if err != nil {
		file.Close()
		return nil, err
	}
	tree := w.Tree()
	return &Shelved{Checkpoint: Checkpoint{height, block.ListOf(tree)}, since: height, file: file, tree: tree, Bytes: w.bytes}, nil
}

// Contents reads the checkpoint from its start.
func (s *Shelved) Contents() io.Reader { return io.NewSectionReader(s.file, 0, int64(s.Bytes)) }
