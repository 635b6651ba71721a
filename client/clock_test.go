package client

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Bug 4128. The blocks are 10 s ahead of this machine's clock.
func TestACancelOfAllFromASlowClockReachesTheOrdersOfTheNewestBlock(t *testing.T) {
	chain := ordinaryChain()
	newest := chain.commit(contents{ahead: 10 * time.Second}).signed.Time
	c := connectTo(t, patient, &validator{chain: chain})
	cancel := must(c.SendAsync(deadline(t), CancelAll()))[0]
	require.False(t, cancel.ID.Time().Clock().Before(newest.Truncate(time.Microsecond)))
}

func TestOnlyASlowClockIsCorrected(t *testing.T) {
	var clock chainClock
	now := time.Now()
	require.Equal(t, now, clock.correct(now))
	clock.note(now.Add(clockSlack/2), now)
	require.Equal(t, now, clock.correct(now))
	clock.note(now.Add(10*time.Second), now)
	clock.note(now.Add(10*time.Second), now.Add(time.Second)) // a late block
	require.Equal(t, now.Add(70*time.Second), clock.correct(now.Add(time.Minute)))
	clock.note(now.Add(time.Minute), now.Add(time.Minute)) // the validators' clocks have been put right
	require.Equal(t, now.Add(time.Minute), clock.correct(now.Add(time.Minute)))
}
