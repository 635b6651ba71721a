package match

import (
	"flag"
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var experimentSeed = flag.Int("experiment", 0, "run the experiments with this seed")

func experimentFloor(t *testing.T, edits ...string) *floor {
	if *experimentSeed == 0 {
		t.Skip("give -experiment a seed")
	}
	edits = append(edits, "seed = 1", fmt.Sprint("seed = ", *experimentSeed), "long_share = 0.5", "long_share = 0.65",
		"resting_orders = 3_000_000", "resting_orders = 300_000")
	return newFloor(t, edits...).open(t, false)
}

func (f *floor) dollars(market unit.Market, ticks unit.Ticks, lots unit.Lots) float64 {
	return float64(ticks) * float64(lots) * float64(f.genesis.Markets[market].StepValue()) / float64(unit.USD)
}

// TestTakersAtTheCap plays the flow of a crash day. Each second of the floor is half a second of that flow,
// so a block of two such seconds is over the cap on trades.
func TestTakersAtTheCap(t *testing.T) {
	for name, lengths := range map[string][]int{"one long block in four": {1, 2, 1, 1}, "every block long": {2}} {
		for _, carry := range []bool{false, true} {
			t.Run(fmt.Sprint(name, "/carry=", carry), func(t *testing.T) {
				f := experimentFloor(t, append(slices.Clone(crashDay), "life_s = 1142", "life_s = 10")...)
				f.matcher.limits.carry = carry
				var fills, lost, late, blocks int
				var value, slippage float64
				var waits []unit.Time
				for i := 0; i < 40; blocks++ {
					var in Input
					var envelopes []*envelope.Envelope
					begun := f.timeOf(f.height)
					for range lengths[blocks%len(lengths)] {
						in = f.second()
						envelopes = append(envelopes, in.Envelopes...)
						i++
					}
					in.Envelopes = envelopes
					r, _ := f.follow(in)
					for _, fill := range r.Fills {
						fills++
						if fill.Taker.Order.Time() <= begun {
							late++
						}
						index := r.State.Price(fill.Market)
						waits = append(waits, (in.Time-fill.Taker.Order.Time())/2)
						value += f.dollars(fill.Market, index, fill.Size)
						slippage += f.dollars(fill.Market, fill.Price-index, fill.TakerSide.Signed(fill.Size))
					}
					for _, s := range r.Statements {
						for _, o := range s.Outcomes {
							if o.Reason == refusal.BlockFull {
								lost++
							}
						}
					}
				}
				slices.Sort(waits)
				t.Logf("fills %d, a block late %d, takers dropped %d, slippage %.1f bp, wait for the cut p50 %d p99 %d ms",
					fills, late, lost, slippage/value*1e4, waits[len(waits)/2]/1000, waits[len(waits)*99/100]/1000)
			})
		}
	}
}

// TestLiquidationsWhileCancelOnly has every index fall steadily during a spell of cancel-only blocks.
// Meanwhile placements are refused, and cancels come three seconds late.
func TestLiquidationsWhileCancelOnly(t *testing.T) {
	for _, c := range []struct {
		seconds int
		percent float64 // in each of them
	}{{5, 1}, {18, 0.25}, {18, 0.5}} {
		for _, goOn := range []bool{false, true} {
			t.Run(fmt.Sprint(c, "/go on=", goOn), func(t *testing.T) {
				events := ""
				for i := range c.seconds {
					events += fmt.Sprintf("[[event]]\nkind = \"price_jump\"\nat_s = %d.5\npercent = -%.2f\n\n", warmSeconds+i, c.percent)
				}
				f := experimentFloor(t, "life_s = 571", "life_s = 9", "[[phase]]", events+"[[phase]]")
				ledger.LiquidateWhileCancelOnly = goOn
				defer func() { ledger.LiquidateWhileCancelOnly = false }()
				playSpell(t, f, c.seconds)
			})
		}
	}
}

func playSpell(t *testing.T, f *floor, seconds int) {
	const delay = 3
	var held [][]*envelope.Envelope
	signedCancels := map[subjectOf]bool{}
	var liquidations, stale, deleverages, cancelOnly int
	var makersLoss, haircuts float64
	for i := range seconds + 20 {
		in := f.second()
		if i < seconds {
			var cancels []*envelope.Envelope
			for _, e := range in.Envelopes {
				cancels = append(cancels, e.WithoutPlacements())
				for _, a := range e.Actions {
					signedCancels[subjectOf{e.Account, a.Target}] = true
				}
			}
			held = append(held, cancels)
			in.Envelopes = nil
			if len(held) > delay {
				in.Envelopes, held = held[0], held[1:]
			}
			in.Reports[0].Load.BackedUp = true
		} else {
			in.Envelopes = append(slices.Concat(held...), in.Envelopes...)
			held = nil
		}
		r, _ := f.follow(in)
		if r.Header.CancelOnly {
			cancelOnly++
		}
		for _, fill := range r.Fills {
			switch {
			case fill.Kind == block.Deleverage:
				deleverages++
				haircuts += float64(max(fill.Maker.Fee, 0)) / float64(unit.USD)
			case fill.Kind == block.Liquidation && signedCancels[subjectOf{fill.Maker.Account, fill.Maker.Order}]:
				stale++
				liquidations++
				makersLoss += f.dollars(fill.Market, r.State.Price(fill.Market)-fill.Price, fill.TakerSide.Signed(fill.Size))
			case fill.Kind == block.Liquidation:
				liquidations++
			}
		}
	}
	t.Logf("cancel-only %d, liquidation fills %d, stale %d costing $%.0f, deleverages %d, haircuts $%.0f",
		cancelOnly, liquidations, stale, makersLoss, deleverages, haircuts)
}
