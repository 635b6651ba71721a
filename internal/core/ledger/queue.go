package ledger

// This file puts the holders of one side of a market in order of rank. Most are never reached, so it sorts only as far as it must.

import (
	"encoding/binary"
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A queueID names a market, and the side on which the due position closes.
type queueID uint16

func queueFor(m unit.Market, closing unit.Side) queueID { return queueID(2*m) + queueID(closing) }

// queueOfHolder is the one that an open position is ranked in.
func queueOfHolder(m unit.Market, size unit.Lots) queueID {
	if size > 0 {
		return queueFor(m, unit.Buy)
	}
	return queueFor(m, unit.Sell)
}

func (id queueID) market() unit.Market { return unit.Market(id / 2) }

// A holder is a position that can take another off its owner's hands, as it was when it was scored.
type holder struct {
	score      wide.Int
	equity     wide.Int // of its pool
	lots       unit.Lots
	address    unit.Address
	queue      queueID
	isolated   bool
	isRescored bool // as the block has changed the account, and not as it began
}

// A rank nearly always decides a holder's place without reading the holder.
type rank struct {
	narrowScore int64
	firstBytes  uint64 // of the address
	*holder
}

// A narrowScore at either of these bounds stands for many scores. Only wide.Lowest is below them.
const (
	leastNarrowScore = math.MinInt64 + 1
	mostNarrowScore  = math.MaxInt64
)

func rankOf(h *holder) rank {
	r := rank{max(h.score.Int64(), leastNarrowScore), binary.BigEndian.Uint64(h.address[:]), h}
	if h.score == wide.Lowest {
		r.narrowScore = math.MinInt64
	}
	return r
}

// isAheadOf goes by the highest score, and then by the lowest address.
func (r *rank) isAheadOf(other *rank) bool {
	if r.narrowScore != other.narrowScore {
		return r.narrowScore > other.narrowScore
	}
	return r.winsTie(other)
}

func (r *rank) winsTie(other *rank) bool {
	switch isBound := r.narrowScore == leastNarrowScore || r.narrowScore == mostNarrowScore; {
	case isBound && r.score != other.score:
		return other.score.Less(r.score)
	case r.firstBytes != other.firstBytes:
		return r.firstBytes < other.firstBytes
	}
	return compareAddresses(r.address, other.address) < 0
}

// A queue is the holders of one side of a market. It is a quicksort that puts off the later parts. Longs equal shorts, so none runs out.
type queue struct {
	ranks   []rank // nil until they are scored
	next    int    // those before it have been dropped
	inOrder int    // those before it are in their places
	pivots  []int  // later ones that are in their places, the nearest last
}

// first is the holder that is next in rank.
func (q *queue) first() *holder { return q.at(q.next) }

// at is the holder at a place.
func (q *queue) at(place int) *holder {
	for place >= q.inOrder {
		q.orderMore()
	}
	return q.ranks[place].holder
}

// later is the holder so many places behind the first, for reading ahead. It is nil if that is not yet known.
func (q *queue) later(places int) *holder {
	if q.next+places < q.inOrder {
		return q.ranks[q.next+places].holder
	}
	return nil
}

// shortRun is how many ranks are sorted by insertion.
const shortRun = 12

// orderMore puts one more holder at least in its place.
func (q *queue) orderMore() {
	if q.inOrder == len(q.ranks) {
		panic("a market's longs and shorts differ")
	}
	end := len(q.ranks)
	if len(q.pivots) > 0 {
		end = q.pivots[len(q.pivots)-1]
	}
	for end-q.inOrder > shortRun {
		end = q.inOrder + partition(q.ranks[q.inOrder:end])
		q.pivots = append(q.pivots, end)
	}
	run := q.ranks[q.inOrder:end]
	for i := 1; i < len(run); i++ {
		for j := i; j > 0 && run[j].isAheadOf(&run[j-1]); j-- {
			run[j], run[j-1] = run[j-1], run[j]
		}
	}
	q.inOrder = min(end+1, len(q.ranks))
	q.pivots = slices.Delete(q.pivots, max(len(q.pivots)-1, 0), len(q.pivots))
}

// partition moves one of the ranks to its place, which it returns, and those that are ahead of it before that.
// No trader can foresee which it takes, and so none can make it slow.
func partition(ranks []rank) (place int) {
	last := len(ranks) - 1
	chosen := hashOf(&ranks[0].address, unit.ID(last)) % uint64(len(ranks))
	ranks[chosen], ranks[last] = ranks[last], ranks[chosen]
	pivot := ranks[last]
	for end := last; place < end; {
		if ranks[place].isAheadOf(&pivot) {
			place++
			continue
		}
		for end--; end > place && !ranks[end].isAheadOf(&pivot); {
			end--
		}
		ranks[place], ranks[end] = ranks[end], ranks[place]
	}
	ranks[place], ranks[last] = ranks[last], ranks[place]
	return place
}
