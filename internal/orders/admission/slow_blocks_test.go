package admission

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/budget"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// hearQuorum lets time pass while a quorum is in touch.
func (r *rig) hearQuorum(d unit.Time) {
	for end := r.now + d; r.now < end; r.wait(tick) {
		r.HeardQuorum(r.now, r.now)
	}
}

func TestAValidatorIsUnsettledAfterItsStartAndAfterASilence(t *testing.T) {
	r := newRig(t)
	r.rest(1, 7)
	expect := func(unsettled bool, when string) {
		t.Helper()
		if got := r.Load(r.now).Unsettled; got != unsettled {
			t.Errorf("%s, unsettled is %v", when, got)
		}
	}
	expect(true, "before a quorum has been heard")
	r.hearQuorum(2 * unit.Second)
	expect(true, "2 s after a quorum was first heard")
	r.hearQuorum(2 * unit.Second)
	expect(false, "4 s after a quorum was first heard")

	r.halt()
	r.hearQuorum(10 * unit.Second)
	expect(false, "while blocks are only slow")

	r.now += 6 * unit.Second // The process is frozen.
	fromTheSilence := r.envelope(1, cancel(7))
	expect(true, "on waking")
	r.hearQuorum(2 * unit.Second)
	expect(true, "2 s after waking")
	r.halt() // One cut commits.
	r.hearQuorum(2 * unit.Second)
	expect(false, "4 s after waking")
	if err := r.offer(fromTheSilence); err != nil {
		t.Fatal(err)
	}
	expect(true, "while its sockets still hold cancels from the silence")
}

// Each block commits 6 s after its cut, so the lane's oldest batch is always older than the halt gap.
func TestALaneTakesOrdersBetweenSlowBlocks(t *testing.T) {
	r := newRig(t)
	r.halt()
	r.hearQuorum(unit.Second)
	commit := func(leftBehind unit.Time) {
		cut := r.now
		r.hearQuorum(6 * unit.Second)
		if r.offer(r.envelope(1, place)) == nil {
			t.Error("an order was taken although no block had come for 6 s")
		}
		r.SetTerms(Terms{Rate: rate, CutTime: cut, Pending: cut - leftBehind})
		r.hearQuorum(unit.Second)
	}
	commit(0)
	if err := r.offer(r.envelope(1, place)); err != nil {
		t.Errorf("a block has just taken all that it could, yet an order got: %v", err)
	}
	commit(3 * unit.Second)
	if r.offer(r.envelope(1, place)) == nil {
		t.Error("an order was taken although the block left a backlog")
	}
}

// Sixty lanes are all offered more than they can take. The last block was full, and its cut came 6 s after the one before.
func TestWhatALaneTakesBetweenSlowBlocksFitsInOne(t *testing.T) {
	const rate = 10 * rate // so that its savings are small beside it
	const lanes, gap = 60, 6 * unit.Second
	r := newRig(t)
	r.halt()
	b := budget.New(lanes)
	b.Total = lanes * rate
	var window budget.Window
	for ago := 5 * unit.Second; ago >= 0; ago -= 250 * unit.Millisecond {
		window.Committed(r.now-ago, b.Total/4, 0, false)
	}
	r.hearQuorum(gap)
	window.Committed(r.now, window.CutWork(b, false), 0, false)
	terms := Terms{Rate: rate, Total: b.Total, Window: window.Size(b, false, haltGap), CutTime: r.now, Pending: r.now}
	var taken cost
	for end := r.now + gap; r.now < end; {
		terms.Backlog, terms.TotalBacklog = taken.work(), lanes*taken.work()
		r.SetTerms(terms)
		r.fill()
		r.hearQuorum(tick)
		for _, e := range r.carried {
			taken += costOf(e)
		}
		r.carried = nil
	}
	if most := rate.During(1250 * unit.Millisecond); taken == 0 || taken.work() > most {
		t.Errorf("the lane took %d, and its part of a block is %d", taken.work(), most)
	}
}

// Consensus can take some seconds to resume once a quorum is back. The lane has been closed to
// quotes all that time, so the gap must count as a halt, after which the book reopens gently.
func TestAValidatorIsUnsettledUntilACutHasEndedTheHalt(t *testing.T) {
	for _, hasCut := range []bool{false, true} {
		r := newRig(t)
		r.hearQuorum(4 * unit.Second)
		r.halt()
		r.wait(6 * unit.Second) // A quorum is silent.
		r.hearQuorum(5 * unit.Second)
		if !r.Load(r.now).Unsettled {
			t.Fatal("it is settled, though no cut has committed since a quorum was silent")
		}
		if hasCut {
			r.halt()
		} else {
			r.hearQuorum(longestSettling - 4*unit.Second)
		}
		if r.Load(r.now).Unsettled {
			t.Errorf("it is still unsettled; a cut has come: %v", hasCut)
		}
	}
}
