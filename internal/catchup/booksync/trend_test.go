package booksync

import (
	"testing"
	"time"
)

func TestOnlyABookThatWillSoonCatchUpIsLeftToDoSo(t *testing.T) {
	for _, c := range []struct {
		name          string
		gainPerSecond time.Duration
		catchingUp    bool
	}{
		{"stuck", -time.Second, false},
		{"keeping pace", 0, false},
		{"gaining too slowly", 100 * time.Millisecond, false},
		{"replaying at twice the chain's pace", time.Second, true},
	} {
		var trend trend
		now, lag := time.Now(), 40*time.Second
		for range 10 {
			trend.observe(lag, now)
			now = now.Add(time.Second)
			lag -= c.gainPerSecond
		}
		if trend.catchingUp != c.catchingUp {
			t.Errorf("%s: catching up is %v", c.name, trend.catchingUp)
		}
	}
}
