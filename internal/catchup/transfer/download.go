package transfer

import (
	"context"
	"errors"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// Window is how many chunks may be asked for or held ahead of the reader.
	Window = 128
	// loneWindow is the same if every donor may have a download of its own.
	loneWindow = 2 * peering.MaxOwed
	// chunkWait is how long a donor has for a chunk before another is asked,
	// unless all of them are slow.
	chunkWait = 500 * time.Millisecond
	// The reader waits for GiveUpAfter in all, and leastPace more for each chunk that
	// it has had, which is 10 MB/s. So donors that drip gain no more than silent ones.
	GiveUpAfter, leastPace = 20 * time.Second, 50 * time.Millisecond
	// It gives up sooner if no chunk at all comes in the time of silentPaces, which is 5 s at first. Its donors may
	// have crashed or left, and nobody else writes a checkpoint until it asks again.
	silentPaces = 100
	// SlowestPace is about 160 kB/s.
	SlowestPace = leastPace << (2 * maxFailures)
)

// Download reads a checkpoint from all its donors at once. It yields only chunks
// that belong to the checkpoint's root, in order.
type Download struct {
	ctx        context.Context
	Checkpoint Checkpoint
	ask        func(donor unit.Validator, g Get)
	arrived    chan struct{}
	pace       time.Duration // see leastPace
	window     uint32        // see the constant
	unvouched  bool          // only its donor vouches for the checkpoint
	earning    int64         // how many more bytes may earn time
	waited     time.Duration // by the reader, less what the chunks read have earned
	silent     time.Duration // how long the reader has waited since a chunk last came
	unread     []byte        // of the chunk before next
	height     atomic.Uint64 // under which the donors hold the checkpoint
	grace      atomic.Int64  // a time.Duration that the reader may wait beyond its due

	mu      sync.Mutex
	donors  *peering.Ranking // Each chunk goes to the one that should deliver it soonest, so the near and idle do most of the work.
	next    uint32
	pending map[uint32]*pendingChunk // within the window, from next
}

type pendingChunk struct {
	source *peering.Peer // who owes it; nil if nobody does
	asked  time.Time
	missed bool // a donor has been late with it
	data   []byte
}

func (p *pendingChunk) release() {
	if p.source != nil {
		p.source.Release()
		p.source = nil
	}
}

func newDownload(ctx context.Context, c Checkpoint, donors []unit.Validator, ask func(unit.Validator, Get)) *Download {
	d := &Download{ctx: ctx, Checkpoint: c, ask: ask, pace: leastPace, window: Window, arrived: make(chan struct{}, 1), pending: map[uint32]*pendingChunk{}}
	d.earning = math.MaxInt64
	d.Relabel(c.Height)
	d.donors = peering.NewRanking(peering.Terms{Slack: 3, LeastPatience: chunkWait, MostPatience: GiveUpAfter / 4})
	for _, donor := range donors {
		d.Enlist(donor)
	}
	return d
}

// NewLoneDownload is of a checkpoint for which only its donor vouches. Each full chunk may keep the reader waiting for pace.
func NewLoneDownload(ctx context.Context, node peering.Node, getKind mesh.Kind, c Checkpoint, donor unit.Validator, pace time.Duration) *Download {
	d := newDownload(ctx, c, []unit.Validator{donor}, getter(node, getKind))
	d.unvouched, d.window, d.pace = true, loneWindow, pace
	return d
}

func getter(node peering.Node, kind mesh.Kind) func(unit.Validator, Get) {
	return func(donor unit.Validator, g Get) { node.Control.Send(int(donor), kind, g.Append(nil)) }
}

// Meter is for a reader that knows better than the donor how large a true answer is. It waits for
// only slack in all, and the bytes that earn more are those that it has told expect of.
func (d *Download) Meter(slack time.Duration) (expect func(bytes int64)) {
	d.earning, d.waited = 0, GiveUpAfter-slack
	return func(bytes int64) { d.earning += bytes }
}

// Relabel goes on with the same chunks, which their donor now holds under another height.
func (d *Download) Relabel(height unit.Height) { d.height.Store(uint64(height)) }

func (d *Download) label() unit.Height { return unit.Height(d.height.Load()) }

// SetGrace lets the reader wait so much longer in all. Any goroutine may call it.
func (d *Download) SetGrace(grace time.Duration) { d.grace.Store(int64(grace)) }

// Enlist adds a donor, unless it is known.
func (d *Download) Enlist(donor unit.Validator) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.donors.Of(donor)
}

// Receive takes a chunk, if it belongs to the checkpoint.
func (d *Download) Receive(from unit.Validator, c *Chunk) {
	if c.Height != d.label() || !d.Checkpoint.Chunks.Holds(int(c.Index), c.Data, c.Path) {
		return
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	p := d.pending[c.Index]
	if p != nil && p.source != nil && p.source.Number == from {
		p.source.Answered(time.Since(p.asked))
	} else if s := d.donors.Find(from); s != nil {
		s.Pardon()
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

// Progress is how many chunks have been read, of how many.
func (d *Download) Progress() (done, total uint32) {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.next, d.Checkpoint.Chunks.Count
}

func (d *Download) Read(p []byte) (int, error) {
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
func (d *Download) earned() time.Duration {
	isTiny := d.unvouched && len(d.unread) < ChunkBytes
	if isTiny || d.earning <= 0 {
		return 0
	}
	return d.pace
}

// wait returns when a chunk has come, or one may be late.
func (d *Download) wait() error {
	if d.waited > GiveUpAfter+time.Duration(d.grace.Load()) || d.silent > silentPaces*d.pace {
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
func (d *Download) advance() (done bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.next == d.Checkpoint.Chunks.Count {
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
func (d *Download) request() {
	patience := chunkWait
	if s := d.donors.Quickest(); s != nil { // if even that one is slow, then so is our own link
		patience = s.Patience()
	}
	for i, p := range d.pending {
		if p.source != nil && time.Since(p.asked) > patience {
			d.late(i, p, patience)
		}
	}
	for i := d.next; i < min(d.next+d.window, d.Checkpoint.Chunks.Count); i++ {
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
		s.Ask()
		d.pending[i], p.source, p.asked = p, s, time.Now()
		d.ask(s.Number, Get{d.label(), i})
	}
}

// late takes a chunk away from the donor that has not delivered it. Liars could
// pass the one that the reader awaits from one to the next, so the second time all are
// asked for it. But not if every donor is slow: that would only clog our own link.
func (d *Download) late(index uint32, p *pendingChunk, waited time.Duration) {
	p.source.WasLate(waited)
	p.release()
	if index == d.next && p.missed && waited == chunkWait {
		for _, s := range d.donors.All() {
			d.ask(s.Number, Get{d.label(), index})
		}
	} else if index == d.next {
		d.askUntried(waited)
	}
	p.missed = true
}

// askUntried asks for the awaited chunk of every donor that has yet to be asked for any. A short download would otherwise
// go to one liar after another. Each counts as late until its chunk comes, so this happens to it only once.
func (d *Download) askUntried(waited time.Duration) {
	for _, s := range d.donors.All() {
		if !s.IsTried() && s.HasRoom() {
			s.WasLate(waited)
			d.ask(s.Number, Get{d.label(), d.next})
		}
	}
}

// soonest is the donor to ask next, or nil if it is better to wait for a busy one.
func (d *Download) soonest() *peering.Peer {
	best, quickest := d.donors.Soonest((*peering.Peer).HasRoom), d.donors.Quickest()
	if best != nil && quickest != nil && best.Expected() > max(chunkWait, 2*quickest.Expected()) {
		return nil
	}
	return best
}

// UntilDone returns a reader that fails once ctx has ended.
func UntilDone(ctx context.Context, from io.Reader) io.Reader { return stoppable{ctx, from} }

type stoppable struct {
	ctx  context.Context
	from io.Reader
}

func (r stoppable) Read(p []byte) (int, error) {
	if err := r.ctx.Err(); err != nil {
		return 0, err
	}
	return r.from.Read(p)
}
