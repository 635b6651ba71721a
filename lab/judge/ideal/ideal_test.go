package ideal

import (
	"math"
	"path/filepath"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/lab/workload"
)

func TestTheFilesGiveTheirStatedFigures(t *testing.T) {
	for _, c := range []struct {
		file           string
		scale          float64
		phase          int
		fills, resting float64
		within         float64
	}{
		{"peak.toml", 0.01, 1, 2400, 3e6, 0.1},
		{"peak-unbatched.toml", 0.01, 1, 2300, 3e6, 0.1},
		// The stated 9,000 depends on a rule of liquidation that the format leaves open. Between
		// traders, its formula gives 7,350 and 333 for the sweep, plus 5 to 20%: 8,070 to 9,220.
		// A smaller scale has too few accounts for so narrow a range.
		{"price-jump.toml", 0.05, 2, 8645, 0, 575.0 / 8645},
		{"price-jump.toml", 0.01, 2, 9000, 0, 0.2},
	} {
		t.Run(c.file, func(t *testing.T) {
			t.Parallel()
			w, err := workload.Load(filepath.Join("..", "..", "..", "workloads", c.file), workload.Overrides{Scale: c.scale})
			if err != nil {
				t.Fatal(err)
			}
			phases, err := Run(t.Context(), w)
			if err != nil || len(phases) != len(w.Phases) {
				t.Fatalf("%d phases, error %v", len(phases), err)
			}
			got := phases[c.phase]
			if rate := float64(got.Fills) / w.Phases[c.phase].Duration.Seconds() / c.scale; math.Abs(rate/c.fills-1) > c.within {
				t.Errorf("%.0f fills/s at full scale, want about %v", rate, c.fills)
			}
			if c.resting > 0 && math.Abs(float64(got.Resting)/c.scale/c.resting-1) > 0.05 {
				t.Errorf("%d resting, want about %v", got.Resting, c.resting*c.scale)
			}
			if jumps := len(w.Events) > 0; jumps != (got.Liquidated > 0) {
				t.Errorf("%d accounts liquidated", got.Liquidated)
			}
		})
	}
}

// desk is an engine with one market at 1,000 USD, a tick of 1 USD, and accounts that
// each start with 1,000 USD: enough for 2,000 lots.
type desk struct {
	*engine
	orders uint64
}

func newDesk() *desk {
	funded := workload.Account{Collateral: 1000 * workload.USD}
	return &desk{engine: newEngine(&workload.Workload{
		Markets:    workload.Markets{Count: 1, Tick: workload.USD, InitialMargin: 0.05, MaintenanceMargin: 0.025},
		Population: []workload.Account{funded, funded, funded},
		Index:      workload.Index{{Prices: []workload.Micros{workload.StartPrice}}},
	})}
}

func (d *desk) send(account int, kind workload.Kind, side workload.Side, size workload.Lots, price workload.Ticks) {
	d.orders++
	d.handle(workload.Request{At: d.now, Account: account, Messages: []workload.Message{
		{Order: d.orders, Market: 1, Kind: kind, Side: side, Size: size, Price: price, Expires: d.now + time.Second},
	}})
}

func (d *desk) expect(t *testing.T, want Phase, positions ...workload.Lots) {
	t.Helper()
	if got := d.endPhase(d.now); got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
	for i, size := range positions {
		if got := d.accounts[i].closable(1, workload.Sell) - d.accounts[i].closable(1, workload.Buy); got != size {
			t.Errorf("account %d holds %d lots, want %d", i+1, got, size)
		}
	}
}

func TestPriceThenTime(t *testing.T) {
	d := newDesk()
	d.send(2, workload.PostOnly, workload.Sell, 5, 1002)
	d.send(1, workload.PostOnly, workload.Sell, 5, 1001)
	d.send(2, workload.PostOnly, workload.Sell, 5, 1001)
	d.send(3, workload.PostOnly, workload.Buy, 5, 1001) // would cross
	d.send(3, workload.IOC, workload.Buy, 7, 1005)
	d.expect(t, Phase{Fills: 2, Resting: 2}, -5, -2, 7)

	d.send(1, workload.ReduceOnly, workload.Buy, 50, 1005)
	d.expect(t, Phase{Fills: 2, Resting: 1}, 0, -7, 7)

	d.now += 2 * time.Second
	d.send(3, workload.Limit, workload.Buy, 1, 1005) // meets only an expired order
	d.expect(t, Phase{Resting: 1}, 0, -7, 7)
}

func TestOnlyACrossingTakerThatFindsNothingIsAMiss(t *testing.T) {
	d := newDesk()
	buy := func(crossing bool) {
		taker := workload.Message{Market: 1, Kind: workload.IOC, Side: workload.Buy, Size: 5, Price: 1010, Crossing: crossing}
		d.handle(workload.Request{Account: 2, Messages: []workload.Message{taker}})
	}
	d.send(1, workload.PostOnly, workload.Sell, 3, 1001)
	buy(true) // It fills in part.
	buy(true)
	buy(false)
	d.expect(t, Phase{Fills: 1, Misses: 1}, -3, 3)
}

func TestAWalletsOrderOutlivesTheExpiryThatItCannotSign(t *testing.T) {
	d := newDesk()
	d.accounts[0].wallet = true
	d.send(1, workload.PostOnly, workload.Sell, 5, 1001)
	d.send(2, workload.PostOnly, workload.Sell, 5, 1001)
	d.now += time.Hour
	d.expect(t, Phase{Resting: 1})
}

func TestMarginAndLiquidation(t *testing.T) {
	d := newDesk()
	d.send(2, workload.PostOnly, workload.Sell, 1900, 1000)
	d.send(2, workload.PostOnly, workload.Sell, 1900, 1000) // more than account 2 can back
	d.send(1, workload.IOC, workload.Buy, 1900, 1000)
	d.send(3, workload.IOC, workload.Buy, 1900, 1000)
	d.expect(t, Phase{Fills: 1}, 1900, -1900, 0)

	// A 3% fall leaves account 1 with 430 USD against 461 of maintenance margin.
	d.send(3, workload.PostOnly, workload.Buy, 200, 970)
	d.send(3, workload.PostOnly, workload.Buy, 200, 970)
	d.reprice(workload.IndexStep{Prices: []workload.Micros{970 * workload.USD}})
	d.expect(t, Phase{LiquidationFills: 1, Liquidated: 1, Resting: 1}, 1700, -1900, 200)
}
