package transfer

// This file is the donor's side.

import (
	"bufio"
	"errors"
	"io"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/background"
	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxQueued is the backlog to a peer above which its gets are ignored.
	maxQueued = mostOwed * ChunkBytes
	// A peer may get chunkBurst chunks, which is 8 GiB, and then chunksPerSecond.
	// So a liar cannot have them read and sent for ever at full speed.
	chunkBurst, chunksPerSecond = 16384, 2
	// useLife outlasts a silence of an asker whose link is full.
	useLife = 30 * time.Second
)

// Contents is a file's bytes.
type Contents interface {
	io.ReaderAt
	io.Closer
}

// A File is one whose chunks can be served.
type File struct {
	Name
	Contents
	IsLedger bool // see Get.OfLedger
	tree     merkle.Tree
	lastUse  atomic.Pointer[time.Time]
}

// NoteUse says that a peer has asked for some of the file, or has said that it is using it.
func (f *File) NoteUse() { f.lastUse.Store(new(time.Now())) }

// IsInUse reports whether some peer has lately done either.
func (f *File) IsInUse() bool {
	last := f.lastUse.Load()
	return last != nil && time.Since(*last) < useLife
}

// NewFile takes the hashes of the chunks, as HashChunks gives them.
func NewFile(height unit.Height, contents Contents, hashes []unit.Hash) *File {
	tree := merkle.Build(len(hashes), func(i int) unit.Hash { return hashes[i] })
	return &File{Name: Name{height, block.ListOf(tree)}, Contents: contents, tree: tree}
}

// HashChunks reads a whole file. It gives way to other work.
func HashChunks(file io.ReaderAt) (hashes []unit.Hash, err error) {
	var pacer background.Pacer
	for chunk := make([]byte, ChunkBytes); err == nil; pacer.Pause() {
		var n int
		if n, err = file.ReadAt(chunk, int64(len(hashes))*ChunkBytes); n > 0 {
			hashes = append(hashes, merkle.Leaf(chunk[:n]))
		}
	}
	if err == io.EOF {
		return hashes, nil
	}
	return nil, err
}

// WriteFile makes a file in dir that does not outlive the process.
func WriteFile(dir string, height unit.Height, fill func(io.Writer) error) (*File, error) {
	scratch, err := durable.Scratch(dir)
	if err != nil {
		return nil, err
	}
	var hashes []unit.Hash
	buffered := bufio.NewWriterSize(scratch, ChunkBytes)
	if err = errors.Join(fill(buffered), buffered.Flush()); err == nil {
		hashes, err = HashChunks(scratch)
	}
	if err != nil {
		return nil, errors.Join(err, scratch.Close())
	}
	return NewFile(height, scratch, hashes), nil
}

// Checked reads a chunk, and fails unless that is what the file's name says.
func (f *File) Checked(index uint32) ([]byte, error) {
	c, err := f.chunk(index)
	if err == nil && !f.Chunks.Holds(int(index), c.Data, c.Path) {
		err = errors.New("a chunk does not have its hash")
	}
	return c.Data, err
}

func (f *File) chunk(index uint32) (Chunk, error) {
	data := make([]byte, ChunkBytes)
	n, err := f.ReadAt(data, int64(index)*ChunkBytes)
	if err != nil && err != io.EOF {
		return Chunk{}, err
	}
	return Chunk{f.Height, index, data[:n], f.tree.AppendPath(nil, int(index))}, nil
}

// ReaderOf reads a file from its start.
func ReaderOf(file io.ReaderAt) io.Reader { return io.NewSectionReader(file, 0, math.MaxInt64) }

// A Shelf holds files, and serves their chunks. It is safe for concurrent use.
type Shelf struct {
	orders    mesh.Network
	chunkKind mesh.Kind
	gets      []*rate.Limiter // by validator

	mu    sync.Mutex
	files []*File // oldest first
}

// NewShelf sends its chunks as messages of that kind.
func NewShelf(node peering.Node, chunkKind mesh.Kind) *Shelf {
	s := &Shelf{orders: node.Orders, chunkKind: chunkKind}
	for range node.Room() {
		s.gets = append(s.gets, rate.NewLimiter(chunksPerSecond, chunkBurst))
	}
	return s
}

// Files lists the files, oldest first.
func (s *Shelf) Files() []*File {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.files
}

// Stock puts those files on the shelf, and closes the others that were there.
func (s *Shelf) Stock(files ...*File) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, old := range s.files {
		if !slices.Contains(files, old) {
			_ = old.Close() // It was only being read.
		}
	}
	s.files = files
}

// OnGet answers a peer, within its limits.
func (s *Shelf) OnGet(from unit.Validator, g *Get) {
	if s.orders.Queued(int(from)) > maxQueued || !s.gets[from].Allow() {
		return
	}
	if encoded := s.Chunk(g); encoded != nil {
		s.orders.Send(int(from), s.chunkKind, encoded)
	}
}

// Chunk is the answer to a get, or nil if that chunk is not here.
func (s *Shelf) Chunk(g *Get) []byte {
	for _, f := range s.Files() {
		if f.Height != g.Height || f.IsLedger != g.OfLedger || g.Index >= f.Chunks.Count {
			continue
		}
		f.NoteUse()
		if c, err := f.chunk(g.Index); err == nil { // or else it has just been closed
			return c.Append(nil)
		}
	}
	return nil
}
