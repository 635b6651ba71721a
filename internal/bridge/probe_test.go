package bridge

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAGuardThatHasStoppedTurningIsStuck(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := new(program)
		isStuckAfter := func(d time.Duration) bool {
			time.Sleep(d)
			_, isStuck := p.probe()
			return isStuck
		}
		require.False(t, isStuckAfter(24*time.Hour), "while the EVM node is down")
		p.guardPatience.Store(int64(longestLock))
		require.NoError(t, p.guard(t.Context()))
		require.False(t, isStuckAfter(longestLock))
		require.True(t, isStuckAfter(time.Second))
		require.NoError(t, p.guard(t.Context()))
		require.False(t, isStuckAfter(time.Second))
	})
}
