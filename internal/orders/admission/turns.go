package admission

import (
	"math"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// turns is a queue in which accounts take turns, one envelope at a time.
type turns struct {
	order     fifo[*line]
	byAccount map[unit.Address]*line

	// These add up all that waits.
	bytes int
	cost  cost
}

// A line is the envelopes of one account.
type line struct {
	fifo[waiting]
	wantsTurnSince unit.Time
}

func newTurns() turns { return turns{byAccount: map[unit.Address]*line{}} }

func (t *turns) empty() bool { return t.order.empty() }

// push queues an envelope. It has waited for its turn from now, however long it was kept before.
func (t *turns) push(w waiting, now unit.Time) {
	w.since = now
	l := t.byAccount[w.Account]
	if l == nil {
		l = &line{wantsTurnSince: w.since}
		t.byAccount[w.Account] = l
		t.order.push(l)
	}
	l.push(w)
	t.bytes += len(w.Raw)
	t.cost += costOf(w.Envelope)
}

func (t *turns) front() waiting { return t.order.front().front() }

// pop removes the front envelope, and sends its account to the back.
func (t *turns) pop(now unit.Time) waiting {
	l := t.order.pop()
	w := l.pop()
	t.bytes -= len(w.Raw)
	t.cost -= costOf(w.Envelope)
	if l.empty() {
		delete(t.byAccount, w.Account)
	} else {
		l.wantsTurnSince = now
		t.order.push(l)
	}
	return w
}

// turnWantedSince is when the account at the front began to wait for this turn.
func (t *turns) turnWantedSince() unit.Time { return t.order.front().wantsTurnSince }

// oldest is when the envelope came that has waited longest.
func (t *turns) oldest() unit.Time {
	oldest := unit.Time(math.MaxInt64)
	for _, l := range t.byAccount {
		oldest = min(oldest, l.front().since)
	}
	return oldest
}

// A fifo is a queue whose first item in is the first out.
type fifo[T any] struct{ items []T }

func (f *fifo[T]) empty() bool { return len(f.items) == 0 }

func (f *fifo[T]) push(item T) { f.items = append(f.items, item) }

func (f *fifo[T]) front() T { return f.items[0] }

func (f *fifo[T]) pop() T {
	item := f.items[0]
	clear(f.items[:1]) // so that the item can be collected
	if len(f.items) == 1 {
		f.items = f.items[:0] // the next push can reuse the room
	} else {
		f.items = f.items[1:]
	}
	return item
}
