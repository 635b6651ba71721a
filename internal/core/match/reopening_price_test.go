package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The chain pauses for 10 s, and the index falls 2% meanwhile. The maker's dead-man switch takes its bid away, and
// validators refuse its new one until the cancel-only blocks are over. It is back one block later. A stranger has long
// had a bid 9% under the index. The victim is long $1,000,000, with a market stop of the usual 10% slippage.
func TestAPauseOfTheChainDoesNotHandAStopToAFarBid(t *testing.T) {
	play := func(dollars int64, farLots unit.Lots, pause bool) (equity unit.Micros, held unit.Lots, outcome string) {
		g := testkit.Genesis(4, 1, "maker", "stranger")
		g.Rules.HaltGap = 5 * unit.Second
		addAccount(g, "victim", dollars, 100_000)
		addAccount(g, "short", 1_000_000, -100_000)
		v := newVenue(t, g)
		stop := v.sign("victim", testkit.Place(envelope.Order{
			Side: unit.Sell, ReduceOnly: true, TimeInForce: envelope.IOC, Price: 89_100, Size: 100_000, Expiry: 1000,
			Trigger: envelope.Stop, TriggerPrice: 99_000,
		}))
		v.commit(stop, v.bid(100_000, 97_950),
			v.sign("maker", envelope.Action{Kind: envelope.CancelAfter, Deadline: v.time + 5*unit.Second}),
			v.sign("stranger", testkit.Place(envelope.Order{Price: 89_200, Size: farLots, Expiry: 1000})))
		if pause {
			outcome = v.outcome(v.haltAndReopen(), stop)
		}
		v.index = 98_000
		v.commit(v.bid(100_000, 97_950))
		view, _ := v.state.View(testkit.Address("victim"))
		for _, p := range view.Positions {
			held += p.Size
		}
		return view.Equity, held, outcome
	}

	t.Run("a large bid takes the victim's money", func(t *testing.T) {
		calm, held, _ := play(200_000, 100_000, false)
		if held != 0 {
			t.Fatalf("with no pause the victim still holds %d lots", held)
		}
		// A liquidation may lose the maintenance margin, which is $24,500 here. A stop should not do worse.
		if paused, _, outcome := play(200_000, 100_000, true); paused < calm-24_500*unit.USD {
			t.Errorf("the stop was %s in the first ordinary block, and the victim has $%v instead of $%v", outcome, paused, calm)
		}
	})
	t.Run("a bid for one lot ends the stop", func(t *testing.T) {
		if _, held, _ := play(60_000, 1, false); held != 0 {
			t.Fatalf("with no pause the victim still holds %d lots", held)
		}
		if _, held, outcome := play(60_000, 1, true); held != 0 {
			t.Errorf("the stop was %s in the first ordinary block, and the victim still holds %d lots", outcome, held)
		}
	})
}

// The last slice may be taken up to 60 s late, and the maker is back after a quarter of a second.
func TestAnEmptyBookAfterCancelOnlyBlocksDoesNotEndATWAP(t *testing.T) {
	v := newGuardedVenue(t)
	twap := v.sign("long", testkit.Place(twapSelling(3)))
	v.commit(v.bid(10, 100_000), twap)
	r := v.haltAndReopen()
	if len(v.openOrders("long")) == 0 {
		t.Fatalf("in the first ordinary block the TWAP is %q, with %d of 30 lots filled", v.outcome(r, twap), v.state.Filled(twap.Account, twap.Nonce))
	}
	if got := v.finalOutcome(v.commit(v.bid(20, 98_000)), twap); got != "filled" {
		t.Errorf("with the maker back, the TWAP is %q", got)
	}
}
