package check

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/audit/record"
)

// The kinds of fault, by what they do to a validator.
var (
	losesArchive = []string{"wipe", "old_disk", "damaged_disk"}
	losesDisk    = append([]string{"lost_book"}, losesArchive...)
	restarts     = append([]string{"crash", "power_loss"}, losesDisk...)
	down         = append([]string{"pause"}, restarts...)
	absent       = append([]string{"partition"}, down...)
	faulty       = append([]string{"lie"}, absent...)
	lags         = []string{"gossip_delay", "gossip_cut"}
)

// settlingTime is how long after its end a fault may still excuse something (P42 in audit/promises.md).
const settlingTime = 60 * time.Second

// struck is the validators that suffer faults of those kinds at any time from one to another.
// It leaves out observers, so a fault of theirs excuses nothing.
func (c *checker) struck(from, to time.Duration, kinds []string) map[int]bool {
	struck := map[int]bool{}
	for _, f := range c.Faults {
		if f.From <= to && from < f.To && slices.Contains(kinds, f.Kind) {
			for _, v := range f.Validators {
				if !c.IsObserver(v) {
					struck[v] = true
				}
			}
		}
	}
	return struck
}

// tooMany reports whether a third or more of the validators suffer faults of those kinds.
func (c *checker) tooMany(at time.Duration, kinds []string) bool {
	return 3*len(c.struck(at, at, kinds)) >= c.Validators()
}

// hasNoQuorum reports whether neither side of a partition, if there is one, has over two thirds of the validators up.
func (c *checker) hasNoQuorum(at time.Duration) bool {
	stopped := c.struck(at, at, down)
	cutOff := c.struck(at, at, []string{"partition"})
	upOnSide := map[bool]int{}
	for v := range c.Validators() {
		if !stopped[v] {
			upOnSide[cutOff[v]]++
		}
	}
	return 3*max(upOnSide[true], upOnSide[false]) <= 2*c.Validators()
}

// hasNoQuorumThroughout reports whether that is so from one time to another, with no break between two halts.
func (c *checker) hasNoQuorumThroughout(from, to time.Duration) bool {
	for at := from; at <= to; at += step {
		if !c.hasNoQuorum(at) {
			return false
		}
	}
	return true
}

// wasHeldByPartition reports whether a block can be the one that was under way when the quorum was lost, and whose last
// votes a partition then kept apart. It commits when that partition ends, even if some of its voters have stopped since.
// So it must have been cut while there was a quorum, and first be heard of just after a partition's end.
func (c *checker) wasHeldByPartition(b *block, heard time.Duration) bool {
	if b.Empty || c.hasNoQuorum(c.elapsed(b.Time)) {
		return false
	}
	return slices.ContainsFunc(c.Faults, func(f record.Fault) bool {
		return f.Kind == "partition" && f.To <= heard && heard < f.To+haltMargin
	})
}

// checkReset allows the book to be reset only if over two thirds of the validators have lately restarted, and some
// have lately lost their disks. A reset has the time of the last cut, so no stall makes a fault too old to count.
func (c *checker) checkReset(b *block) {
	from, to := c.elapsed(b.Time)-settlingTime, c.elapsed(b.seen)
	c.expect(BookKept, !b.Reset || 3*len(c.struck(from, to, restarts)) > 2*c.Validators(),
		"height %d resets the book, though a third or more have not lost theirs", b.Height)
	if b.Reset {
		c.expect(BookKept, len(c.struck(from, to, losesDisk)) > 0,
			"height %d resets the book, though every validator has kept its disk", b.Height)
	}
}

// checkLaggard requires a validator whose gossip is late or cut, and that has no other excuse, to keep up with the blocks.
func (c *checker) checkLaggard(call *record.Call, height int64) {
	at := c.elapsed(call.At)
	if !c.struck(at, at, lags)[call.Validator] || c.struck(0, at, absent)[call.Validator] {
		return
	}
	later := c.blocks[max(height+staleBlocks+1, c.Height)]
	c.expect(Laggards, later == nil || call.At-later.seen <= staleFor,
		"at %v validator %d, which lacked only gossip, was still at height %d", at, call.Validator, height)
}

// A bookReport is what one status said of the book.
type bookReport struct {
	at      time.Duration
	hasBook bool
}

// noteWitnesses counts the blocks that cannot have been witnessed without validators that lie or once did.
func (c *checker) noteWitnesses(trading []time.Duration, reports map[int][]bookReport) {
	for _, at := range trading {
		books := 0
		for v := range c.Validators() {
			next := slices.IndexFunc(reports[v], func(r bookReport) bool { return r.at >= at })
			lacks := next >= 0 && !reports[v][next].hasBook && !c.loses(v, at, reports[v][next].at)
			if !c.Liar(v) && !lacks {
				books++
			}
		}
		if 3*books < c.Validators() {
			c.saw("blocks: traded while under a third had books and had never lied")
		}
	}
	for _, of := range reports {
		if !of[len(of)-1].hasBook {
			c.saw("validators: honest, and had no book when last asked")
		}
	}
}

// loses reports whether a validator restarts, and so has no book for a while, after one time, and by another.
func (c *checker) loses(v int, after, by time.Duration) bool {
	return slices.ContainsFunc(c.Faults, func(f record.Fault) bool {
		return after < f.From && f.From <= by && slices.Contains(restarts, f.Kind) && slices.Contains(f.Validators, v)
	})
}
