package match

import (
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A frame is what all parts of a run share: the book, the ledger's draft, and the block's traders and outcomes.
type frame struct {
	genesis  *genesis.Genesis // the block's terms
	book     *book.Book
	draft    *ledger.Draft
	height   unit.Height
	time     unit.Time
	lastTime unit.Time // of the last block that was matched
	newest   unit.ID   // the highest ID that is not too far ahead
	room     limits    // what the block has left

	deadlinesPassed    unit.Time // see firing.go
	hasLapsedDeadlines bool

	inheritedDueTimes map[uint64]unit.Time // by arrival, of the triggers that have replaced due ones in this block

	crossings crossings
	steps     []step // of the last walk

	crew      shard.Crew
	crewFor   func(envelopes int) shard.Crew
	envelopes []*envelope.Envelope // the block's
	stretches []stretch            // of those
	*buffers
}

// A subject is one action of one account.
type subject struct {
	trader *trader
	id     unit.ID
}

// buffers are kept from block to block, to spare the garbage collector. A trader that is left in one, even beyond
// the end of a list, keeps its whole block and the ledger before it.
type buffers struct {
	visit      uint32 // counts the blocks that have been begun: see takenUp
	desks      [shard.Count]desk
	dealt      []dealtEnvelope // by stretch, and then by desk
	postOnly   []turn          // those that the first pass takes, in the block's order
	queue      []turn          // the others, likewise
	takerPlans []takerPlan     // of each turn in the takers' queue
	forecasts  []forecast      // by demandIndex

	atBandEdges, atBestPrices tariff

	encodings [shard.Count]encodings

	scratch
}

// A desk is a run's part for the accounts of one shard. An account's cancels and the pre-trade checks
// of its orders depend on no other account, so the desks do them side by side; see byShard.
type desk struct {
	shard                  int
	bySender               []keyedIndex         // the places of its envelopes in dealt, under their leads
	inbox                  []letter             // see fillInbox
	letters                []letter             // those of the account whose cancels are being carried out
	cancelHints, nextHints []book.Hint          // see readAhead
	roster                 []*trader            // in order of first mention, which no result depends on
	overflow               map[subject]struct{} // IDs used beyond their account's message rate
	replacing              map[subject]int      // the placements whose ID is used already, by index
	lastNamed              map[naming]unit.ID   // the last of those to be listed under each client ID
	excessNames            map[naming]unit.ID   // the cancels by client ID that have no room for a mark: see markExcessName
	arrivals               *arrivals            // nil until arrivalsAt needs it
	closing                map[holding]bool     // the positions for which an order has passed beyond the message rate
	expired, expiring      []book.Handle        // see listExpiries
	placements             []placement
	turns                  []turn
	postOnly, queue        []keyedIndex          // their indexes, under the positions of their envelopes: see buffers
	queued                 []uint32              // the places of its turns in the takers' queue
	unchecked              []span                // the placements of each account that must wait for its sweep
	hasFarTarget           bool                  // see recordFarTargets
	clearance              clearance             // the last that isClear has worked out
	passedOver             marketSets            // where the present pass has left an order of each trader
	rested                 []restedOrder         // the approved placements that have had their turns, in that order
	crossed                []book.Handle         // those of them that were dropped, and are still staged
	demands                []sidedDemand         // of its takers
	takers                 []*trader             // those with a placement that is likely to trade, by address
	lateMakers             map[book.Handle]maker // see fetchLateMakers
	foreseen               []foreseenMaker       // for fetchMakersAt
	excerpts               excerptReader
	traderRoom             grow.Slab[trader]
	excerptRoom            grow.Slab[envelope.Excerpt] // see forecast.go
	shareRoom              grow.Slab[share]            // see describe
	pathRoom               grow.Slab[unit.Hash]        // likewise
	nonces                 []walletNonce               // for moveHorizons
	unheeded               []unheeded                  // see Result.Unheeded
	reading                keyedIndex                  // the position of the letter at hand, under its kind
	ranOnce                map[signedAction]bool       // the settings and noops that this block has carried out
	reports                []report
	ended                  []ending
	outcomes               int // in reports, and of approved orders
	reported               int // traders with an outcome

	replacedExits    []int         // the placements that are exits and replacements, by index
	filledInBrackets []bracketNote // for settleExits
	maybeOrphaned    []bracketNote // for dropOrphans
	lastChances      []drop        // for expireLastChances
	deleveraged      []*trader     // for noteDeleveraged
	shrunk           []subject     // for cutShrunk

	massCancels    []massCancel     // for countDead
	carried        []unswept        // the accounts whose sweeps earlier blocks have left in the book
	sweeping       []*trader        // the traders with a sweep
	toSweep        []unit.Address   // the accounts that this block sweeps
	chosen         []*trader        // the traders that it reviews
	toReview       []dueReview      // for chooseReviews, in order
	unsweptReviews []dueReview      // which must wait for a sweep
	emptied        []*trader        // see isNewlyEmptied
	switches       []block.Switch   // for recordSwitches
	deferredWork   int              // the notes of reviews that earlier blocks have left
	signers        envelope.Signers // for isEndedBy
	keys           ledger.Keyring   // of the account at hand
	lostKeys       []*trader        // those that have lost a key in this block, and whose review must wait
	dying          []book.Handle    // for markDead
	examined       int              // orders that have been tested for being dead

	scratch
	_ shard.Padding
}

// scratch is room for one goroutine, whose contents mean nothing between uses.
type scratch struct {
	evidence  []byte
	hints     []book.Hint
	expected  []ledger.Expected
	addresses []unit.Address
	accounts  []*book.Account
	sorter    sorter
}

func newBuffers() *buffers {
	b := new(buffers)
	for i := range b.desks {
		b.desks[i].shard = i
		b.desks[i].lateMakers = map[book.Handle]maker{}
		b.desks[i].empty()
	}
	return b
}

// fit sizes the buffers for so many markets.
func (b *buffers) fit(markets int) {
	if len(b.forecasts) != 2*markets {
		b.forecasts = make([]forecast, 2*markets)
	}
}

// reuseExcerpts lets go of the last block's. Its ledger may have read them until it was sealed.
func (d *desk) reuseExcerpts() {
	d.excerptRoom.Reuse()
	d.pathRoom.Reuse()
}

// empty readies a desk for the next block, but for its excerpts.
func (d *desk) empty() {
	clear(d.inbox)
	clear(d.roster)
	clear(d.nonces)
	clear(d.placements)
	clear(d.cancelHints)
	clear(d.lateMakers)
	d.traderRoom.Reuse()
	*d = desk{
		shard: d.shard, inbox: grow.Reuse(d.inbox), roster: grow.Reuse(d.roster),
		overflow: map[subject]struct{}{}, replacing: map[subject]int{}, excessNames: map[naming]unit.ID{},
		lastNamed: map[naming]unit.ID{}, closing: map[holding]bool{}, ranOnce: map[signedAction]bool{},
		bySender: grow.Reuse(d.bySender), cancelHints: grow.Reuse(d.cancelHints), postOnly: grow.Reuse(d.postOnly), queue: grow.Reuse(d.queue), queued: grow.Reuse(d.queued),
		placements: grow.Reuse(d.placements), turns: grow.Reuse(d.turns),
		passedOver: d.passedOver, rested: grow.Reuse(d.rested), crossed: grow.Reuse(d.crossed), nonces: grow.Reuse(d.nonces),
		reports: grow.Reuse(d.reports), ended: grow.Reuse(d.ended),
		demands: grow.Reuse(d.demands), lateMakers: d.lateMakers, foreseen: grow.Reuse(d.foreseen), scratch: d.scratch,
		traderRoom: d.traderRoom, excerptRoom: d.excerptRoom, pathRoom: d.pathRoom,
	}
}

// byShard does work at every desk, side by side. It may change that desk and its
// traders, and use the book as book.ByShard allows and the ledger as ledger.Draft
// does. It may only read the rest of the run.
func (r *frame) byShard(work func(*desk)) {
	r.book.ByShard(func(i int) { work(&r.desks[i]) })
}

const (
	ordersPerEnvelope  = 4 // which take about as long to end as that to read
	ordersForAFullCrew = maxCrew * envelopesPerHelper * ordersPerEnvelope
)

// enlargeCrew makes the crew large enough to end so many orders, which a block with no envelopes may have to.
func (r *frame) enlargeCrew(orders int) {
	r.crew = max(r.crew, r.crewFor(orders/ordersPerEnvelope))
	r.book.Crew = r.crew
}

// isProtocol1 reports whether the block is one of the first release's, which is being replayed by its own rules.
func (r *frame) isProtocol1() bool { return r.draft.Protocol() < genesis.Protocol2 }

// hasProtocol3 reports whether the block has the corrections of that protocol.
func (r *frame) hasProtocol3() bool { return r.draft.Protocol() >= genesis.Protocol3 }

func (r *frame) hasProtocol4() bool { return r.draft.Protocol() >= genesis.Protocol4 }

func (r *frame) desk(account unit.Address) *desk { return &r.desks[shard.Of(account)] }

// crosses reports whether an order at that price would meet a resting one.
func (r *frame) crosses(market unit.Market, side unit.Side, price unit.Ticks) bool {
	best, found := r.book.BestPrice(market, book.LadderOf(side.Opposite()))
	return found && side.Accepts(price, best)
}

// stranded reports whether the best order on one side of a market is beyond the band.
func (r *frame) stranded(market unit.Market, side unit.Side) bool {
	price, ok := r.book.BestPrice(market, book.LadderOf(side))
	return ok && r.draft.BeyondBand(market, side, price)
}

// A listedOrder is one in the book, with its account's shard.
type listedOrder struct {
	handle book.Handle
	shard  uint8
}

// listFronts lists the first orders of each of some ladders, up to so many, for as long as their prices pass a test.
// The last ladders should be the longest.
func (r *frame) listFronts(ladders []ladderName, most int, passes func(ladderName, unit.Ticks) bool) [][]listedOrder {
	orders := 0
	for _, at := range ladders {
		orders += min(r.book.Count(at.market, at.ladder), most)
	}
	r.enlargeCrew(orders)
	r.book.LinkPostponed() // so that the lists only read the ladders
	lists := make([][]listedOrder, len(ladders))
	r.crew.Each(len(ladders), func(task int) {
		i := len(ladders) - 1 - task
		var list []listedOrder
		for h := range r.book.Orders(ladders[i].market, ladders[i].ladder) {
			if price, _ := r.book.Offer(h); len(list) == most || !passes(ladders[i], price) {
				break
			}
			list = grow.Append(list, listedOrder{h, uint8(r.book.ShardOf(h))})
		}
		lists[i] = list
	})
	return lists
}

// sortByPriority puts orders of one side in the order in which a taker meets them.
// It reads each order once, since an account may have 200,000 and they are scattered in memory.
func (r *frame) sortByPriority(orders []book.Handle, side unit.Side) {
	type place struct {
		rank    unit.Lots // lower for a better price
		arrival uint64
		order   book.Handle
	}
	places := make([]place, len(orders))
	for i, h := range orders {
		o, _ := r.book.Order(h)
		places[i] = place{rank: -side.Signed(unit.Lots(o.Price)), arrival: r.book.Arrival(h), order: h}
	}
	slices.SortFunc(places, func(x, y place) int {
		if x.rank != y.rank {
			return cmp.Compare(x.rank, y.rank)
		}
		return cmp.Compare(x.arrival, y.arrival)
	})
	for i := range places {
		orders[i] = places[i].order
	}
}

// noteIfLastBlock is for an order that joins the book. No later block may be able to fill it.
func (r *frame) noteIfLastBlock(p *placement) {
	if envelope.Expired(p.order.Expiry, r.height+1, r.time+r.genesis.Rules.BlockInterval) {
		p.trader.noteLastChance(p.id)
	}
}
