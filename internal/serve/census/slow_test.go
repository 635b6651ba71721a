package census

import (
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// amongSeven is the census of validator 0, which started long ago and is at height 100.
func amongSeven() *Census {
	seats := slices.Repeat(genesis.Validators{{Power: 1}}, 7)
	c := New(Config{Seats: func() genesis.Validators { return seats }, Control: new(inlet), Blocks: chain(100)})
	c.hear(0, Bulletin{}, time.Now().Add(-time.Hour))
	return c
}

// hearHeights has a bulletin from each peer in turn, of which the last comes now.
func (c *Census) hearHeights(now time.Time, heights ...unit.Height) {
	for i, height := range heights {
		c.hear(unit.Validator(i+1), Bulletin{Height: height}, now.Add(-time.Duration(len(heights)-1-i)*tellEvery/6))
	}
}

func TestAValidatorIsSlowOnlyIfAnHonestPeerIsTwoBlocksAhead(t *testing.T) {
	for name, c := range map[string]struct {
		peers []unit.Height
		slow  bool
	}{
		"it is the last to commit": {[]unit.Height{101, 101, 101, 101, 101, 101}, false},
		"two liars":                {[]unit.Height{1 << 62, 1 << 62, 101, 100, 100, 100}, false},
		"the others are slow":      {[]unit.Height{90, 90, 90, 90, 90, 90}, false},
		"three are ahead":          {[]unit.Height{102, 102, 102, 100, 100, 100}, true},
	} {
		census, now := amongSeven(), time.Now()
		census.hearHeights(now, c.peers...)
		if census.IsSlow(now) != c.slow {
			t.Errorf("%s: slow is %v", name, !c.slow)
		}
	}
}

func TestAValidatorStaysSlowForAWhileAfterItCatchesUp(t *testing.T) {
	census, began := amongSeven(), time.Now()
	census.hearHeights(began, 102, 102, 102)
	census.hear(6, Bulletin{Height: 100}, began.Add(slowFor)) // The three have since gone down, and count no longer.
	if !census.IsSlow(began.Add(slowFor)) || census.IsSlow(began.Add(slowFor+time.Millisecond)) {
		t.Errorf("it was not slow for just %v", slowFor)
	}
}

func TestTimeSpentFrozenIsNotTimeSpentTrailing(t *testing.T) {
	census, now := amongSeven(), time.Now()
	for range 4 {
		now = now.Add(tellEvery)
		census.hearHeights(now, 200, 200, 200)
	}
	if got := census.TrailsFor(now); got != 3*tellEvery {
		t.Errorf("it has trailed for %v", got)
	}
	now = now.Add(5 * time.Second)
	atThaw := census.TrailsFor(now)
	census.hearHeights(now, 300, 300, 300)
	if afterNews := census.TrailsFor(now); atThaw != 0 || afterNews != 0 {
		t.Errorf("after a freeze it has trailed for %v, and then %v", atThaw, afterNews)
	}
}

func TestOneStallMakesNoValidatorSlow(t *testing.T) {
	census, now := amongSeven(), time.Now()
	for peer := range unit.Validator(6) {
		census.hear(peer+1, Bulletin{Height: 102}, now)
	}
	afterOne := census.IsSlow(now)
	now = now.Add(tellEvery)
	census.hear(1, Bulletin{Height: 102}, now)
	if afterOne || !census.IsSlow(now) {
		t.Errorf("slow is %v after one round of bulletins, and %v in the second", afterOne, census.IsSlow(now))
	}
}

func TestAValidatorThatHasCaughtUpAfterItsStartIsNotSlow(t *testing.T) {
	census, now := amongSeven(), time.Now()
	census.firstHeard = now.Add(-time.Second)
	census.hearHeights(now, 200, 200, 200)
	if !census.IsSlow(now) || census.IsSlow(now.Add(2*tellEvery)) {
		t.Error("it was not slow for just as long as it was catching up")
	}
}

func TestValidatorsTakeTurnsAtBulletins(t *testing.T) {
	census, now := amongSeven(), time.Now()
	for self := range 7 {
		census.cfg.Self = unit.Validator(self)
		wait := census.untilTurn(now)
		intoSecond := time.Duration(now.Add(wait).Nanosecond())
		if wait <= 0 || wait > tellEvery || intoSecond != tellEvery*time.Duration(self)/7 {
			t.Errorf("validator %d waits %v, until %v into a second", self, wait, intoSecond)
		}
	}
}
