// Package traders signs the orders of the simulator and of the adversary.
//
// A crowd sends actions of most kinds in two markets, whose prices move. In a third, whose price stays, a maker quotes
// and a sniper tries to take those quotes. When and where an envelope is sent is the caller's choice.
package traders

import (
	"crypto/ed25519"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/sim/checker"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	crowdMarkets             = 2
	quoteMarket  unit.Market = crowdMarkets
)

// A trader's number is its account's place in the genesis. The crowd comes first.
const (
	// The first few have so little that they are often liquidated.
	gamblers     = 2
	gamblerFunds = 30 * unit.USD

	crowdSize = 6
	maker     = crowdSize
	sniper    = crowdSize + 1
)

var names = [...]string{"gil", "gus", "ana", "ben", "cy", "dee", maker: "maker", sniper: "sniper"}

// Genesis has the traders' markets and accounts, and so many validators of equal power.
func Genesis(validators int, now time.Time) *genesis.Genesis {
	g := testkit.Genesis(validators, crowdMarkets+1, names[:]...)
	g.Time = now.UTC()
	g.Rules.FundingInterval = 5 * unit.Second
	for i := range gamblers {
		g.Accounts[i].Collateral = gamblerFunds
	}
	return g
}

// Traders are all who trade in one seed. They show the checker all that they sign.
type Traders struct {
	genesis *genesis.Genesis
	checker *checker.Checker
	now     func() time.Time
	keys    [len(names)]ed25519.PrivateKey
	placed  [len(names)][]unit.ID
	index   []unit.Ticks
	nonce   unit.ID // the next that is free, so that an ID names one action of one trader
}

// New takes a genesis that Genesis has made, and the true clock.
func New(g *genesis.Genesis, c *checker.Checker, now func() time.Time) *Traders {
	t := &Traders{genesis: g, checker: c, now: now}
	for trader, name := range names {
		t.keys[trader] = testkit.Key(name)
	}
	for _, m := range g.Markets {
		t.index = append(t.index, m.StartPrice())
	}
	return t
}

// Prices are the true index prices, for validators to report.
func (t *Traders) Prices() []unit.Ticks { return slices.Clone(t.index) }

// MovePrices moves one of the crowd's markets every second, for ever. While mayJump, some moves are of up to 7%.
func (t *Traders) MovePrices(mayJump func() bool) {
	for range time.Tick(time.Second) {
		price := &t.index[rand.IntN(crowdMarkets)]
		*price += dice.Between[unit.Ticks](-20, 20)
		if mayJump() && dice.Chance(0.1) {
			*price += *price * dice.Between[unit.Ticks](-7, 7) / 100
		}
	}
}

// Reserve gives an outsider the nonce for so many actions. The checker takes every id to be one order's.
func (t *Traders) Reserve(actions int) unit.ID {
	nonce := t.nextNonce()
	t.nonce = nonce + unit.ID(actions)
	return nonce
}

func (t *Traders) nextNonce() unit.ID { return max(t.nonce, unit.ID(unit.TimeOf(t.now()))) }

func (t *Traders) sign(trader int, actions ...envelope.Action) *envelope.Envelope {
	e := testkit.Sign(t.keys[trader], t.nextNonce(), actions...)
	t.nonce = e.Nonce + unit.ID(len(actions))
	t.remember(trader, e)
	return e
}

func (t *Traders) remember(trader int, e *envelope.Envelope) {
	for i, a := range e.Actions {
		if a.Kind == envelope.Place {
			t.placed[trader] = append(t.placed[trader], e.ID(i))
		}
	}
	t.checker.Signed(e)
}
