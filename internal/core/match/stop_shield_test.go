package match_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The victim is long $1,000,000 on $60,000, with a stop at 990 whose limit is 960. The index falls 0.25% a block to 950,
// and a maker always bids for all of it. The thief has a fifth of the victim's money, in 512 accounts that are short.
// In each block they bid for one lot of $1 four times each, a tick above the maker.
func TestAPoorerThiefCannotKeepAStopFromTheBookUntilItsOwnerIsLiquidated(t *testing.T) {
	playShield(t, 512, 1)
}

func playShield(t *testing.T, mules int, scale int64) {
	const bidsEach, lotsShort = 4, 100
	size := unit.Lots(scale * 1_000_000)
	fall := func(attack bool) (victim unit.Micros, forced int, outcome string) {
		g := testkit.Genesis(4, 1, "maker")
		g.Markets[0] = genesis.NewMarket("M0", unit.USD/100, unit.Million/1000, 1000*unit.USD) // a lot is $1
		addAccount(g, "victim", scale*60_000, size)
		addAccount(g, "short", scale*1_000_000, unit.Lots(mules)*lotsShort-size)
		var names []string
		for i := range mules {
			names = append(names, fmt.Sprint("mule ", i))
			addAccount(g, names[i], 24, -lotsShort)
		}
		v := newVenue(t, g)
		stop := v.sign("victim", testkit.Place(envelope.Order{
			Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 96_000, Size: size, Expiry: 1000,
			Trigger: envelope.Stop, TriggerPrice: 99_000,
		}))
		v.commit(stop)
		for v.index > 95_000 {
			v.index -= 250
			envelopes := []*envelope.Envelope{v.sign("maker", testkit.Place(envelope.Order{Price: v.index - 50, Size: size, Expiry: v.height}))}
			small := testkit.Place(envelope.Order{ReduceOnly: true, Price: v.index - 49, Size: 1, Expiry: v.height})
			for i := 0; attack && i < mules; i++ {
				envelopes = append(envelopes, v.sign(names[i], slices.Repeat([]envelope.Action{small}, bidsEach)...))
			}
			r := v.commit(envelopes...)
			if got := v.outcome(r, stop); got != "none" {
				outcome = got
			}
			for _, f := range r.Fills {
				if f.Kind != block.Trade {
					forced++
				}
			}
		}
		return v.equity("victim"), forced, outcome
	}
	calm, forced, outcome := fall(false)
	if forced > 0 || outcome != "filled" {
		t.Fatalf("with no attack the stop is %q, and there are %d forced fills", outcome, forced)
	}
	if attacked, forced, outcome := fall(true); forced > 0 || attacked < calm*9/10 {
		t.Errorf("the stop is %q, and after %d forced fills the victim has $%v instead of $%v", outcome, forced, attacked, calm)
	}
}
