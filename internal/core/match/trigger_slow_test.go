package match

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Once their orders fill a block's room for sweeps, more switches should take more blocks, and not make the first one slower.
// The bytes that a block allocates stand for its work.
func TestABlocksWorkIsBoundedHoweverManySwitchesFire(t *testing.T) {
	const deadline = 20
	firingBytes := func(accounts int) uint64 {
		g := testkit.Genesis(1, 1)
		keys := make([]unit.Key, accounts)
		for i := range keys {
			keys[i] = unit.Key{byte(i), byte(i >> 8), byte(i >> 16)}
			g.Accounts = append(g.Accounts, genesis.Account{Address: keys[i].Address(), Collateral: 10 * unit.USD})
		}
		f := &floor{genesis: g, matcher: New(g), state: ledger.New(g)}
		commit := func(envelopes []*envelope.Envelope) *Result {
			f.height++
			now := f.timeOf(f.height)
			r, _ := f.follow(Input{Height: f.height, Time: now, Cut: f.state.Cut(), Reports: testkit.Reports(g, now), Envelopes: envelopes})
			return r
		}
		arm := envelope.Action{Kind: envelope.CancelAfter, Deadline: f.timeOf(deadline)}
		bid := testkit.Place(envelope.Order{Price: 99_000, Size: 1, Expiry: 1000})
		for some := range slices.Chunk(keys, block.MaxSwitches) {
			var envelopes []*envelope.Envelope
			for _, key := range some {
				envelopes = append(envelopes, unsigned(key, key.Address(), unit.ID(f.timeOf(f.height+1)), arm, bid))
			}
			commit(envelopes)
		}
		for f.height < deadline-1 {
			if resting := commit(nil).Header.Book.Orders; int(resting) != accounts {
				t.Fatalf("only %d orders rest", resting)
			}
		}
		return allocated(func() { commit(nil) })
	}
	fullBlock := blockLimits.sweeps
	if few, many := firingBytes(fullBlock), firingBytes(2*fullBlock); many > few*3/2 {
		t.Errorf("the block in which the switches fire allocates %d MiB for %d accounts, and %d MiB for twice as many", few>>20, fullBlock, many>>20)
	}
}
