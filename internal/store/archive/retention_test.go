package archive

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestRaisingKeepBlocksMakesAGapOfWhatWasPruned(t *testing.T) {
	const keep, lastPruned = 5, pruneEvery - 5
	for name, jump := range map[string]unit.Height{"no jump": 0, "a jump below the pruning": 3, "a jump across it": lastPruned + 2} {
		t.Run(name, func(t *testing.T) {
			options := Options{FS: vfs.NewMem(), KeepBlocks: keep}
			c := newChain(t, options)
			if jump > 0 {
				if err := c.Jump(c.state, jump); err != nil {
					t.Fatal(err)
				}
				c.reopen(options)
			}
			for c.height < pruneEvery {
				c.idle()
			}
			c.reopen(options)
			if gap, found, _ := c.Gap(); found != (jump > lastPruned) {
				t.Errorf("with the same setting, the gap is %v (%v)", gap, found)
			}

			options.KeepBlocks = 0
			c.reopen(options)
			want := Gap{1, max(lastPruned, jump)}
			if gap, found, err := c.Gap(); err != nil || !found || gap != want {
				t.Errorf("it is to keep all blocks, and lacks %v, but its gap is %v (%v, %v)", want, gap, found, err)
			}
		})
	}
}

func TestWhatMayHaveGoneIsSoughtAgain(t *testing.T) {
	const sought = 3
	for name, change := range map[string]struct {
		keepBlocks   uint64
		keepOutcomes time.Duration
		loseOutcomes bool
		want         uint64
	}{
		"control: nothing has changed": {keepBlocks: 100, keepOutcomes: time.Hour, want: sought},
		"control: less is kept":        {keepBlocks: 99, keepOutcomes: time.Minute, want: sought},
		"more blocks are kept":         {keepBlocks: 101, keepOutcomes: time.Hour},
		"all blocks are kept":          {keepOutcomes: time.Hour},
		"more outcomes are kept":       {keepBlocks: 100, keepOutcomes: 2 * time.Hour},
		"the outcomes' store is lost":  {keepBlocks: 100, keepOutcomes: time.Hour, loseOutcomes: true},
	} {
		t.Run(name, func(t *testing.T) {
			disk := vfs.NewMem()
			c := newChain(t, Options{FS: disk, KeepBlocks: 100, KeepOutcomes: time.Hour})
			c.trade(sought, true)
			for part := Statements; part <= Endings; part++ {
				if err := c.SetUnsettled(part, Everything().Without(1, sought)); err != nil {
					t.Fatal(err)
				}
			}
			err := c.Close()
			if err == nil && change.loseOutcomes {
				err = disk.RemoveAll("data/outcomes")
			}
			if err != nil {
				t.Fatal(err)
			}
			c.open(Options{FS: disk, KeepBlocks: change.keepBlocks, KeepOutcomes: change.keepOutcomes})
			for part := Statements; part <= Endings; part++ {
				if got, err := c.SettledTo(part); err != nil || got != change.want {
					t.Errorf("%v count as sought up to %d, not %d (%v)", part, got, change.want, err)
				}
			}
		})
	}
}

func TestOutcomesAreNotSaidToOutlastTheirBlocks(t *testing.T) {
	for keep, want := range map[uint64]time.Duration{0: time.Hour, 64: 16 * time.Second, 100_000: time.Hour} {
		c := newChain(t, Options{FS: vfs.NewMem(), KeepBlocks: keep, KeepOutcomes: time.Hour})
		if got := c.OutcomesServedFor(250 * time.Millisecond); got != want {
			t.Errorf("with %d blocks kept, outcomes are said to last %v; want %v", keep, got, want)
		}
	}
}

// Bug 189.
func TestBlocksInDoubtThatLackTheirTxsBecomeGapsOnce(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	c := newChain(t, options)
	c.trade(8, true)
	if err := errors.Join(c.DoubtTxsFrom(3), c.DoubtTxsFrom(6)); err != nil {
		t.Fatal(err)
	}
	c.reopen(options)
	lacking := []unit.Height{3, 4, 7}
	lacksTxs := func(h unit.Height) bool { return slices.Contains(lacking, h) }
	for range 2 {
		if err := c.MakeGapOfLacking(t.Context(), lacksTxs); err != nil {
			t.Fatal(err)
		}
		for upTo, want := range map[unit.Height]Gap{2: {}, 6: {3, 4}, 8: {7, 7}} {
			if gap, _, err := c.GapUpTo(upTo); err != nil || gap != want {
				t.Errorf("the newest gap up to %d is %v, not %v (%v)", upTo, gap, want, err)
			}
		}
		lacking = append(lacking, 6) // The doubt has ended, so this one is not looked at.
	}
}

// Bug 191. A damaged log takes a store's newest writes, which may be of old heights that were fetched.
func TestWhatWasFetchedAndThenLostIsSoughtAgain(t *testing.T) {
	disk := vfs.NewMem()
	options := Options{FS: disk}
	c := newChain(t, options)
	c.trade(3, false)
	c.trade(1, true)
	if err := c.Close(); err != nil {
		t.Fatal(err)
	}
	if _, err := vfs.Clone(disk, disk, "data/outcomes", "before"); err != nil {
		t.Fatal(err)
	}
	c.open(options)
	for part := Statements; part <= Endings; part++ {
		if err := c.SetUnsettled(part, Everything().Without(1, 3)); err != nil {
			t.Fatal(err)
		}
	}
	if err := errors.Join(c.Close(), disk.RemoveAll("data/outcomes"), disk.Rename("before", "data/outcomes")); err != nil {
		t.Fatal(err)
	}
	c.open(options)
	c.checkBook(4)
	for part := Statements; part <= Endings; part++ {
		if got, err := c.SettledTo(part); err != nil || got != 0 {
			t.Errorf("%v count as sought up to %d (%v)", part, got, err)
		}
	}
}

// Bug 190.
func TestBlocksInAGapAreNotOfferedToPeers(t *testing.T) {
	c := newChain(t, Options{FS: vfs.NewMem()})
	c.trade(6, true)
	lacksTxs := func(h unit.Height) bool { return h == 3 || h == 4 }
	if err := errors.Join(c.DoubtTxsFrom(1), c.MakeGapOfLacking(t.Context(), lacksTxs)); err != nil {
		t.Fatal(err)
	}
	for upTo, want := range map[uint64]uint64{2: 2, 3: 2, 4: 2, 5: 5} {
		if got, err := c.LastHeld(Blocks, upTo); err != nil || got != want {
			t.Errorf("the last block held up to %d is %d, not %d (%v)", upTo, got, want, err)
		}
	}
}

// Bug 192.
func TestFillsCanBeGivenToAPeerWithoutTheirBlocksTxs(t *testing.T) {
	c := newChain(t, Options{FS: vfs.NewMem()})
	c.trade(1, true)
	c.checkBlock(1)
	item, _ := c.Export(Records, 1, func(unit.Height) ([][]byte, error) { return nil, ErrNoTxs })
	if item == nil {
		t.Error("the fills of block 1 are here, but no peer can be given them")
	}
}
