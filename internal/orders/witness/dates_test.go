package witness

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// These are the bounds of docs/guarantees.md.
func TestACutExpiresOnceNoHonestTurnCouldStillOfferIt(t *testing.T) {
	const validators, life = 4, 18500 * time.Millisecond
	state := ledger.New(testkit.Genesis(validators, 1))
	bubble.Test(t, func(t *testing.T) {
		for name, c := range map[string]struct {
			age          time.Duration
			head         voter.Head
			failedRounds int
			want         bool
		}{
			"at the bound":                     {age: life},
			"beyond it":                        {age: life + time.Millisecond, want: true},
			"after an empty block":             {age: life + 16*time.Second, head: voter.Head{Idle: 1}},
			"beyond that":                      {age: 2 * life, head: voter.Head{Idle: 1}, want: true},
			"after all rounds but one":         {age: time.Hour, failedRounds: validators - 1, want: true},
			"once every validator has had one": {age: time.Hour, failedRounds: validators},
		} {
			c.head.State = state
			outlook := func(unit.Height) Outlook { return Outlook{FailedRounds: c.failedRounds} }
			s := &Service{Config: Config{Head: watch.New(c.head), Outlook: outlook}, desks: make([]*desk, validators)}
			if got := s.HasExpired(unit.TimeOf(time.Now().Add(-c.age)), 1); got != c.want {
				t.Errorf("%s: that it has expired is %t", name, got)
			}
		}
	})
}
