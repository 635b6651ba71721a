package gossip

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// These bound what one peer may have waiting. More is dropped, and pulled later if it is needed.
const (
	// maxInboxWork is for batches that are queued to be verified: at most 8 MiB.
	maxInboxWork lane.Work = 1 << 16
	// maxParkedWork is for those and the parked ones together.
	maxParkedWork = 2 * maxInboxWork
)

// A delivery is a batch that awaits its verdict, or else the end of an answer,
// which must not overtake the batches before it.
type delivery struct {
	from     unit.Validator
	route    lane.Route
	checked  lane.Checked
	served   *served
	received unit.Time
	// parkedFor is how long it was parked before it was queued.
	parkedFor unit.Time

	duplicate bool      // Another sender's copy is in the store, or is being verified in this round.
	original  *delivery // that copy, in the second case
	vouched   bool      // It has been stored without a verdict, so it has only to leave the inbox.
	parked    bool      // It is in its queue's parked list.
	overheard bool      // Admission heard of it when it was parked.
	kept      bool      // It is another lane's, and the store has taken it with its verdict.
}

func (d *delivery) work() lane.Work {
	if d.served != nil {
		return 1
	}
	return d.checked.Work()
}

// parkedContents is nil unless d is parked and has been decoded. Those of any other may be being verified.
func (d *delivery) parkedContents() *lane.Contents {
	if !d.parked {
		return nil
	}
	return d.checked.Contents
}

// unverified reports whether d has signatures to check.
func (d *delivery) unverified() bool { return d.served == nil && d.route != lane.Own && !d.duplicate }

// An inbox shares verification among peers. It queues by sender and not by
// lane, since until a batch is verified anyone can claim that it is anyone's.
//
// Each sender's copy of a batch is queued, and the first to reach the front is
// verified. If only the first to arrive were queued, a liar could delay any batch
// by sending it first, at the back of a long queue of its own.
type inbox struct {
	queues  []queue
	turn    int
	work    lane.Work
	pending map[unit.Hash][]*delivery // the copies of each batch that are parked, queued or being verified
}

type queue struct {
	deliveries []*delivery
	work       lane.Work

	parked     []*delivery // not to be verified for now; see trailing.go
	parkedWork lane.Work
}

func newInbox(peers int) inbox {
	return inbox{queues: make([]queue, peers), pending: map[unit.Hash][]*delivery{}}
}

// put reports false if the sender's queue is full.
func (in *inbox) put(d *delivery, now unit.Time) bool {
	q := &in.queues[d.from]
	if q.work >= maxInboxWork {
		return false
	}
	in.note(d, now)
	in.enqueue(q, d)
	return true
}

// park is like put, but take will not return d until unpark has released it.
func (in *inbox) park(d *delivery, now unit.Time) bool {
	q := &in.queues[d.from]
	if q.work+q.parkedWork >= maxParkedWork {
		return false
	}
	in.note(d, now)
	d.parked = true
	q.parked = append(q.parked, d)
	q.parkedWork += d.work()
	return true
}

// unpark queues the parked deliveries that are due, and reports whether there were any.
// It forgets those that have been vouched for.
func (in *inbox) unpark(due func(*delivery) bool, now unit.Time) (released bool) {
	for i := range in.queues {
		q := &in.queues[i]
		q.parked = slices.DeleteFunc(q.parked, func(d *delivery) bool {
			switch {
			case d.vouched:
				in.done(d)
			case due(d):
				d.parkedFor = now - d.received
				in.enqueue(q, d)
				released = true
			default:
				return false
			}
			q.parkedWork -= d.work()
			return true
		})
	}
	return released
}

func (in *inbox) note(d *delivery, now unit.Time) {
	d.received = now
	if d.served == nil {
		in.pending[d.checked.Hash] = append(in.pending[d.checked.Hash], d)
	}
}

func (in *inbox) enqueue(q *queue, d *delivery) {
	d.parked = false
	q.deliveries = append(q.deliveries, d)
	q.work += d.work()
	in.work += d.work()
}

func (in *inbox) parkedWork() (total lane.Work) {
	for i := range in.queues {
		total += in.queues[i].parkedWork
	}
	return total
}

// anyHalfFull reports whether a sender has used half of its room.
func (in *inbox) anyHalfFull() bool {
	return slices.ContainsFunc(in.queues, func(q queue) bool { return q.work >= maxInboxWork/2 })
}

// holds reports whether that sender's copy of a batch is in the inbox.
func (in *inbox) holds(from unit.Validator, batch unit.Hash) bool {
	return slices.ContainsFunc(in.pending[batch], func(d *delivery) bool { return d.from == from })
}

// repeats reports whether a batch that has come by that route adds nothing to the inbox.
// A pulled copy is needed now, so one that is parked does not stand in for it.
func (in *inbox) repeats(from unit.Validator, route lane.Route, batch unit.Hash) bool {
	if route != lane.Relayed {
		return in.holds(from, batch)
	}
	return slices.ContainsFunc(in.pending[batch], func(d *delivery) bool { return d.from == from && !d.parked })
}

// find returns any copy of a batch, or nil if there is none.
func (in *inbox) find(batch unit.Hash) *delivery {
	if copies := in.pending[batch]; len(copies) > 0 {
		return copies[0]
	}
	return nil
}

// reach is how far a lane will go beyond a tip, once what its origin has pushed has been verified. On a busy host that
// is most of what seems to be missing. It is the tip itself if much else is queued, since a liar could so put that off.
func (in *inbox) reach(origin unit.Validator, from block.Tip) block.Tip {
	const mostBatches = 256
	q := &in.queues[origin]
	if len(q.deliveries) == 0 {
		return from
	}
	newest := q.deliveries[len(q.deliveries)-1]
	var work lane.Work
	for d, count := newest, 0; d != nil && d.served == nil && d.checked.Origin == origin && count < mostBatches; count++ {
		work += d.work()
		parent := d.checked.Parent()
		if parent == from && q.work <= work+lane.MaxBatchWork {
			return newest.checked.Tip()
		}
		if d = in.find(parent.Hash); d != nil && d.checked.Tip() != parent {
			break
		}
	}
	return from
}

// done follows the verdict on a delivery that was taken.
func (in *inbox) done(d *delivery) {
	if d.served != nil {
		return
	}
	hash := d.checked.Hash
	in.pending[hash] = slices.DeleteFunc(in.pending[hash], func(other *delivery) bool { return other == d })
	if len(in.pending[hash]) == 0 {
		delete(in.pending, hash)
	}
}

// take removes about limit of work, a full batch's worth from each peer in turn.
func (in *inbox) take(limit lane.Work) (taken []*delivery) {
	for limit > 0 && in.work > 0 {
		in.turn = (in.turn + 1) % len(in.queues)
		q := &in.queues[in.turn]
		for share := lane.MaxBatchWork; share > 0 && len(q.deliveries) > 0; {
			d := in.next(q)
			taken = append(taken, d)
			share, limit = share-d.work(), limit-d.work()
		}
	}
	return taken
}

// next removes the oldest delivery of a queue that has one.
func (in *inbox) next(q *queue) *delivery {
	d := q.deliveries[0]
	q.deliveries[0], q.deliveries = nil, q.deliveries[1:]
	q.work, in.work = q.work-d.work(), in.work-d.work()
	return d
}
