package recovery

import (
	"context"
	"errors"
	"io"
	"math"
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
	// The reader waits for giveUpAfter in all, and leastPace more for each chunk that
	// it has had, which is 10 MB/s. So donors that drip gain no more than silent ones.
	giveUpAfter, leastPace = 20 * time.Second, 50 * time.Millisecond
	// It gives up sooner if no chunk at all comes in the time of silentPaces, which is 5 s at first. Its donors may
	// have crashed or left, and nobody else writes a checkpoint until it asks again.
	silentPaces = 100
)

// download reads a checkpoint from all its donors at once. It yields only chunks
// that belong to the checkpoint's root, in order.
type download struct {
	ctx        context.Context
	checkpoint checkpoint
	ask        func(donor unit.Validator, g get)
	arrived    chan struct{}
	pace       time.Duration // see leastPace
	window     uint32        // see the constant
	unvouched  bool          // only its donor vouches for the checkpoint
	earning    int64         // how many more bytes may earn time
	waited     time.Duration // by the reader, less what the chunks read have earned
	silent     time.Duration // how long the reader has waited since a chunk last came
	unread     []byte        // of the chunk before next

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
	missed bool // a donor has been late with it
	data   []byte
}

func (p *pendingChunk) release() {
	if p.source != nil {
		p.source.owed--
		p.source = nil
	}
}

func newDownload(ctx context.Context, c checkpoint, donors []unit.Validator, ask func(unit.Validator, get)) *download {
	d := &download{ctx: ctx, checkpoint: c, ask: ask, pace: leastPace, window: window, arrived: make(chan struct{}, 1), pending: map[uint32]*pendingChunk{}}
	d.earning = math.MaxInt64
	for _, i := range rand.Perm(len(donors)) {
		d.enlist(donors[i])
	}
	return d
}

// enlist adds a donor, unless it is known.
func (d *download) enlist(donor unit.Validator) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.sourceOf(donor) == nil {
		d.sources = append(d.sources, &source{donor: donor, allowance: 1})
	}
}

func (d *download) sourceOf(donor unit.Validator) *source {
	if i := slices.IndexFunc(d.sources, func(s *source) bool { return s.donor == donor }); i >= 0 {
		return d.sources[i]
	}
	return nil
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
	} else if s := d.sourceOf(from); s != nil {
		s.pardon()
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

// progress is how many chunks have been read, of how many.
func (d *download) progress() (done, total uint32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.next, d.checkpoint.Chunks.Count
}

func (d *download) Read(p []byte) (int, error) {
	for len(d.unread) == 0 {
		if done := d.advance(); done {
			return 0, io.EOF
		}
		if len(d.unread) > 0 {
			d.waited -= d.earned()
			d.earning -= int64(len(d.unread))
		} else if err := d.wait(); err != nil {
			return 0, err
		}
	}
	n := copy(p, d.unread)
	d.unread = d.unread[n:]
	return n, nil
}

// earned is the time that the chunk just taken has earned. A lone donor chooses its own chunks, and could make them tiny.
// It could also send far more of them than a true answer has.
func (d *download) earned() time.Duration {
	isTiny := d.unvouched && len(d.unread) < chunkBytes
	if isTiny || d.earning <= 0 {
		return 0
	}
	return d.pace
}

// wait returns when a chunk has come, or one may be late.
func (d *download) wait() error {
	if d.waited > giveUpAfter || d.silent > silentPaces*d.pace {
		return errors.New("its donors are too slow, or have stopped answering")
	}
	began := time.Now()
	select {
	case <-d.arrived:
		d.silent = 0
	case <-time.After(chunkWait / 4):
		d.silent += chunkWait / 4
	case <-d.ctx.Done():
	}
	d.waited += time.Since(began)
	return d.ctx.Err()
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
	for i, p := range d.pending {
		if p.source != nil && time.Since(p.asked) > patience {
			d.late(i, p, patience)
		}
	}
	for i := d.next; i < min(d.next+d.window, d.checkpoint.Chunks.Count); i++ {
		p := d.pending[i]
		if p == nil {
			p = new(pendingChunk)
		} else if p.data != nil || p.source != nil {
			continue
		}
		s := d.soonest()
		if s == nil {
			return
		}
		s.owed++
		d.pending[i], p.source, p.asked = p, s, time.Now()
		d.ask(s.donor, get{d.checkpoint.Height, i})
	}
}

// late takes a chunk away from the donor that has not delivered it. Liars could
// pass the one that the reader awaits from one to the next, so the second time all are
// asked for it. But not if every donor is slow: that would only clog our own link.
func (d *download) late(index uint32, p *pendingChunk, waited time.Duration) {
	p.source.failed(waited)
	p.release()
	if index == d.next && p.missed && waited == chunkWait {
		for _, s := range d.sources {
			d.ask(s.donor, get{d.checkpoint.Height, index})
		}
	} else if index == d.next {
		d.askUntried(waited)
	}
	p.missed = true
}

// askUntried asks for the awaited chunk of every donor that has yet to be asked for any. A short download would otherwise
// go to one liar after another. Each counts as late until its chunk comes, so this happens to it only once.
func (d *download) askUntried(waited time.Duration) {
	for _, s := range d.sources {
		if s.delay == 0 && s.owed == 0 {
			s.failed(waited)
			d.ask(s.donor, get{d.checkpoint.Height, d.next})
		}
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
