// Command ledgercases makes random fills in the real ledger, and prints each
// with the taker's account before and after. margin.spec.ts holds the order
// form's arithmetic against them.
package main

import (
	"encoding/json"
	"log"
	"math/rand/v2"
	"os"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const accounts, fillsEach, staleFillsEach = 100, 30, 15

type fillCase struct {
	Market            unit.Market
	StepValue         int64
	InitialMargin     int64
	MaintenanceMargin int64
	MinMargin         int64
	DustBelow         int64
	LongVolatility    int64
	ShortVolatility   int64
	Tiers             [][3]int64 // above, initial and maintenance
	Fee               int64
	Index, Price      unit.Ticks
	Change            unit.Lots
	StaleValue        int64
	Allowed           bool
	DrainsStalePool   bool
	Before, After     ledger.AccountView
}

// A chain is a ledger in which ana takes from ben.
type chain struct {
	*rand.Rand
	g      *genesis.Genesis
	state  *ledger.State
	height unit.Height
	prices []unit.Ticks // 0 for a market that is stale
}

func main() {
	cases := lastDollarCases()
	for seed := range uint64(accounts) {
		c := newChain(seed)
		for range fillsEach {
			m := unit.Market(c.IntN(len(c.prices)))
			c.drift(m)
			cases = append(cases, c.randomFill(m))
		}
		cases = append(cases, c.staleCases()...)
	}
	out := json.NewEncoder(os.Stdout)
	for _, f := range cases {
		if err := out.Encode(f); err != nil {
			log.Fatal(err)
		}
	}
}

// lastDollarCases has ana close $100 on $10, at prices that leave her just a dollar, and a tick less.
func lastDollarCases() (cases []fillCase) {
	for _, price := range []unit.Ticks{91_000, 90_999} {
		c := &chain{g: testkit.Genesis(1, 1, "ana", "ben"), prices: []unit.Ticks{100_000}}
		ana, ben := &c.g.Accounts[0], &c.g.Accounts[1]
		ana.Collateral = 10 * unit.USD
		ana.Positions = []genesis.Position{{Size: 10}}
		ben.Positions = []genesis.Position{{Size: -10}}
		c.state = ledger.New(c.g)
		cases = append(cases, c.fill(0, unit.Sell, 10, price))
	}
	return cases
}

// staleCases has M0 go stale, and ana trade on in M1 at prices up to 5% from the index.
func (c *chain) staleCases() (cases []fillCase) {
	c.prices[0] = 0
	c.block(unit.Second, nil, func(*ledger.Draft, unit.ID) {})
	for range staleFillsEach {
		price := c.prices[1] + c.prices[1]*unit.Ticks(c.IntN(101)-50)/1000
		size := unit.Lots((10*unit.USD + unit.Micros(c.Int64N(2_000*unit.Million))) / c.g.Markets[1].StepValue() / unit.Micros(price))
		cases = append(cases, c.fill(1, unit.Side(c.IntN(2)), size, price))
	}
	return cases
}

func newChain(seed uint64) *chain {
	c := &chain{Rand: rand.New(rand.NewPCG(seed, 0)), g: testkit.Genesis(1, 2, "ana", "ben")}
	// Rates and steps that do not divide, so that every rounding shows.
	odd := genesis.NewMarket("M1", 100, 10_000, 3_330_700)
	odd.InitialMargin, odd.MaintenanceMargin, odd.TakerFee = 70_001, 33_333, 777
	odd.MinMargin = 40 * unit.USD
	odd.Tiers = []genesis.Tier{{Above: 12_345 * unit.USD, InitialMargin: 110_001, MaintenanceMargin: 55_555}}
	c.g.Markets[1] = odd
	c.g.Accounts[0].Collateral = unit.Micros(500*unit.Million + c.Int64N(5000*unit.Million))
	if err := c.g.Validate(); err != nil {
		log.Fatal(err)
	}
	c.state, c.prices = ledger.New(c.g), []unit.Ticks{c.g.Markets[0].StartPrice(), odd.StartPrice()}
	return c
}

func (c *chain) block(wait unit.Time, impacts []block.Impact, do func(*ledger.Draft, unit.ID)) {
	c.height++
	now := c.state.Time() + wait
	draft := c.state.Begin(c.height, now, c.state.Cut())
	draft.Open(testkit.Reports(c.g, now, c.prices...), impacts)
	do(draft, unit.ID(now))
	c.state = draft.Seal().State
}

// near is within 1% of a price.
func (c *chain) near(price unit.Ticks) unit.Ticks {
	return price + price*unit.Ticks(c.IntN(201)-100)/10_000
}

// drift moves the index, accrues funding, and sometimes changes ana's leverage.
func (c *chain) drift(m unit.Market) {
	var impacts []block.Impact
	for i, price := range c.prices {
		bid := c.near(price)
		impacts, c.prices[i] = append(impacts, block.Impact{Bid: bid, Ask: bid + 1}), c.near(price)
	}
	if c.IntN(40) == 0 { // a leap of 25%, either way
		c.prices[m] = c.prices[m] * unit.Ticks(3+2*c.IntN(2)) / 4
	}
	c.block(c.g.Rules.FundingInterval, impacts, func(d *ledger.Draft, id unit.ID) {
		if c.IntN(3) == 0 {
			setting := &envelope.AccountAction{Market: m, Leverage: uint16(c.IntN(15)), Isolated: c.IntN(2) == 0}
			d.Act(sign("ana", id, envelope.Action{Kind: envelope.SetLeverage, Account: setting}))
		}
	})
}

func (c *chain) randomFill(m unit.Market) fillCase {
	side, price := unit.Side(c.IntN(2)), c.near(c.prices[m])
	size := unit.Lots((10*unit.USD + unit.Micros(c.Int64N(20_000*unit.Million))) / c.g.Markets[m].StepValue() / unit.Micros(price))
	ana, _ := c.state.View(testkit.Address("ana"))
	for _, p := range ana.Positions {
		if p.Market == m && p.Size != 0 && c.IntN(5) == 0 {
			size = max(p.Size, -p.Size) // closes it, or doubles it
		}
	}
	return c.fill(m, side, size, price)
}

func (c *chain) fill(m unit.Market, side unit.Side, size unit.Lots, price unit.Ticks) fillCase {
	spec := &c.g.Markets[m]
	f := fillCase{
		Market: m, StepValue: int64(spec.StepValue()), Index: c.prices[m], Price: price,
		InitialMargin: int64(spec.InitialMargin), MaintenanceMargin: int64(spec.MaintenanceMargin), Fee: int64(spec.TakerFee),
	}
	f.MinMargin = int64(spec.MinMargin)
	f.DustBelow = int64(c.g.Rules.DustBelow())
	f.LongVolatility = int64(c.state.Market(m).LongVolatility)
	f.ShortVolatility = int64(c.state.Market(m).ShortVolatility)
	for _, t := range spec.Tiers {
		f.Tiers = append(f.Tiers, [3]int64{int64(t.Above), int64(t.InitialMargin), int64(t.MaintenanceMargin)})
	}
	f.Before, _ = c.state.View(testkit.Address("ana"))
	for _, p := range f.Before.Positions {
		if c.prices[p.Market] == 0 && !p.Isolated {
			value, _ := c.g.Markets[p.Market].Notional(c.state.Price(p.Market), max(p.Size, -p.Size))
			f.StaleValue += int64(value)
		}
	}
	f.Change = side.Signed(size)
	c.block(unit.Second, nil, func(d *ledger.Draft, id unit.ID) {
		order := envelope.Order{Market: m, Side: side.Opposite(), Price: f.Price, Size: size, Expiry: c.height}
		maker := sign("ben", id, testkit.Place(order))
		order.Side = side
		makerCode, code := d.Trade(maker, sign("ana", id, testkit.Place(order)), size)
		f.Allowed = code == refusal.None
		f.DrainsStalePool = code == refusal.StalePrices
		lacksMargin := code == refusal.InsufficientMargin || code == refusal.UnknownAccount // An empty account is closed within a day.
		if makerCode != refusal.None || !f.Allowed && !lacksMargin && !f.DrainsStalePool {
			log.Fatalf("%+v was refused: %v to the maker, %v to the taker", order, makerCode, code)
		}
	})
	f.After, _ = c.state.View(testkit.Address("ana"))
	return f
}

func sign(name string, id unit.ID, action envelope.Action) *envelope.Excerpt {
	x := testkit.Sign(testkit.Key(name), id, action).Excerpt(0)
	return &x
}
