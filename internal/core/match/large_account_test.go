package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// One bid at the edge of the band puts all of a large account's bids in doubt, and each is then tested for margin.
func BenchmarkRetestALargeAccount(b *testing.B) {
	const orders = 190_000
	g := testkit.Genesis(4, 1)
	g.Markets[0] = genesis.NewMarket("M0", unit.USD/100, unit.Million/1000, 1000*unit.USD) // a lot is $1
	addAccount(g, "whale", 1_000_000, 0)
	v := walletVenue{newVenue(b, g)}
	var setup []*envelope.Envelope
	for first := 0; first < orders; first += envelope.MaxActions {
		actions := make([]envelope.Action, envelope.MaxActions)
		for i := range actions {
			scattered := unit.Ticks((first + i) * 7919 % 5000)
			actions[i] = testkit.Place(envelope.Order{Price: 99_999 - scattered, Size: 50, Expiry: 10_000})
		}
		setup = append(setup, v.sign("whale", actions...))
	}
	if r := v.commitUnsigned(setup...); r.Header.Book.Orders < orders {
		b.Fatalf("only %d orders rest", r.Header.Book.Orders)
	}
	for b.Loop() {
		v.commitUnsigned(v.sign("whale", testkit.Place(envelope.Order{Price: 109_000, Size: 1, Expiry: 10_000})))
	}
}
