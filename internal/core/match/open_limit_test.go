package match_test

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestALargeRequestTakesAPlaceForEachOrderUntilFewAreLeft(t *testing.T) {
	g := testkit.Genesis(4, 1)
	g.Accounts = append(g.Accounts, genesis.Account{Address: wallet("eve"), Collateral: 200 * unit.USD})
	v := walletVenue{newVenue(t, g)}
	quotes := func(count int) *envelope.Envelope {
		quote := testkit.Place(envelope.Order{Price: 99_000, Size: 1, ClientID: quoteName})
		return v.request("eve", slices.Repeat([]envelope.Action{quote}, count)...)
	}
	wantOpen := func(when string, want int) {
		t.Helper()
		if got := len(v.openPrices()); got != want {
			t.Errorf("%s, %d orders are open, want %d", when, got, want)
		}
	}
	batch := quotes(41)
	v.commit(batch)
	wantOpen("with $5 for each of 40", 40)

	var cancels []envelope.Action
	for i := range 39 {
		cancels = append(cancels, envelope.Action{Kind: envelope.Cancel, Target: batch.ID(i)})
	}
	v.commit(v.request("eve", cancels...))
	v.commit(quotes(40))
	wantOpen("while a request of four places has one order left", 1+36)
}
