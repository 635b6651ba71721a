package checker

// This file checks that trading went on as clients saw it. Blocks in which an order could fill are not enough,
// since validators may be refusing every order, or failing to deliver what they commit.

import (
	"cmp"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxWithoutFill is the longest that clients may send crossing orders and get no fill (P40 in audit/promises.md).
	maxWithoutFill = 15 * unit.Second
	// A wait is judged only if leastCrossing orders were sent in it. A few may all lack margin or find nothing to take.
	leastCrossing = 10
	// Fewer than leastCancels may all come after their orders have ended.
	leastCancels = 100
)

// trades holds when clients asked for fills, and when they got them.
type trades struct {
	crossing  []unit.Time               // when each request with a crossing order was sent
	firstFill map[unit.Height]unit.Time // when a client first held a trade of each block
	cancels   int                       // how many were sent
	times     fillTimes
}

func (t *trades) noteSent(s *record.Sent) {
	t.times.noteSent(s)
	if len(s.Crossing) > 0 {
		t.crossing = append(t.crossing, s.At)
	}
	for i := range s.Actions {
		if s.Actions[i].Kind == envelope.Cancel {
			t.cancels++
		}
	}
}

func (t *trades) noteDelivery(d *record.Delivery) {
	t.times.noteDelivery(d)
	isTrade := func(f record.HeldFill) bool { return f.Kind == block.Trade }
	if !slices.ContainsFunc(d.Fills, isTrade) {
		return
	}
	if t.firstFill == nil {
		t.firstFill = map[unit.Height]unit.Time{}
	}
	t.firstFill[d.Height] = min(cmp.Or(t.firstFill[d.Height], d.At), d.At)
}

// checkFills checks each wait for a fill. One that follows too many faults may last maxClosed, since
// validators must first come back, and blocks are then cancel-only for a while.
func (c *checker) checkFills(owed func(struck) bool) {
	var fills []sighting
	for height, at := range c.trades.firstFill {
		fills = append(fills, sighting{at, height})
	}
	slices.SortFunc(fills, func(a, b sighting) int { return cmp.Compare(a.at, b.at) })
	crossing := slices.Sorted(slices.Values(c.trades.crossing))

	var longest unit.Time
	for _, w := range c.waits(fills) {
		first, _ := slices.BinarySearch(crossing, w.from)
		end, _ := slices.BinarySearch(crossing, w.to)
		if first == end {
			continue
		}
		w.from = crossing[first]
		stall, isTolerable := c.longestOwed(w.from, w.to, owed), c.isTolerable(w, owed)
		if isTolerable {
			longest = max(longest, stall)
		}
		passes := w.length() <= maxWithoutFill ||
			c.excused(StallBeyondF, stall <= maxWithoutFill) ||
			c.excused(ComingBack, !isTolerable && stall <= maxClosed) ||
			c.excused(FewCrossing, end-first < leastCrossing)
		c.expect(Trading, passes, w.after,
			"no client got a fill from %v to %v of the run, though %d crossing orders were sent, and for %v the faults were tolerable",
			(w.from - c.Zero).Duration(), (w.to - c.Zero).Duration(), end-first, stall.Duration())
	}
	c.measured("the longest wait for a fill under tolerable faults was %v", longest.Duration().Round(time.Millisecond))
}
