package ledger_test

import (
	"flag"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var stormCount = flag.Int("storms", 8, "how many random histories of 50 blocks to run")

// TestStorms plays random blocks through violent prices, at ordinary amounts and
// at the limits. The chain has each one checked, audited and loaded back.
func TestStorms(t *testing.T) {
	kinds := map[block.FillKind]int{}
	for seed := range *stormCount {
		s := newStorm(t, uint64(seed))
		for range 50 {
			for _, f := range s.step().Fills {
				kinds[f.Kind]++
			}
		}
	}
	t.Logf("fills %v", kinds)
	if len(kinds) < 3 {
		t.Errorf("the storms made only %v", kinds)
	}
}

type storm struct {
	*chain
	*rand.Rand
	scale    unit.Micros // of an account's money
	prices   []unit.Ticks
	deposits uint64
}

var stormTraders = []string{"a", "b", "c", "d", "e", "f"}

func newStorm(t *testing.T, seed uint64) *storm {
	t.Log("seed", seed)
	r, g := rand.New(rand.NewPCG(seed, 0)), testkit.Genesis(1, 3, stormTraders...)
	g.Markets[1] = genesis.NewMarket("tiny", 1, unit.Million, 7)
	g.Markets[2] = genesis.NewMarket("huge", unit.USD, unit.Million, 1_000_000*unit.USD)
	g.Markets[0].MakerFee = -g.Markets[0].TakerFee
	g.Rules.FundingInterval, g.Rules.FundingPeriod, g.Rules.LiquidationGrace = unit.Second, 8*unit.Second, 2
	s := &storm{Rand: r, scale: []unit.Micros{1000 * unit.USD, genesis.MaxMoney / 8}[seed%2]}
	g.Insurance = s.scale * unit.Micros(r.IntN(2))
	for i := range g.Accounts {
		g.Accounts[i].Collateral = s.scale
	}
	for i := range g.Markets {
		s.prices = append(s.prices, g.Markets[i].StartPrice())
	}
	s.chain = newChain(t, g)
	return s
}

func (s *storm) step() *ledger.Result {
	reported := make([]unit.Ticks, len(s.prices))
	var impacts []block.Impact
	for m := range s.prices {
		move := []float64{0.1, 10, 0.7, 1.3, 0.97, 1.03, 0.97, 1.03, 0.99, 1.01, 1, 1}[s.IntN(12)]
		s.prices[m] = min(max(unit.Ticks(float64(s.prices[m])*move), 1), 2*s.g.Markets[m].MaxPrice())
		reported[m] = s.prices[m] * unit.Ticks(min(s.IntN(8), 1))
		impacts = append(impacts, block.Impact{Market: unit.Market(m), Bid: s.near(s.prices[m]), Ask: s.near(s.prices[m])})
	}
	s.open([]unit.Time{0, 0, 11 * unit.Second}[s.IntN(3)], reported, impacts...)
	for range 4 {
		name := s.trader()
		s.draft.Act(s.sign(name, testkit.Address(name), s.action()))
	}
	for range 10 {
		s.place(s.order(s.trader(), s.randomOrder()))
	}
	r := s.commit(s.seal())
	s.checkPools(r)
	return r
}

func (s *storm) trader() string { return stormTraders[s.IntN(len(stormTraders))] }

// sometimes is n, or now and then a number at the limits.
func sometimes[N ~int64](s *storm, n N) N {
	if s.IntN(25) > 0 {
		return n
	}
	return []N{0, 1, -1, math.MaxInt64, math.MinInt64}[s.IntN(5)]
}

func (s *storm) near(price unit.Ticks) unit.Ticks {
	return sometimes(s, price+unit.Ticks(float64(price)*s.NormFloat64()*0.02))
}

func (s *storm) action() envelope.Action {
	a := &envelope.AccountAction{
		Amount: sometimes(s, unit.Micros(s.Int64N(int64(s.scale)))), Address: testkit.Address(s.trader()),
		Market: unit.Market(s.IntN(4)), Leverage: uint16(s.IntN(22)), Isolated: s.IntN(3) == 0,
	}
	kind := []envelope.Kind{envelope.Deposit, envelope.Withdraw, envelope.Transfer, envelope.SetLeverage, envelope.MoveMargin}[s.IntN(5)]
	if kind == envelope.Deposit {
		s.deposits++
		return testkit.Deposit(s.deposits, a.Address, a.Amount)
	}
	if kind == envelope.MoveMargin {
		a.Amount /= unit.Micros(20 - 40*s.IntN(2))
	}
	return envelope.Action{Kind: kind, Account: a}
}

func (s *storm) randomOrder() envelope.Order {
	m := unit.Market(s.IntN(len(s.prices)))
	index := s.draft.Price(m)
	lots := 1 + s.Float64()*8*float64(s.scale)/float64(index)/float64(s.g.Markets[m].StepValue())
	return envelope.Order{
		Market: m, Side: unit.Side(s.IntN(2)), ReduceOnly: s.IntN(10) == 0, Expiry: s.height + unit.Height(s.IntN(8)),
		TimeInForce: []envelope.TimeInForce{envelope.Limit, envelope.Limit, envelope.Limit, envelope.IOC, envelope.FOK}[s.IntN(5)],
		Price:       max(s.near(index), 0), Size: max(sometimes(s, unit.Lots(min(lots, float64(ledger.MaxOrderLots)))), 0),
	}
}

// checkPools requires that no pool is left bankrupt.
func (s *storm) checkPools(r *ledger.Result) {
	for address := range s.state.Addresses() {
		v, _ := s.state.View(address)
		for _, p := range v.Positions {
			equity := float64(v.CrossEquity)
			if p.Isolated {
				equity = float64(p.Margin + p.Unrealised - p.FundingOwed)
				if max(p.Margin, -p.Margin, p.Unrealised, -p.Unrealised, p.FundingOwed, -p.FundingOwed) > math.MaxInt64/4 {
					continue // too large to add up from a view
				}
			}
			if p.Size != 0 && equity < 0 {
				s.t.Fatalf("block %d with fills %+v leaves %+v bankrupt", s.height, r.Fills, v)
			}
		}
	}
}
