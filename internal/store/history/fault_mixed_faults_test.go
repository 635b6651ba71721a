package history

import (
	"fmt"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// suffer has one fault strike a validator, while the chain grows. The donor has every block.
func (v *validator) suffer(donor *validator) {
	c := v.chain
	switch c.random.IntN(6) {
	case 0: // Its book skips blocks.
		v.apply(c.grow(1+c.random.IntN(10)), false)
	case 1:
		c.reset()
	case 2: // Its ledger jumps.
		for isEmpty := true; isEmpty; isEmpty = c.blocks[c.height()].book == nil {
			c.grow(1 + c.random.IntN(10))
		}
		v.stopRun()
		v.check(v.archive.Jump(c.state, c.height()))
		v.boot(forever)
		v.run()
	case 3: // The power is cut.
		v.disk = v.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: c.random})
		v.boot(forever)
		v.run()
	default: // It fetches some of the blocks that it jumped over.
		gap, found, _ := v.archive.Gap()
		if !found {
			return
		}
		var records []*archive.Record
		for h := gap.To; h >= gap.From && len(records) < 6; h-- {
			records = append(records, must(archive.DecodeRecord(h, must(donor.archive.Encoded(h)))))
		}
		v.check(v.archive.Fill(gap, records))
	}
}

func within[T placed](p Page, items []T) []T {
	return slices.DeleteFunc(items, func(item T) bool {
		at := item.place().Time
		return at < p.From || p.To != 0 && at > p.To
	})
}

// answersHonestly requires that whatever a list leaves out lies in a gap, and that no lookup denies an order.
func (v *validator) answersHonestly(p Page) {
	c, t := v.chain, v.chain.t
	ended := c.orders(ana, block.Status.Ends)
	orders, gaps := all(t, v.Orders, ana, p)
	honest(t, "orders", orders, gaps, within(p, slices.Clone(ended)))
	trades, gaps := all(t, v.Trades, 1, p)
	honest(t, "trades", trades, gaps, within(p, c.trades(1)))
	if candles, gaps := all(t, v.candlesOf(15*minute), 1, Page{}); len(gaps) == 0 {
		same(t, "candles", candles, c.candles(1, 15*minute, 0))
	}
	for i := 0; i < len(ended); i += 7 {
		got, found, err := v.Order(t.Context(), ana, ended[i].ID)
		if found && got != ended[i] || !found && !refusal.CodeOf(err).Retryable() {
			t.Fatalf("found %+v, %v; want %+v, or a refusal", got, err, ended[i])
		}
	}
}

func TestAnswersAreHonestThroughAnyMixOfFaults(t *testing.T) {
	for seed := range uint64(6) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			c := newChain(t, seed, []unit.Time{unit.Second, 20 * unit.Second, 5 * minute}[seed%3])
			donor, v := c.validator(forever).run(), c.validator(forever).run()
			c.grow(c.random.IntN(5))
			for range 14 {
				donor.follow()
				v.follow().suffer(donor)
				c.grow(1 + c.random.IntN(3))
				v.follow().answersHonestly(Page{Limit: 1 + c.random.IntN(30), Oldest: c.random.IntN(2) == 0})
				if trades := c.trades(1); len(trades) > 0 {
					a, b := trades[c.random.IntN(len(trades))].Time, trades[c.random.IntN(len(trades))].Time
					v.answersHonestly(Page{From: min(a, b), To: max(a, b), Limit: 1 + c.random.IntN(9), Oldest: c.random.IntN(2) == 0})
				}
			}
		})
	}
}
