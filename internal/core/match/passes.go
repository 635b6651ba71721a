package match

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A block runs all its cancels first, so a maker that requotes is off the book until its new orders are placed.
// No taker may come in between, or it would fall through to a far price. So the block goes through its
// placements in three passes, each in the block's order, and only the last pass can trade.
//
// An account's own orders keep their sequence wherever one could depend on another: a take-profit may need
// the position that an IOC opens, and a quote the margin that one frees.

// A pass is one time through the block's placements. Each takes what earlier ones have left of their kinds too.
type pass uint8

const (
	postOnlyPass pass = iota // orders that cannot trade on arrival: post-only ones, and those with a trigger
	limitPass                // limit orders that would not trade
	takersPass               // all the rest
)

// firstPassFor is the earliest pass that may take an order.
func firstPassFor(o *envelope.Order) pass {
	switch {
	case o.TimeInForce == envelope.PostOnly || o.Trigger != envelope.NoTrigger:
		return postOnlyPass
	case o.TimeInForce == envelope.Limit:
		return limitPass
	}
	return takersPass
}

// placementOf is the placement that has that turn.
func (r *frame) placementOf(t *turn) *placement { return &r.desks[t.desk].placements[t.placement] }

// needsItsPlacement is false if a turn would now only let an approved order arrive.
func (r *frame) needsItsPlacement(t *turn) bool {
	return !t.approved() || r.crosses(t.staged.Market, unit.Side(t.staged.Ladder), t.staged.Price)
}

// place lets the block's placements meet the book.
func (r *placer) place() {
	r.queueTurns()
	if !r.isProtocol1() {
		r.placePostOnly()
		r.placeLimits()
		r.unstageCrossed()
		r.book.BeginTakers()
	}
	r.forecaster.fetchTakers()
	r.forecaster.fetchMakers()
	r.reserveRoomForTakers()
	for i := range r.queue {
		r.forecaster.readAheadOfTurn(i)
		r.takeTurn(&r.queue[i])
	}
	r.book.LinkPostponed() // side by side, before a trigger or a liquidation needs them
}

// queueTurns merges the desks' turns into the block's order. Each task does those of one stretch of envelopes.
func (r *placer) queueTurns() {
	postOnly, others := 0, 0
	for i := range r.desks {
		postOnly, others = postOnly+len(r.desks[i].postOnly), others+len(r.desks[i].queue)
	}
	r.postOnly, r.queue = grow.Resize(r.postOnly, postOnly), grow.Resize(r.queue, others)
	r.crew.Each(len(r.stretches), func(stretch int) {
		r.queueStretch(r.postOnly, stretch, func(d *desk) []keyedIndex { return d.postOnly })
		r.queueStretch(r.queue, stretch, func(d *desk) []keyedIndex { return d.queue })
	})
}

// queueStretch fills a stretch's part of a queue, of which each desk has some turns in order. It sorts them by counting.
func (r *placer) queueStretch(queue []turn, stretch int, turnsAt func(*desk) []keyedIndex) {
	first := uint32(stretch * envelopesPerStretch)
	var ofDesk [shard.Count][]keyedIndex
	var places [envelopesPerStretch]int32 // of the next turn of each envelope
	next := 0
	for i := range r.desks {
		turns := turnsAt(&r.desks[i])
		earlier, _ := slices.BinarySearch(turns, keyed(first, 0))
		end, _ := slices.BinarySearch(turns, keyed(first+envelopesPerStretch, 0))
		ofDesk[i], next = turns[earlier:end], next+earlier
		for _, k := range ofDesk[i] {
			prefetch.Of(&r.desks[i].turns[k.index()])
			places[k.key()-first]++
		}
	}
	for i, count := range places {
		places[i], next = int32(next), next+int(count)
	}
	for i, turns := range ofDesk {
		for _, k := range turns {
			queue[places[k.key()-first]] = r.desks[i].turns[k.index()]
			places[k.key()-first]++
		}
	}
}

// placePostOnly makes the first pass.
func (r *placer) placePostOnly() {
	for turns := range slices.Chunk(r.postOnly, passAhead) {
		r.prefetchPass(turns)
		for i := range turns {
			r.takeMakersTurn(&turns[i])
		}
	}
}

// placeLimits makes the second, and leaves in the queue what it passes over.
func (r *placer) placeLimits() {
	for i := range r.desks {
		d := &r.desks[i]
		d.passedOver.reset(len(d.roster), len(r.genesis.Markets))
	}
	left := r.queue[:0]
	for turns := range slices.Chunk(r.queue, passAhead) {
		r.prefetchPass(turns)
		for i := range turns {
			t := &turns[i]
			if d := &r.desks[t.desk]; d.holdsBack(limitPass, t) || r.isMarketableLimit(d, t) {
				d.passedOver.add(t.trader, t.market)
				left = append(left, *t)
			} else {
				r.takeMakersTurn(t)
			}
		}
	}
	r.queue = left
}

// holdsBack reports whether a pass must leave an order, whatever the book holds.
func (d *desk) holdsBack(now pass, t *turn) bool {
	return t.firstPass > now || d.followsPassedOverOrder(t)
}

// followsPassedOverOrder reports whether an order could depend on an earlier one of its account, which this pass has left.
// An approved order has its margin and its place among the account's open orders already, so only its own market matters.
func (d *desk) followsPassedOverOrder(t *turn) bool {
	if t.approved() {
		return d.passedOver.has(t.trader, t.market)
	}
	return d.passedOver.hasAny(t.trader)
}

// isMarketableLimit reports whether an order is a limit order that would trade if it were placed now.
func (r *placer) isMarketableLimit(d *desk, t *turn) bool {
	if t.firstPass != limitPass {
		return false
	}
	if t.approved() { // which spares reading the placement
		return r.crosses(t.market, unit.Side(t.staged.Ladder), t.staged.Price)
	}
	o := &d.placements[t.placement].order
	return r.crosses(o.Market, o.Side, o.Price)
}

// marketSets has a set of markets for each trader of a desk, by its number. All unknown markets count as one.
type marketSets struct {
	bits    []uint64
	words   int // for each trader
	markets int
}

// reset empties every set.
func (s *marketSets) reset(traders, markets int) {
	s.markets, s.words = markets, markets/64+1
	s.bits = slices.Grow(s.bits[:0], traders*s.words)[:traders*s.words]
	clear(s.bits)
}

func (s *marketSets) of(trader uint32) []uint64 { return s.bits[int(trader)*s.words:][:s.words] }

func (s *marketSets) add(trader uint32, market unit.Market) {
	bit := min(int(market), s.markets)
	s.of(trader)[bit/64] |= 1 << (bit % 64)
}

func (s *marketSets) has(trader uint32, market unit.Market) bool {
	bit := min(int(market), s.markets)
	return s.of(trader)[bit/64]&(1<<(bit%64)) != 0
}

func (s *marketSets) hasAny(trader uint32) bool { return slices.Max(s.of(trader)) != 0 }

// reserveRoomForTakers shares some of that room among the accounts with a placement that is likely to trade.
// Otherwise a few dollars of wash trades early in the block could shut them all out.
func (r *placer) reserveRoomForTakers() {
	var shares []*share // by address, as the shards are
	for i := range r.desks {
		for _, t := range r.desks[i].takers {
			shares = grow.Append(shares, &t.tradeShare)
		}
	}
	r.capacity.takersRation.reserve(shares, min(r.capacity.unkeptTrades(), r.capacity.unkeptRequests())/reservedPart)
}
