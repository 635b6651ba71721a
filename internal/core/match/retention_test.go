package match

import (
	"runtime"
	"testing"
	"weak"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 4362. The makers come a few to a block, so the block that takes them all has more traders than the desks have room for.
func TestAMatcherKeepsNoLedgerOfAnEarlierBlock(t *testing.T) {
	const makers, makersPerBlock = 500, 10
	g := testkit.Genesis(1, 1, "taker")
	keyOf := func(i int) unit.Key { return unit.Key{byte(i), byte(i >> 8)} }
	for i := range makers {
		g.Accounts = append(g.Accounts, genesis.Account{Address: keyOf(i).Address(), Collateral: 1_000 * unit.USD})
	}
	f := &floor{genesis: g, matcher: New(g), state: ledger.New(g)}
	play := func(envelopes ...*envelope.Envelope) *Result {
		f.height++
		result, _ := f.follow(f.inputAt(f.height, envelopes))
		return result
	}
	ask := testkit.Place(envelope.Order{Side: unit.Sell, Price: 100_100, Size: 1, Expiry: 1000})
	for first := 0; first < makers; first += makersPerBlock {
		var asks []*envelope.Envelope
		for i := first; i < first+makersPerBlock; i++ {
			asks = append(asks, unsigned(keyOf(i), keyOf(i).Address(), unit.ID(f.timeOf(f.height+1)), ask))
		}
		play(asks...)
	}

	before := weak.Make(f.state)
	sweep := testkit.Place(envelope.Order{Side: unit.Buy, TimeInForce: envelope.IOC, Price: 100_100, Size: makers, Expiry: 1000})
	if fills := len(play(testkit.Sign(testkit.Key("taker"), unit.ID(f.timeOf(f.height+1)), sweep)).Fills); fills != makers {
		t.Fatalf("the taker has %d fills", fills)
	}
	play()
	for collections := 0; before.Value() != nil; collections++ { // The block's survey may still be running.
		if collections == 1000 {
			t.Fatal("the ledger before that block is still kept")
		}
		runtime.GC()
	}
	runtime.KeepAlive(f)
}
