package ledger

import (
	"bytes"
	"encoding/binary"
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/prefetch"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/internal/core/trie"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxPruned bounds the records of one kind that a block forgets. It is twice
// what a block can add, so a backlog drains.
const maxPruned = 4 * block.MaxMatches

// A Draft is one block in the making. Call Open, then CountVotes and Fold, then Act for each
// account action, then UseWallet and SetSwitch, then Trade for each match, then Liquidate, then Seal; a voter
// will take the steps in that order. To undo the block, drop the Draft.
//
// A Draft belongs to one goroutine, except that between two steps, one for each
// shard may call Trader, CheckOrder and the Traders' methods for its own accounts.
// It checks no signature of an envelope or of a report, and copies what it keeps
// of its arguments, but for an Order.
type Draft struct {
	head
	parent *State
	rules  *genesis.Rules
	height unit.Height

	reports  *trie.Editor[*report]
	filled   recordTable
	acted    *trie.Editor[number]
	deposits *trie.Editor[number]
	wallets  *trie.Editor[binding]
	retired  *trie.Editor[number]
	waiting  *trie.Editor[*handover]
	switches *trie.Editor[number]
	advances *trie.Editor[advance]
	registry *trie.Editor[entry]

	accounts directory           // the parent's, as the block's closing has left them
	rosters  []roster            // by shard, but a Trial has only one
	edited   []*Trader           // Seal puts their accounts in the directory
	unopened func() *trialBase   // the block as it began, for Trial to copy
	due      []listedPool        // nil until endTrading
	emptied  []*Trader           // by a payment, or see listEmptied; Seal closes those that stay so
	lostKeys []unit.Address      // see TakeLostKeys
	orders   []*envelope.Excerpt // of the body, which gets them when it is sealed
	records  []filledOrder       // of those; see storeRecords
	spans    []Span              // see review
	closed   []ClosedPosition
	undo     []tradeUndo // one for each Trade since the first Mark

	requests     requests
	orderBytes   int // the sum of block.OrderBytes over the orders
	orderScratch [block.MaxOrderBytes]byte

	anyStale     bool // some market is
	marked       bool
	liquidated   bool
	openingFills int // those that closed bankrupt pools and the positions of settled markets

	handedOver handedOver // the parties to the block's fills of a plan
	nextPlace  uint64     // in the plan, of the first handover that is left to later blocks

	body       block.Body
	fills      []block.Fill
	moves      []fillMoves // of the fills
	transcript transcript
	receipts   []block.Withdrawal
	payouts    charter.Payouts
	dealings
	editedVaults []*Trader      // see sealVaults
	paidVaults   []unit.Address // see TakePaidVaults
	turnsGiven   uint64         // see enqueue

	attestations int // in the body's deposits
	attested     attestedDeposits

	groundwork
	shadow                   *shadow    // nil unless BeginShadow was called
	leader                   *Draft     // nil, or the shadow's: see followShadow
	committed                *Committed // or nil; see Expect
	closedBeforeDeleveraging int        // how many of closed

	// These change nothing but speed: see prefetch.go and ExpectTraders.
	tradersPerShard, ticketsPerShard int
	replayTickets                    []*Ticket          // of the first orders of the body that a voter is checking
	replayedOrders                   []envelope.Excerpt // that body's, which never change
	ordersShared                     int                // how many of them are this body's first; see addOrder
	hints                            []*Ticket          // see hintsForShadow and takeUpOrders

	holdsBookHash bool // see bookhash.go
	votesBits     int  // how many of the Closed bits end with the votes, if there are any; see snapshots.go
}

// groundwork follows from the parent and the block's prices. A Draft shares it with its shadow. Each function runs once.
type groundwork struct {
	parentsSurvey func() survey
	closing       *closing      // nil unless the block is one of a settlement
	survey        func() survey // of the accounts as that has left them
	rating        func() rating
	holders       *earlyHolders
}

// Result is a block's effect. Its Header lacks only Statements and Book.
type Result struct {
	State       *State
	Header      block.Header
	Index       block.Index
	Body        block.Body
	EncodedBody []byte
	Fills       []block.Fill
	FillTree    merkle.Tree
	Withdrawals []block.Withdrawal
	Payouts     charter.Payouts
	ProvenNotes []byte // see ProvesNotes

	dealings dealings
	replayed *replayed // nil unless a shadow sealed it
}

// Begin starts the block that follows s. Voters will accept it only if
// CheckCut does its time and cut.
func (s *State) Begin(height unit.Height, time unit.Time, cut block.Cut) *Draft {
	d := &Draft{
		head: s.head, height: height,
		reports: s.reports.Edit(),
		filled:  s.filled, acted: s.acted.Edit(), deposits: s.deposits.Edit(),
		wallets: s.wallets.Edit(), retired: s.retired.Edit(), waiting: s.waiting.Edit(), switches: s.switches.Edit(),
		advances: s.advances.Edit(), registry: s.registry.Edit(),
		accounts: s.directory, rosters: make([]roster, shard.Count),
	}
	d.time, d.cut, d.markets = time, slices.Clone(cut), slices.Clone(s.markets)
	d.holdsBookHash = s.HashesBook(s.charters[s.charter].Height, height)
	d.enterCharter(height, s.time)
	d.notePause(s.time)
	d.noteEpoch(s.time)
	d.parent, d.rules = s.knowing(d.genesis), &d.genesis.Rules
	d.body.Cut = d.cut
	d.noteStaleness()
	d.unopened = sync.OnceValue(func() *trialBase { return newTrialBase(d.parent.Begin(d.height, d.time, nil)) })
	d.parentsSurvey = sync.OnceValue(func() survey { return d.takeSurvey(s.directory, s.watchlist) })
	d.survey, d.rating, d.holders = sync.OnceValue(d.surveyAfterClosing), sync.OnceValue(d.rateSuspects), new(earlyHolders)
	return d
}

// scratch is a copy of a Draft that has no Trader yet, with so many rosters. It shares d's markets and tables.
func (d *Draft) scratch(rosters int) *Draft {
	s := new(*d)
	s.rosters = make([]roster, rosters)
	return s
}

// Open sets the block's prices, pays funding if it is due, closes the pools that
// this leaves bankrupt, and forgets what can no longer be replayed. Reports come by
// validator and impacts by market. Those that are unusable or say nothing are left out
// of the body.
func (d *Draft) Open(reports []block.Report, impacts []block.Impact) {
	d.samplePremiums(impacts)
	d.takeReports(reports)
	d.chooseMode()
	if !d.parent.unsettled {
		d.amendMarkets()
		d.movePrices()
	}
	d.renewInsurance()
	d.renewWithdrawalLimit()
	crewFor(d.filled.count/reviewLap).Do(func() { d.parentsSurvey() }, d.review)
	d.closeBankrupt()
	if d.parent.unsettled && !d.settlementStopsTrading() {
		d.markDrifted()
	}
	if !d.settling() {
		d.closeSettled()
		d.payOut()
	}
	d.payValidators()
	d.forgiveOpening()
	d.raiseFloors()
	d.listEmptied()
	d.forgetWallets()
	d.forgetActions()
}

// movePrices sets the indexes, pays funding if it is due, and notes what that did to a lot.
func (d *Draft) movePrices() {
	d.updateIndexes()
	d.noteStaleness()
	if d.paysFunding() {
		d.payFunding()
	}
	for i := range d.markets {
		m, before := &d.markets[i], &d.parent.markets[i]
		fundingPaid := m.mark.Funding.Sub(before.mark.Funding).Micros()
		m.move = m.mark.Value - before.mark.Value - fundingPaid
		d.trackRange(m, before)
		if m.leapsFrom(before) {
			d.pauseWithdrawals()
		}
	}
}

// forgetActions deletes the records of those that are too old to replay.
func (d *Draft) forgetActions() {
	end, pruned := numberKey(uint64(d.horizon())), 0
	for key := range d.parent.acted.Range(nil) {
		if pruned++; pruned > maxPruned || bytes.Compare(key, end) >= 0 {
			return
		}
		d.acted.Delete(key)
	}
}

// Seal is SealWith for a block that no book has matched.
func (d *Draft) Seal() *Result { return d.SealWith(noDigests) }

func noDigests() block.BookDigests { return block.BookDigests{} }

// SealWith finishes the block, after which the Draft and its Traders must not be
// used. If Liquidate has not been called, it calls that with an empty book.
// It calls digests at most once, on another goroutine, while it hashes the ledger.
func (d *Draft) SealWith(digests func() block.BookDigests) *Result {
	if d.protocol < genesis.Protocol2 {
		digests = noDigests
	}
	digests = sync.OnceValue(digests)
	d.Liquidate(func(*Liquidation) {}, nil)
	if r := d.sealShadow(digests); r != nil {
		return r
	}
	if r := d.sealAsCommitted(digests); r != nil {
		return r
	}
	d.useFilledWallets()
	d.countVolume()
	d.shareFees()
	parties := d.parties() // No other account of the block's settlement changes after this.
	d.advanceRoll(parties)
	d.sealVaults(parties)
	poor := poorAmong(parties)
	d.stripDust(poor)
	d.resetAllowances(poor)
	d.disarmEmptied(poor)
	d.disarmEmptied(d.emptied)
	d.disarmHandedOver()
	d.raiseUnrecorded()
	d.renewBudget()
	if len(d.fills) == 0 {
		d.fills = nil // whether or not some were rolled back
	} else if cap(d.fills) > 2*len(d.fills) { // Readers keep the fills of many blocks.
		d.fills = slices.Clone(d.fills)
	}
	edits, watched := d.accountEdits()
	d.body.Orders = d.bodyOrders()
	next := &State{head: d.head}
	r := &Result{State: next, Body: d.body, Fills: d.fills, Withdrawals: d.receipts, Payouts: d.payouts, dealings: d.dealings}
	r.Header.CancelOnly = d.mode.CancelOnly
	var hashing sync.WaitGroup
	var notesHash unit.Hash
	hashing.Go(func() { r.hashBody(digests) })
	hashing.Go(func() { r.hashLists(&d.transcript) })
	hashing.Go(func() {
		notesHash = r.encodeNotes(d.parent, d.noteFills(), digests)
	})
	hashing.Go(func() {
		d.storeRecords()
		next.reports, next.filled = d.reports.Freeze(), d.filled
		next.acted, next.deposits = d.acted.Freeze(), d.deposits.Freeze()
		next.switches = d.switches.Freeze()
	})
	hashing.Go(func() { next.registry = d.registry.Freeze() })
	hashing.Go(func() { next.watchlist = d.survey().with(watched) })
	next.directory = d.uneditedDirectory().withSorted(edits)
	next.wallets, next.retired = d.wallets.Freeze(), d.retired.Freeze()
	next.waiting, next.advances = d.waiting.Freeze(), d.advances.Freeze()
	hashing.Wait()
	next.notesHash = notesHash
	next.seal()
	return r.after(d.height, d.parent)
}

// Fills are the block's so far.
func (d *Draft) Fills() []block.Fill { return d.fills }

// parties lists, once each, the accounts that have had a fill. It may be called only once.
// Of the parties to a settlement it leaves out those that handedOver has ready for sealing.
func (d *Draft) parties() []*Trader {
	handedOver := d.handedOver.notable
	if d.rollOf(d.parent) != nil {
		handedOver = addressesOf(d.handedOver.accounts)
	}
	parties := make([]*Trader, 0, len(d.edited)+len(handedOver))
	addAll := func(traders []*Trader, onlyHandedOver bool) {
		for i, t := range traders {
			if prefetchStandings(traders[i:]); !t.isParty && (t.wasHandedOver || !onlyHandedOver) {
				t.isParty, parties = true, append(parties, t)
			}
		}
	}
	for i := range d.records {
		if t := d.records[i].trader; !t.isParty {
			t.isParty, parties = true, append(parties, t)
		}
	}
	for i := range d.rosters {
		addAll(d.rosters[i].forced, false)
	}
	if len(d.handedOver.accounts) > 0 {
		addAll(d.edited, true)
		addAll(d.fetch(handedOver, func(*Trader) {}), true)
	}
	return parties
}

// poorAmong lists those of some Traders that have next to nothing, or had when the block began.
func poorAmong(traders []*Trader) []*Trader {
	parts := slices.Collect(slices.Chunk(traders, accountsPerPart))
	crewFor(len(traders)/8).Each(len(parts), func(i int) {
		var poor []*Trader
		for j, t := range parts[i] {
			prefetch.Of(parts[i][min(j+2*tradersAhead, len(parts[i])-1)])
			if t.beganNearlyEmpty || t.dust() || t.equity() == wide.Zero {
				poor = grow.Append(poor, t)
			}
		}
		parts[i] = poor
	})
	return slices.Concat(parts...)
}

// accountEdits closes the accounts that are to close, and lists the block's changes by address.
// It also lists the changed accounts that belong on the watchlist.
func (d *Draft) accountEdits() ([]addressedAccount, []unit.Address) {
	for _, t := range d.emptied {
		if t.account().empty() && !t.isClosed && !t.walletsServeSubaccounts() && !t.hasMoneyElsewhere() {
			d.forgetAffiliate(t.address)
			d.setWallets(t, nil)
			d.reserveKey(t)
			t.editFields()
			t.isClosed = true
		}
	}
	ofShard, watchlist := dealToShards(d.edited, func(t **Trader) *unit.Address { return &(*t).address }), d.survey().watchlist
	var edits [shard.Count][]addressedAccount
	var watched [shard.Count][]unit.Address
	crewForEdits(len(d.edited)).Each(shard.Count, func(i int) {
		own := make([]addressedAccount, len(ofShard[i]))
		for j, t := range ofShard[i] {
			prefetchTraders(ofShard[i][j:], itself)
			if own[j].address = t.address; t.isClosed {
				continue
			}
			if own[j].Account = t.account(); watchlist.wants(own[j].Account) {
				watched[i] = grow.Append(watched[i], t.address)
			}
		}
		sortByAddress(watched[i], itsOwnAddress, compareAddresses)
		sortByAddress(own, (*addressedAccount).key, addressedAccount.compare)
		edits[i] = own
	})
	return slices.Concat(edits[:]...), slices.Concat(watched[:]...)
}

// hashBody and hashLists fill in the part of the header that does not depend on the state.
func (r *Result) hashBody(digests func() block.BookDigests) {
	// The front is encoded last, since its digests may have to wait. Room is left for it, so that the rest need not move.
	const orderBytes, matchBytes = 224, 12 // about; only to spare regrowing
	room := len(r.Body.AppendFront(nil)) + block.DigestsBytes + binary.MaxVarintLen32
	encoded := r.Body.AppendBack(make([]byte, room, 2*room+orderBytes*len(r.Body.Orders)+matchBytes*len(r.Body.Matches)))
	r.Body.Digests = digests()
	front := r.Body.AppendFront(nil)
	r.EncodedBody = slices.Replace(encoded[max(room-len(front), 0):], 0, min(room, len(front)), front...)
	r.Header.Body = unit.Sum(r.EncodedBody)
}

func (r *Result) hashLists(t *transcript) {
	r.FillTree = t.treeOf(r.Fills)
	r.Header.Fills = block.ListOf(r.FillTree)
	r.Header.Withdrawals = block.ListOf(merkle.Of(r.Withdrawals))
}

// after fills in the rest.
func (r *Result) after(height unit.Height, parent *State) *Result {
	h := &r.Header
	h.Height, h.Time, h.Parent, h.Ledger = height, r.State.time, parent.root, r.State.root
	r.Index = r.State.index
	copy(r.ProvenNotes, r.State.others[:])
	return r
}
