package history

import (
	"context"
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// lacksOrders checks that some of ana's orders are missing, for just these
// causes, and that none of them is said never to have been.
func (v *validator) lacksOrders(want ...Cause) {
	t, truth := v.chain.t, v.chain.orders(ana, block.Status.Ends)
	t.Helper()
	for _, p := range []Page{{Limit: 9}, {Limit: 50, Oldest: true}} {
		orders, gaps := all(t, v.Orders, ana, p)
		if same(t, "causes", causes(gaps), want); honest(t, "orders", orders, gaps, truth) == 0 {
			t.Fatal("no order is missing")
		}
	}
	for i := 0; i < len(truth); i += 5 {
		if got, found, err := v.Order(t.Context(), ana, truth[i].ID); found && got != truth[i] || !found && !refusal.CodeOf(err).Retryable() {
			t.Fatalf("found %+v, %v; want %+v, or a refusal", got, err, truth[i])
		}
	}
}

func eventually(t *testing.T, what string, holds func() bool) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	for !holds() {
		if watch.Sleep(ctx, time.Millisecond) != nil {
			t.Fatal("gave up waiting for ", what)
		}
	}
}

func TestPowerCutsLoseAndRepeatNothing(t *testing.T) {
	c := newChain(t, 5, 2*minute)
	v := c.validator(forever).run()
	for range 8 {
		v.apply(c.grow(20), true)
		v.check(v.Await(t.Context(), c.height()-unit.Height(c.random.IntN(20))))
		v.disk = v.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: c.random})
		v.boot(forever)
		v.run().follow().whole(Page{})
	}
}

func TestQueriesBesideTheWriterAreHonest(t *testing.T) {
	c := newChain(t, 6, minute)
	c.grow(150)
	v, trades, candles := c.validator(forever), c.trades(0), c.candles(0, day, 0)
	v.apply(c.height(), true)
	got, gaps := all(t, v.Trades, 0, Page{})
	same(t, "causes", causes(gaps), []Cause{Trailing})
	v.lacksOrders(Trailing)
	for v.run(); honest(t, "trades", got, gaps, trades) > 0; {
		got, gaps = all(t, v.Trades, 0, Page{Limit: MaxLimit})
		l := must(v.Candles(t.Context(), 0, day, Page{}))
		if n := len(slices.DeleteFunc(slices.Clone(trades), func(x Trade) bool { return x.Height > l.Height })); n > 0 && l.Items[0].Trades != uint64(n) {
			t.Fatalf("at height %d the candle has %d trades, not %d", l.Height, l.Items[0].Trades, n)
		}
	}
	same(t, "candles", must(v.Candles(t.Context(), 0, day, Page{})).Items, candles)
}

func TestABookFetchedFromPeersLeavesAGapInOrdersAlone(t *testing.T) {
	c := newChain(t, 7, minute)
	v := c.validator(forever).run()
	v.apply(c.grow(20), true)
	before := c.state.Time()
	v.apply(c.grow(30), false)
	after := c.state.Time()
	v.check(v.Await(t.Context(), c.height()))
	v.lacksOrders(Trailing)
	c.grow(20)
	v.follow().lacksOrders(Missed)
	v.boot(forever)
	v.lacksOrders(Missed)
	v.wholeMarket(Page{})
	v.whole(Page{To: before})
	v.whole(Page{From: after + 2*minute})
}

func TestAResetIsAGapInOrders(t *testing.T) {
	c := newChain(t, 8, minute)
	v := c.validator(forever).run()
	c.grow(20)
	for len(c.matcher.OpenOrders(ana)) == 0 {
		c.grow(1)
	}
	lost, at := c.matcher.OpenOrders(ana)[0], c.state.Time()
	c.reset()
	if !must(v.follow().Updates(t.Context(), c.height())).Reset {
		t.Error("the live updates do not tell of the reset")
	}
	c.grow(20)
	orders, gaps := all(t, v.follow().Orders, ana, Page{Limit: MaxLimit})
	same(t, "orders", orders, c.orders(ana, block.Status.Ends))
	same(t, "gaps", gaps, []Gap{{at, at, BookReset}})
	if o, _, err := v.Order(t.Context(), ana, lost.ID); refusal.CodeOf(err) != refusal.NotKept {
		t.Errorf("an order that the reset ended is %+v, %v", o, err)
	}
	v.wholeMarket(Page{})
}

func TestTheFillsOfAJumpAreIndexedWhenTheyCome(t *testing.T) {
	for _, applied := range []int{0, 15} {
		c := newChain(t, 9, minute)
		donor, v := c.validator(forever).run(), c.validator(forever).run()
		v.apply(c.grow(applied), true)
		v.check(v.archive.Jump(func() *ledger.State { c.grow(40); return c.state }(), c.height()))
		v.boot(forever)
		c.grow(10)
		donor.follow()
		trades, gaps := all(t, v.run().follow().Trades, 1, Page{Limit: 11})
		if honest(t, "trades", trades, gaps, c.trades(1)) == 0 {
			t.Fatal("no trade is missing")
		}
		for gap, found, _ := v.archive.Gap(); found; gap, found, _ = v.archive.Gap() {
			var records []*archive.Record
			for h := gap.To; h >= gap.From && len(records) < 7; h-- {
				records = append(records, must(archive.DecodeRecord(h, must(donor.archive.Encoded(h)))))
			}
			v.check(v.archive.Fill(gap, records))
			c.grow(1)
			trades, gaps = all(t, v.follow().Trades, 1, Page{Limit: MaxLimit})
			honest(t, "trades", trades, gaps, c.trades(1))
		}
		v.awaitMended() // No count of blocks will do: after a slow step, mending rests by the clock.
		v.wholeMarket(Page{})
		v.boot(forever)
		v.wholeMarket(Page{Limit: 13})
		v.lacksOrders(Missed)
		lacksNotes(t, v, donor.follow())
	}
}

// lacksNotes checks that v admits to not knowing what it was given no notes of.
func lacksNotes(t *testing.T, v, donor *validator) {
	transfers, gaps := all(t, v.Transfers, ana, Page{})
	if truth, _ := all(t, donor.Transfers, ana, Page{}); honest(t, "transfers", transfers, gaps, truth) == 0 {
		t.Error("no transfer is missing")
	}
	fills, _ := all(t, v.Fills, ana, Page{})
	truth, _ := all(t, donor.Fills, ana, Page{})
	for i, f := range truth {
		if gaps[0].From <= f.Time && f.Time <= gaps[0].To {
			truth[i].Detailed, truth[i].Effect = false, ledger.Effect{}
		}
	}
	same(t, "fills", fills, truth)
}

func TestWhatIsPrunedIsGoneAndSaidToBe(t *testing.T) {
	c, keep := newChain(t, 10, 45*minute), 7*hour
	c.grow(200)
	v := c.validator(Options{Keep: keep.Duration(), KeepUnfilled: time.Hour}).run().follow()
	for range 2 {
		v.stopRun()
		v.lacksOrders(Pruned, UnfilledPruned)
		v.whole(Page{From: c.state.Time() - hour, Limit: 1, Oldest: true})
		trades, gaps := all(t, v.Trades, 1, Page{})
		if honest(t, "trades", trades, gaps, c.trades(1)) == 0 || gaps[0].To >= c.state.Time()-keep {
			t.Fatalf("the gaps are %v at %d", gaps, c.state.Time())
		}
		candles, gaps := all(t, v.candlesOf(hour), 1, Page{})
		same(t, "hourly candles", candles, c.candles(1, hour, 0))
		same(t, "their gaps", gaps, nil)
		v.boot(forever) // which brings nothing back
	}
	v.floors.Store(new(floors)) // to see what is still on the disk
	if trades, _ := all(t, v.Trades, 1, Page{}); trades[0].Time < c.state.Time()-keep-lasting.epoch {
		t.Errorf("%+v was not deleted", trades[0])
	}
}

// scribble overwrites part of each file of the index whose name has that in it.
func (v *validator) scribble(name string) {
	for _, file := range must(v.disk.List("history")) {
		if strings.Contains(file, name) {
			f := must(v.disk.OpenReadWrite("history/"+file, vfs.WriteCategoryUnspecified))
			_, err := f.WriteAt(slices.Repeat([]byte{0x55}, 40), 10)
			v.check(errors.Join(err, f.Close()))
		}
	}
}

func TestALostOrDamagedIndexIsBuiltAgain(t *testing.T) {
	for name, harm := range map[string]func(*validator){
		"lost":     func(v *validator) { v.disk = vfs.NewCrashableMem() },
		"manifest": func(v *validator) { v.scribble("MANIFEST") },
		"tables":   func(v *validator) { v.scribble(".sst") }, // found only once they are read
		"by command": func(v *validator) {
			a, options := must(archive.Open("archive", archive.Options{FS: v.archiveDisk})), forever
			options.FS = v.disk
			v.scribble(".sst")
			v.check(errors.Join(Rebuild(context.Background(), "history", v.chain.genesis, a, options), a.Close()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, 11, 2*minute)
			c.grow(60)
			v := c.validator(forever).run().follow()
			v.check(v.db.Flush())
			v.stopAll()
			harm(v)
			v.boot(forever)
			v.run()
			eventually(t, "every account's fills", func() bool {
				return !slices.ContainsFunc(c.genesis.Accounts, func(a genesis.Account) bool {
					l, err := v.Fills(t.Context(), a.Address, Page{Limit: MaxLimit})
					if err != nil && refusal.CodeOf(err) != refusal.CatchingUp {
						t.Fatal(err)
					}
					return err != nil || len(l.Gaps) > 0
				})
			})
			v.follow().whole(Page{})
		})
	}
}

// An archive restored from a backup may go on to other blocks than those indexed.
func TestAnIndexOfAnotherChainIsThrownAway(t *testing.T) {
	old, c := newChain(t, 12, minute), newChain(t, 13, minute)
	old.grow(20)
	c.grow(30)
	was, v := old.validator(forever).run().follow(), c.validator(forever)
	was.stopAll()
	v.disk = was.disk
	v.boot(forever)
	v.run().follow().whole(Page{})
}

func TestHolesAreBoundedAndLoseNoTime(t *testing.T) {
	var p progress
	for i := range unit.Time(3 * maxHoles) {
		p.skip(p.height + 1)
		p.pass(&block.Header{Time: 10 * (i + 1)})
	}
	for at := range p.time {
		if covered := slices.ContainsFunc(p.holes, func(h hole) bool { return h.From <= at && at <= h.To }); !covered && at%10 != 0 || len(p.holes) > maxHoles {
			t.Fatalf("time %d is in none of the %d holes", at, len(p.holes))
		}
	}
}

// A trader may have seen the order fill in a block that the book has yet to follow.
func TestNoOrderIsUnknownWhileTheBookTrails(t *testing.T) {
	c := newChain(t, 14, minute)
	v := c.validator(forever).run()
	followed := c.grow(10)
	v.follow().options.OpenOrders = func(unit.Address) ([]match.OpenOrder, unit.Height, error) { return nil, followed, nil }
	v.apply(c.grow(3), false)
	if o, found, err := v.Order(t.Context(), ana, unit.ID(c.state.Time())); refusal.CodeOf(err) != refusal.CatchingUp {
		t.Errorf("the order is %+v, %v, %v", o, found, err)
	}
}

// A dead order is in no list of open orders, and in no history until a block sweeps it out.
func TestADeadOrderIsNeitherOpenNorUnknown(t *testing.T) {
	c := newChain(t, 14, minute)
	v := c.validator(forever).run()
	followed := c.grow(10)
	dead := match.OpenOrder{ID: unit.ID(c.state.Time()), Dead: true}
	v.follow().options.OpenOrders = func(unit.Address) ([]match.OpenOrder, unit.Height, error) {
		return []match.OpenOrder{dead}, followed, nil
	}
	if o, found, err := v.Order(t.Context(), ana, dead.ID); refusal.CodeOf(err) != refusal.CatchingUp {
		t.Errorf("the order is %+v, %v, %v", o, found, err)
	}
}

func TestAnIndexOfALaterReleaseIsRefusedAndStaysInPlace(t *testing.T) {
	c := newChain(t, 12, minute)
	v := c.validator(forever)
	hash := c.genesis.Hash()
	v.check(errors.Join(v.db.Set(metaKey("identity"), append(hash[:], formatVersion+1), pebble.Sync), v.Close()))
	defer v.archive.Close()
	v.stopAll = func() {}
	for range 2 { // The second would find none, had it been set aside.
		if _, err := Open("history", c.genesis, v.archive, Options{FS: v.disk}); !errors.Is(err, ErrOtherVersion) {
			t.Fatalf("it opened with %v", err)
		}
	}
}

// The marker stands for entries that are older than the archive, and so could not be indexed again.
func TestAFlippedBitInTheLogCostsNoHistory(t *testing.T) {
	c := newChain(t, 11, 2*minute)
	c.grow(60)
	v, marker := c.validator(forever), metaKey("marker")
	v.check(v.db.Set(marker, []byte{1}, nil))
	v.run().follow().stopAll()

	logs := slices.DeleteFunc(must(v.disk.List("history")), func(name string) bool { return !strings.HasSuffix(name, ".log") })
	log := must(v.disk.OpenReadWrite("history/"+slices.Max(logs), vfs.WriteCategoryUnspecified))
	middle, b := must(log.Stat()).Size()/2, make([]byte, 1)
	must(log.ReadAt(b, middle))
	must(log.WriteAt([]byte{b[0] ^ 1}, middle))
	v.check(log.Close())

	v.boot(forever)
	if !v.replacing.Load() {
		t.Fatal("the damage was not noticed")
	}
	v.run()
	eventually(t, "a new index", func() bool { return !v.replacing.Load() })
	v.follow().whole(Page{})
	if must(v.get(marker)) == nil {
		t.Error("what the log held before the damage was not carried over")
	}
}

func TestAFullDiskStopsTheIndex(t *testing.T) {
	c := newChain(t, 11, 2*minute)
	c.grow(60)
	var isFull atomic.Bool
	options := forever
	options.FS = errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if isFull.Load() && op.Kind == errorfs.OpFileWrite {
			return syscall.ENOSPC
		}
		return nil
	}))
	x := must(Open("history", c.genesis, c.validator(forever).archive, options))
	isFull.Store(true)
	_ = x.db.Set(metaKey("large"), make([]byte, 100<<10), pebble.NoSync) // Its log fails in the background.
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	if err := x.Run(ctx); !errors.Is(err, syscall.ENOSPC) || ctx.Err() != nil {
		t.Fatalf("it ended with %v", err)
	}
	if err := x.Close(); !errors.Is(err, syscall.ENOSPC) {
		t.Errorf("it closed with %v", err)
	}
}
