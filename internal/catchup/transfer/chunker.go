package transfer

import (
	"errors"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Chunker writes to a file. Each full chunk is hashed and written on another
// goroutine while the next is filled, since a peer is waiting for the last.
type Chunker struct {
	file  io.Writer
	chunk []byte // being filled

	// The rest may be read only after storing.Wait.
	storing errgroup.Group
	stored  []byte
	leaves  []unit.Hash
	bytes   uint64
}

// NewChunker writes to that file.
func NewChunker(file io.Writer) *Chunker { return &Chunker{file: file} }

func (c *Chunker) Write(p []byte) (written int, err error) {
	for written < len(p) && err == nil {
		n := min(len(p)-written, ChunkBytes-len(c.chunk))
		c.chunk = append(c.chunk, p[written:written+n]...)
		written += n
		if len(c.chunk) == ChunkBytes {
			err = c.flush()
		}
	}
	return written, err
}

// flush begins to store the chunk that has been filled, once the one before has been stored.
func (c *Chunker) flush() error {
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

// Finish stores the last chunk.
func (c *Chunker) Finish() error { return errors.Join(c.flush(), c.storing.Wait()) }

// Tree may be called only after finish.
func (c *Chunker) Tree() merkle.Tree {
	return merkle.Build(len(c.leaves), func(i int) unit.Hash { return c.leaves[i] })
}
