package main

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	markets = 2
	// The first few traders have so little that they are often liquidated.
	gamblers     = 2
	gamblerFunds = 30 * unit.USD

	envelopeEvery = 300 * time.Millisecond
	reportEvery   = 3 * time.Second
)

var traderNames = []string{"gil", "gus", "ana", "ben", "cy", "dee"}

// traders send random actions, mostly orders near the index and cancels of recent ones.
type traders struct {
	*world
	keys   []ed25519.PrivateKey
	placed [][]unit.ID // by trader
	index  []unit.Ticks
	nonce  unit.ID // the next that is free; so an ID names one action of one trader
}

func newTraders(w *world) *traders {
	t := &traders{world: w, placed: make([][]unit.ID, len(traderNames))}
	for _, name := range traderNames {
		t.keys = append(t.keys, testkit.Key(name))
	}
	for _, m := range w.genesis.Markets {
		t.index = append(t.index, m.StartPrice())
	}
	return t
}

func (t *traders) movePrices() {
	for range time.Tick(time.Second) {
		price := &t.index[rand.IntN(markets)]
		if *price += between[unit.Ticks](-20, 20); !t.calm && chance(0.1) {
			*price += *price * between[unit.Ticks](-7, 7) / 100
		}
	}
}

func (p *process) reportPrices() {
	for ; ; time.Sleep(between(reportEvery/2, reportEvery)) {
		prices := slices.Clone(p.traders.index)
		if p.liar != nil {
			p.liar.misprice(prices)
		}
		p.Gossip.Report(prices)
	}
}

func (t *traders) trade() {
	for ; ; time.Sleep(between(0, 2*envelopeEvery)) {
		e := t.compose(rand.IntN(len(t.keys)))
		t.submit(e)
		if chance(0.15) { // a retry through another validator, or a replay much later
			time.AfterFunc(between(0, oneOf(time.Second, 15*time.Second)), func() { t.submit(e) })
		}
	}
}

// submit does what the API would with a verified envelope. It may skip the
// early refusals, as a liar can.
func (t *traders) submit(e *envelope.Envelope) {
	m := oneOf(t.machines...)
	if p := m.process; m.awake() {
		p.spawn(func() {
			head := p.Voter.Head.Load()
			if chance(0.3) || head.State.Admit(e, head.Height, unit.TimeOf(time.Now())) == nil {
				_ = p.Gossip.Publish(e) // acceptance is best effort
			}
		})
	}
}

func (t *traders) compose(trader int) *envelope.Envelope {
	if key := walletOf(trader); key != nil {
		return t.composeRequest(trader, key)
	}
	nonce := max(t.nonce, unit.ID(unit.TimeOf(now())))
	actions := make([]envelope.Action, between(1, 8))
	for i := range actions {
		actions[i] = t.action(trader)
	}
	if chance(0.3) {
		actions = t.bracket(trader)
	}
	for i := range actions {
		if actions[i].Kind == envelope.Place {
			t.placed[trader] = append(t.placed[trader], nonce+unit.ID(i))
		}
	}
	if chance(0.05) {
		actions = append(actions[:0], t.accountAction())
	}
	t.nonce = nonce + 8
	e := testkit.Sign(t.keys[trader], nonce, actions...)
	t.judge.signed(e)
	return e
}

func (t *traders) action(trader int) envelope.Action {
	recent := t.placed[trader][max(0, len(t.placed[trader])-8):]
	switch roll := rand.IntN(100); {
	case len(recent) == 0 || roll < 70:
		return testkit.Place(t.order())
	case roll < 77:
		o := t.order()
		o.Replaces = oneOf(recent...)
		return testkit.Place(o)
	case roll < 96:
		return envelope.Action{Kind: envelope.Cancel, Target: oneOf(recent...)}
	case roll < 98:
		return envelope.Action{Kind: envelope.CancelMarket, Order: envelope.Order{Market: rand.N[unit.Market](markets)}}
	case roll < 99:
		return envelope.Action{Kind: envelope.CancelAfter, Deadline: unit.TimeOf(now()) + between(0, 10*unit.Second)}
	}
	return envelope.Action{Kind: envelope.CancelAll}
}

func (t *traders) order() envelope.Order {
	market := rand.N[unit.Market](markets)
	o := envelope.Order{
		Market: market, Side: oneOf(unit.Buy, unit.Sell), ReduceOnly: chance(0.05),
		TimeInForce: oneOf(envelope.Limit, envelope.Limit, envelope.Limit, envelope.PostOnly, envelope.IOC, envelope.FOK),
		Price:       t.index[market] + 10*between[unit.Ticks](-5, 5),
		Size:        between[unit.Lots](1, 40),
		Expiry:      unit.Height(len(t.chain.decided) + between(1, oneOf(5, 20, 1000))),
	}
	if chance(0.05) {
		o.Trigger, o.TriggerPrice = oneOf(envelope.Stop, envelope.TakeProfit), t.index[market]+between[unit.Ticks](-30, 30)
	}
	return o
}

func (t *traders) accountAction() envelope.Action {
	to, amount := oneOf(t.genesis.Accounts...).Address, between(10*unit.USD, 20*unit.USD)
	switch rand.IntN(3) {
	case 0:
		return testkit.Deposit(1+rand.Uint64N(5), to, amount)
	case 1:
		return envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: to, Amount: amount}}
	}
	return envelope.Action{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: amount, Destination: "bank"}}
}
