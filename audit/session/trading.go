package session

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/halyard-exchange/halyard/audit/record"
	"github.com/halyard-exchange/halyard/audit/wire"
)

const (
	priceStep    = 10      // ticks; so coarse that many orders share a price
	firstDeposit = 1 << 40 // above the lab's own numbers
	dollar       = wire.Million
	ms           = time.Millisecond
)

// trade starts every scene at its own interval. None looks at an outcome.
//
// The first native account is kept poor, the second of each kind is isolated, and the third
// of each kind trades through API keys.
func (s *session) trade(ctx context.Context) {
	for _, a := range []*account{s.natives[1], s.wallets[1]} {
		s.send(ctx, s.sign(a, wire.Action{Kind: wire.SetLeverage, Market: s.marketIndex(), Leverage: 10, Isolated: true}), 3)
	}
	s.every(ctx, 10*time.Second, s.impoverish)
	if !sleep(ctx, 2*time.Second) {
		return
	}
	for _, scene := range []struct {
		interval time.Duration
		play     func(context.Context)
	}{
		{150 * ms, s.quote}, {170 * ms, s.take}, {900 * ms, s.compete}, {400 * ms, s.raceCancel}, {600 * ms, s.raceExpiry},
		{1100 * ms, s.replace}, {2300 * ms, s.cancelMany}, {700 * ms, s.arm}, {800 * ms, s.overreach}, {1300 * ms, s.moveMargin},
		{500 * ms, s.pay}, {3100 * ms, s.depositTwice}, {1000 * ms, s.attack},
		{450 * ms, s.bracket}, {1700 * ms, s.guardPosition}, {350 * ms, s.cancelLater}, {1900 * ms, s.runTWAP},
		{4500 * ms, func(ctx context.Context) { s.lendKey(ctx, s.natives[2]) }},
		{4700 * ms, func(ctx context.Context) { s.lendKey(ctx, s.wallets[2]) }},
	} {
		s.every(ctx, scene.interval, scene.play)
	}
}

func (s *session) anyRich() *account       { return oneOf(s.accounts[1:]...) }
func (s *session) anyRichNative() *account { return oneOf(s.natives[1:]...) }

func coin() bool { return rand.N(2) == 0 }

// order is priced some steps from the index: on its passive side, or through it if they are negative.
func (s *session) order(sell bool, steps int64, timeInForce byte) wire.Action {
	if !sell {
		steps = -steps
	}
	return wire.Action{
		Kind: wire.Place, Market: s.marketIndex(), Sell: sell, TimeInForce: timeInForce,
		Price: (s.index.Load()/priceStep + steps) * priceStep, Size: 1 + rand.N[int64](40), Expiry: s.height.Load() + 20 + rand.N[int64](30),
	}
}

func (s *session) cancel(id int64) wire.Action {
	return wire.Action{Kind: wire.Cancel, Market: s.marketIndex(), Target: id}
}

// sweep has some account take a lot from one side of the book.
func (s *session) sweep(ctx context.Context, sells bool) {
	o := s.order(sells, -3, wire.IOC)
	o.Size += 20
	s.send(ctx, s.sign(s.anyRich(), o), 1)
}

// replay sends a parcel again some time later, which may be after the nonce window.
func (s *session) replay(ctx context.Context, p parcel) {
	if sleep(ctx, oneOf(300*ms, 3*time.Second, 12*time.Second, 28*time.Second, 40*time.Second)) {
		s.send(ctx, p, 1)
	}
}

func (s *session) quote(ctx context.Context) {
	a, o := s.anyRich(), s.order(coin(), rand.N[int64](4), oneOf[byte](wire.Limit, wire.PostOnly))
	o.Size += 30
	p := s.send(ctx, s.sign(a, o), 1)
	if a.wallet != nil && sleep(ctx, rand.N(8*time.Second)) {
		s.send(ctx, s.sign(a, s.cancel(p.id)), 2)
	}
	if coin() {
		s.replay(ctx, p)
	}
}

func (s *session) take(ctx context.Context) {
	a := s.anyRich()
	o := s.order(coin(), -rand.N[int64](3), oneOf[byte](wire.IOC, wire.IOC, wire.Limit))
	if a.key != nil && coin() {
		o.TimeInForce = wire.FOK
	}
	o.ReduceOnly = rand.N(6) == 0
	s.replay(ctx, s.send(ctx, s.sign(a, o), 1+rand.N(2)))
}

// compete has several accounts join one price, through different validators and in different blocks.
func (s *session) compete(ctx context.Context) {
	o := s.order(coin(), 0, wire.Limit)
	for range 3 {
		s.send(ctx, s.sign(s.anyRichNative(), o), 1)
		sleep(ctx, rand.N(500*ms))
	}
	s.sweep(ctx, !o.Sell)
}

// raceCancel sends a cancel and a taker at about the same time, and sometimes before the order
// has arrived. A native cancel has an order beside it, whose outcome shows which block read them.
func (s *session) raceCancel(ctx context.Context) {
	a, o := s.anyRich(), s.order(coin(), -1, wire.Limit)
	actions := []wire.Action{s.cancel(s.send(ctx, s.sign(a, o), 1).id)}
	sleep(ctx, oneOf(0, 400*ms, 900*ms))
	if a.key != nil {
		actions = append(actions, s.order(coin(), 500, wire.IOC))
	}
	s.tasks.Go(func() {
		sleep(ctx, rand.N(300*ms))
		s.sweep(ctx, !o.Sell)
	})
	sleep(ctx, rand.N(300*ms))
	s.send(ctx, s.sign(a, actions...), 1)
}

func (s *session) raceExpiry(ctx context.Context) {
	o := s.order(coin(), -1, wire.Limit)
	o.Expiry = oneOf(s.height.Load()+2+rand.N[int64](5), now()+500_000+rand.N[int64](wire.Million))
	s.send(ctx, s.sign(s.anyRichNative(), o), 1)
	sleep(ctx, rand.N(1200*ms))
	s.sweep(ctx, !o.Sell)
}

func (s *session) replace(ctx context.Context) {
	a, sell, last := s.anyRichNative(), coin(), int64(0)
	for range 3 {
		o := s.order(sell, rand.N[int64](3), wire.Limit)
		o.Target = last
		last = s.send(ctx, s.sign(a, o), 1).id
		sleep(ctx, rand.N(700*ms))
	}
}

func (s *session) cancelMany(ctx context.Context) {
	s.replay(ctx, s.send(ctx, s.sign(oneOf(s.natives[3:]...), oneOf(
		wire.Action{Kind: wire.CancelAll},
		wire.Action{Kind: wire.CancelMarket, Market: s.marketIndex()},
		wire.Action{Kind: wire.CancelAfter, Until: now() + 2*wire.Million},
	)), 1))
}

func (s *session) arm(ctx context.Context) {
	o := s.order(coin(), -3, oneOf[byte](wire.IOC, wire.Limit))
	o.Trigger, o.TriggerPrice = oneOf[byte](wire.Stop, wire.TakeProfit), s.index.Load()-25+rand.N[int64](51)
	s.send(ctx, s.sign(s.anyRichNative(), o), 1)
}

// runTWAP sends a short TWAP, with a slippage that may keep it from the best price, and sometimes cancels it.
func (s *session) runTWAP(ctx context.Context) {
	a, o := s.anyRichNative(), s.order(coin(), -3, wire.IOC)
	o.Trigger = wire.Clock
	o.Slices = 2 + rand.N[int64](4)
	o.Seconds = 1
	o.Slippage = rand.N[int64](4) * priceStep * wire.Million / s.index.Load()
	o.Size += 10
	p := s.send(ctx, s.sign(a, o), 1)
	if rand.N(3) == 0 && sleep(ctx, rand.N(3*time.Second)) {
		s.send(ctx, s.sign(a, s.cancel(p.id)), 2)
	}
}

// exits makes a stop and a take-profit with triggers near the index, so that either may fire or both may expire.
func (s *session) exits(sell bool, size int64, link byte) []wire.Action {
	var exits []wire.Action
	for _, trigger := range []byte{wire.Stop, wire.TakeProfit} {
		o := s.order(sell, oneOf[int64](-3, -3, 1), oneOf[byte](wire.IOC, wire.Limit))
		o.ReduceOnly = true
		o.Size = size
		o.Link = link
		o.Trigger = trigger
		o.TriggerPrice = s.index.Load() - 25 + rand.N[int64](51)
		exits = append(exits, o)
	}
	return exits
}

// bracket sends an entry with its exits. The entry may fill at once, rest, expire or be cancelled.
func (s *session) bracket(ctx context.Context) {
	a := s.anyRichNative()
	entry := s.order(coin(), oneOf[int64](-3, -1, 0, 2), oneOf[byte](wire.IOC, wire.Limit))
	entry.Link = wire.Entry
	entry.Expiry -= 10
	actions := append([]wire.Action{entry}, s.exits(!entry.Sell, entry.Size, wire.EntryExit)...)
	p := s.send(ctx, s.sign(a, actions...), 1+rand.N(2))
	if rand.N(4) == 0 && sleep(ctx, rand.N(1500*ms)) {
		s.send(ctx, s.sign(a, s.cancel(p.id)), 1)
	}
}

// guardPosition sends exits for a position that the account may not have.
func (s *session) guardPosition(ctx context.Context) {
	exits := s.exits(coin(), 1+rand.N[int64](20), wire.PositionExit)
	s.send(ctx, s.sign(s.anyRichNative(), exits...), 1)
}

// cancelLater rests an order far from the index and cancels it up to 14 s later, so that some cancels of open
// orders are sent during a halt. Half have a placement beside them, which a validator may shed.
func (s *session) cancelLater(ctx context.Context) {
	a := s.natives[2] // which never cancels all its orders at once
	o := s.order(coin(), 100, wire.Limit)
	o.Expiry += 60
	actions := []wire.Action{s.cancel(s.send(ctx, s.sign(a, o), 1).id)}
	if !sleep(ctx, rand.N(14*time.Second)) {
		return
	}
	if coin() {
		actions = append(actions, s.order(coin(), 100, wire.Limit))
	}
	s.send(ctx, s.sign(a, actions...), 1)
}

// impoverish leaves the poor account $300. Once it has, the same withdrawal must be refused.
func (s *session) impoverish(ctx context.Context) {
	s.send(ctx, s.sign(s.natives[0], wire.Action{Kind: wire.Withdraw, Amount: 99_700 * dollar, Destination: "poor"}), 2)
}

// overreach has the poor account place orders that it can back one at a time, but not together.
func (s *session) overreach(ctx context.Context) {
	o := s.order(now()/(40*wire.Million)%2 == 0, 0, wire.Limit)
	o.Size += 60
	s.send(ctx, s.sign(s.natives[0], o, o), 1)
}

func (s *session) moveMargin(ctx context.Context) {
	s.send(ctx, s.sign(s.natives[1], oneOf(
		wire.Action{Kind: wire.MoveMargin, Market: s.marketIndex(), Amount: (rand.N[int64](200) - 120) * dollar},
		wire.Action{Kind: wire.SetLeverage, Market: s.marketIndex(), Leverage: 2 + rand.N[int64](9), Isolated: true},
	)), 2)
}

// pay sends a transfer or a withdrawal, some of more than there is, to several validators and again later.
func (s *session) pay(ctx context.Context) {
	to, amount := s.anyRich().address(), 10*dollar+rand.N[int64](50*dollar)
	if rand.N(6) == 0 {
		amount += 500_000 * dollar
	}
	s.replay(ctx, s.send(ctx, s.sign(s.anyRich(), oneOf(
		wire.Action{Kind: wire.Transfer, To: to, Amount: amount},
		wire.Action{Kind: wire.Withdraw, Destination: string(to), Amount: amount},
	)), 3))
}

func (s *session) deposit(custodian wire.Key) wire.Action {
	d := wire.Action{Kind: wire.Deposit, Number: firstDeposit + s.deposits.Add(1), To: s.anyRich().address(), Amount: 100 * dollar}
	d.Attestation = custodian.Attest(s.genesis.AttestedChain(), d)
	return d
}

func (s *session) depositTwice(ctx context.Context) {
	d := s.deposit(wire.NewKey(s.secret("custodian", 0)))
	for range 3 {
		s.send(ctx, s.sign(s.anyRichNative(), d), 1)
		sleep(ctx, oneOf(0, 5*time.Second))
	}
}

// lendKey grants a key and trades with it, takes the grant away, and then aims at what the key left resting.
// A wallet loses its grant to the next one of the same name.
func (s *session) lendKey(ctx context.Context, a *account) {
	key, sell := freshSigner(a.wallet != nil), coin()
	s.send(ctx, s.sign(a, wire.Action{Kind: wire.Grant, To: key.address(), Until: now() + oneOf[int64](4, 20)*wire.Million}), 2)
	for i := 0; i < 12 && sleep(ctx, 600*ms); i++ {
		s.send(ctx, s.signAs(key, "", a, s.order(sell, rand.N[int64](4), wire.Limit)), 1)
		switch {
		case i == 2 && a.key != nil:
			s.send(ctx, s.signAs(key, "an API key moves money", a, s.theft()), 1)
		case i == 5 && a.key != nil:
			s.send(ctx, s.sign(a, wire.Action{Kind: wire.Revoke, To: key.address()}), 2)
		case i > 5 && i%2 == 0:
			s.sweep(ctx, !sell)
		}
	}
}

func (s *session) theft() wire.Action {
	return oneOf(
		wire.Action{Kind: wire.Withdraw, Amount: 20 * dollar, Destination: "thief"},
		wire.Action{Kind: wire.Transfer, Amount: 20 * dollar, To: s.wallets[0].address()},
		wire.Action{Kind: wire.Grant, To: s.natives[0].address(), Until: now() + 60*wire.Million},
	)
}

func (s *session) attack(ctx context.Context) {
	a := s.anyRichNative()
	e := record.Signed{Account: a.address(), ID: a.nonce() * 1000, Actions: []wire.Action{s.order(coin(), -3, wire.IOC)}}
	key, chain := a.signer, s.genesis.ChainID
	switch rand.N(5) {
	case 0:
		e.Attack, chain = "it is signed for another chain", "elsewhere"
	case 1:
		e.Attack, e.ID = "its nonce is too old", e.ID-40*wire.Million+500
	case 2:
		e.Attack, e.Actions[0] = "no custodian attests it", s.deposit(*a.key)
	default:
		e.Attack, key = "a stranger signs it", s.natives[0].signer
		e.Actions[0] = oneOf(e.Actions[0], s.theft(), wire.Action{Kind: wire.CancelAll})
	}
	s.send(ctx, s.seal(key, chain, e), 2)
}
