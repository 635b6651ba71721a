package history

import (
	"context"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// outlivingItsArchive is a stopped validator that has indexed some days, and whose archive has only the last 60 blocks.
// Its tables are small, so that damage to one takes a small part of the index.
func outlivingItsArchive(t *testing.T) (v *validator, values []Valuation) {
	c := newChain(t, 11, 100*minute)
	v = c.validator(forever).run()
	c.grow(200)
	stateThen, heightThen := c.state, c.height()
	c.grow(60)
	v.follow()
	eventually(t, "the sampler", func() bool { return v.values.reached.Load() == c.height() })
	values = must(v.Valuations(t.Context(), ana))
	v.stopAll()

	smallTables := func(o *pebble.Options) { o.TargetFileSizes[0], o.FlushSplitBytes = 4<<10, 4<<10 }
	db := must(kv.Open("history", kv.Options{FS: v.disk, Tune: smallTables}))
	rewritten := db.NewBatch()
	keys := must(db.NewIter(nil))
	for keys.First(); keys.Valid(); keys.Next() {
		v.check(rewritten.Set(keys.Key(), keys.Value(), nil))
	}
	v.check(errors.Join(keys.Close(), rewritten.Commit(pebble.Sync), db.Reclaim(t.Context(), func() bool { return false }), db.Close()))

	index := v.disk
	v.archiveDisk, v.disk = vfs.NewMem(), vfs.NewCrashableMem()
	v.boot(forever)
	v.check(v.archive.Jump(stateThen, heightThen))
	v.boot(forever)
	v.apply(c.height(), true)
	v.stopAll()
	v.disk = index
	return v, values
}

func (v *validator) rebuild() {
	a, options := must(archive.Open("archive", archive.Options{FS: v.archiveDisk})), forever
	options.FS = v.disk
	v.check(errors.Join(Rebuild(v.chain.t.Context(), "history", v.chain.genesis, a, options), a.Close()))
}

func (v *validator) hasEveryCandle() {
	for _, interval := range []unit.Time{minute, hour, day} {
		candles, gaps := all(v.chain.t, v.candlesOf(interval), 1, Page{})
		same(v.chain.t, "candles", candles, v.chain.candles(1, interval, 0))
		same(v.chain.t, "their gaps", gaps, nil)
	}
}

func TestARebuildKeepsWhatTheArchiveCannotGiveAgain(t *testing.T) {
	v, values := outlivingItsArchive(t)
	c := v.chain

	// The rebuild must really index the archive's blocks anew, so their newest trades are first removed.
	v.boot(forever)
	start, end := marketTrades.keysOf(truncate(c.state.Time(), lasting.epoch))
	b := v.db.NewBatch()
	v.check(errors.Join(b.DeleteRange(start, end, nil), b.Commit(pebble.Sync)))
	if trades, _ := all(t, v.Trades, 1, Page{}); len(trades) == len(c.trades(1)) {
		t.Fatal("no trade was removed")
	}
	v.stopAll()

	v.rebuild()
	v.boot(forever)
	v.run().follow().whole(Page{})
	v.hasEveryCandle()
	eventually(t, "the sampler", func() bool { return v.values.reached.Load() == c.height() })
	same(t, "valuations", must(v.Valuations(t.Context(), ana)), values)
}

// damageOldestTable spoils the table that has the oldest trades and fills.
func (v *validator) damageOldestTable() {
	db := must(pebble.Open("history", &pebble.Options{FS: v.disk, ReadOnly: true}))
	levels := must(db.SSTables())
	v.check(db.Close())
	v.scribble(levels[len(levels)-1][0].BackingSSTNum.String() + ".sst")
}

func TestDamageTakesOnlyWhatCannotBeRead(t *testing.T) {
	for name, replace := range map[string]func(*validator){
		"found by a query": func(*validator) {},
		"found by reindex": (*validator).rebuild,
		"after a kill": func(v *validator) {
			v.check(errors.Join(v.disk.Rename("history", "history"+unfitSuffix), v.disk.MkdirAll("history"+draftSuffix, 0o700)))
		},
	} {
		t.Run(name, func(t *testing.T) {
			v, _ := outlivingItsArchive(t)
			c := v.chain
			v.damageOldestTable()
			replace(v)
			v.boot(forever)
			v.run()
			eventually(t, "the index to be replaced", func() bool {
				for _, account := range c.genesis.Accounts {
					_, _ = v.Fills(t.Context(), account.Address, Page{Limit: MaxLimit, Oldest: true})
				}
				l, err := v.Trades(t.Context(), 1, Page{})
				return err == nil && l.Height == c.height() && v.exists("history"+AsideSuffix+"1")
			})
			v.follow()
			trades, gaps := all(t, v.Trades, 1, Page{})
			honest(t, "trades", trades, gaps, c.trades(1))
			if len(gaps) == 0 || slices.ContainsFunc(gaps, func(g Gap) bool { return g.To > c.trades(1)[0].Time+day/2 }) {
				t.Errorf("the gaps are %v, though only the first hours were damaged", gaps)
			}
			v.whole(Page{From: truncate(c.trades(1)[0].Time, day) + day})
		})
	}
}

func TestAnIndexThatHasLostItsMarkerIsKeptAndBuiltAgain(t *testing.T) {
	c := newChain(t, 11, 2*minute)
	v := c.validator(forever).run()
	for range 8 { // The older entries are then in tables, and the newer in Pebble's log.
		c.grow(10)
		v.check(v.follow().db.Flush())
	}
	c.grow(10)
	v.follow().stopAll()
	var files []string
	for _, name := range must(v.disk.List("history")) {
		if strings.HasPrefix(name, "marker.manifest") {
			v.check(v.disk.Remove("history/" + name))
		} else {
			files = append(files, name)
		}
	}
	v.boot(forever)
	v.run().follow().whole(Page{})
	if kept := must(v.disk.List("history" + AsideSuffix + "1")); len(kept) != len(files) {
		t.Errorf("of the files %v, only %v are kept", files, kept)
	}
}

var errKilledWhileRemoving = errors.New("the process was killed")

// killedWhileRemoving is a disk whose process is killed during RemoveAll, which takes a folder's files one by one, in
// the order that the file system lists them. By then it has come to those whose names have one of these in them.
type killedWhileRemoving struct {
	vfs.FS
	reached []string
}

func (d killedWhileRemoving) RemoveAll(dir string) error {
	names, err := d.List(dir)
	if err != nil || len(names) == 0 {
		return d.FS.RemoveAll(dir)
	}
	for _, name := range names {
		if slices.ContainsFunc(d.reached, func(part string) bool { return strings.Contains(name, part) }) {
			err = errors.Join(err, d.Remove(d.PathJoin(dir, name)))
		}
	}
	return errors.Join(err, errKilledWhileRemoving)
}

func TestAKillDuringARebuildLeavesNoSilentHole(t *testing.T) {
	for name, reached := range map[string][]string{
		"control: nothing has gone":       nil,
		"control: the tables have gone":   {".sst"},
		"control: both markers have gone": {"marker."},
		"the manifest's marker has gone":  {"marker.manifest"},
		"it and the tables have gone":     {"marker.manifest", ".sst"},
	} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, 11, 2*minute)
			v := c.validator(forever).run()
			for range 8 { // The older entries are then in tables, and the newer in Pebble's log, as in any index of some age.
				c.grow(10)
				v.check(v.follow().db.Flush())
			}
			c.grow(10)
			v.follow().stopAll()

			a, options := must(archive.Open("archive", archive.Options{FS: v.archiveDisk})), forever
			options.FS = killedWhileRemoving{v.disk, reached}
			if err := Rebuild(context.Background(), "history", c.genesis, a, options); !errors.Is(err, errKilledWhileRemoving) {
				v.check(err)
			}
			options.FS = v.disk
			x, err := Open("history", c.genesis, a, options)
			if err != nil {
				t.Fatalf("the validator cannot start: %v", errors.Join(err, a.Close()))
			}
			v.check(errors.Join(x.Close(), a.Close()))

			v.boot(forever)
			c.grow(5)
			v.run().follow()
			trades, gaps := all(t, v.Trades, 1, Page{})
			if truth := c.trades(1); !slices.Equal(trades, truth) && len(gaps) == 0 {
				t.Fatalf("it lists %d of the market's %d trades, and names no gap", len(trades), len(truth))
			}
			v.whole(Page{})
		})
	}
}

func (v *validator) hasEveryTradeAndOrder() {
	t := v.chain.t
	t.Helper()
	trades, gaps := all(t, v.Trades, 1, Page{})
	same(t, "trades", trades, v.chain.trades(1))
	same(t, "their gaps", gaps, nil)
	orders, gaps := all(t, v.Orders, ana, Page{Limit: MaxLimit})
	same(t, "orders", orders, v.chain.orders(ana, block.Status.Ends))
	same(t, "their gaps", gaps, nil)
}

// After a long stop the validator gets its new blocks faster than the index reads the old ones again.
func TestARebuildThatWasCutShortLosesNothingToPruning(t *testing.T) {
	c := newChain(t, 11, 2*minute)
	v := c.validator(forever)
	c.grow(40)
	v.run().follow().stopAll()

	a, options := must(archive.Open("archive", archive.Options{FS: v.archiveDisk})), forever
	options.FS = v.disk
	interrupted, interrupt := context.WithCancel(t.Context())
	x := must(Open("history", c.genesis, a, options))
	interrupt()
	if err := errors.Join(x.reindex(interrupted), x.Close(), a.Close()); !errors.Is(err, context.Canceled) {
		t.Fatalf("the rebuild ended with %v", err)
	}

	v.keepBlocks = 40
	v.boot(forever)
	v.apply(c.grow(30), true)
	v.run().follow().hasEveryTradeAndOrder()

	v.apply(c.grow(16), true)
	if _, err := v.archive.Block(1); !notKept(err) {
		t.Errorf("the index has caught up, and the first block is not pruned: %v", err)
	}
}

// The archive was set aside and the index was not. The new archive's book followed the first blocks, and skipped the next.
func TestARebuildKeepsTheOrdersOfBlocksThatTheBookSkipped(t *testing.T) {
	c := newChain(t, 11, 2*minute)
	v := c.validator(forever)
	c.grow(60)
	v.run().follow().stopAll()

	v.archiveDisk = vfs.NewMem()
	v.boot(forever)
	v.apply(3, true)
	v.apply(30, false)
	v.apply(c.height(), true)
	v.stopAll()

	v.rebuild()
	v.boot(forever)
	v.run().follow().hasEveryTradeAndOrder()
}
