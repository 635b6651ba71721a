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
	// window is how many chunks may be asked for or held ahead of the reader.
	window = 128
	// maxAsked is how many chunks one donor may owe. It bounds how long a donor's
	// gossip to this validator waits behind them.
	maxAsked = 8
	// chunkWait is how long a donor has for a chunk before another is asked,
	// unless all of them are slow.
	chunkWait = 500 * time.Millisecond
	// maxPardons is how often a donor may be late and still be asked again.
	maxPardons = 2
	// giveUpAfter is how long the reader waits for any one chunk.
	giveUpAfter = 20 * time.Second
)

// download reads a checkpoint from all its donors at once. It yields only chunks
// that belong to the checkpoint's root, in order.
type download struct {
	ctx        context.Context
	checkpoint checkpoint
	ask        func(donor unit.Validator, g get)
	arrived    chan struct{}
	unread     []byte // of the chunk before next

	mu      sync.Mutex
	sources []*source
	next    uint32
	pending map[uint32]*pendingChunk // within the window, from next
}

// source is how a donor has done so far. Each chunk goes to the one that should
// deliver it soonest, so the near and idle do most of the work, and a silent or
// lying one is soon left out.
type source struct {
	donor         unit.Validator
	owed, pardons int
	allowance     int           // the most that it may owe: grows with each delivery
	delay         time.Duration // smoothed, from asking to receiving; 0 until it is tried
}

func (s *source) expected() time.Duration { return s.delay * time.Duration(s.owed+1) }

func (s *source) delivered(took time.Duration) {
	if s.delay == 0 {
		s.delay = took
	}
	s.delay, s.allowance = (3*s.delay+took)/4, min(s.allowance+1, maxAsked)
}

func (s *source) failed(waited time.Duration) { s.delay, s.allowance = 4*waited, 1 }

// pardon gives another chance to a donor whose chunk came after all.
func (s *source) pardon() {
	if s.delay > chunkWait && s.pardons < maxPardons {
		s.delay, s.pardons = chunkWait/2, s.pardons+1
	}
}

type pendingChunk struct {
	source *source // who owes it; nil if nobody does
	asked  time.Time
	data   []byte
}

func (p *pendingChunk) release() {
	if p.source != nil {
		p.source.owed--
		p.source = nil
	}
}

func newDownload(ctx context.Context, c checkpoint, donors []unit.Validator, ask func(unit.Validator, get)) *download {
	d := &download{ctx: ctx, checkpoint: c, ask: ask, arrived: make(chan struct{}, 1), pending: map[uint32]*pendingChunk{}}
	for _, i := range rand.Perm(len(donors)) {
		d.sources = append(d.sources, &source{donor: donors[i], allowance: 1})
	}
	return d
}

func (d *download) receive(from unit.Validator, c *chunk) {
	if c.Height != d.checkpoint.Height || !d.checkpoint.Chunks.Holds(int(c.Index), c.Data, c.Path) {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.pending[c.Index]
	if p != nil && p.source != nil && p.source.donor == from {
		p.source.delivered(time.Since(p.asked))
	} else if i := slices.IndexFunc(d.sources, func(s *source) bool { return s.donor == from }); i >= 0 {
		d.sources[i].pardon()
	}
	if p == nil || p.data != nil {
		return
	}
	p.release()
	p.data = c.Data
	d.request()
	select {
	case d.arrived <- struct{}{}:
	default:
	}
}

func (d *download) Read(p []byte) (int, error) {
	for began := time.Now(); len(d.unread) == 0; {
		if done := d.advance(); done {
			return 0, io.EOF
		}
		if len(d.unread) > 0 {
			break
		}
		if time.Since(began) > giveUpAfter {
			return 0, errors.New("its donors have stopped answering")
		}
		select {
		case <-d.arrived:
		case <-time.After(chunkWait / 4):
		case <-d.ctx.Done():
			return 0, d.ctx.Err()
		}
	}
	n := copy(p, d.unread)
	d.unread = d.unread[n:]
	return n, nil
}

// advance takes the next chunk if it is here, and keeps the donors busy.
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
	d.request()
	return false
}

// request asks for the chunks of the window that nobody owes or that are late,
// earliest first, for as long as a donor has room.
func (d *download) request() {
	patience := chunkWait
	if s := d.quickest(); s != nil { // if even that one is slow, then so is our own link
		patience = min(max(patience, 3*s.delay), giveUpAfter/4)
	}
	for _, p := range d.pending {
		if p.source != nil && time.Since(p.asked) > patience {
			p.source.failed(patience)
			p.release()
		}
	}
	for i := d.next; i < min(d.next+window, d.checkpoint.Chunks.Count); i++ {
		if p := d.pending[i]; p != nil && (p.data != nil || p.source != nil) {
			continue
		}
		s := d.soonest()
		if s == nil {
			return
		}
		s.owed++
		d.pending[i] = &pendingChunk{source: s, asked: time.Now()}
		d.ask(s.donor, get{d.checkpoint.Height, i})
	}
}

// quickest is the donor with the least delay, of those that have been tried.
func (d *download) quickest() (best *source) {
	for _, s := range d.sources {
		if s.delay > 0 && (best == nil || s.delay < best.delay) {
			best = s
		}
	}
	return best
}

// soonest is the donor to ask next, or nil if it is better to wait for a busy one.
func (d *download) soonest() (best *source) {
	for _, s := range d.sources {
		if s.owed < s.allowance && (best == nil || s.expected() < best.expected()) {
			best = s
		}
	}
	if quickest := d.quickest(); best != nil && quickest != nil && best.delay > max(chunkWait, 2*quickest.delay) {
		return nil
	}
	return best
}
