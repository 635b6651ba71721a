package signguard

import (
	"testing"
	"time"
)

// A validator is cut off from every honest peer. The f liars tell it that they are no further on, while they go on
// deciding blocks with the other 40. Being cut off may cost it time, but it must not answer as if it were current.
func TestLiarsAloneCannotKeepACutOffValidatorCurrent(t *testing.T) {
	const validators, f, height = 60, 19, 9
	for _, c := range []struct {
		peers int
		want  bool
	}{{f + 1, true}, {f - 1, false}, {f, false}} { // the first two are controls
		s, now := NewSyncStatus(equalPowers(validators), height), epoch
		s.Apply(height, now, now)
		for range time.Hour / time.Second {
			now = now.Add(time.Second)
			for v := 1; v <= c.peers; v++ {
				s.Hear(v, PeerStatus{Asked: now, Height: height})
			}
			s.Review(now)
		}
		if got := s.Current(now); got != c.want {
			t.Errorf("after an hour with no block, on the word of %d peers of which %d may lie: current = %v", c.peers, f, got)
		}
	}
}
