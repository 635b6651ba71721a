package ledger_test

import (
	"maps"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestALongPauseOutlastsManyShortOnesAndALoad(t *testing.T) {
	for _, protocol := range []genesis.Protocol{genesis.Protocol2, genesis.Protocol3, genesis.Newest} {
		g := testkit.Genesis(1, 1)
		g.Upgrade.Founding = protocol
		state, height := ledger.New(g), unit.Height(0)
		commitAt := func(at unit.Time) unit.Time {
			height++
			d := state.Begin(height, at, state.NextCut())
			d.Open(nil, nil)
			state = d.Seal().State
			return at
		}
		before := commitAt(unit.TimeOf(g.Time) + unit.Second)
		after := commitAt(before + 60*unit.Second)
		for range 300 {
			commitAt(state.Time() + 15*unit.Second)
		}
		disk := map[string][]byte{}
		state.Changes(nil, func(key, value []byte) { disk[string(key)] = slices.Clone(value) })
		loaded, err := ledger.Load(g, func(yield func(key, value []byte) bool) {
			for _, key := range slices.Sorted(maps.Keys(disk)) {
				yield([]byte(key), disk[key])
			}
		})
		require.NoError(t, err)
		require.Equal(t, state.Root(), loaded.Root())
		require.Equal(t, protocol == genesis.Protocol3, loaded.RulesOut(2, before+1, false) && loaded.RulesOut(9, after-1, true))
		require.False(t, loaded.RulesOut(1, before, false) || loaded.RulesOut(2, after, false))
	}
}
