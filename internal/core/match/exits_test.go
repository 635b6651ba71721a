package match

import (
	"cmp"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// What the random traffic and the model know of exits.

// bracket draws an entry with its exits, or the exits of a position.
func (t *traffic) bracket(account int) []envelope.Action {
	entry := t.order(account)
	entry.ReduceOnly = false
	triggers := [][]envelope.Trigger{
		{envelope.Stop}, {envelope.TakeProfit},
		{envelope.Stop, envelope.TakeProfit}, {envelope.TakeProfit, envelope.Stop},
	}[t.IntN(4)]
	var exits []envelope.Order
	for _, trigger := range triggers {
		exit := t.exit(entry.Market%randomMarkets, entry.Side.Opposite(), trigger)
		if t.oneIn(2) {
			exit.Size = 0 // the entry's, or the whole position
		}
		exits = append(exits, exit)
	}
	if t.oneIn(2) {
		return envelope.Bracket(entry, exits...)
	}
	if t.oneIn(10) {
		exits[0].Replaces = t.target(account)
	}
	return envelope.PositionExits(exits...)
}

// In ordinary traffic, two siblings seldom rest together. With seed 27, two brackets in different markets share an ID.
func TestTheDepthAgreesWithTheModelWhenExitsRest(t *testing.T) {
	hidden := 0
	for _, seed := range []uint64{0, 1, 2, 27} {
		c := newComparison(t, seed, false)
		c.traffic.exitsRest = true
		for c.seen["actions"] < 6_000 {
			c.block()
			for account := range randomAccounts {
				for _, o := range c.matcher.book.OpenOrders(addressOf(account)) {
					if o.Visibility == book.Hidden {
						hidden++
					}
				}
			}
		}
	}
	if hidden == 0 {
		t.Error("no exit was ever hidden")
	}
}

// exit draws an exit that is likely to fire within its life, and to find orders to trade with.
func (t *traffic) exit(market unit.Market, side unit.Side, trigger envelope.Trigger) envelope.Order {
	o := envelope.Order{
		Market: market, Side: side, Trigger: trigger, ReduceOnly: true,
		TimeInForce: []envelope.TimeInForce{envelope.IOC, envelope.IOC, envelope.Limit, envelope.FOK}[t.IntN(4)],
		Size:        unit.Lots(1 + t.IntN(8)), Expiry: t.height + unit.Height(t.IntN(30)),
	}
	index := t.prices[market]
	distance := unit.Ticks(t.IntN(600) - 100)
	if !o.TriggersOnRise() {
		distance = -distance
	}
	o.TriggerPrice = (index + distance) / 100 * 100
	o.Price = o.TriggerPrice + unit.Ticks(side.Signed(unit.Lots(100*(t.IntN(15)-3))))
	if t.exitsRest {
		o.TimeInForce = envelope.Limit
		o.TriggerPrice = (index - distance) / 100 * 100
		o.Price = index/100*100 - unit.Ticks(side.Signed(unit.Lots(100*t.IntN(8))))
	}
	if t.oneIn(8) {
		o.Size = envelope.WholePosition
	}
	if t.oneIn(4) {
		o.ClientID = t.name()
	}
	return o
}

// reprice draws a replacement for an order of a recent bracket, which can take its place there.
func (t *traffic) reprice(account int) (o envelope.Order, ok bool) {
	recent := t.linked[account]
	if len(recent) == 0 {
		return o, false
	}
	old := recent[t.IntN(len(recent))]
	o = old.Order
	o.Link = envelope.Unlinked
	o.Replaces = old.ID
	o.Price += 100 * unit.Ticks(t.IntN(3))
	return o, o.Price >= 0
}

// rememberLinked keeps the orders of an envelope that are, or may become, part of a bracket.
func (t *traffic) rememberLinked(account int, e *envelope.Envelope) {
	recent := t.linked[account]
	for i := range e.Actions {
		o := e.Actions[i].Order
		isRepriced := slices.ContainsFunc(recent, func(old OpenOrder) bool { return old.ID == o.Replaces })
		if o.Link != envelope.Unlinked || isRepriced {
			recent = append(recent, OpenOrder{ID: e.ID(i), Order: o})
		}
	}
	t.linked[account] = recent[max(0, len(recent)-8):]
}

// ordersIn lists an envelope's actions in the order in which the book takes them: each
// entry after its exits, unless they have come too late to be placed. It puts the orders of a bracket into it.
func ordersIn(e *envelope.Envelope, lapsed bool) (orders []*modelOrder) {
	var previous, entry *modelOrder
	for i := range e.Actions {
		o := &modelOrder{Order: e.Actions[i].Order, x: signed{e.Excerpt(i), e.Fingerprint}}
		switch o.Link {
		case envelope.Entry:
			o.bracket = e.ID(i)
			entry = o
		case envelope.EntryExit:
			o.bracket = entry.bracket
			o.waiting = true
			entry.exits = append(entry.exits, e.ID(i))
		case envelope.PositionExit:
			o.bracket = e.ID(i)
			followsFirst := previous != nil && previous.Link == o.Link && previous.bracket == e.ID(i-1)
			if followsFirst && previous.Market == o.Market && previous.Side == o.Side && previous.Trigger != o.Trigger {
				o.bracket = previous.bracket
			}
		}
		if o.Link == envelope.EntryExit && !lapsed {
			orders = slices.Insert(orders, len(orders)-1, o)
		} else {
			orders = append(orders, o)
		}
		previous = o
	}
	return orders
}

// inherit puts a replacement in the bracket of the order that it is about to cancel.
func (m *model) inherit(o *modelOrder) {
	for _, old := range append(m.ordersOf(o.x.Account), m.queue...) {
		isTarget := old.claimed && old.x.Account == o.x.Account && old.x.ID() == o.Replaces
		if o.Replaces == 0 {
			isOpen := slices.Contains(m.orders, old)
			isTarget = isOpen && old.ClientID == o.x.Request.Items[o.x.Index].TargetName && old.x.ID() < o.x.ID()
			isTarget = isTarget || old == m.listedReplacement(&o.x)
		}
		if !isTarget {
			continue
		}
		if o.Market == old.Market && o.Side == old.Side && old.dueSince != 0 {
			o.dueSince = old.dueSince
			m.seen["a due trigger replaced"]++
		}
		bothEntries := old.Link == envelope.Entry && !o.ReduceOnly
		bothExits := old.Link != envelope.Entry && o.ReduceOnly && o.Trigger != envelope.NoTrigger
		if o.Link == envelope.Unlinked && o.Market == old.Market && o.Side == old.Side && (bothEntries || bothExits) {
			o.Link, o.bracket, o.waiting = old.Link, old.bracket, old.waiting
			m.seen["inherited "+[]string{"nothing", "entry", "exit", "exit"}[o.Link]]++
		}
		return
	}
}

// isReplacedExit reports whether a queued order goes ahead of the others.
func isReplacedExit(o *modelOrder) bool {
	return o.claimed && o.ReduceOnly && o.Trigger != envelope.NoTrigger
}

func (m *model) bracketOf(o *modelOrder) []*modelOrder {
	members := m.where(func(other *modelOrder) bool {
		return other.bracket == o.bracket && other.x.Account == o.x.Account
	})
	slices.SortFunc(members, func(x, y *modelOrder) int { return cmp.Compare(x.x.ID(), y.x.ID()) })
	return members
}

// checkLink makes the tests that an order in a bracket must pass besides.
func (m *model) checkLink(o *modelOrder) refusal.Code {
	for _, id := range o.exits {
		if !slices.ContainsFunc(m.bracketOf(o), func(exit *modelOrder) bool { return exit.x.ID() == id }) {
			return refusal.ExitRefused
		}
	}
	o.exits = nil // they are needed only when the entry arrives
	if o.Link > envelope.Entry && !o.waiting && m.tradable(o) == 0 {
		return refusal.NothingToReduce
	}
	return refusal.None
}

// noteEnd remembers what an order's new status means for the rest of its bracket.
func (m *model) noteEnd(o *modelOrder, status block.Status) {
	stoppedShort := o.Link == envelope.Entry && o.filled > 0 && (status == block.Expired || status == block.Dropped)
	if o.bracket != 0 && (status == block.Filled || stoppedShort) {
		m.completed = append(m.completed, o)
	}
}

// settleExits does not ask the ledger which positions have ended. It looks at every
// reduce-only order: one that had something to reduce, and has nothing now, is over.
func (m *model) settleExits() {
	completed := m.completed
	m.completed = nil
	slices.SortStableFunc(completed, func(x, y *modelOrder) int { return compareAddresses(x.x.Account, y.x.Account) })
	for _, o := range completed {
		for _, other := range m.bracketOf(o) {
			m.followCompleted(o, other)
		}
	}
	var over []*modelOrder
	for _, o := range m.orders {
		if !o.ReduceOnly || o.waiting {
			continue
		}
		hadPosition := o.hasPosition
		o.hasPosition = m.tradable(o) > 0
		if hadPosition && !o.hasPosition {
			over = append(over, o)
		}
	}
	slices.SortFunc(over, func(x, y *modelOrder) int {
		return cmp.Or(cmp.Compare(x.Market, y.Market), cmp.Compare(x.x.ID(), y.x.ID()))
	})
	for _, o := range over {
		m.settle(o, block.Dropped, refusal.PositionClosed)
	}
}

// siblingHasFilled reports whether the taker that meets o has already filled the other exit of its bracket.
func (m *model) siblingHasFilled(o *modelOrder) bool {
	isSibling := func(other *modelOrder) bool {
		return other.x.Account == o.x.Account && other.bracket == o.bracket && other.Link != envelope.Entry
	}
	return o.x.Action.Order.Size != envelope.WholePosition && slices.ContainsFunc(m.completed, isSibling)
}

func (m *model) followCompleted(completed, other *modelOrder) {
	switch {
	case completed.Link != envelope.Entry:
		if other.x.Action.Order.Size != envelope.WholePosition || m.tradable(other) == 0 {
			m.settle(other, block.Dropped, refusal.SiblingFilled)
		}
	case !other.waiting:
	case m.tradable(other) == 0:
		m.settle(other, block.Dropped, refusal.NothingToReduce)
	default:
		m.settle(other, block.Armed, refusal.None)
		m.woken = append(m.woken, other)
		m.seen["woken"]++
	}
}

func (m *model) dropOrphans() {
	isEntry := func(o *modelOrder) bool { return o.Link == envelope.Entry }
	orphans := m.where(func(o *modelOrder) bool { return o.waiting && !slices.ContainsFunc(m.bracketOf(o), isEntry) })
	slices.SortFunc(orphans, func(x, y *modelOrder) int {
		return cmp.Or(cmp.Compare(x.bracket, y.bracket), cmp.Compare(x.x.ID(), y.x.ID()))
	})
	for _, o := range orphans {
		m.settle(o, block.Dropped, refusal.EntryUnfilled)
	}
}

// BenchmarkClosingAPosition ends as many reduce-only orders as an account may have, by the
// fill that closes their position and, for comparison, by a cancel of everything.
func BenchmarkClosingAPosition(b *testing.B) {
	g := testkit.Genesis(1, 1)
	ana, ben := signature.KeyOf(testkit.Key("ana")), signature.KeyOf(testkit.Key("ben"))
	g.Accounts = []genesis.Account{
		{Address: ana.Address(), Collateral: 10_000_000 * unit.USD, Positions: []genesis.Position{{Size: 100}}},
		{Address: ben.Address(), Collateral: 10_000_000 * unit.USD, Positions: []genesis.Position{{Size: -100}}},
	}
	now, index := unit.TimeOf(testkit.Start)+unit.Second, g.Markets[0].StartPrice()
	state, m := ledger.New(g), New(g)
	input := func(height unit.Height, envelopes ...*envelope.Envelope) Input {
		at := now + unit.Time(height)
		reports := testkit.Reports(g, at, index)
		return Input{Height: height, Time: at, Cut: state.Cut(), Reports: reports, Envelopes: envelopes}
	}
	id := unit.ID(now - unit.Second)
	send := func(key unit.Key, actions ...envelope.Action) *envelope.Envelope {
		id += envelope.MaxActions
		return unsigned(key, key.Address(), id, actions...)
	}
	offer := envelope.Order{Side: unit.Sell, ReduceOnly: true, Price: index + 1, Size: 1, Expiry: 100}
	var offers []*envelope.Envelope
	for range ledger.MaxOpenOrders / 100 {
		offers = append(offers, send(ana, slices.Repeat([]envelope.Action{testkit.Place(offer)}, 100)...))
	}
	state = m.Run(state, input(1, offers...)).State
	m.Commit()

	bid := envelope.Order{Price: index, Size: 100, Expiry: 100}
	sale := envelope.Order{Side: unit.Sell, Price: index, Size: 100, Expiry: 100}
	for name, in := range map[string]Input{
		"fill":       input(2, send(ben, testkit.Place(bid)), send(ana, testkit.Place(sale))),
		"cancel-all": input(2, send(ana, envelope.Action{Kind: envelope.CancelAll})),
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				left := m.Run(state, in).Header.Book.Orders
				b.StopTimer()
				m.Undo()
				if left != 0 || m.Summary().Orders != ledger.MaxOpenOrders {
					b.Fatalf("%d of %d orders are left", left, m.Summary().Orders)
				}
				b.StartTimer()
			}
		})
	}
}
