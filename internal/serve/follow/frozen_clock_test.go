package follow

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
)

// A virtual machine is paused for an hour, and its clocks stand still with it. When it runs again, it applies that
// hour's blocks one by one, at a hundred a second. Until NTP steps its clock, their votes seem to lie in the future.
func TestAnObserverThatWasPausedWithItsClockDoesNotAnswerAsCurrent(t *testing.T) {
	for name, clockStood := range map[string]bool{"control: the clock ran on": false, "the clock stood still": true} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				const pause, interval, applying = time.Hour, 250 * time.Millisecond, 10 * time.Millisecond
				f := NewFollower(FollowerConfig{})
				voted := time.Now()
				f.applied(voted)
				if f.Behind() {
					t.Fatal("it is not current before the pause")
				}
				if !clockStood {
					time.Sleep(pause)
				}
				var stale time.Duration
				for missed := pause; missed > time.Minute; missed -= interval - applying {
					time.Sleep(applying)
					voted = voted.Add(interval)
					if f.applied(voted); !f.Behind() {
						stale += applying
					}
				}
				if stale > 2*currentFor {
					t.Errorf("for %v it answered as current, while it was between a minute and an hour behind", stale)
				}
			})
		})
	}
}
