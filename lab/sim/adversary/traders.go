package main

import (
	"crypto/ed25519"
	"math/rand/v2"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A crowd trades at random in one market. In the other a maker keeps cancelling its quotes,
	// and a sniper keeps trying to take them.
	crowdMarket, quoteMarket unit.Market = 0, 1
	markets                              = 2

	maker, sniper = "maker", "sniper"

	crowdEvery  = 100 * time.Millisecond
	quoteEvery  = time.Second
	snipeEvery  = 300 * time.Millisecond
	reportEvery = 2 * time.Second
	// longLife is an order's life in blocks. No quote expires within a seed.
	longLife = 1000
)

var (
	crowd       = []string{"ana", "ben", "cy", "dee"}
	traderNames = append([]string{maker, sniper}, crowd...)
)

// traders sign real orders, and hand them to validators as the API would.
type traders struct {
	*world
	keys  map[string]ed25519.PrivateKey
	nonce unit.ID // the next that is free, so that an ID names one action of one trader
}

func (w *world) startTraders() {
	t := &traders{world: w, keys: map[string]ed25519.PrivateKey{}}
	for _, name := range traderNames {
		t.keys[name] = testkit.Key(name)
	}
	go t.reportPrices()
	go t.tradeAtRandom()
	go t.quote()
	go t.snipe()
}

func (t *traders) sign(trader string, actions ...envelope.Action) *envelope.Envelope {
	nonce := max(t.nonce, unit.ID(unit.TimeOf(time.Now())))
	t.nonce = nonce + unit.ID(len(actions))
	return testkit.Sign(t.keys[trader], nonce, actions...)
}

// submit reports whether the validator took the envelope into its lane.
func (t *traders) submit(m *machine, e *envelope.Envelope) bool {
	defer useClock(m.clockError)()
	parts := m.running()
	return parts != nil && parts.Gossip.Publish(e) == nil
}

func (t *traders) order(market unit.Market, side unit.Side, ticksOff unit.Ticks, size unit.Lots) envelope.Order {
	return envelope.Order{
		Market: market, Side: side, TimeInForce: envelope.Limit, Size: size,
		Price: t.genesis.Markets[market].StartPrice() + ticksOff, Expiry: t.judge.height() + longLife,
	}
}

func (t *traders) reportPrices() {
	for ; ; time.Sleep(reportEvery / time.Duration(len(t.machines))) {
		for _, m := range shuffled(t.machines)[:2] {
			if parts := m.running(); parts != nil {
				restore := useClock(m.clockError)
				parts.Gossip.Report([]unit.Ticks{t.genesis.Markets[0].StartPrice(), t.genesis.Markets[1].StartPrice()})
				restore()
			}
		}
	}
}

func (t *traders) tradeAtRandom() {
	placed := map[string][]unit.ID{}
	for ; ; time.Sleep(between(0, 2*crowdEvery)) {
		trader := oneOf(crowd...)
		var actions []envelope.Action
		for range between(1, 4) {
			side := oneOf(unit.Buy, unit.Sell)
			o := t.order(crowdMarket, side, 10*between[unit.Ticks](-3, 3), between[unit.Lots](1, 20))
			actions = append(actions, testkit.Place(o))
		}
		if own := placed[trader]; len(own) > 0 {
			target := own[len(own)-1-rand.IntN(min(len(own), 4))]
			actions = append(actions, envelope.Action{Kind: envelope.Cancel, Target: target})
		}
		e := t.sign(trader, actions...)
		placed[trader] = append(placed[trader], e.Nonce)
		t.submit(oneOf(t.machines...), e)
	}
}

// quote offers more than the sniper can take, and soon gives every honest validator the cancel.
func (t *traders) quote() {
	for {
		offer := t.sign(maker, testkit.Place(t.order(quoteMarket, unit.Sell, 0, 200)))
		t.submit(oneOf(t.honest()...), offer)
		time.Sleep(quoteEvery)
		cancel := t.sign(maker, envelope.Action{Kind: envelope.Cancel, Target: offer.Nonce})
		var takers []*process
		for _, m := range t.honest() {
			taker := m.process
			if t.submit(m, cancel) {
				takers = append(takers, taker)
				t.judge.receipts[offer.Nonce] = append(t.judge.receipts[offer.Nonce], receipt{unit.TimeOf(time.Now()), taker})
			}
		}
		if len(takers) == len(t.honest()) {
			t.judge.cancelled[offer.Nonce] = heldCancel{time.Now(), takers}
		}
	}
}

// snipe is in league with the liars, and sends its orders through them.
func (t *traders) snipe() {
	for ; ; time.Sleep(snipeEvery) {
		o := t.order(quoteMarket, unit.Buy, 0, 1)
		o.TimeInForce = envelope.IOC
		through := t.liars()
		if len(through) == 0 {
			through = t.machines
		}
		t.submit(oneOf(through...), t.sign(sniper, testkit.Place(o)))
	}
}
