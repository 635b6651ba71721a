package match

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The model is the rules written the slow and obvious way. Its book is one list
// in order of arrival, which it searches from end to end. It has no index and
// no undo. It shares the ledger with the Matcher, and nothing else.
type model struct {
	genesis *genesis.Genesis
	limits  limits
	orders  []*modelOrder
	people  map[unit.Address]*person

	reopened unit.Time // the time of the last ordinary block that followed a cancel-only one, or a gap of over 1.5 s

	priced [randomMarkets]bool // by the validators, in some block

	measured [randomMarkets][2]unit.Ticks // the last block's impact prices, by side

	// For one block.
	Input
	draft       *ledger.Draft
	horizon     unit.ID
	room        limits
	outcomes    map[unit.Address][]block.Outcome
	queue       []*modelOrder // waiting for the cancels to finish
	approved    []*modelOrder // those of the queue that count as open before their turn
	sweeps      []wideCancel
	evicted     int // in this phase
	poorer      map[unit.Address]bool
	hasApproved map[unit.Address]bool
	adjusted    []unit.Address // have set leverage or moved margin, or are near their margin
	lastChances []*modelOrder  // for which this block is the last

	replacements []*modelOrder // all that have joined the queue
	incoming     []*modelOrder // all of the block's actions
	overtakers   []*modelOrder // replacements that wait for an earlier link in the block
	quoteFills   []quoteFill   // of the present taker
	isTrial      bool
	beyondRate   []*modelOrder // that have passed all the same

	completed []*modelOrder  // orders in brackets whose fill settleExits has yet to follow
	woken     []*modelOrder  // exits that their entries have armed, since the last pass of triggers began
	seen      map[string]int // what happened that no outcome shows

	takersReserves           map[unit.Address]int
	reserves                 map[claimant]int
	keptTrades, keptRequests int

	crumbs         map[unit.Address]int // that each account's takers have set aside
	crumbsDropped  int
	whenTakerBegan []*modelOrder // the open orders
}

type modelOrder struct {
	envelope.Order
	x        signed
	seasoned bool // it was on its ladder when the last block's takers began
	heard    bool // it has had its first outcome
	filled   unit.Lots
	armed    bool
	claimed  bool
	options  envelope.Options

	mostLeft unit.Lots // or 0: what was left of the order that it moves

	editsUnseen bool

	dueSince unit.Time   // or 0, if the last block did not list its trigger as due
	listedAt unit.Height // the last block that did

	slicesGone int64 // of a TWAP: how many had come due when it last took one

	bracket     unit.ID
	waiting     bool      // for its entry
	exits       []unit.ID // that were signed with this entry
	hasPosition bool      // a reduce-only order had something to reduce when it was last looked at
}

// signed is an action, and the envelope that it came in.
type signed struct {
	envelope.Excerpt
	source unit.Fingerprint
}

type revocation struct {
	id     unit.ID
	source unit.Fingerprint
}

type person struct {
	revoked    []revocation
	noops      []signed
	settings   []signed // the account actions that stand
	used       []unit.ID
	excess     []unit.ID // used in this block beyond the rate
	reused     []unit.ID // by a cancel of another client ID
	throttle   unit.ID
	pastExcess []unit.ID    // the highest that earlier blocks had beyond the rate
	unmarked   []wideCancel // this block's cancels by client ID whose names will be forgotten
	anyName    unit.ID      // the highest of those in earlier blocks
	cancels    []wideCancel
	late       []wideCancel // of replacements that came too late, and ahead of their orders
	split      []*signed    // those of them whose cancels alone were heeded
	renewal    unit.ID
	renewed    bool // in this block
	deadline   unit.Time
	shrunk     map[unit.ID]unit.Lots // the most that each order may fill
	quoter
	wallets
}

type wideCancel struct {
	account unit.Address
	id      unit.ID
	action  envelope.Action
	reason  refusal.Code
}

func (w wideCancel) reaches(o *modelOrder) bool {
	return o.x.Account == w.account && o.x.ID() < w.id && (w.action.Kind == envelope.CancelAll ||
		w.action.Kind == envelope.CancelMarket && w.action.Order.Market == o.Market ||
		w.action.Kind == envelope.CancelByClientID && w.action.Order.ClientID == o.ClientID)
}

// hasCancelled reports whether a wide cancel has overtaken o.
func (p *person) hasCancelled(o *modelOrder) bool {
	return p.mayHaveNamed(o) || slices.ContainsFunc(slices.Concat(p.cancels, p.unmarked), func(w wideCancel) bool { return w.reaches(o) })
}

func (p *person) mayHaveNamed(o *modelOrder) bool {
	return o.ClientID != (unit.ClientID{}) && o.x.ID() < p.anyName
}

// byPrecedence puts first the cancel that gives its reason to an order that several
// reach: the latest cancel of everything, and the trader's own in a tie.
func byPrecedence(x, y wideCancel) int {
	rank := func(w wideCancel) int {
		return slices.Index([]envelope.Kind{envelope.CancelMarket, envelope.CancelAll}, w.action.Kind)
	}
	return cmp.Or(cmp.Compare(rank(y), rank(x)), cmp.Compare(y.id, x.id), cmp.Compare(x.reason, y.reason))
}

func (m *model) person(a unit.Address) *person {
	if m.people[a] == nil {
		m.people[a] = new(person)
	}
	return m.people[a]
}

func (m *model) run(state *ledger.State, in Input, digests block.BookDigests) (*ledger.Result, []block.Statement) {
	m.Input, m.draft, m.room = in, state.Begin(in.Height, in.Time, in.Cut), m.limits
	m.horizon = max(unit.ID(in.Time-m.genesis.Rules.NonceBehind), state.Floor()+1)
	m.outcomes, m.poorer, m.queue, m.sweeps = map[unit.Address][]block.Outcome{}, map[unit.Address]bool{}, nil, nil
	m.crumbs = map[unit.Address]int{}
	m.replacements, m.beyondRate = nil, nil
	var actions []*modelOrder
	for _, e := range in.Envelopes {
		for _, o := range ordersIn(e, e.Lapsed(in.Time)) {
			if o.x.Index > 0 {
				o.options = e.Actions[o.x.Index-1].Options
			}
			actions = append(actions, o)
		}
	}
	m.incoming = actions

	m.draft.Open(in.Reports, m.impacts())
	for market := range unit.Market(randomMarkets) {
		m.priced[market] = m.priced[market] || !m.draft.Stale(market)
	}
	m.draft.Fold(m.closedSpans())
	m.settleExits()
	m.reachBack(actions)
	m.extendImmediate(actions)
	m.actOnAccounts(actions)
	heeded := slices.DeleteFunc(slices.Clone(actions), func(o *modelOrder) bool { return !m.authorised(&o.x) && !m.hasLostKey(&o.x) })
	for _, o := range actions {
		if m.draft.IsFirstUse(&o.x.Seal) {
			m.draft.UseWallet(o.x.Signer)
		}
	}
	m.expire()
	for i := range actions {
		m.cancelInTurn(actions[i])
	}
	for _, o := range actions {
		if state.ProtocolAt(in.Height) >= genesis.Protocol3 && !m.authorised(&o.x) && m.hasLostKey(&o.x) {
			m.cancelByLostKey(o)
		}
	}
	for _, a := range slices.SortedFunc(maps.Keys(m.people), compareAddresses) {
		if p := m.people[a]; p.renewed {
			m.draft.SetSwitch(block.Switch{Account: a, Deadline: p.deadline})
			p.renewed = false
		}
	}
	m.sweep()
	m.precheck()
	m.cutShrunk()
	m.dropStranded()
	for _, o := range m.queue {
		if isReplacedExit(o) {
			m.place(o)
		}
	}
	m.settleExits()
	m.keptTrades, m.keptRequests = 0, 0
	if len(m.dueTriggers()) > 0 || len(m.dueSlices()) > 0 {
		m.keptTrades, m.keptRequests = m.tradeRoom()/4, m.draft.RequestRoom()/4
	}
	m.queue = slices.DeleteFunc(m.queue, isReplacedExit)
	cannotTrade := func(o *modelOrder) bool { return o.TimeInForce == envelope.PostOnly || o.Trigger != envelope.NoTrigger }
	m.placeFirst(cannotTrade)
	m.placeFirst(func(o *modelOrder) bool {
		return cannotTrade(o) || o.TimeInForce == envelope.Limit && len(m.crossing(o.Market, o.Side, o.Price)) == 0
	})
	for _, o := range m.orders {
		o.seasoned = true
	}
	m.reserveForTakers(m.queue)
	for _, o := range m.queue {
		m.place(o)
		m.settleExits()
	}
	followsGap := m.genesis.Rules.HaltGap > 0 && state.Time() != unit.TimeOf(m.genesis.Time) && in.Time-state.Time() > 1500*unit.Millisecond
	if (state.CancelOnly() || followsGap) && !m.draft.CancelOnly() {
		m.reopened = in.Time
	}
	if !m.draft.CancelOnly() {
		m.keptTrades, m.keptRequests = 0, 0
		if len(m.dueSlices()) > 0 {
			m.keptTrades, m.keptRequests = m.tradeRoom()/4, m.draft.RequestRoom()/4
		}
		m.trigger()
		m.keptTrades, m.keptRequests = 0, 0
		m.takeSlices()
	}
	for _, o := range m.orders {
		if o.listedAt != m.Height {
			o.dueSince = 0
		}
	}
	m.evicted = 0
	m.draft.Liquidate(m.liquidate, nil) // It has no vaults, and so no tentative offers.
	m.settleExits()
	m.closeBlock()
	m.settleExits()
	m.dropOrphans()
	m.moveHorizons(heeded)

	var statements []block.Statement
	var first uint32
	for _, a := range slices.SortedFunc(maps.Keys(m.outcomes), compareAddresses) {
		statements = append(statements, block.Statement{Account: a, First: first, Outcomes: m.outcomes[a]})
		first += uint32(len(m.outcomes[a]))
	}
	return m.draft.SealWith(func() block.BookDigests { return digests }), statements
}

func compareAddresses(x, y unit.Address) int { return bytes.Compare(x[:], y[:]) }

func (m *model) tell(a unit.Address, o block.Outcome) { m.outcomes[a] = append(m.outcomes[a], o) }

func (m *model) answer(x *signed, code refusal.Code) {
	status := block.Done
	if code != refusal.None {
		status = block.Refused
	}
	m.tell(x.Account, block.Outcome{ID: x.ID(), Envelope: x.source, Status: status, Reason: code})
}

func (m *model) settle(o *modelOrder, status block.Status, reason refusal.Code) {
	outcome := block.Outcome{ID: o.x.ID(), Filled: o.filled, ClientID: o.ClientID, Status: status, Reason: reason}
	if !o.heard {
		outcome.Envelope = o.x.source
	}
	o.heard, o.seasoned = true, false
	m.tell(o.x.Account, outcome)
	wasOpen := slices.Contains(m.orders, o)
	m.remove(o)
	if wasOpen && status.Ends() {
		m.noteLeaving(o)
	}
	m.noteEnd(o, status)
	if !status.Ends() {
		o.waiting = status == block.Waiting
		o.armed = status != block.Resting
		m.orders = append(m.orders, o)
	}
}

func (m *model) remove(o *modelOrder) {
	if i := slices.Index(m.orders, o); i >= 0 {
		m.orders = slices.Delete(m.orders, i, i+1)
	}
}

// where lists the orders that pass a test, in order of arrival.
func (m *model) where(test func(*modelOrder) bool) (found []*modelOrder) {
	for _, o := range m.orders {
		if test(o) {
			found = append(found, o)
		}
	}
	return found
}

func (m *model) ordersOf(a unit.Address) []*modelOrder {
	found := m.where(func(o *modelOrder) bool { return o.x.Account == a })
	slices.SortFunc(found, func(x, y *modelOrder) int { return cmp.Compare(x.x.ID(), y.x.ID()) })
	return found
}

// side lists one side of a market in price-time priority.
func (m *model) side(market unit.Market, side unit.Side) []*modelOrder {
	found := m.where(func(o *modelOrder) bool { return o.Market == market && o.Side == side && !o.armed })
	slices.SortStableFunc(found, func(x, y *modelOrder) int { return int(side.Signed(unit.Lots(y.Price - x.Price))) })
	return found
}

func (m *model) closedSpans() (closed block.Bits) {
	for i, s := range m.draft.Spans() {
		isInSpan := func(o *modelOrder) bool { return o.x.Account == s.Account && s.First <= o.x.ID() && o.x.ID() <= s.Last }
		if s.Last < m.horizonOf(s.Account) && !slices.ContainsFunc(m.orders, isInSpan) {
			closed.Set(i)
		}
	}
	return closed
}

func (m *model) authorised(x *signed) bool {
	t := m.draft.Trader(x.Account)
	return t != nil && t.Heeds(&x.Seal)
}

func (m *model) claim(x *signed) claim {
	endsOrders := x.Action.Kind.IsCancel() && !x.Action.Kind.SetsSafeguard()
	switch {
	case x.ID().Time() > m.Time+m.genesis.Rules.NonceAhead:
		return early
	case x.ID() < m.horizon && !endsOrders && (!m.mayBeLate(x) || m.isLeftBehind(x)):
		return stale
	}
	c := m.claimTarget(x.Account, x.ID())
	if x.ID() < m.horizon {
		m.seen[[]string{granted: "late and new", throttled: "late and throttled", repeated: "late and repeated", stale: "late and stale"}[c]]++
	}
	return c
}

func (m *model) idsInWindow(a unit.Address) int {
	rate := ledger.MinMessageRate
	if t := m.draft.Trader(a); t != nil {
		rate = t.MessageRate()
	}
	return rate * int(m.genesis.Rules.NonceBehind/unit.Second)
}

func (m *model) claimTarget(a unit.Address, id unit.ID) claim {
	p := m.person(a)
	switch {
	case id < m.horizonOf(a) || id <= p.throttle:
		return stale
	case slices.Contains(p.used, id) || slices.Contains(p.excess, id) || slices.Contains(p.pastExcess, id):
		return repeated
	case len(p.excess) > 0 || m.isAtRate(a):
		p.excess = append(p.excess, id)
		return throttled
	}
	p.used = append(p.used, id)
	return granted
}

func (m *model) act(x *signed) {
	kind := x.Action.Kind
	if !m.authorised(x) {
		switch {
		case kind != envelope.Deposit || x.Signer != x.Account:
			return
		case m.room.actions > 0 && m.draft.Creditable(x.Action.Account):
		case m.room.strangers == 0:
			return
		default:
			m.room.strangers--
		}
	}
	switch c := m.claim(x); {
	case x.IsRevocation():
		m.revoke(x, c)
	case c == throttled, c == granted && slices.ContainsFunc(m.person(x.Account).pastExcess, func(id unit.ID) bool { return id > x.ID() }):
		m.answer(x, refusal.RateLimited)
	case c == granted && m.voided(x):
		m.answer(x, refusal.Replayed)
	case c == granted:
		code := m.perform(x)
		m.answer(x, code)
		if code == refusal.None && kind >= envelope.Withdraw && kind <= envelope.OpenSubaccount {
			m.poorer[x.Account] = true
		}
		if code == refusal.None && kind >= envelope.SetLeverage {
			m.adjusted = append(m.adjusted, x.Account)
		}
	}
}

func (m *model) revoke(x *signed, c claim) {
	p, this := m.person(x.Account), revocation{x.ID(), x.source}
	hasKey := m.draft.Trader(x.Account).Revokes(&x.Excerpt)
	switch {
	case slices.Contains(p.revoked, this):
	case c == granted:
		p.revoked = append(p.revoked, this)
		m.answer(x, m.perform(x))
	case hasKey:
		code := m.perform(x)
		if code == refusal.None {
			p.revoked = append(p.revoked, this)
			m.answer(x, code)
		}
	}
}

func (m *model) expire() {
	due := m.where(func(o *modelOrder) bool { return m.expired(o) })
	slices.SortStableFunc(due, func(x, y *modelOrder) int { return cmp.Compare(x.Expiry, y.Expiry) })
	for _, o := range due[:min(len(due), m.room.expiries)] {
		m.settle(o, block.Expired, refusal.None)
	}
	m.lastChances = m.where(m.isLastBlock)
	slices.SortStableFunc(m.lastChances, func(x, y *modelOrder) int { return cmp.Compare(x.Expiry, y.Expiry) })
	m.lastChances = m.lastChances[:min(len(m.lastChances), max(m.room.expiries-len(due), 0))]
}

func (m *model) isLastBlock(o *modelOrder) bool {
	if o.Expiry >= 1<<50 {
		return o.Expiry < unit.Height(m.Time+m.genesis.Rules.BlockInterval)
	}
	return o.Expiry <= m.Height
}

func (m *model) noteFarTarget(a *envelope.Action) {
	if max(a.Target, a.Order.Replaces).Time() > m.Time+m.genesis.Rules.NonceAhead {
		m.draft.NoteFarTarget()
	}
}

// cancelByLostKey lets a key end orders, and do nothing else, in the block that ends it.
func (m *model) cancelByLostKey(o *modelOrder) {
	x, a, rules := &o.x, &o.x.Action, &m.genesis.Rules
	m.noteFarTarget(a)
	replaces := a.Kind == envelope.Place && (o.Replaces != 0 || x.Request != nil && x.Request.Type.Modifies())
	isEarly := x.ID().Time() > m.Time+rules.NonceAhead || o.Replaces.Time() > m.Time+3*rules.NonceAhead
	switch {
	case x.Lapsed(m.Time), a.Kind.SetsSafeguard(), a.Kind == envelope.Noop:
	case a.Kind.IsCancel():
		m.cancelHeeded(o)
	case !replaces, o.isEdit(), isEarly, o.ReduceOnly, o.Trigger != envelope.NoTrigger, m.voided(x), m.replacesGuard(x):
	case m.isAwaitedBySplit(x.Account, o.Replaces):
	case m.mayOvertake(x, granted):
		m.person(x.Account).split = append(m.person(x.Account).split, x)
		m.awaitOldOrder(x)
	case !m.cancelUnknown(x, o.Replaces):
		m.cancelOrder(x.Account, o.Replaces, refusal.Replaced)
	}
}

func (m *model) isAwaitedBySplit(a unit.Address, id unit.ID) bool {
	awaits := func(x *signed) bool { return x.Action.Order.Replaces == id && x.ID() >= m.horizonOf(a) }
	return id != 0 && slices.ContainsFunc(m.person(a).split, awaits)
}

func (m *model) hasLostKey(x *signed) bool {
	return m.draft.Heeded(&x.Seal) || m.draft.HeedsForClosed(&x.Seal)
}

func (m *model) cancel(o *modelOrder) {
	if m.authorised(&o.x) {
		m.noteFarTarget(&o.x.Action)
		m.cancelHeeded(o)
	}
}

func (m *model) cancelHeeded(o *modelOrder) {
	x := &o.x
	a := &x.Action
	if a.Kind.IsAccount() || m.lapse(x, o) {
		return
	}
	if o.isEdit() {
		m.queueEdit(o)
		return
	}
	if a.Kind == envelope.Place && o.Replaces == 0 && (x.Request == nil || !x.Request.Type.Modifies()) {
		m.queue = append(m.queue, o)
		return
	}
	if max(a.Target, a.Order.Replaces).Time() > m.Time+3*m.genesis.Rules.NonceAhead {
		return
	}
	c := m.claim(x)
	switch {
	case c == early:
	case a.Kind == envelope.Place && m.isTooLate(o, c) && m.replacesGuard(x):
		m.endAsTooLate(o, c)
	case a.Kind == envelope.Place && m.isTooLate(o, c) && m.mayOvertake(x, c):
		m.awaitOldOrder(x)
		m.endAsTooLate(o, c)
	case a.Kind == envelope.Place && m.endsGuardBeyondRate(o, c):
		if c.fresh() {
			m.settle(o, block.Dropped, refusal.RateLimited)
		}
	case a.Kind == envelope.Place && m.namesUnseenOrder(o):
		m.dropAsUnseen(o, c)
	case a.Kind == envelope.Place:
		m.inherit(o)
		left, isKnown := m.leftOf(x.Account, o.Replaces)
		code := m.cancelReplaced(x, c)
		if o.options.Has(envelope.OnlyWhatIsLeft) {
			if o.mostLeft = left; !isKnown {
				code = refusal.OrderClosed
			} else if left < o.Size && m.hasGoodSize(o) {
				o.Size = left
				m.seen["held to what is left"]++
			}
		}
		if code == refusal.None && c == throttled {
			code = refusal.RateLimited
		}
		if o.claimed = true; c.fresh() && code == refusal.None {
			m.queue = append(m.queue, o)
			m.replacements = append(m.replacements, o)
		} else if c.fresh() {
			m.settle(o, block.Dropped, code)
		}
	case a.Kind == envelope.Cancel && m.cancelUnknown(x, a.Target):
	case a.Kind == envelope.Cancel:
		if code := m.cancelOrder(x.Account, a.Target, refusal.None); code != refusal.None && c.fresh() {
			m.answer(x, code)
		}
	case a.Kind == envelope.Quote:
		if code := m.quote(x); c.fresh() {
			m.answer(x, code)
		}
	case a.Kind == envelope.CancelQuotesAfter || a.Kind == envelope.Protect:
		if c.fresh() {
			m.answer(x, m.setForQuotes(x))
		}
	case a.Kind == envelope.Shrink:
		if code := m.shrink(x, c); c.fresh() {
			m.answer(x, code)
		}
	case a.Kind == envelope.WithOptions:
		if c.fresh() {
			m.answer(x, refusal.None)
		}
	case a.Kind == envelope.Noop:
		if c.fresh() {
			m.answer(x, m.noop(x, c))
		}
	case a.Kind == envelope.CancelAfter:
		if c.fresh() {
			m.answer(x, m.renew(x))
		}
	default:
		if code := m.cancelWide(wideCancel{x.Account, x.ID(), *a, refusal.None}, c); c.fresh() {
			m.answer(x, code)
		}
	}
}

// mayOvertake reports whether a replacement's cancel could reach an order that has yet to be placed.
func (m *model) mayOvertake(x *signed, c claim) bool {
	target := x.Action.Order.Replaces
	switch {
	case m.voided(x):
		return false
	case target == 0:
		return c != stale
	case target < m.horizonOf(x.Account):
		return false
	}
	isListed := func(o *modelOrder) bool { return o.claimed && o.x.ID() == target && o.x.Account == x.Account }
	return slices.ContainsFunc(m.queue, isListed) || !slices.Contains(m.person(x.Account).used, target)
}

func (m *model) awaitOldOrder(x *signed) {
	target := x.Action.Order.Replaces
	w := wideCancel{x.Account, target + 1, envelope.Action{Kind: envelope.Cancel, Target: target}, refusal.Replaced}
	if target == 0 {
		named := envelope.Order{ClientID: x.Request.Items[x.Index].TargetName}
		w = wideCancel{x.Account, x.ID(), envelope.Action{Kind: envelope.CancelByClientID, Order: named}, refusal.Replaced}
		m.cancelWide(w, stale)
	}
	p := m.person(x.Account)
	p.late = append(p.late, w)
}

func (m *model) meetsLateCancel(o *modelOrder) bool {
	isGuard := o.Trigger != envelope.NoTrigger || o.ReduceOnly || o.bracket != 0
	reaches := func(w wideCancel) bool { return w.action.Target == o.x.ID() || w.reaches(o) }
	return !isGuard && slices.ContainsFunc(m.person(o.x.Account).late, reaches)
}

func (m *model) cancelOrder(a unit.Address, id unit.ID, reason refusal.Code) refusal.Code {
	is := func(o *modelOrder) bool { return o.claimed && o.x.Nonce+unit.ID(o.x.Index) == id && o.x.Account == a }
	if i := slices.IndexFunc(m.orders, is); i >= 0 {
		m.settle(m.orders[i], block.Cancelled, reason)
		return refusal.None
	}
	if i := slices.IndexFunc(m.queue, is); i >= 0 {
		m.settle(m.queue[i], block.Cancelled, reason)
		m.queue = slices.Delete(m.queue, i, i+1)
		return refusal.None
	}
	switch m.claimTarget(a, id) {
	case granted, throttled:
		if m.isAwaitedBySplit(a, id) && m.incomingOrder(a, id).standsAlone() {
			m.tell(a, block.Outcome{ID: id, Status: block.Cancelled, Reason: refusal.Replaced})
			return refusal.OrderClosed
		}
		m.tell(a, block.Outcome{ID: id, Status: block.Cancelled, Reason: reason})
		return refusal.None
	}
	return refusal.OrderClosed
}

func (m *model) cancelWide(w wideCancel, c claim) refusal.Code {
	switch {
	case w.action.Kind == envelope.CancelMarket && int(w.action.Order.Market) >= len(m.genesis.Markets):
		return refusal.UnknownMarket
	case w.action.Kind != envelope.CancelByClientID:
		m.sweeps = append(m.sweeps, w)
	default:
		for _, o := range m.ordersOf(w.account) {
			if w.reaches(o) {
				m.settle(o, block.Cancelled, w.reason)
			}
		}
		p := m.person(w.account)
		covers := func(other wideCancel) bool { return other.action == w.action && other.id >= w.id }
		switch {
		case c == stale, c == repeated && slices.ContainsFunc(p.cancels, covers):
			return refusal.None
		case c == repeated && slices.Contains(p.used, w.id) && !slices.Contains(p.reused, w.id):
			p.reused = append(p.reused, w.id)
		case c != granted:
			p.unmarked = append(p.unmarked, w)
			return refusal.None
		}
	}
	p := m.person(w.account)
	p.cancels = append(p.cancels, w)
	return refusal.None
}

func (m *model) renew(x *signed) refusal.Code {
	p, rules := m.person(x.Account), &m.genesis.Rules
	switch deadline := x.Action.Deadline; {
	case deadline < 0:
		return refusal.BadRequest
	case deadline > m.Time+unit.Time(rules.MaxLifetime)*rules.BlockInterval:
		return refusal.ExpiryTooFar
	case x.ID() < p.renewal:
		return refusal.Replaced
	}
	p.renewal, p.deadline = x.ID(), x.Action.Deadline
	if x.Request != nil && x.Request.Time == x.Request.Nonce && !m.genesis.IsProtocol1(m.Height) {
		p.deadline = 0
	}
	p.renewed = true
	return refusal.None
}

func (m *model) sweep() {
	for a, p := range m.people {
		m.fireQuoteSwitch(a)
		if p.deadline != 0 && p.deadline <= m.Time {
			m.cancelWide(wideCancel{a, unit.ID(p.deadline), envelope.Action{Kind: envelope.CancelAll}, refusal.DeadMan}, granted)
			m.noteActive(a, unit.ID(p.deadline))
			p.deadline = 0
		}
	}
	slices.SortStableFunc(m.sweeps, byPrecedence)
	for _, swept := range m.sweeps {
		for _, o := range m.ordersOf(swept.account) {
			if i := slices.IndexFunc(m.sweeps, func(w wideCancel) bool { return w.reaches(o) }); i >= 0 {
				m.settle(o, block.Cancelled, m.sweeps[i].reason)
			} else if reason := m.quoteEnd(o); reason != refusal.None {
				m.settle(o, block.Cancelled, reason)
			}
		}
	}
}

func (m *model) stranded(market unit.Market, side unit.Side) bool {
	return slices.ContainsFunc(m.orders, func(o *modelOrder) bool {
		return o.Market == market && o.Side == side && !o.armed && m.draft.BeyondBand(market, side, o.Price)
	})
}

func (m *model) dropStranded() {
	turns := make([]int, 2*len(m.genesis.Markets))
	for i := range turns {
		turns[i] = i
	}
	orders := func(turn int) int { return len(m.side(unit.Market(turn/2), unit.Side(turn%2))) }
	slices.SortStableFunc(turns, func(x, y int) int { return orders(x) - orders(y) })
	for _, turn := range turns {
		market, side := unit.Market(turn/2), unit.Side(turn%2)
		for ; (m.room.stranded > 0 || m.draft.Protocol() >= genesis.Protocol4) && m.stranded(market, side); m.room.stranded-- {
			m.settle(m.side(market, side)[0], block.Dropped, refusal.OutsideBand)
		}
	}
}

// precheck has the placements use their IDs, and approves those that can be.
func (m *model) precheck() {
	roomForAll := map[unit.Address]bool{}
	for _, o := range m.queue {
		a := o.x.Account
		roomForAll[a] = countOf(a, m.orders)+weightOf(a, m.queue) <= m.draft.Trader(a).MaxOpenOrders()
	}
	m.hasApproved = map[unit.Address]bool{}
	var passed []*modelOrder
	for _, o := range m.queue {
		goesOn := m.useID(o)
		if !goesOn {
			continue
		}
		if held := m.heldSize(o); held < o.Size && (o.cannotShrink() || m.isTooSmall(o, held)) {
			m.seen["cancelled by a shrink on its way"]++
			m.settle(o, block.Cancelled, refusal.None)
			continue
		} else if held < o.Size && m.hasGoodSize(o) {
			o.Size = held
			m.seen["shrunk on its way"]++
		}
		passed = append(passed, o)
		if roomForAll[o.x.Account] && m.mayApprove(o) {
			m.approved = append(m.approved, o)
			m.hasApproved[o.x.Account] = true
			if m.isLastBlock(o) {
				m.lastChances = append(m.lastChances, o)
			}
		}
	}
	m.queue = passed
}

// countOf is how much an account's orders count against its limit.
func countOf(a unit.Address, orders []*modelOrder) (count int) {
	byEnvelope := map[unit.Fingerprint][]*modelOrder{}
	for _, o := range orders {
		if o.x.Account == a {
			byEnvelope[o.x.source] = append(byEnvelope[o.x.source], o)
		}
	}
	for _, siblings := range byEnvelope {
		count += max(len(siblings), weightOf(a, siblings[:1]))
	}
	return count
}

// weightOf is how much they would count if each were the last of its request.
func weightOf(a unit.Address, orders []*modelOrder) (count int) {
	for _, o := range orders {
		if o.x.Account != a {
			continue
		}
		count++
		for covered := 512; o.x.Request != nil && covered < len(o.x.Request.Encoding()); covered += 256 {
			count++
		}
	}
	return count
}

func (m *model) useID(o *modelOrder) (goesOn bool) {
	c := granted
	if !o.claimed {
		c = m.claim(&o.x)
	}
	reaching := slices.DeleteFunc(slices.Clone(m.person(o.x.Account).cancels), func(w wideCancel) bool { return !w.reaches(o) })
	switch {
	case !c.fresh():
	case m.voided(&o.x):
		m.settle(o, block.Dropped, refusal.Replayed)
	case len(reaching) > 0 && slices.MinFunc(reaching, byPrecedence).reason == refusal.DeadMan:
		m.settle(o, block.Cancelled, refusal.DeadMan)
	case m.person(o.x.Account).hasCancelled(o):
		m.settle(o, block.Cancelled, refusal.None)
	case m.quoteEnd(o) != refusal.None:
		m.seen["quote overtaken"]++
		m.settle(o, block.Cancelled, m.quoteEnd(o))
	case c == throttled && !m.passesBeyondRate(o):
		m.settle(o, block.Dropped, refusal.RateLimited)
	case m.meetsLateCancel(o):
		m.settle(o, block.Cancelled, refusal.Replaced)
	default:
		return true
	}
	return false
}

func (m *model) passesBeyondRate(o *modelOrder) bool {
	isMarketOrder := !o.TimeInForce.Rests() && o.Trigger == envelope.NoTrigger && o.bracket == 0
	isSecond := slices.ContainsFunc(m.beyondRate, func(first *modelOrder) bool { return first.x.Account == o.x.Account && first.Market == o.Market })
	isValid := m.draft.CheckSignedOrder(m.draft.Trader(o.x.Account), &o.x.Seal, o.x.ID(), &o.Order) == refusal.None
	if !o.ReduceOnly || !isMarketOrder || isSecond || !isValid || m.tradable(o) == 0 {
		return false
	}
	m.seen["closed beyond the rate"]++
	m.beyondRate = append(m.beyondRate, o)
	return true
}

func (m *model) mayApprove(o *modelOrder) bool {
	plain := o.TimeInForce.Rests() && o.Trigger == envelope.NoTrigger && !o.ReduceOnly && o.bracket == 0
	return plain && !o.isEdit() &&
		m.draft.CheckSignedOrder(m.draft.Trader(o.x.Account), &o.x.Seal, o.x.ID(), &o.Order) == refusal.None &&
		!m.draft.BeyondBand(o.Market, o.Side, o.Price) &&
		m.surelyBacks(o, lotsLeft(beside(o, m.open())), m.draft.BandEdge(o.Market, o.Side))
}

// open lists the orders that count against their accounts' limits.
func (m *model) open() []*modelOrder { return slices.Concat(m.orders, m.approved) }

// placeFirst places the orders of a kind ahead of the others, unless they must stay behind one of their own account's.
func (m *model) placeFirst(isOfKind func(*modelOrder) bool) {
	var left []*modelOrder
	for _, o := range m.queue {
		holdsItBack := func(earlier *modelOrder) bool {
			return earlier.x.Account == o.x.Account && (earlier.Market == o.Market || !slices.Contains(m.approved, o))
		}
		if isOfKind(o) && !slices.ContainsFunc(left, holdsItBack) {
			m.place(o)
			m.settleExits()
		} else {
			left = append(left, o)
		}
	}
	m.queue = left
}

func (m *model) place(o *modelOrder) {
	o.claimed = true
	if m.quoteEnd(o) != refusal.None {
		m.seen["pulled before its turn"]++
		m.approved = slices.DeleteFunc(m.approved, func(other *modelOrder) bool { return other == o })
		m.settle(o, block.Cancelled, refusal.Protection)
		return
	}
	if i := slices.Index(m.approved, o); i >= 0 {
		m.approved = slices.Delete(m.approved, i, i+1)
		if len(m.crossing(o.Market, o.Side, o.Price)) == 0 {
			m.seen["approved"]++
			m.settle(o, block.Resting, refusal.None)
			return
		}
		m.seen["approved, and crossed"]++
	}
	if o.isEdit() {
		m.placeEdit(o)
		return
	}
	m.enter(o, o.Trigger != envelope.NoTrigger)
}

// enter returns why a trigger stays armed, if it does.
func (m *model) enter(o *modelOrder, arm bool) refusal.Code {
	t, code := m.draft.Trader(o.x.Account), refusal.UnknownAccount
	if t != nil {
		code = m.draft.CheckSignedOrder(t, &o.x.Seal, o.x.ID(), &o.Order)
	}
	if code == refusal.Expired {
		m.settle(o, block.Expired, refusal.None)
		return refusal.None
	}
	if code == refusal.None {
		code = m.checkLink(o)
	}
	before := o.filled
	if code == refusal.None && !arm {
		if o.ReduceOnly && o.Size == envelope.WholePosition && m.tradable(o) > 0 {
			o.Size = o.filled + m.tradable(o)
			m.seen["whole position"]++
		}
		code = m.take(o)
	}
	isOpenedEntry := o.Link == envelope.Entry && o.filled > 0
	waits := o.armed && !arm && m.mayWaitForQuotes(o) && m.lacksQuotes(o, code) && !isOpenedEntry
	if waits && o.filled > before {
		m.seen["filled in part, and waits for quotes"]++
	}
	heldByStalePosition := code == refusal.StalePrices && !m.draft.Stale(o.Market) && !isOpenedEntry
	if waits || o.armed && (code == refusal.BlockFull || heldByStalePosition) {
		o.Size = o.x.Action.Order.Size
		if o.filled > before {
			m.tell(o.x.Account, block.Outcome{ID: o.x.ID(), Filled: o.filled, ClientID: o.ClientID, Status: block.Armed})
		}
		return code
	}
	m.settleEntered(o, code, arm)
	return refusal.None
}

// settleEntered ends an order that has taken what it could, or lets it join the book.
func (m *model) settleEntered(o *modelOrder, code refusal.Code, arm bool) {
	m.remove(o)
	switch {
	case o.filled == o.Size && o.filled > 0:
		m.settle(o, block.Filled, refusal.None)
	case code != refusal.None:
		m.settle(o, block.Dropped, code)
	case !arm && !m.mayJoinBook(o):
		m.settle(o, block.Dropped, refusal.NoLiquidity)
	case !arm && m.draft.BeyondBand(o.Market, o.Side, o.Price):
		m.settle(o, block.Dropped, refusal.OutsideBand)
	case countOf(o.x.Account, append(m.open(), o)) > m.draft.Trader(o.x.Account).MaxOpenOrders():
		m.settle(o, block.Dropped, refusal.TooManyOrders)
	case o.waiting:
		m.settle(o, block.Waiting, refusal.None)
	case !arm && !m.mayRest(o):
		m.settle(o, block.Dropped, refusal.InsufficientMargin)
	case arm:
		m.settle(o, block.Armed, refusal.None)
	default:
		m.settle(o, block.Resting, refusal.None)
	}
	if slices.Contains(m.orders, o) && m.isLastBlock(o) {
		m.lastChances = append(m.lastChances, o)
	}
}

func (m *model) mayWaitForQuotes(o *modelOrder) bool {
	return m.isHeld(o) && !o.IsTWAP()
}

func (m *model) isHeld(o *modelOrder) bool {
	return m.reopening() || !o.IsTWAP() && m.Time < o.dueSince+5*unit.Second
}

func (m *model) reopening() bool { return m.Time < m.reopened+5*unit.Second }

// limitOf is the worst price that a taker may have now.
func (m *model) limitOf(o *modelOrder) unit.Ticks {
	if !o.armed || !m.isHeld(o) {
		return o.Price
	}
	index := m.draft.Price(o.Market)
	reach := index * unit.Ticks(m.genesis.Markets[o.Market].MaintenanceMargin) / (2 * unit.Million)
	if o.Side == unit.Buy {
		return min(o.Price, index+reach)
	}
	return max(o.Price, index-reach)
}

func (m *model) mayJoinBook(o *modelOrder) bool {
	return o.TimeInForce.Rests() && m.limitOf(o) == o.Price
}

// lacksQuotes reports whether an order that has taken what it could would now be dropped for want of quotes.
func (m *model) lacksQuotes(o *modelOrder, code refusal.Code) bool {
	canRest := m.mayJoinBook(o) && !m.draft.BeyondBand(o.Market, o.Side, o.Price)
	return code == refusal.OutsideBand || code == refusal.None && o.filled < o.Size && !canRest
}

// tradable is what an order may trade now.
func (m *model) tradable(o *modelOrder) unit.Lots {
	var position unit.Lots
	if t := m.draft.Trader(o.x.Account); t != nil {
		position = t.Position(o.Market)
	}
	if o.ReduceOnly {
		return max(0, min(o.Size-o.filled, -o.Side.Signed(position)))
	}
	return o.Size - o.filled
}

// crossing lists the makers within a taker's limit, in priority.
func (m *model) crossing(market unit.Market, side unit.Side, limit unit.Ticks) []*modelOrder {
	found := m.where(func(o *modelOrder) bool {
		return o.Market == market && o.Side != side && !o.armed && side.Accepts(limit, o.Price)
	})
	slices.SortStableFunc(found, func(x, y *modelOrder) int { return int(side.Signed(unit.Lots(x.Price - y.Price))) })
	return found
}

func (m *model) take(o *modelOrder) refusal.Code {
	makers := m.crossing(o.Market, o.Side, m.limitOf(o))
	if o.TimeInForce == envelope.PostOnly && m.tradable(o) > 0 {
		for cleared := 0; len(makers) > 0 && cleared < m.room.steps && m.isOver(makers[0]); cleared++ {
			m.removeWhatIsOver(makers[0])
			makers = makers[1:]
		}
	}
	m.whenTakerBegan = m.open()
	switch {
	case m.tradable(o) == 0:
		return refusal.NothingToReduce
	case len(makers) == 0:
		return refusal.None
	case o.TimeInForce == envelope.PostOnly:
		return refusal.WouldCross
	case m.stranded(o.Market, o.Side.Opposite()):
		return refusal.BlockFull
	case o.TimeInForce != envelope.FOK:
		_, code := m.trade(o, makers)
		return code
	case m.room.wasted <= 0 && !o.armed:
		return refusal.BlockFull
	}
	// Try it on a copy of everything, and then for real if it worked.
	trial, taker, mark := *m, *o, m.draft.Mark()
	trial.isTrial = true
	trial.orders, trial.outcomes, trial.poorer = nil, map[unit.Address][]block.Outcome{}, map[unit.Address]bool{}
	trial.crumbs, trial.crumbsDropped = maps.Clone(m.crumbs), 0
	trial.reserves, trial.takersReserves = maps.Clone(m.reserves), maps.Clone(m.takersReserves)
	for _, maker := range makers {
		trial.orders = append(trial.orders, new(*maker))
	}
	met, code := trial.trade(&taker, slices.Clone(trial.orders))
	m.draft.Rollback(mark)
	if taker.filled < taker.Size {
		m.room.wasted -= met + trial.crumbsDropped
		m.room.crumbs, m.crumbs = trial.room.crumbs, trial.crumbs
		m.room.triggerSteps, m.reserves = trial.room.triggerSteps, trial.reserves
		m.takersReserves = trial.takersReserves
		return code
	}
	_, code = m.trade(o, makers)
	return code
}

func (m *model) trade(o *modelOrder, makers []*modelOrder) (met int, stop refusal.Code) {
	defer m.protect()
	steps := 0
	for maker, cost := range m.inTheWay(o, makers, &steps) {
		if steps+cost > m.room.steps && !o.armed {
			return met, refusal.MatchLimit
		}
		if o.armed && cost > 0 && !m.triggerStep(o) {
			return met, refusal.BlockFull
		}
		if removes, stops := m.selfTrade(maker, o); removes || stops {
			if removes {
				m.settle(maker, block.Dropped, refusal.SelfTrade)
				steps += cost
				met++
			}
			if stops {
				return met, refusal.SelfTrade
			}
			continue
		}
		if m.evict(maker, o.x.Account) {
			steps += cost
			met++
			continue
		}
		fromReserve, hasRoom := m.roomForTrade(maker, o)
		if !hasRoom {
			return met, refusal.BlockFull
		}
		size := min(m.tradable(o), m.tradable(maker))
		whole := size == m.tradable(maker)
		makerCode, takerCode := m.draft.Trade(&maker.x.Excerpt, &o.x.Excerpt, size)
		beatsIndex := maker.Side.Signed(unit.Lots(maker.Price-m.draft.Price(o.Market))) > 0
		if takerCode == refusal.OpenInterestCap && beatsIndex && m.draft.IsAtCap(o.Market) {
			m.seen["gave way at the cap"]++
			makerCode, stop = takerCode, takerCode
		} else if takerCode != refusal.None {
			return met, takerCode
		}
		steps += cost
		met++
		if makerCode != refusal.None {
			m.settle(maker, block.Dropped, makerCode)
			m.evicted++
			continue
		}
		m.room.trades--
		m.takersReserves[o.x.Account] -= fromReserve
		m.seen["taken from a reserve"] += fromReserve
		m.fill(maker, size, whole)
		m.poorer[o.x.Account] = true
		if o.filled += size; o.filled == o.Size {
			return met, refusal.None
		} else if m.tradable(o) == 0 {
			return met, refusal.NothingToReduce
		}
	}
	return met, stop
}

// isOver reports whether an order in the book has expired or lost its key.
func (m *model) isOver(o *modelOrder) bool {
	t := m.draft.Trader(o.x.Account)
	return m.expired(o) || t != nil && !t.MayTrade(o.x.Signer)
}

func (m *model) removeWhatIsOver(o *modelOrder) {
	if m.expired(o) {
		m.settle(o, block.Expired, refusal.None)
	} else {
		m.settle(o, block.Dropped, refusal.KeyNotAllowed)
	}
}

func (m *model) evict(maker *modelOrder, taker unit.Address) bool {
	switch {
	case m.expired(maker):
		m.settle(maker, block.Expired, refusal.None)
	case maker.x.Account == taker:
		m.settle(maker, block.Dropped, refusal.SelfTrade)
	case m.tradable(maker) == 0:
		m.settle(maker, block.Dropped, refusal.NothingToReduce)
	case m.siblingHasFilled(maker):
		m.settle(maker, block.Dropped, refusal.SiblingFilled)
	default:
		return false
	}
	m.evicted++
	return true
}

func (m *model) fill(maker *modelOrder, size unit.Lots, whole bool) {
	m.quoteFills = append(m.quoteFills, quoteFill{maker, size})
	m.poorer[maker.x.Account] = true
	asked := maker.x.Action.Order.Size
	if maker.filled += size; maker.filled == maker.Size && (maker.Size == asked || asked == envelope.WholePosition || !maker.ReduceOnly) {
		m.settle(maker, block.Filled, refusal.None)
	} else if whole {
		m.settle(maker, block.Dropped, refusal.NothingToReduce)
	}
}

func (m *model) liquidate(l *ledger.Liquidation) {
	if m.evicted >= m.room.evictions || m.stranded(l.Market, l.Side.Opposite()) {
		return
	}
	defer m.settleExits()
	defer m.protect()
	m.poorer[l.Account] = true
	for steps, maker := range m.side(l.Market, l.Side.Opposite()) {
		if steps == m.room.steps || !l.Wants() || !l.Side.Accepts(l.Limit, maker.Price) { // each fill sets a new limit
			return
		}
		if m.evict(maker, l.Account) {
			continue
		}
		offered := m.tradable(maker)
		size, code := l.Fill(&maker.x.Excerpt, offered)
		if code != refusal.None {
			m.settle(maker, block.Dropped, code)
			m.evicted++
			continue
		}
		if size > 0 {
			m.fill(maker, size, size == offered)
		}
		if size < offered {
			return
		}
	}
}

func (m *model) closeBlock() {
	for _, o := range m.lastChances {
		if slices.Contains(m.orders, o) {
			m.settle(o, block.Expired, refusal.None)
		}
	}
	for _, f := range m.draft.Fills() {
		m.poorer[f.Maker.Account], m.poorer[f.Taker.Account] = true, true
	}
	for a := range m.poorer {
		if m.draft.Trader(a).Equity() == 0 {
			p := m.person(a)
			p.deadline, p.quoteDeadline, p.protection, p.windowEnd = 0, 0, envelope.Protection{}, 0
			m.shortenPause(p)
		}
		open := m.ordersOf(a)
		armed := slices.DeleteFunc(slices.Clone(open), func(o *modelOrder) bool { return !o.armed })
		resting := slices.DeleteFunc(slices.Clone(open), func(o *modelOrder) bool { return o.armed })
		kept := slices.Concat(armed, resting)
		for countOf(a, kept) > m.draft.Trader(a).MaxOpenOrders() {
			kept = kept[:len(kept)-1]
		}
		for _, o := range open {
			if !slices.Contains(kept, o) {
				m.settle(o, block.Dropped, refusal.TooManyOrders)
			}
		}
	}
	m.dropUnfillable()
	for a, p := range m.people {
		p.pastExcess = slices.Sorted(slices.Values(append(p.pastExcess, p.excess...)))
		for len(p.excess) > 0 && len(p.pastExcess) > m.idsInWindow(a)/8 {
			p.throttle, p.pastExcess = p.pastExcess[0], p.pastExcess[1:]
		}
		for _, w := range p.unmarked {
			p.anyName = max(p.anyName, w.id)
		}
		p.excess, p.unmarked = nil, nil
		forgotten := m.horizon
		if p.holds != nil || slices.ContainsFunc(randomWallets[:], func(w signer) bool { return w.address == a }) {
			forgotten = m.longForgotten(a)
		}
		p.used = slices.DeleteFunc(p.used, func(id unit.ID) bool { return id < forgotten })
		p.cancels = slices.DeleteFunc(p.cancels, func(w wideCancel) bool { return w.id < forgotten })
	}
}

// isPastItsLastBlock is for an order that a block has left in the book. No answer may show one that cannot fill again.
func (m *model) isPastItsLastBlock(o *modelOrder) bool { return m.expired(o) || m.isLastBlock(o) }

// endsWith reports whether o is an exit that ends once all that is left of another resting order has filled.
func (o *modelOrder) endsWith(other *modelOrder) bool {
	if !o.ReduceOnly || o.bracket == 0 || other.bracket != o.bracket || other.x.Account != o.x.Account {
		return false
	}
	asked := other.x.Action.Order.Size
	fillsInFull := other.Size == asked || asked == envelope.WholePosition
	return fillsInFull && o.x.Action.Order.Size != envelope.WholePosition
}

func (m *model) depth(market unit.Market, side unit.Side) (depth []block.Level) {
	live := slices.DeleteFunc(m.side(market, side), m.isPastItsLastBlock)
	for i, o := range live {
		if slices.ContainsFunc(live[:i], o.endsWith) {
			continue
		}
		if len(depth) == 0 || depth[len(depth)-1].Price != o.Price {
			depth = append(depth, block.Level{Market: market, Side: side, Price: o.Price})
		}
		depth[len(depth)-1].Size += o.Size - o.filled
		depth[len(depth)-1].Orders++
	}
	return depth
}

func (m *model) openOrders(a unit.Address) (open []OpenOrder) {
	for _, o := range m.ordersOf(a) {
		if m.isPastItsLastBlock(o) {
			continue
		}
		open = append(open, OpenOrder{
			ID: o.x.ID(), Order: o.Order, Filled: o.filled,
			Armed: o.armed && !o.waiting, Waiting: o.waiting, Bracket: o.bracket,
		})
		open[len(open)-1].Order.Replaces = 0
		if o.Trigger != envelope.NoTrigger {
			open[len(open)-1].Signer = o.x.Signer
		}
		if signed := o.x.Action.Order.Size; signed != envelope.WholePosition && o.ReduceOnly {
			open[len(open)-1].Cut = signed - o.Size
		}
	}
	return open
}
