package node

import (
	"testing"
	"time"
)

func TestAProposerDeclinesSoonerTheSlowerItsMatchesAre(t *testing.T) {
	const ms, timeout = time.Millisecond, 600 * time.Millisecond
	for _, c := range []struct {
		lag, lastMatch time.Duration
		declines       bool
	}{
		{0, 5000 * ms, false},
		{100 * ms, 5000 * ms, false}, // as while it follows an empty block
		{500 * ms, 10 * ms, false},
		{650 * ms, 10 * ms, true},
		{250 * ms, 450 * ms, true},
	} {
		if wouldBeLate(c.lag, c.lastMatch, timeout) != c.declines {
			t.Errorf("want %+v", c)
		}
	}
}
