package match

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A run is one block being matched.
type run struct {
	genesis *genesis.Genesis
	book    *book.Book
	draft   *ledger.Draft
	height  unit.Height
	time    unit.Time
	newest  unit.ID // the highest ID that is not too far ahead
	evicted int     // resting orders that takers have removed without a fill
	met     int     // resting orders that the present walk has met
	room    limits  // what the block has left

	unsettled        bool // something has happened that settleExits may have to follow up
	settledPositions int  // how many of the ledger's closed positions it has followed up

	exitedBrackets map[subject]bool // those in which the present walk has filled an exit in full

	wokenExits []subject // those that their entries have armed, since fireTriggers last looked

	wereCapped []unit.Market // see noteIfCapped
	dueTimes   book.DueTimes // see noteDueTimes

	lapsed []block.Level // where orders have lapsed in the empty blocks before this one

	mayHoldDeadOrders bool // the book does, beyond the block's sweep: see isDead
	expiriesLeftOver  bool // the block had no room for them all

	walletsLeftOut  bool                  // more API wallets have signed for the first time than a block can note
	switchesLeftOut map[unit.Address]bool // see rationSwitches

	ration       ration // of the room for account actions, and later for triggers
	takersRation ration // of the placements' room for trades
	keptTrades   int    // room that must be left to the triggers or the slices that come later
	keptRequests int    // likewise

	crew     shard.Crew
	crewFor  func(envelopes int) shard.Crew
	excerpts *excerptReader
	*buffers
}

// A subject is one action of one account.
type subject struct {
	trader *trader
	id     unit.ID
}

// buffers are kept from block to block, to spare the garbage collector.
type buffers struct {
	desks     [shard.Count]desk
	routes    []uint8      // the shard of each envelope
	queue     []queuedTurn // in the block's order
	steps     []step
	forecasts []forecast // by demandIndex

	encodedTerms [shard.Count][]byte // see digestsOf

	scratch
}

// A desk is a run's part for the accounts of one shard. An account's cancels and the pre-trade checks
// of its orders depend on no other account, so the desks do them side by side; see byShard.
type desk struct {
	shard       int
	inbox       []posting
	traders     map[unit.Address]*trader
	roster      []*trader            // in order of first mention, which no result depends on
	overflow    map[subject]struct{} // IDs used beyond their account's message rate
	replacing   map[subject]int      // the placements whose ID is used already, by index
	lastNamed   map[naming]unit.ID   // the last of those to be listed under each client ID
	arrivals    *arrivals            // nil until arrivalsAt needs it
	closing     map[holding]bool     // the positions for which an order has passed beyond the message rate
	expired     []drop
	placements  []placement
	turns       []turn
	turnsQueued int
	passedOver  marketSets            // where the present pass has left an order of each trader
	rested      []uint32              // the approved placements that have come to rest, by index, in the order in which they did
	demands     []demand              // by demandIndex
	makers      map[book.Handle]maker // see fetchMakers
	reports     []report
	ended       []ending
	outcomes    int // in reports, and of approved orders
	reported    int // traders with an outcome

	replacedExits    []int         // the placements that are exits and replacements, by index
	filledInBrackets []bracketNote // for settleExits
	maybeOrphaned    []bracketNote // for dropOrphans
	lastChances      []lastChance  // for expireLastChances
	cuts             []cut         // for reviewAt

	massCancels []massCancel   // for countDead
	carried     []unswept      // the accounts whose sweeps earlier blocks have left in the book
	sweeping    []*trader      // the traders with a sweep
	toSweep     []unit.Address // the accounts that this block sweeps
	chosen      []*trader      // the traders that it reviews
	toReview    []*trader      // for chooseReviews
	switches    []block.Switch // for recordSwitches
	lostKeys    []*trader      // those that have lost a key in this block, and whose review must wait
	dying       []book.Handle  // for markDead
	examined    int            // orders that have been tested for being dead

	scratch
	_ shard.Padding
}

// scratch is room for one goroutine, whose contents mean nothing between uses.
type scratch struct {
	evidence   []byte
	path       []unit.Hash
	hints      []book.Hint
	prefetched uint32 // see prefetch.go
}

func newBuffers(markets int) *buffers {
	b := &buffers{forecasts: make([]forecast, 2*markets)}
	for i := range b.desks {
		b.desks[i].shard = i
		b.desks[i].traders = map[unit.Address]*trader{}
		b.desks[i].makers = map[book.Handle]maker{}
		b.desks[i].demands = make([]demand, 2*markets)
		b.desks[i].empty()
	}
	return b
}

// empty readies a desk for the next block.
func (d *desk) empty() {
	clear(d.inbox)
	clear(d.traders)
	clear(d.roster)
	clear(d.placements)
	clear(d.demands)
	clear(d.makers)
	*d = desk{
		shard: d.shard, inbox: grow.Reuse(d.inbox), traders: d.traders, roster: grow.Reuse(d.roster),
		overflow: map[subject]struct{}{}, replacing: map[subject]int{},
		lastNamed: map[naming]unit.ID{}, closing: map[holding]bool{},
		placements: grow.Reuse(d.placements), turns: grow.Reuse(d.turns),
		passedOver: d.passedOver, rested: grow.Reuse(d.rested),
		reports: grow.Reuse(d.reports), ended: grow.Reuse(d.ended),
		demands: d.demands, makers: d.makers, scratch: d.scratch,
	}
}

// byShard does work at every desk, side by side. It may change that desk and its
// traders, and use the book as book.ByShard allows and the ledger as ledger.Draft
// does. It may only read the rest of the run.
func (r *run) byShard(work func(*desk)) {
	r.book.ByShard(func(i int) { work(&r.desks[i]) })
}

// enlargeCrew makes the crew large enough to end so many orders, which a block with no envelopes may have to.
func (r *run) enlargeCrew(orders int) {
	const ordersPerEnvelope = 4 // which take about as long
	r.crew = max(r.crew, r.crewFor(orders/ordersPerEnvelope))
	r.book.Crew = r.crew
}

// isProtocol1 reports whether the block is one of the first release's, which is being replayed by its own rules.
func (r *run) isProtocol1() bool { return r.draft.Protocol() < genesis.Protocol2 }

func (r *run) desk(account unit.Address) *desk { return &r.desks[shard.Of(account)] }

func (m *Matcher) begin(state *ledger.State, in Input) *run {
	rules := &m.genesis.Rules
	m.book.Crew = m.crew(len(in.Envelopes))
	m.book.EnterProtocol(state.ProtocolAt(in.Height))
	if m.book.Horizon() == 0 { // Every block raises it, so this is the book's first.
		armSwitches(m.book, state)
	}
	m.book.Forget(max(unit.ID(max(in.Time-rules.NonceBehind, 0)), state.Floor()+1))
	return &run{
		genesis: m.genesis, book: m.book, draft: state.Begin(in.Height, in.Time, in.Cut),
		height: in.Height, time: in.Time, newest: unit.ID(max(in.Time+rules.NonceAhead, 0)), room: m.limits,
		crew: m.book.Crew, crewFor: m.crew, excerpts: newExcerptReader(m.book), buffers: m.spare,
	}
}

// A trader is an account for the length of one run.
type trader struct {
	*book.Account
	desk       *desk
	funds      *ledger.Trader // nil until asked for, or if the ledger has no such account
	number     uint32         // in the desk's roster
	outcomes   uint32
	marked     unit.ID   // its highest mark: no ID above it needs to look at the others
	throttle   unit.ID   // IDs up to it count as used
	lastExcess unit.ID   // the highest ID that earlier blocks have marked as used beyond its rate
	overflow   []unit.ID // the IDs used beyond its rate in this block
	sweep      *sweep    // nil unless some of its orders may be dead

	placing     uint32 // the weight of its placements, until the first is checked
	roomForAll  bool   // its limit of open orders would allow them all
	hasApproved bool   // one of them has been approved
	setSwitch   bool   // it has set its dead-man switch
	mayBePoorer bool   // it has had a fill of any kind, or has sent money

	takes      bool  // one of its placements is likely to trade
	tradeShare share // of the placements' room for trades
	crumbs     int   // how many its orders have treated as such: see shield.go

	// Other reasons to review its orders.
	positionsChanged bool // in their leverage or margin
	nearItsMargin    bool // see backs and noteLeaving
	keysChanged      bool // in this block
	restedReduceOnly bool

	reviewDueSince       unit.Time // or 0, unless an earlier block had no room for the review
	holdsOrdersOfLostKey bool      // or may, for that reason
}

func (r *run) trader(address unit.Address) *trader {
	d := r.desk(address)
	t := d.traders[address]
	if t == nil {
		t = &trader{Account: r.book.Account(address), desk: d, number: uint32(len(d.roster))}
		if t.marked = r.book.Marked(t.Account, book.Latest); t.marked != 0 {
			t.throttle = r.book.Marked(t.Account, book.Throttle)
			t.lastExcess = r.book.Marked(t.Account, book.LastExcess)
		}
		d.traders[address], d.roster = t, append(d.roster, t)
		r.resumeSweep(t)
	}
	return t
}

// funds returns the ledger's side of a trader, or nil if it has none.
func (r *run) funds(t *trader) *ledger.Trader {
	if t.funds == nil {
		t.funds = r.draft.Trader(t.Address())
	}
	return t.funds
}

// sender returns the trader for whom an envelope speaks, or nil if its signer
// may not. Such an envelope leaves no trace, or a stranger could use up IDs.
func (r *run) sender(e *envelope.Envelope) *trader {
	t := r.desk(e.Account).traders[e.Account]
	if t == nil {
		funds := r.draft.Trader(e.Account)
		if funds == nil {
			return nil
		}
		t = r.trader(e.Account)
		t.funds = funds
	}
	if funds := r.funds(t); funds == nil || !funds.Heeds(&e.Seal) {
		return nil
	}
	return t
}
