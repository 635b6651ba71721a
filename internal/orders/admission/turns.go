package admission

import (
	"math"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// turnWork is what each turn pays for: about one cancel. After a larger envelope, its account sits out some turns.
const turnWork unit.Work = 4

// turns is a queue in which accounts take turns by work.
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
	owes           cost // for its last envelope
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
		l.wantsTurnSince, l.owes = now, costOf(w.Envelope)
		t.order.push(l)
	}
	for !t.empty() && t.order.front().owes > costOfWork(turnWork) {
		debtor := t.order.pop()
		debtor.owes -= costOfWork(turnWork)
		t.order.push(debtor)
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

// inOrder is a queue that keeps the order in which envelopes came.
type inOrder struct {
	fifo[waiting]
	byAccount map[unit.Address]int
}

func (o *inOrder) hasAccount(account unit.Address) bool { return o.byAccount[account] > 0 }

func (o *inOrder) push(w waiting) {
	o.fifo.push(w)
	o.byAccount[w.Account]++
}

func (o *inOrder) pop() waiting {
	w := o.fifo.pop()
	countDown(o.byAccount, w.Account)
	return w
}

func countDown[K comparable](counts map[K]int, k K) {
	if left := counts[k] - 1; left > 0 {
		counts[k] = left
	} else {
		delete(counts, k)
	}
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
