package book

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A block can lower an account's horizon, and use IDs that the committed book would have forgotten.
func TestIDsThatAHoldHasJustReachedAreRemembered(t *testing.T) {
	const horizon, first, count = 1_000_000, 1000, 50
	for _, isStacked := range []bool{false, true} {
		b, address := New(), unit.Address{1}
		b.EnterProtocol(genesis.Protocol4)
		b.Forget(horizon)
		if b.Commit(); isStacked {
			b.Stack()
		}
		b.Hold(b.Account(address), address, first)
		for id := unit.ID(first); id < first+count; id++ {
			b.Use(b.Account(address), id)
		}
		b.Commit()
		if used := b.UsedBetween(b.Account(address), first, first+count); used != count {
			t.Errorf("stacked %t: of %d IDs, the book remembers %d", isStacked, count, used)
		}
	}
}
