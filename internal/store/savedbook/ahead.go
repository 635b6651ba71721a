package savedbook

// This file reads a large file ahead of its decoder, so that the disk and the cores work side by side.
//
// The kernel would do that too, but may ask the disk for many MiB at once. A start makes hundreds of small reads beside
// this, one after another, and on a capped disk each would wait for all of those. So the kernel is told to leave it.

import (
	"cmp"
	"io"
	"slices"
)

const (
	// An ordinary cloud volume reads chunkBytes in 4 ms.
	chunkBytes  = 512 << 10
	chunksAhead = 16
)

// An aheadReader belongs to one goroutine at a time.
type aheadReader struct {
	filled chan []byte // closed at the end; err may then be read
	spare  chan []byte
	err    error

	chunk, unread []byte
	isAhead       bool // spare has been given all its chunks
}

// readAhead reads so many bytes on a goroutine of its own. That gets ahead only once the first chunk has been used up,
// so a look at the first bytes costs no more. The caller must call stop.
func readAhead(from io.Reader, size int64) *aheadReader {
	a := &aheadReader{filled: make(chan []byte, chunksAhead), spare: make(chan []byte, chunksAhead)}
	a.spare <- nil
	go a.run(from, size)
	return a
}

func (a *aheadReader) run(from io.Reader, left int64) {
	defer close(a.filled)
	for left > 0 && a.err == nil {
		chunk, isWanted := <-a.spare
		if !isWanted {
			return
		}
		length := int(min(left, chunkBytes))
		chunk = slices.Grow(chunk[:0], length)[:length]
		length, a.err = io.ReadFull(from, chunk)
		a.filled <- chunk[:length]
		left -= int64(length)
	}
}

func (a *aheadReader) Read(p []byte) (int, error) {
	for len(a.unread) == 0 {
		a.giveBack()
		chunk, isFilled := <-a.filled
		if !isFilled {
			return 0, cmp.Or(a.err, io.EOF)
		}
		a.chunk, a.unread = chunk, chunk
	}
	n := copy(p, a.unread)
	a.unread = a.unread[n:]
	return n, nil
}

func (a *aheadReader) giveBack() {
	if a.chunk == nil {
		return
	}
	a.spare <- a.chunk
	for i := 1; i < chunksAhead && !a.isAhead; i++ {
		a.spare <- nil
	}
	a.chunk, a.isAhead = nil, true
}

// stop returns once nothing more will be read.
func (a *aheadReader) stop() {
	close(a.spare)
	for range a.filled {
	}
}
