package api

import (
	"context"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
)

// catchUpPatience is how long submit streams wait for a validator that has fallen behind. One that was only
// frozen is current again by then, and must not throw away the cancels that waited in its sockets.
// That goes for new streams too, since traders who fail over in a halt open them while it is frozen.
const catchUpPatience = 2 * time.Second

// backlogTime is how long a validator that has just started ends no submit stream for being behind. Its port was
// bound while it read its disk, so seconds of cancels may wait in its sockets, and ending a stream throws those away.
const backlogTime = 5 * time.Second

// patience is shared by all submit streams, so that a validator which is really behind soon turns them away at once.
type patience struct {
	mu sync.Mutex
	// until is when streams stop waiting, and lastBehind when one last found the validator behind.
	until, lastBehind time.Time
	// backlogUntil is when the validator will have read what was sent while it started.
	backlogUntil time.Time
}

// lasts is asked while the validator is behind. Patience is renewed if the validator has not been
// found behind for a while, because it may have been current meanwhile, and then frozen.
func (p *patience) lasts(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	if now.Sub(p.lastBehind) > catchUpPatience {
		p.until = now.Add(catchUpPatience)
	}
	p.lastBehind = now
	return now.Before(p.until)
}

// exhaust is for a validator that has just started. It is really behind, so its streams do not wait.
// Their cancels are taken at once, and their receipts tell the traders to use another validator too.
func (p *patience) exhaust(now time.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.until = now
	p.lastBehind = now
	p.backlogUntil = now.Add(backlogTime)
}

// mayHaveBacklog reports whether streams may still hold what was sent while the validator started.
func (p *patience) mayHaveBacklog(now time.Time) bool {
	p.mu.Lock()
	defer p.mu.Unlock()
	return now.Before(p.backlogUntil)
}

// renew follows the finding that the validator is current.
func (p *patience) renew() {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.lastBehind = time.Time{}
}

// awaitCurrent reports whether the validator is current, or becomes so while the patience lasts.
func (x *exchange) awaitCurrent(ctx context.Context) bool {
	const poll = 20 * time.Millisecond
	for x.gate.Closed() {
		if !x.patience.lasts(time.Now()) || x.hasLongTrailed() {
			return false
		}
		if watch.Sleep(ctx, poll) != nil {
			return false
		}
	}
	x.patience.renew()
	return true
}

// hasLongTrailed reports whether the validator is known not to have been merely frozen. Once its traders have
// left, no stream finds it behind, so patience alone would be renewed for each newcomer.
func (x *exchange) hasLongTrailed() bool {
	straggler, canTell := x.node.(Straggler)
	return canTell && straggler.TrailsFor() > catchUpPatience
}
