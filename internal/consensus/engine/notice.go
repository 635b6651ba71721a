package engine

// A validator that is done waiting for a round's block tells the others so, with a notice. A notice is not a vote: it is
// not signed or logged, and its sender still prevotes for the block if that comes before a quorum is done.

import (
	"context"
	"math"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// NoticeChannel carries notices. It is exported for a Tap's sake.
const NoticeChannel = byte(0x2d)

const (
	// While its height stays open, a notice is repeated after noticeInterval, and then once in every noticeRepeats of those.
	// A notice is lost only with its connection or a full queue, and hosts that are merely slow gain nothing from copies.
	noticeInterval = 250 * time.Millisecond
	noticeRepeats  = 4
	// maxNoticeBytes has room for a position.
	maxNoticeBytes = 64
)

// A notice says that its sender is done waiting in a round, and in the earlier rounds of that height.
type notice struct {
	Height int64
	Round  int64
}

func (n *notice) Append(b []byte) []byte { return wire.AppendInt(wire.AppendInt(b, n.Height), n.Round) }

func (n *notice) Read(r *wire.Reader) {
	n.Height = wire.Int[int64](r)
	n.Round = wire.Int[int64](r)
	if n.Round < 0 || n.Round > math.MaxInt32 {
		r.Fail("round %d is out of range", n.Round)
	}
}

// A lastNotice is where one validator was last done waiting. It is safe for concurrent use.
type lastNotice struct {
	mu sync.Mutex
	at position
}

// advance reports whether p is news.
func (l *lastNotice) advance(p position) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	isNews := p.after(l.at)
	if isNews {
		l.at = p
	}
	return isNews
}

// set may also go back, as a peer does that has lost its disk.
func (l *lastNotice) set(p position) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.at = p
}

func (l *lastNotice) position() position {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.at
}

func (l *lastNotice) covers(p position) bool {
	at := l.position()
	return at.height == p.height && at.round >= p.round
}

func (d *direct) onNotice(from int, e p2p.Envelope) {
	n := unpack[notice](e)
	if n == nil {
		return
	}
	d.links[from].done.set(position{n.Height, int32(n.Round)})
	if w := d.engine.waiting.Load(); w != nil {
		w.nudge(from)
	}
}

func (d *direct) sendNotice(at position) {
	d.sendToAll(pack(NoticeChannel, &notice{Height: at.height, Round: int64(at.round)}))
}

// repeatNotices makes up for notices that were lost, or that a peer has forgotten in a restart. It also speaks for a
// validator that got the block, in case its prevote is lost. While heights pass quickly it sends nothing.
func (e *Engine) repeatNotices(ctx context.Context) {
	var before position
	stalled := 0 // the intervals that have passed at that position
	for watch.Sleep(ctx, noticeInterval) == nil {
		if voted := e.signer.voted.Load(); voted != nil {
			e.done.advance(*voted)
		}
		at := e.done.position()
		if at != before {
			before, stalled = at, 0
			continue
		}
		if stalled%noticeRepeats == 0 && at.height == e.schedule.position().height {
			e.direct.sendNotice(at)
		}
		stalled++
	}
}
