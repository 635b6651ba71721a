package replica

import (
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 4351.
func TestABookThatTrailsPinsFewLedgers(t *testing.T) {
	const crash, calm = 70_000, 20_000 // fills in a block
	for name, c := range map[string]struct {
		protocol3 bool
		fills     uint32
		then      func(*Replica)
		want      []unit.Height
	}{
		"of large blocks":       {fills: crash, want: []unit.Height{1, 2, 96, 100}},
		"of smaller blocks":     {fills: calm, want: []unit.Height{1, 2, 3, 4, 5, 6, 96, 100}},
		"of empty blocks":       {want: []unit.Height{96, 100}},
		"once it has moved on":  {fills: calm, then: func(r *Replica) { r.backlog.pass(4) }, want: []unit.Height{5, 6, 96, 100}},
		"once it has been lost": {fills: calm, then: func(r *Replica) { r.lose(1, "a test") }, want: []unit.Height{96, 100}},
		"under protocol 3":      {protocol3: true, fills: crash, want: []unit.Height{1, 2, 48, 64, 80, 96, 100}},
	} {
		t.Run(name, func(t *testing.T) {
			g := testkit.WithOperators(testkit.Genesis(4, 1))
			if c.protocol3 {
				g.Upgrade.Founding = genesis.Protocol3
			}
			state := ledger.New(g)
			r := New(Config{Lanes: noLanes{}, Logger: slog.New(slog.DiscardHandler)}, 0, state)
			for height := unit.Height(1); height <= 100; height++ {
				var result *ledger.Result
				if c.fills > 0 {
					result = &ledger.Result{Header: block.Header{Height: height, Fills: block.List{Count: c.fills}}}
				}
				r.Committed(height, 0, result, state)
			}
			if c.then != nil {
				c.then(r)
			}
			var kept []unit.Height
			for height := range unit.Height(101) {
				if r.LedgerAt(height) != nil {
					kept = append(kept, height)
				}
			}
			require.Equal(t, c.want, kept)
		})
	}
}
