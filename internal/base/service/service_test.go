package service

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyAProgramThatMovesFeedsTheWatchdog(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, stop := context.WithCancel(t.Context())
		states := make(chan string, 100)
		m := newManager(ctx, time.Second, func(state string) { states <- state })
		heardIn := func(d time.Duration) (heard []string) {
			time.Sleep(d)
			synctest.Wait()
			for len(states) > 0 {
				heard = append(heard, <-states)
			}
			return heard
		}
		require.Empty(t, heardIn(time.Hour), "before it has started")

		var pulse Pulse
		m.Started(func() (string, bool) { return "waiting\nMAINPID=1", pulse.IsStillFor(1500 * time.Millisecond) })
		const stuck, fed = "STATUS=waiting MAINPID=1", "STATUS=waiting MAINPID=1\nWATCHDOG=1"
		require.Equal(t, []string{"READY=1", fed, fed, fed}, heardIn(2*time.Second))
		pulse.Beat()
		require.Equal(t, []string{fed, stuck, stuck}, heardIn(3*time.Second))

		m.Started(func() (string, bool) { <-ctx.Done(); return "", true })
		require.Empty(t, heardIn(time.Hour), "while its probe hangs")
		stop()
		require.Contains(t, heardIn(0), "STOPPING=1")
	})
}
