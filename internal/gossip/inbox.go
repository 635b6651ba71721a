package gossip

import (
	"github.com/halyard-exchange/halyard/internal/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxInboxWork bounds what one peer may have waiting to be verified: at most 8 MiB.
// More is dropped, and pulled later if it is needed.
const maxInboxWork lane.Work = 1 << 16

// A delivery is a batch that awaits its verdict, or else the end of an answer,
// which must not overtake the batches before it.
type delivery struct {
	from     unit.Validator
	route    lane.Route
	checked  lane.Checked
	served   *served
	received unit.Time

	duplicate bool      // Another sender's copy is in the store, or is being verified in this round.
	original  *delivery // that copy, in the second case
}

// A copyID names one sender's copy of a batch.
type copyID struct {
	from unit.Validator
	hash unit.Hash
}

func (d *delivery) work() lane.Work {
	if d.served != nil {
		return 1
	}
	return d.checked.Work()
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
	pending map[copyID]struct{} // batches queued or being verified
}

type queue struct {
	deliveries []*delivery
	work       lane.Work
}

func newInbox(peers int) inbox {
	return inbox{queues: make([]queue, peers), pending: map[copyID]struct{}{}}
}

// put reports false if the sender's queue is full.
func (in *inbox) put(d *delivery, now unit.Time) bool {
	q := &in.queues[d.from]
	if q.work >= maxInboxWork {
		return false
	}
	d.received = now
	q.deliveries = append(q.deliveries, d)
	q.work += d.work()
	in.work += d.work()
	if d.served == nil {
		in.pending[copyID{d.from, d.checked.Hash}] = struct{}{}
	}
	return true
}

// done follows the verdict on a delivery that was taken.
func (in *inbox) done(d *delivery) {
	if d.served == nil {
		delete(in.pending, copyID{d.from, d.checked.Hash})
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
