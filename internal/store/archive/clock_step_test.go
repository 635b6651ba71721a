package archive

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Outcomes are 5 GiB an hour at the peak, so a validator that stops dropping them fills its disk in days.
func TestOldOutcomesAreDroppedOnceTheClockIsRightAgain(t *testing.T) {
	for name, off := range map[string]time.Duration{"control": 0, "ahead": 365 * 24 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			const keep = 50 * time.Millisecond
			options := Options{FS: vfs.NewMem(), KeepOutcomes: keep}
			c := newChain(t, options)
			c.followsClock = true

			// The outcomes of block 1 are written while the clock is off by so much.
			r := c.publish()
			c.save(r.State)
			book := &Book{Outcomes: Outcomes{Height: 1, Statements: r.Statements}, Terms: r.Terms, Depth: r.Depth}
			if err := c.bookStore.write(func(b *batch) { c.putBook(b, book, unit.TimeOf(time.Now().Add(off))) }); err != nil {
				t.Fatal(err)
			}

			const later = 20
			for range later {
				c.reopen(options)
				c.trade(1, true)
				time.Sleep(2 * keep)
			}
			c.reopen(options)
			kept := 0
			for h := unit.Height(2); h <= c.height; h++ {
				if _, err := c.book(h); err == nil {
					kept++
				}
			}
			if kept > later/2 {
				t.Errorf("of %d blocks that were written with the clock right, %d still have outcomes, long after keep_outcomes and a restart", later, kept)
			}
		})
	}
}

func TestALeapOfTheClockIsRememberedForAsLongAsOutcomesAreKept(t *testing.T) {
	const keep, start = time.Hour, 1_000_000 * unit.Second
	w := leapWatch{tolerance: time.Second}
	for _, reading := range []struct {
		wall   unit.Time
		uptime time.Duration
		leapt  bool
	}{
		{start, 0, false},
		{start + 7200*unit.Second, 2 * keep, false},
		{start + 14400*unit.Second, 2*keep + time.Second, true},
		{start + 7202*unit.Second, 2*keep + 2*time.Second, true},
		{start + 10801*unit.Second, 3*keep + time.Second, false},
	} {
		w.observe(reading.wall, reading.uptime)
		if got := w.leaptWithin(keep); got != reading.leapt {
			t.Errorf("after %v, that the clock has lately leapt is %v", reading.uptime, got)
		}
	}
}

// The test's blocks are dated from its genesis, so the clock is far ahead of the chain from the start.
func TestAStartWithTheClockAheadOfTheChainDropsNoOutcomes(t *testing.T) {
	const keep = time.Hour
	options := Options{FS: vfs.NewMem(), KeepOutcomes: keep}
	c := newChain(t, options)

	// The outcomes of block 1 are written while the clock agrees with the chain.
	r := c.publish()
	c.save(r.State)
	if ahead := (unit.TimeOf(time.Now()) - r.Header.Time).Duration(); ahead < 2*keep {
		t.Fatalf("the clock is only %v ahead of the test's chain", ahead)
	}
	book := &Book{Outcomes: Outcomes{Height: 1, Statements: r.Statements}, Terms: r.Terms, Depth: r.Depth}
	if err := c.bookStore.write(func(b *batch) { c.putBook(b, book, r.Header.Time) }); err != nil {
		t.Fatal(err)
	}

	c.reopen(options)
	c.trade(1, true)
	c.reopen(options)
	c.checkBook(1)

	// They go once the chain too says that they are old.
	c.followsClock = true
	c.trade(1, true)
	c.reopen(options)
	c.checkNotKept(1, 2)
}

// Bug 232. A bubble's clock starts in the year 2000, long before the test's chain.
func TestOutcomesThatWereWrittenWithTheClockBehindTheChainAreKept(t *testing.T) {
	bubble.EmptyPools(t)
	bubble.Test(t, func(t *testing.T) {
		const keep = time.Hour
		options := Options{FS: vfs.NewMem(), KeepOutcomes: keep}
		c := newChain(t, options)
		c.trade(2, true)
		if err := c.Close(); err != nil {
			t.Fatal(err)
		}

		// It is started again with the right time.
		time.Sleep((c.state.Time() - unit.TimeOf(time.Now())).Duration() + keep/2)
		c.followsClock = true
		c.open(options)
		c.trade(1, true)
		c.reopen(options)
		c.checkBook(1)
	})
}
