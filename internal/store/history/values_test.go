package history

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// valuations works out an account's valuation after every block from the chain's own record. Across
// the blocks of a gap, if there is one, it counts no profit and no volume.
func (c *chain) valuations(account unit.Address, gapAfter, gapTo unit.Time) map[unit.Time]Valuation {
	all := map[unit.Time]Valuation{}
	v := Valuation{Inflow: ledger.New(c.genesis).Equity(account)}
	c.each(func(at Place, r *match.Result) {
		view, _ := r.State.View(account)
		switch {
		case gapAfter < at.Time && at.Time <= gapTo:
			v.Inflow += view.Equity - v.Equity
			v.Missed += at.Time - v.Time
		default:
			for _, t := range r.Notes(c.blocks[at.Height].parent).Transfers {
				if t.To == account {
					v.Inflow += t.Amount
				}
				if t.From == account {
					v.Inflow -= t.Amount
				}
			}
			for _, f := range r.Fills {
				if f.Maker.Account == account || f.Taker.Account == account {
					value, _ := c.genesis.Markets[f.Market].Notional(f.Price, f.Size)
					v.Volume += value
				}
			}
		}
		v.Time, v.Equity = at.Time, view.Equity
		all[at.Time] = v
	})
	return all
}

// valuesAreTrue checks every valuation of every account, and returns ana's.
func (v *validator) valuesAreTrue(gapAfter, gapTo unit.Time) []Valuation {
	c, t := v.chain, v.chain.t
	t.Helper()
	eventually(t, "the sampler", func() bool { return v.values.reached.Load() == c.height() })
	for _, account := range []unit.Address{ana, ana.Subaccount(1), testkit.Address("rash")} {
		truth, got := c.valuations(account, gapAfter, gapTo), must(v.Valuations(t.Context(), account))
		for i, valuation := range got {
			valuation.UnsampledFrom = 0 // It is about the node, and not the account.
			if valuation != truth[valuation.Time] || (i > 0 && valuation.Time <= got[i-1].Time) {
				t.Fatalf("valuation %d of %v is\n%+v, not\n%+v", i, account, valuation, truth[valuation.Time])
			}
		}
		if len(got) < 5 || got[len(got)-1].Time != c.state.Time() {
			t.Fatalf("%v has only %+v", account, got)
		}
	}
	return must(v.Valuations(t.Context(), ana))
}

func TestValuationsSurviveARestartAndACrash(t *testing.T) {
	c := newChain(t, 5, 20*unit.Second)
	v := c.validator(forever).run()
	c.grow(150)
	v.follow().valuesAreTrue(0, 0)

	v.boot(forever)
	c.grow(50)
	v.run().follow().valuesAreTrue(0, 0)

	crashed := v.disk.CrashClone(vfs.CrashCloneCfg{})
	v.stopAll()
	v.disk = crashed
	v.boot(forever)
	c.grow(50)
	v.run().follow().valuesAreTrue(0, 0)

	if none := must(v.Valuations(t.Context(), testkit.Address("nobody"))); len(none) != 0 {
		t.Errorf("an account that never was has %+v", none)
	}
}

func TestADepositInAJumpIsNoProfit(t *testing.T) {
	c := newChain(t, 5, 20*unit.Second)
	v := c.validator(forever).run()
	c.grow(150)
	v.follow().valuesAreTrue(0, 0)
	v.stopRun()
	gapAfter := v.values.time

	c.grow(100)
	v.check(v.archive.Jump(c.state, c.height()))
	v.saved = c.state
	v.ledgers.Store(c.height(), c.state)
	gapTo := c.state.Time()
	v.boot(forever)
	c.grow(50)
	if all := v.run().follow().valuesAreTrue(gapAfter, gapTo); all[len(all)-1].Missed != gapTo-gapAfter {
		t.Errorf("the gap is not named in %+v", all[len(all)-1])
	}
}

func TestOldValuationsThinOutAndStay(t *testing.T) {
	c := newChain(t, 5, 2*hour)
	v := c.validator(Options{Keep: 24 * time.Hour}).run()
	c.grow(400)
	all := v.follow().valuesAreTrue(0, 0)
	if all[0].Time/day != c.blocks[1].book.Header.Time/day || all[1].Time/day != all[0].Time/day+1 {
		t.Errorf("there is not one for each of the first days: %+v", all[:2])
	}
}

// BenchmarkSample values the peak's 20,000 accounts, with ten positions each, as the sampler does every ten minutes.
func BenchmarkSample(b *testing.B) {
	const accounts, markets, accountsInABlock = 20_000, 10, 2_000
	var names []string
	for i := range accounts {
		names = append(names, fmt.Sprint("trader ", i))
	}
	g := testkit.Genesis(1, markets, names...)
	state, matcher, height := ledger.New(g), match.New(g), unit.Height(0)
	for traders := range slices.Chunk(names, accountsInABlock) {
		height++
		now := state.Time() + unit.Second
		in := match.Input{Height: height, Time: now, Cut: state.Cut(), Reports: testkit.Reports(g, now)}
		for i, name := range traders {
			var orders []envelope.Action
			for m := range unit.Market(markets) {
				orders = append(orders, testkit.Place(envelope.Order{Market: m, Side: unit.Side(i % 2), Price: 100_000, Size: 1, Expiry: height}))
			}
			in.Envelopes = append(in.Envelopes, testkit.Sign(testkit.Key(name), unit.ID(now), orders...))
		}
		state = matcher.Run(state, in).State
		matcher.Commit()
	}
	if lots := state.Market(0).OpenInterest; lots != accounts/2 {
		b.Fatalf("only %d lots are open", lots)
	}
	x := must(Open(b.TempDir(), g, nil, Options{}))
	defer x.closeStore()
	x.values.state, x.values.height = state, height
	for b.Loop() {
		if err := x.values.sample(); err != nil {
			b.Fatal(err)
		}
	}
}
