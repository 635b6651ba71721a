package recovery

import (
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// window is how many chunks are asked for ahead of the reader.
	window = 16
	// chunkWait is how long a donor has for a chunk before another is asked.
	chunkWait = time.Second
	// maxWaits is how many of those in a row end the download.
	maxWaits = 20
)

// download reads a checkpoint from its donors. It yields only chunks that
// belong to the checkpoint's root, in order.
type download struct {
	ctx        context.Context
	checkpoint checkpoint
	ask        func(donor unit.Validator, g get)
	arrived    chan struct{}
	unread     []byte // of the chunk before next

	mu      sync.Mutex
	donors  []unit.Validator
	proven  []unit.Validator // those that have delivered, and not been late since
	next    uint32
	pending map[uint32]*pendingChunk // the window, from next
}

type pendingChunk struct {
	donor unit.Validator
	data  []byte
}

func newDownload(ctx context.Context, c checkpoint, donors []unit.Validator, ask func(unit.Validator, get)) *download {
	return &download{
		ctx: ctx, checkpoint: c, ask: ask, arrived: make(chan struct{}, 1),
		donors: donors, pending: map[uint32]*pendingChunk{},
	}
}

func (d *download) receive(from unit.Validator, c *chunk) {
	if c.Height != d.checkpoint.Height || !d.checkpoint.Chunks.Holds(int(c.Index), c.Data, c.Path) {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	if p := d.pending[c.Index]; p != nil && p.data == nil {
		p.data = c.Data
		if p.donor == from && !slices.Contains(d.proven, from) {
			d.proven = append(d.proven, from)
		}
		select {
		case d.arrived <- struct{}{}:
		default:
		}
	}
}

func (d *download) Read(p []byte) (int, error) {
	for waits := 0; len(d.unread) == 0; {
		if done := d.advance(); done {
			return 0, io.EOF
		}
		if len(d.unread) > 0 {
			break
		}
		select {
		case <-d.arrived:
		case <-time.After(chunkWait):
			if waits++; waits == maxWaits {
				return 0, errors.New("its donors have stopped answering")
			}
			d.askAgain()
		case <-d.ctx.Done():
			return 0, d.ctx.Err()
		}
	}
	n := copy(p, d.unread)
	d.unread = d.unread[n:]
	return n, nil
}

// advance takes the next chunk if it is here, and keeps the window full.
func (d *download) advance() (done bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.next == d.checkpoint.Chunks.Count {
		return true
	}
	if p := d.pending[d.next]; p != nil && p.data != nil {
		d.unread = p.data
		delete(d.pending, d.next)
		d.next++
	}
	for i := d.next; i < min(d.next+window, d.checkpoint.Chunks.Count); i++ {
		if d.pending[i] == nil {
			d.request(i)
		}
	}
	return false
}

// askAgain turns to other donors for every chunk that is late.
func (d *download) askAgain() {
	d.mu.Lock()
	defer d.mu.Unlock()
	for i, p := range d.pending {
		if p.data == nil {
			d.proven = slices.DeleteFunc(d.proven, func(v unit.Validator) bool { return v == p.donor })
			d.request(i)
		}
	}
}

// request asks for a chunk. Donors that have delivered are preferred, so a
// silent one costs a wait at the start and not one in every window.
func (d *download) request(index uint32) {
	donors := d.proven
	if len(donors) == 0 {
		donors = d.donors
	}
	donor := donors[rand.IntN(len(donors))]
	d.pending[index] = &pendingChunk{donor: donor}
	d.ask(donor, get{d.checkpoint.Height, index})
}
