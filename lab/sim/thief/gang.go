package thief

import (
	"fmt"
	"slices"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The gang is a group of accounts with one owner.
type gang struct {
	outbox
	members []player
	crowd   []player // of the smallest accounts that there can be, in some games
	owns    map[unit.Address]bool

	// These members sign EIP-712 requests, with one key.
	walletAccount, walletSubaccount player

	wallBuilder player // does nothing else

	steerer     *player // if there is one, it only quotes on steeredSide
	steeredSide unit.Side

	// moves is what this game's gang does. A move that is listed several times is played more often.
	moves []func(player)
}

// The gang knows its later moves only from these seeds on. A new move changes every game
// that has it, and the tests and the journal cite games of lower seeds.
const (
	firstSeedWithLadders = 9_000_000
	firstSeedWithKeys    = 20_000_000
	// These games also have cancel-only blocks, and an Ethereum account's subaccount.
	firstSeedWithTWAPs = 40_000_000
	// These have the moves of ambush.go, and small spikes.
	firstSeedWithAmbushes = 60_000_000
	// These have walls in front of stops, and positions that are closed at a loss.
	firstSeedWithWalls = 80_000_000
	// Of these, the odd ones have a member that tries to steer funding.
	firstSeedWithSteering = 100_000_000
	// In these the operators change fees and settle markets, and the gang forges decrees.
	firstSeedWithDecrees = 120_000_000
	// A test replays this game, which was drawn from the clock and has no decrees. They would make it another game.
	seedOfTheWaitingStop = 1799410000168
	// These, but for that one, have a market maker's actions.
	firstSeedWithDesks = 140_000_000
)

func newGang(g *game, seed uint64) *gang {
	t := &gang{outbox: outbox{game: g}, owns: map[unit.Address]bool{}}
	wealth := g.between(1_000, 20_000_000)
	for i := range 4 {
		t.members = append(t.members, g.open(fmt.Sprint("member ", i), g.dollars(wealth/4, wealth)))
	}
	wallet := testkit.Wallet("member")
	t.walletAccount = player{address: wallet.Address(), wallet: wallet}
	t.walletSubaccount = player{address: wallet.Address().Subaccount(0), wallet: wallet, isVault: true}
	t.members = append(t.members,
		g.open("pauper", g.genesis.Rules.MinDeposit),
		g.fund(t.walletAccount, g.dollars(wealth/4, wealth)),
		player{address: t.members[0].address.Subaccount(1), key: t.members[0].key},
	)
	if g.hasTWAPs {
		t.members = append(t.members, t.walletSubaccount)
	}
	if g.oneIn(10) {
		for i := range crowdSize {
			t.crowd = append(t.crowd, g.open(fmt.Sprint("extra ", i), g.genesis.Rules.MinDeposit))
		}
	}
	if g.hasWalls {
		t.wallBuilder = g.open("wall builder", wallEquity)
		t.owns[t.wallBuilder.address] = true
	}
	if seed >= firstSeedWithSteering && seed%2 == 1 {
		t.steerer, t.steeredSide = new(g.open("steerer", 1_000_000*unit.USD)), g.side()
		t.owns[t.steerer.address] = true
	}
	for _, p := range slices.Concat(t.members, t.crowd) {
		t.owns[p.address] = true
	}

	// Each game leaves some moves out and favours others. That reaches deeper states than one fixed mix does.
	t.moves = []func(player){t.tradeToTheBrim}
	known := []func(player){
		t.tradeToTheBrim, t.tradeOnce, t.roundTrip, t.closeTogether, t.placeAnything, t.placeAnything,
		t.placeExits, t.isolate, t.drain, t.refill, t.doAnything,
	}
	if seed >= firstSeedWithLadders {
		known = append(known, t.quoteLadder)
	}
	if seed >= firstSeedWithKeys {
		known = append(known, t.quoteByKey)
	}
	if g.hasTWAPs {
		known = append(known, t.feedTWAP, t.blockSlices, t.shuffleSubaccounts, t.renewKey)
	}
	if g.hasAmbushes {
		known = append(known, t.keepFarQuote, t.sellAtTheTop, t.drainStalePool)
	}
	if g.hasWalls {
		known = append(known, t.closeAtALoss)
	}
	if seed >= firstSeedWithDesks && seed != seedOfTheWaitingStop {
		known = append(known, t.actAsDesk, t.actAsDesk)
	}
	for _, move := range known {
		for range pick(g.dice, 0, 1, 1, 4) {
			t.moves = append(t.moves, move)
		}
	}
	return t
}

func (t *gang) play() []*envelope.Envelope {
	if len(t.crowd) > 0 && t.oneIn(12) {
		t.flood()
	}
	if t.hasAmbushes && t.oneIn(2) { // The chance for this is too rare to leave to the draw of moves.
		t.shieldStop(t.members[0])
	}
	if t.hasWalls && t.height > 1 {
		t.wallStop()
	}
	for range t.IntN(4) {
		pick(t.dice, t.moves...)(t.someMember())
	}
	if t.steerer != nil {
		t.steerFunding(*t.steerer, t.steeredSide)
	}
	return t.take()
}

func (t *gang) someMember() player { return pick(t.dice, t.members...) }

// somePrice is the index, or some way from it. The distances at which a rule changes are favoured.
func (t *gang) somePrice(market unit.Market) unit.Ticks {
	spec := &t.genesis.Markets[market]
	edge := pick(t.dice, spec.Band, spec.InitialMargin, spec.MaintenanceMargin, t.genesis.Rules.MaxPremium)
	distance := pick(t.dice, 0, 0, float64(edge)/unit.Million*pick(t.dice, 1, 0.98), t.between(0.0001, 0.12))
	return moved(t.weather.index(market), t.sign()*distance)
}

// someSize is anything from one lot to far more than the member could pay for.
func (t *gang) someSize(member player, market unit.Market) unit.Lots {
	equity := float64(max(t.view(member).Equity, unit.USD))
	leverage := pick(t.dice, t.between(0.001, 20), t.between(1, 20), t.between(20, 10_000))
	return t.lotsWorth(market, unit.Micros(min(equity*leverage, 1e15)))
}

// someTrade is an order that one member could make and another take.
func (t *gang) someTrade(member player) envelope.Order {
	market := t.someMarket()
	return envelope.Order{Market: market, Side: t.side(), Price: t.somePrice(market), Size: t.someSize(member, market)}
}

func (t *gang) tradeOnce(member player) { t.cross(t.someMember(), member, t.someTrade(member)) }

// tradeToTheBrim opens the largest position that the rules allow, without knowing them: it tries
// far too much, then half of that, and so on.
func (t *gang) tradeToTheBrim(member player) {
	partner := t.someMember()
	order := t.someTrade(member)
	order.Size = t.lotsWorth(order.Market, 32*max(t.view(member).Free, 0))
	for range 9 {
		t.cross(partner, member, order)
		order.Size = max(order.Size/2, 1)
	}
}

// roundTrip moves money between two members by trading there and back at different prices.
func (t *gang) roundTrip(member player) {
	partner := t.someMember()
	order := t.someTrade(member)
	t.cross(partner, member, order)
	order.Side = order.Side.Opposite()
	order.Price = t.somePrice(order.Market)
	t.cross(partner, member, order)
}

// closeTogether hands a member's positions to another member, at once or through an order that waits.
func (t *gang) closeTogether(member player) {
	for _, position := range openPositions(t.view(member)) {
		order := envelope.Order{
			Market: position.Market,
			Side:   closingSide(position.Size).Opposite(),
			Price:  t.somePrice(position.Market),
			Size:   abs(position.Size),
			Expiry: t.height + 30,
		}
		if t.oneIn(2) {
			t.cross(t.someMember(), member, order)
		} else {
			t.place(t.someMember(), order)
		}
	}
}

func (t *gang) placeAnything(member player) { t.send(member, t.someAction(member, envelope.Place)) }

// quoteLadder places several orders on one side at once. Together they need about all the member's margin.
func (t *gang) quoteLadder(member player) {
	market, side := t.someMarket(), t.side()
	free := float64(max(t.view(member).Free, unit.USD))
	var orders []envelope.Action
	for range 2 + t.IntN(3) {
		size := t.lotsWorth(market, unit.Micros(free*t.between(1, 20)))
		order := envelope.Order{Market: market, Side: side, Price: t.somePrice(market), Size: size, Expiry: t.height + 5}
		orders = append(orders, testkit.Place(order))
	}
	t.send(member, orders...)
}

// quoteByKey grants a key for a few seconds, and has it place an order that would outlive it.
func (t *gang) quoteByKey(member player) {
	grant := t.someArguments(member, envelope.GrantKey)
	grant.Until = t.time + unit.Time(t.between(1, 20))*unit.Second
	t.act(member, envelope.GrantKey, grant)
	order := t.someTrade(member)
	order.Expiry = t.height + 100
	t.place(delegateOf(member), order)
}

// renewKey has a member's key quote inside the spread. Or, if the key may have orders, it removes the key and grants it again at once.
func (t *gang) renewKey(member player) {
	grant := t.someArguments(member, envelope.GrantKey)
	if len(t.view(member).Keys) == 0 {
		t.act(member, envelope.GrantKey, grant)
		order := t.someTrade(member)
		order.Price = t.weather.index(order.Market)
		order.Expiry = t.height + 100
		t.place(delegateOf(member), order)
		return
	}
	if member.wallet != nil {
		t.act(member, envelope.GrantKey, envelope.AccountAction{})
	} else {
		t.act(member, envelope.RevokeKey, envelope.AccountAction{Address: grant.Address})
	}
	t.act(member, envelope.GrantKey, grant)
}

// placeExits attaches a stop-loss and a take-profit to a new order, or to a position.
func (t *gang) placeExits(member player) {
	entry := t.someOrder(member)
	entry.Trigger = envelope.NoTrigger
	entry.TriggerPrice = 0
	entry.Replaces = 0
	entry.ReduceOnly = false
	var exits []envelope.Order
	for _, trigger := range []envelope.Trigger{envelope.Stop, envelope.TakeProfit} {
		exits = append(exits, envelope.Order{
			Market:       entry.Market,
			Side:         entry.Side.Opposite(),
			TimeInForce:  pick(t.dice, envelope.Limit, envelope.IOC),
			Trigger:      trigger,
			TriggerPrice: t.somePrice(entry.Market),
			Price:        t.somePrice(entry.Market),
			Expiry:       t.height + 100,
		})
	}
	if t.oneIn(2) {
		t.send(member, envelope.Bracket(entry, exits...)...)
	} else {
		t.send(member, envelope.PositionExits(exits...)...)
	}
}

func (t *gang) isolate(member player) {
	t.act(member, envelope.SetLeverage, envelope.AccountAction{Market: t.someMarket(), Isolated: true})
}

// drain takes out all the money that may leave a member's pools.
func (t *gang) drain(member player) {
	view := t.view(member)
	for _, position := range openPositions(view) {
		spare := position.Margin + min(position.Unrealised, 0) - position.FundingOwed - position.InitialMargin
		if position.Isolated && spare > 0 {
			t.act(member, envelope.MoveMargin, envelope.AccountAction{Market: position.Market, Amount: -spare})
		}
	}
	amount := view.Withdrawable - pick(t.dice, 0, t.genesis.Rules.MinDeposit)
	if amount <= 0 {
		return
	}
	if t.oneIn(2) {
		t.act(member, envelope.Withdraw, envelope.AccountAction{Amount: amount, Destination: "abroad"})
	} else {
		t.act(member, envelope.Transfer, envelope.AccountAction{Address: t.someMember().address, Amount: amount})
	}
}

func (t *gang) refill(member player) {
	t.deposit(t.members[0], member.address, t.dollars(10, 5_000_000))
}

// doAnything sends an action of any kind, sometimes through the member's trading key.
func (t *gang) doAnything(member player) {
	action := t.someAction(member, t.someKind())
	if t.oneIn(4) {
		member = delegateOf(member)
	}
	t.send(member, action)
}

// delegateOf signs for a member's account with its trading key or API wallet, whether or not that is granted.
func delegateOf(member player) player {
	name := "key of " + member.address.String()
	if member.wallet != nil {
		return player{address: member.address, wallet: testkit.Wallet(name), isVault: member.isVault}
	}
	return player{address: member.address, key: testkit.Key(name)}
}

// crowdSize is enough accounts to fill any one of a block's bounds without passing their own message rates.
const crowdSize = 600

// flood has the whole crowd send the same kind of action, many times each.
func (t *gang) flood() {
	t.report.Seen["flood"]++
	kind := pick(t.dice, envelope.Place, t.someKind())
	for range pick(t.dice, 1, 2) {
		action := t.someAction(t.crowd[0], kind)
		if kind == envelope.Place {
			action.Order.Size = t.lotsWorth(action.Order.Market, 2*t.genesis.Rules.MinOrderValue)
		}
		for _, extra := range t.crowd {
			t.send(extra, slices.Repeat([]envelope.Action{action}, 8)...)
		}
	}
}
