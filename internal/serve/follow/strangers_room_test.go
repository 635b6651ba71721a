package follow

import (
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestStrangersThatDoNotReadHoldOneBudgetAndHoldUpNoAdmittedObserver(t *testing.T) {
	largest := make([]byte, maxFrameBytes)
	synctest.Test(t, func(t *testing.T) {
		room, reads := semaphore.NewWeighted(maxStrangersBytes), make(chan struct{})
		var built atomic.Int64
		send := func(key byte, isAdmitted bool) {
			c := &call{ctx: t.Context(), from: newDownstream(unit.Key{key}, isAdmitted), strangersRoom: room}
			build := func() ([]byte, error) { built.Add(1); return largest, nil }
			_ = c.sendWithinRoom(build, func([]byte) error { <-reads; return nil }) // The counts show how it went.
		}
		for key := range byte(100) {
			go send(key, false)
		}
		go send(100, true)
		synctest.Wait()
		require.Equal(t, maxStrangersBytes/int64(maxFrameBytes)+1, built.Load())

		close(reads)
		synctest.Wait()
		require.EqualValues(t, 101, built.Load())
		require.True(t, room.TryAcquire(maxStrangersBytes))
	})
}
