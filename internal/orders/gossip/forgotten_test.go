package gossip

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestWhenABlockIsForgotten(t *testing.T) {
	const height, never = 5, -1
	validators := testkit.Genesis(4, 1).Validators
	var (
		holds     = advert{oldest: 1, book: 9}
		dropped   = advert{oldest: 7, book: 9}
		waits     = advert{oldest: 1, book: 4}
		restarted = advert{oldest: 7}
	)
	for name, test := range map[string]struct {
		adverts []advert
		audible bool
		after   unit.Time
	}{
		"f+1 hold it":                           {[]advert{waits, holds, holds, dropped}, true, never},
		"a quorum dropped it":                   {[]advert{waits, dropped, dropped, dropped}, true, 0},
		"f+1 dropped it, and two books wait":    {[]advert{waits, waits, dropped, dropped}, true, shortDoubt},
		"its witnesses crashed":                 {[]advert{waits, waits, restarted, restarted}, true, shortDoubt},
		"a witness is down":                     {[]advert{waits, waits, restarted}, true, never},
		"one is down, and no other has a book":  {[]advert{waits, restarted, restarted}, true, shortDoubt},
		"a liar claims it":                      {[]advert{waits, waits, waits, holds}, true, shortDoubt},
		"no batches are getting through":        {[]advert{waits, waits, waits, holds}, false, never},
		"those who may hold it cannot be heard": {[]advert{waits, waits}, true, never},
	} {
		var c census
		for i := range test.adverts {
			c.count(&test.adverts[i], 1, test.audible, height)
		}
		var d doubt
		for _, waited := range []unit.Time{0, shortDoubt - 1, shortDoubt, 600 * unit.Second, 86_400 * unit.Second} {
			want := test.after != never && waited >= test.after
			if got := d.forgotten(height, c, validators, unit.Second+waited); got != want {
				t.Errorf("%s: forgotten after %v: %v", name, waited.Duration(), got)
			}
		}
	}
}

func TestABlockIsNotForgottenWhileItsBatchesArrive(t *testing.T) {
	const height = 5
	validators := testkit.Genesis(4, 1).Validators
	for blank, limit := range map[bool]unit.Time{false: shortDoubt, true: blankDoubt} {
		c := census{audible: 4, holding: 1, waiting: 3, stuck: 3, blank: blank}
		var d doubt
		now := unit.Second
		for range 100 {
			now += limit
			c.gathered++
			if d.forgotten(height, c, validators, now) {
				t.Fatalf("blank %v: given up after %v, though a batch has just come", blank, now.Duration())
			}
		}
		if d.forgotten(height, c, validators, now+limit-1) || !d.forgotten(height, c, validators, now+limit) {
			t.Errorf("blank %v: not given up exactly %v after the last batch", blank, limit.Duration())
		}
	}
}

func TestABlankBookWaitsForNobodyWhoIsDown(t *testing.T) {
	validators := testkit.Genesis(4, 1).Validators
	c := census{audible: 3, waiting: 3, stuck: 3, blank: true}
	var d doubt
	if d.forgotten(5, c, validators, unit.Second) || !d.forgotten(5, c, validators, unit.Second+blankDoubt) {
		t.Errorf("not given up after exactly %v", blankDoubt.Duration())
	}
}

// Bug 240.
func TestABookWaitsForNobodyWhoIsDownForARestoredBlock(t *testing.T) {
	validators := testkit.Genesis(4, 1).Validators
	for name, test := range map[string]struct {
		census    census
		isGivenUp bool
	}{
		"one is down":          {census{audible: 3, waiting: 3, stuck: 3}, true},
		"no quorum is heard":   {census{audible: 2, waiting: 2, stuck: 2}, false},
		"f+1 have the batches": {census{audible: 3, holding: 2, waiting: 1, stuck: 1}, false},
	} {
		test.census.restored = true
		var d doubt
		for _, waited := range []unit.Time{0, shortDoubt - 1, shortDoubt} {
			want := test.isGivenUp && waited == shortDoubt
			if got := d.forgotten(5, test.census, validators, unit.Second+waited); got != want {
				t.Errorf("%s: forgotten after %v: %v", name, waited.Duration(), got)
			}
		}
	}
}

// awaitGivingUp tells when 39 sound books are given up, if 19 liars deny a block's batches and so many honest holders have lost them.
func awaitGivingUp(lostDisks int) (waited unit.Time, givenUp bool) {
	const height, books, liars = 5, 39, 19
	validators := testkit.Genesis(60, 1).Validators
	var c census
	for v := range books + liars + lostDisks { // A holder that has its disk is down, and sends no advert.
		says := advert{oldest: height + 1}
		if v < books {
			says = advert{oldest: 1, book: height - 1}
		}
		c.count(&says, validators[v].Power, true, height)
	}
	var d doubt
	for waited := unit.Time(0); waited <= 3600*unit.Second; waited += unit.Second {
		if d.forgotten(height, c, validators, unit.Second+waited) {
			return waited, true
		}
	}
	return 0, false
}

func TestBooksAreNotGivenUpForLiarsAndTwoLostDisks(t *testing.T) {
	if knownbug.Open(t, 117, "sound books of 60 are given up") {
		return
	}
	if waited, givenUp := awaitGivingUp(2); givenUp {
		t.Errorf("39 sound books of 60 are given up after %v", waited.Duration())
	}
}

// Promise P30: sound books are given up only once every honest holder of a block's batches has lost them. Among 60,
// they were saved by 19 liars, who now deny it, and by two honest validators. The other 39 have their books, and wait for it.
func TestBooksAreGivenUpOnlyAfterLiarsAndTwoLostDisks(t *testing.T) {
	if waited, givenUp := awaitGivingUp(1); givenUp {
		t.Errorf("with one disk lost, sound books are given up after %v", waited.Duration())
	}
	if waited, givenUp := awaitGivingUp(2); !givenUp || waited < 20*unit.Second || waited > 22*unit.Second {
		t.Errorf("with both lost, the books are given up: %v, after %v", givenUp, waited.Duration())
	}
}

func TestNobodyHasABlockOnlyIfEveryValidatorHasSaidSo(t *testing.T) {
	const height, hour = 5, 3600 * unit.Second
	for name, c := range map[string]struct {
		last advert
		age  unit.Time
		want bool
	}{
		"all end before it":       {advert{book: 4, restored: 4}, -hour, true},
		"a book has followed it":  {advert{oldest: 7, book: 9}, -hour, false},
		"a disk has it":           {advert{restored: 5}, -hour, false},
		"one has long been quiet": {advert{}, hour, false},
	} {
		g := holdingTwoEach(t, [6]int{})
		for i := range g.peers {
			g.peers[i].advertised = g.now() + hour // however slow the machine
		}
		last := &g.peers[len(g.peers)-1]
		last.advert, last.advertised = c.last, g.now()-c.age
		if got := g.NobodyHas(height); got != c.want {
			t.Errorf("%s: it says %v", name, got)
		}
	}
}
