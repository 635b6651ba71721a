package match

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A block has room for only so many account actions, trades and triggers. If that room went to
// whoever came first, a few cheap accounts could keep everybody else out. So part of it
// is reserved for those who wait, in proportion to their money. Splitting money among
// many accounts gains nothing, and nor does a good place in the block.

// sharedRounds is how many times room is reserved. A rich account that needs little
// leaves most of its reserve, which the next round shares among those who still wait.
const sharedRounds = 3

// A share is one account's claim on scarce room.
type share struct {
	stake    int64 // in whole dollars
	reserve  int   // room that no other account may use
	isListed bool  // by sharesIn, until the release
}

// stakeOf rounds money down to dollars, so that no sum of stakes can overflow.
func stakeOf(money unit.Micros) int64 { return int64(max(money, 0) / unit.USD) }

// A ration holds the reserves of one kind of room.
type ration struct {
	reserved int // the sum of all reserves
}

// allows reports whether s may use cost, when the block has that much room left.
func (q *ration) allows(s *share, cost, room int) bool {
	return room-q.reserved >= cost || s.reserve >= cost
}

// charge takes an allowed cost from s's reserve, unless unreserved room covers it.
// The caller then takes it from the room.
func (q *ration) charge(s *share, cost, room int) {
	if room-q.reserved < cost {
		s.reserve -= cost
		q.reserved -= cost
	}
}

// A capacity shares the block's room for trades among placements, triggers and slices.
type capacity struct {
	*frame

	ration       ration // of the room for triggers
	takersRation ration // of the placements' room for trades
	keptTrades   int    // room that must be left to the triggers or the slices that come later
	keptRequests int    // likewise
}

// reservedPart is the part of the placements' room for trades that is reserved for the takers among them.
const reservedPart = 12

// A waiter is something in a queue for scarce room.
type waiter interface{ claimant() *share }

// serveByShares offers room to a queue, in its order. It calls serve for each waiter,
// which must use the ration and report false if that left it no room. It returns those
// for which there was none.
//
// The first round reserves only half of the room. So as long as the other half is
// enough, the order of the queue alone decides, and wealth gives no priority.
func serveByShares[W waiter](q *ration, queue []W, room func() int, serve func(W) bool) []W {
	for round := 0; round <= sharedRounds && len(queue) > 0; round++ {
		var shares []*share
		if round < sharedRounds {
			shares = sharesIn(queue)
		}
		if round == 0 {
			q.reserve(shares, room()/2)
		} else {
			q.reserve(shares, room())
		}
		waiting := queue[:0]
		for _, w := range queue {
			served := serve(w)
			if !served {
				waiting = append(waiting, w)
			}
		}
		q.release(shares)
		queue = waiting
	}
	return queue
}

// sharesIn lists each share in a queue once.
func sharesIn[W waiter](queue []W) (shares []*share) {
	for _, w := range queue {
		if s := w.claimant(); !s.isListed {
			s.isListed = true
			shares = grow.Append(shares, s)
		}
	}
	return shares
}

// reserve divides room in proportion to the stakes. What rounding leaves goes to the
// largest, one each: left unreserved, it would go to whoever stands first.
func (q *ration) reserve(shares []*share, room int) {
	var total int64
	stakes := make([]int64, len(shares))
	for i, s := range shares {
		stakes[i] = s.stake
		total += s.stake
	}
	for _, s := range shares {
		s.reserve = int(int64(room) * s.stake / max(total, 1))
		q.reserved += s.reserve
	}
	left := min(room-q.reserved, len(shares))
	if left <= 0 {
		return
	}
	// Of equal stakes, the earlier come first. To find the least that gets any is much faster than to sort the shares.
	slices.Sort(stakes)
	least := max(stakes[len(stakes)-left], 1)
	for _, wantsLeast := range []bool{false, true} {
		for _, s := range shares {
			if q.reserved < room && s.stake >= least && (s.stake == least) == wantsLeast {
				s.reserve++
				q.reserved++
			}
		}
	}
}

func (q *ration) release(shares []*share) {
	for _, s := range shares {
		s.reserve, s.isListed = 0, false
	}
	q.reserved = 0
}

// tradeRoom is how many more trades the block is sure to have room for.
func (r *capacity) tradeRoom() int { return min(r.room.trades, r.draft.TradeRoom()) }

// unkeptTrades is the room for trades that need not be left to what comes later in the block.
func (r *capacity) unkeptTrades() int { return max(r.tradeRoom()-r.keptTrades, 0) }

// unkeptRequests is the same for requests.
func (r *capacity) unkeptRequests() int { return max(r.draft.RequestRoom()-r.keptRequests, 0) }

// triggerRoom is how many more steps the triggers may take, if each is a trade.
func (r *capacity) triggerRoom() int { return min(r.room.triggerSteps, r.unkeptTrades()) }

// roomToFire is the room that is shared among due triggers.
func (r *capacity) roomToFire() int { return min(r.triggerRoom(), r.unkeptRequests()) }

// chargeTriggerStep uses room that the ration allows, for firing a trigger or for one
// resting order that a trigger meets.
func (r *capacity) chargeTriggerStep(s *share) {
	r.ration.charge(s, 1, r.triggerRoom())
	r.room.triggerSteps--
}

// unreservedForPlacements is the room for trades and requests that any placement may use.
func (r *capacity) unreservedForPlacements() int {
	return max(min(r.unkeptTrades(), r.unkeptRequests())-r.takersRation.reserved, 0)
}
