package match

import (
	"math"
	"sync"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/grow"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A run is one block being matched. Each of its parts has one job and keeps the state of that job, and may call
// only the parts that are listed before it. In the methods of every part, r is that part of the run.
type run struct {
	*frame
	ids        *idKeeper
	capacity   *capacity
	sweeper    *sweeper
	switches   *switchKeeper
	protector  *protector
	impact     *impactMeter
	forecaster *forecaster
	accounts   *accountActor
	exits      *exitKeeper
	cancels    *canceller
	prechecks  *prechecker
	walker     *walker
	placer     *placer
	triggers   *triggerer
	liquidator *liquidator
	reviews    *reviewer

	lapsed []block.Level // where orders have lapsed in the empty blocks before this one
}

func (m *Matcher) begin(state *ledger.State, in Input) *run {
	rules := &m.genesis.Rules
	draft := state.Begin(in.Height, in.Time, in.Cut)
	draft.Expect(in.Committed)
	draft.HashBook(m.hashBook)
	m.book.Crew = m.crew(len(in.Envelopes))
	m.book.LargestCrew = m.crew(math.MaxInt32)
	m.book.EnterProtocol(state.ProtocolAt(in.Height))
	if m.book.Horizon() == 0 { // Every block raises it, so this is the book's first.
		armSwitches(m.book, state)
	}
	m.book.Forget(max(unit.ID(max(in.Time-rules.NonceBehind, 0)), state.Floor()+1))
	m.book.Crew.Each(shard.Count, func(i int) { m.spare.desks[i].reuseExcerpts() })
	m.spare.visit++
	m.spare.fit(len(draft.Terms().Markets))
	return newRun(&frame{
		genesis: draft.Terms(), book: m.book, draft: draft,
		height: in.Height, time: in.Time, lastTime: state.Time(), newest: unit.ID(max(in.Time+rules.NonceAhead, 0)), room: m.limits,
		crew: m.book.Crew, crewFor: m.crew, buffers: m.spare,
	})
}

func newRun(f *frame) *run {
	r := &run{frame: f}
	r.ids = &idKeeper{frame: f}
	r.capacity = &capacity{frame: f}
	r.sweeper = &sweeper{frame: f}
	r.switches = &switchKeeper{frame: f, ids: r.ids, sweeper: r.sweeper}
	r.protector = &protector{frame: f, ids: r.ids, sweeper: r.sweeper}
	r.impact = &impactMeter{frame: f, sweeper: r.sweeper}
	r.forecaster = &forecaster{frame: f, lastOld: f.book.Arrivals()}
	r.accounts = &accountActor{frame: f, ids: r.ids}
	r.exits = &exitKeeper{frame: f, sweeper: r.sweeper}
	r.cancels = &canceller{frame: f, ids: r.ids, sweeper: r.sweeper, switches: r.switches, accounts: r.accounts, protector: r.protector}
	r.prechecks = &prechecker{frame: f, ids: r.ids, cancels: r.cancels}
	r.walker = &walker{frame: f, capacity: r.capacity, sweeper: r.sweeper, forecaster: r.forecaster, exits: r.exits, protector: r.protector}
	r.placer = &placer{frame: f, capacity: r.capacity, sweeper: r.sweeper, forecaster: r.forecaster, exits: r.exits, walker: r.walker, protector: r.protector}
	r.triggers = &triggerer{frame: f, capacity: r.capacity, sweeper: r.sweeper, exits: r.exits, walker: r.walker, placer: r.placer}
	r.liquidator = &liquidator{frame: f, forecaster: r.forecaster, exits: r.exits, walker: r.walker}
	r.reviews = &reviewer{frame: f, sweeper: r.sweeper, switches: r.switches, protector: r.protector}
	return r
}

// play does all that a block does, in order.
func (r *run) play(in Input) {
	r.openBlock(in)
	r.applyAccountActions(in)
	r.expireAndCancel(in)
	r.placeOrders()
	r.runConditionalOrders()
	r.liquidateAccounts()
	r.closeBlock()
}

// openBlock sets the prices, pays funding, and takes over the work that earlier blocks have left.
func (r *run) openBlock(in Input) {
	r.lapsed, _ = expiringLots(r.book, 0, r.height)
	r.resumeDeferredWork()
	r.switches.noteLapsedDeadlines(r.lastTime)
	r.draft.Open(in.Reports, r.impact.impacts())
	r.genesis = r.draft.Terms()
	r.setTariff(&r.atBandEdges, r.draft.BandEdge)
	r.draft.CountVotes(in.Votes)
	r.draft.Fold(r.closedSpans())
	r.liquidator.takeUpOpeningParties()
	r.exits.settleExits() // opening a block can close bankrupt positions
}

// applyAccountActions deals the envelopes to the desks, and carries out those that move money or change keys and settings.
func (r *run) applyAccountActions(in Input) {
	r.accounts.custodiansChanged = r.draft.Charters().ChangesCustodians(in.Oldest, r.height)
	special := r.route(in.Envelopes)
	r.ids.reachBack()
	r.accounts.actOnAccounts(special)
}

// expireAndCancel ends all orders that must not trade in this block. So a cancel below the cut beats every fill of its block.
func (r *run) expireAndCancel(in Input) {
	r.switches.rationSwitches()
	r.sweeper.listExpiries()
	r.prepare(in)
	r.draft.Charge(r.cancels.usage(in))
	r.liquidator.dropSettled()
	r.liquidator.dropStranded()
}

// placeOrders lets the block's new orders rest or trade.
func (r *run) placeOrders() {
	r.draft.BeginSurvey() // Until now the desks have kept every core busy.
	r.placer.placeReplacedExits()
	r.exits.settleExits()
	r.triggers.keepRoomFor(book.Falling, book.Rising, book.Scheduled)
	r.placer.place()
}

// runConditionalOrders fires the stops, take-profits and slices of TWAPs that are due.
func (r *run) runConditionalOrders() {
	if !r.draft.CancelOnly() {
		r.triggers.fireTriggers()
		r.triggers.takeSlices()
	}
	r.book.SetDueTimes(r.triggers.dueTimes)
}

// liquidateAccounts closes the positions that are below their margin.
func (r *run) liquidateAccounts() {
	r.liquidator.liquidate()
	r.exits.settleExits()
}

// closeBlock takes out of the book, or out of its depth, what could no longer fill.
func (r *run) closeBlock() {
	r.reviews.tidyAccounts()
	r.exits.settleExits() // an entry that was trimmed may have filled in part
	r.byShard(func(d *desk) {
		r.exits.dropOrphans(d)
		r.ids.closeThrottles(d)
		r.ids.moveHorizons(d)
		r.sweeper.deferSweeps(d)
		r.switches.listLapsedOrders(d)
	})
	r.liquidator.listSettled()
	r.sweeper.markDead()
	r.exits.hideSecondExits()
}

// finish sums up the block. Its parts write nothing that another reads, except for the digests.
func (r *run) finish() *Result {
	r.book.LinkPostponed()
	r.forecaster.forget()
	clear(r.dealt)
	var result Result
	for i := range r.desks {
		result.Unheeded = r.desks[i].appendUnheeded(result.Unheeded)
	}
	// Whichever needs the digests first works them out, so a crew of one does not wait for ever.
	digests := sync.OnceValue(func() block.BookDigests { return r.sumUp(&result) })
	r.crew.Do(func() { result.Result = r.draft.SealWith(digests) }, func() { digests() })
	if r.isProtocol1() {
		result.EncodedTerms = nil
	}
	result.Header.Statements, result.Header.Book = block.ListOf(result.StatementTree), r.book.Summary()
	return &result
}

// prepare is the part of expireAndCancel that the desks do side by side. It ends with the pre-trade checks.
func (r *run) prepare(in Input) {
	r.enlargeCrew(r.book.CountDue(r.time, ordersForAFullCrew))
	r.byShard(func(d *desk) {
		r.sweeper.expireAt(d)
		r.fillInbox(d)
		r.switches.fireBeforeCancels(d)
		r.prechecks.readInbox(d)
		r.switches.listSwitches(d)
		r.switches.fireDeadlines(d)
		r.sweeper.countDead(d)
	})
	r.switches.noteLapsedDeadlines(r.time)
	r.switches.recordSwitches()
	r.cancels.recordFarTargets()
	if in.Shadowed {
		r.draft.BeginShadow(in.Known)
	}
	r.sweeper.chooseSweeps()
	r.byShard(r.prepareAt)
}

// prepareAt does the last of that for one desk's accounts.
func (r *run) prepareAt(d *desk) {
	r.sweeper.sweepChosen(d)
	r.prechecks.precheckTheRest(d)
	r.cancels.cutShrunk(d)
	d.sorter.sort(d.postOnly)
	d.sorter.sort(d.queue)
}

// resumeDeferredWork lists the sweeps that earlier blocks had no room for, and takes over the reviews.
func (r *run) resumeDeferredWork() {
	r.book.CarrySweeps(func(work book.Deferred) {
		if work.Scope == book.Unswept {
			d := r.desk(work.Account)
			d.carried = append(d.carried, unswept{work.Account, int(work.Number - 1)})
		} else {
			r.sweeper.mayHoldDeadOrders = true
		}
	})
	deferred := r.book.TakeDeferred()
	if len(deferred) == 0 {
		return
	}
	var ofDesk [shard.Count][]book.Deferred
	for _, work := range deferred {
		if market, isCapped := work.Scope.CappedMarket(); isCapped {
			r.impact.wereCapped = append(r.impact.wereCapped, market)
		} else {
			ofDesk[shard.Of(work.Account)] = grow.Append(ofDesk[shard.Of(work.Account)], work)
		}
	}
	r.enlargeCrew(len(deferred))
	r.byShard(func(d *desk) {
		d.deferredWork = len(ofDesk[d.shard])
		for _, work := range ofDesk[d.shard] {
			t := r.trader(work.Account)
			switch work.Scope {
			case book.Review:
				t.reviewDueSince = work.Number.Time()
				t.mayBePoorer = true
			case book.LostKey:
				t.holdsOrdersOfLostKey = true
			}
		}
	})
}
