package history

import (
	"errors"
	"math"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// bundle does what offload would, with the index stopped so that the two do not meet.
func (v *validator) bundle(cutoff unit.Time) {
	v.stopRun()
	ctx := v.chain.t.Context()
	v.check(errors.Join(v.bundleBefore(ctx, 0, cutoff), v.retireVolumes(ctx)))
	v.run()
}

func withStore(backend *coldtest.Memory) Options {
	options := forever
	options.Store, options.Local = backend.Store(), math.MaxInt64/2
	return options
}

// wholeInAnySpan also finds filled orders by their IDs and names, which goes through the filters.
func (v *validator) wholeInAnySpan() {
	c, t := v.chain, v.chain.t
	v.whole(Page{})
	trades := c.trades(1)
	for range 8 {
		a, b := trades[c.random.IntN(len(trades))].Time, trades[c.random.IntN(len(trades))].Time
		v.whole(Page{From: min(a, b), To: max(a, b), Limit: 1 + c.random.IntN(20), Oldest: c.random.IntN(2) == 0})
	}
	for _, o := range c.orders(ana, func(s block.Status) bool { return s == block.Filled }) {
		got, _, err := v.Order(t.Context(), ana, o.ID)
		if err == nil && got == o && o.ClientID != (unit.ClientID{}) {
			got, _, err = v.OrderByClientID(t.Context(), ana, o.ClientID)
		}
		if got != o {
			t.Fatalf("order %d is %+v: %v", o.ID, got, err)
		}
	}
}

func TestHistoryInTheStoreIsWhatHappened(t *testing.T) {
	for seed, pace := range []unit.Time{40 * unit.Second, 45 * minute} {
		c, backend := newChain(t, uint64(seed), pace), new(coldtest.Memory)
		v := c.validator(withStore(backend)).run()
		for range 3 {
			c.grow(70)
			v.follow().bundle(c.state.Time() - 2*pace)
			v.wholeInAnySpan()
		}
		if usage := v.Usage(); usage.Local != 0 || usage.Stored == 0 {
			t.Fatalf("the volumes are %+v", usage)
		}
		local, neededStore := coldstore.Forbid(t.Context())
		if _, err := v.Trades(local, 1, Page{Oldest: true}); !errors.Is(err, coldstore.ErrUnavailable) || !neededStore() {
			t.Fatalf("a query that may not wait for the store gives %v", err)
		}
		v.boot(withStore(backend))
		backend.Set(coldtest.Wrong)
		if l, err := v.run().Trades(t.Context(), 1, Page{Oldest: true}); !errors.Is(err, coldstore.ErrUnavailable) {
			t.Fatalf("a wrong store gives %d trades: %v", len(l.Items), err)
		}
		c.grow(10)
		v.follow()
		backend.Set(coldtest.None)
		v.wholeInAnySpan()
	}
}

func TestARewindCutsABundleShort(t *testing.T) {
	c := newChain(t, 3, 40*unit.Second)
	c.grow(100)
	middle := c.state.Time()
	c.grow(100)
	v := c.validator(withStore(new(coldtest.Memory))).run().follow()
	v.bundle(c.state.Time())
	v.stopRun()
	for _, s := range v.streams() {
		if v.check(s.rewind(middle)); s.height >= 150 {
			t.Fatalf("the %s went back only to block %d", s.name, s.height)
		}
	}
	v.run().follow().wholeInAnySpan()
	v.bundle(c.state.Time())
	v.wholeInAnySpan()
}

func TestAHoleCanBeMendedAfterBothItsSidesAreBundled(t *testing.T) {
	c := newChain(t, 4, 40*unit.Second)
	v := c.validator(withStore(new(coldtest.Memory))).run()
	c.grow(60)
	v.follow()
	from := c.height()
	to := c.grow(60)
	v.apply(to, false)
	c.grow(60)
	v.follow().bundle(c.state.Time())
	v.check(v.archive.SyncBooks())
	for _, b := range c.blocks[from+1 : to+1] {
		if b.book != nil {
			v.archive.PublishBook(b.Height, b.book.Statements, b.book.Terms, nil)
		}
	}
	v.check(v.archive.SyncBooks())
	c.grow(40)
	v.follow().wholeInAnySpan()
}

func TestSegmentsThatAreStoredAsTablesSurviveAPowerCut(t *testing.T) {
	defer func(was int) { tableBytes = was }(tableBytes)
	tableBytes = 1
	c := newChain(t, 5, 20*unit.Second)
	v := c.validator(forever).run()
	for _, kept := range []int{0, 50, 100} {
		before := c.height()
		c.grow(50)
		v.follow().whole(Page{})
		var stored progress
		stored.Read(wire.NewReader(must(v.get(metaKey(v.fills.name)))))
		v.disk = v.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: kept, RNG: c.random})
		v.boot(forever)
		if v.fills.height != stored.height || stored.height <= before {
			t.Fatalf("of blocks %d to %d, those up to %d were stored, and after a power cut the index is at %d", before+1, c.height(), stored.height, v.fills.height)
		}
		unstoredMinutes := map[unit.Time]bool{}
		for _, b := range c.blocks[stored.height+1:] {
			if b.book != nil {
				unstoredMinutes[b.book.State.Time()/minute] = true
			}
		}
		if len(unstoredMinutes) > 1 {
			t.Fatalf("the blocks of %d minutes were not stored", len(unstoredMinutes))
		}
		v.run().follow().wholeInAnySpan()
	}
}

func TestALostFileCountsOnlyUntilARebuildHasReplacedIt(t *testing.T) {
	c, backend := newChain(t, 3, 40*unit.Second), new(coldtest.Memory)
	c.grow(100)
	v := c.validator(withStore(backend)).run().follow()
	v.bundle(c.state.Time())
	v.stopRun()
	backend.Lose(backend.Names()[0])
	v.check(errors.Join(v.noteReplacedVolumes(t.Context()), v.SurveyStore(t.Context())))
	require.Equal(t, 1, v.Usage().Lost)

	v.check(v.reindex(t.Context()))
	v.boot(withStore(backend))
	v.check(v.SurveyStore(t.Context()))
	require.Zero(t, v.Usage().Lost)
	v.run().follow().wholeInAnySpan()
}
