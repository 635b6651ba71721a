package ledger_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestProtocolFollowsHeight(t *testing.T) {
	g := testkit.Genesis(4, 1)
	g.Upgrade.Height = 5
	start := ledger.New(g)
	for height, want := range map[unit.Height]genesis.Protocol{1: 1, 4: 1, 5: 2, 9: 2} {
		draft := start.Begin(height, start.Time()+g.Rules.BlockInterval, start.Cut())
		if got := draft.Protocol(); got != want {
			t.Errorf("block %d is of protocol %d, not %d", height, got, want)
		}
		reset := start.Reset(height).State
		loaded, err := ledger.Load(g, func(yield func(key, value []byte) bool) {
			reset.Changes(nil, func(key, value []byte) { yield(key, value) })
		})
		if err != nil {
			t.Fatal(err)
		}
		if loaded.Protocol() != want || loaded.Root() != reset.Root() {
			t.Errorf("a reset at %d loads as protocol %d with root %v, not %d with %v", height, loaded.Protocol(), loaded.Root(), want, reset.Root())
		}
	}
}
