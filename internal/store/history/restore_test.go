package history

import (
	"errors"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// damageTableOf spoils the table of a stopped validator that has a market's candle of one grain and time.
func (v *validator) damageTableOf(g grain, at unit.Time) {
	key := string(inMarket(g.kind, 1).appendKey(nil, truncate(at, g.span)))
	db := must(pebble.Open("history", &pebble.Options{FS: v.disk, ReadOnly: true}))
	tables := slices.Concat(must(db.SSTables(pebble.WithProperties()))...)
	v.check(db.Close())
	for _, table := range tables {
		if string(table.Smallest.UserKey) <= key && key <= string(table.Largest.UserKey) {
			file := must(v.disk.OpenReadWrite("history/"+table.BackingSSTNum.String()+".sst", vfs.WriteCategoryUnspecified))
			_, err := file.WriteAt(make([]byte, table.Properties.DataSize), 0)
			v.check(errors.Join(err, file.Close()))
		}
	}
}

func TestCandlesThatDamageTookComeBackFromThePeers(t *testing.T) {
	for name, g := range map[string]grain{"days": grains[0], "hours": grains[1], "minutes": grains[2]} {
		t.Run(name, func(t *testing.T) {
			v, _ := outlivingItsArchive(t)
			c := v.chain
			v.damageTableOf(g, c.trades(1)[0].Time)
			v.rebuild()
			peer := c.validator(forever).run().follow()

			v.boot(peer.askedBy(forever))
			lacking, _ := v.LackingCandles()
			require.NotZero(t, lacking, "it says that it has every candle")
			v.run()
			eventually(t, "the candles are restored", func() bool { lacking, _ := v.LackingCandles(); return lacking == 0 })
			c.grow(3)
			v.hasCandlesOf(peer)

			v.boot(forever) // It needs no peer again, and lends in turn.
			v.run().hasCandlesOf(peer)
			borrowerOf(v).hasCandlesOf(peer)
		})
	}
}

// salvageWithoutCandles leaves a stopped index as a salvage does that could read no candle.
func (v *validator) salvageWithoutCandles() {
	s := v.fills
	v.check(s.seal())
	b := v.db.NewBatch()
	for _, g := range grains {
		v.check(s.deleteFrom(b, g.kind, 0))
	}
	s.progress = s.damagedIn([]hole{{Gap: Gap{truncate(s.first, lasting.epoch), s.time, Missed}}})
	v.check(b.Commit(pebble.Sync))
}

func TestBorrowedCandlesComeBackAfterEachDamageAmidAMinute(t *testing.T) {
	c := newChain(t, 9, 10*unit.Second)
	peer := c.validator(forever).run()
	c.grow(60)
	v := borrowerOf(peer)
	for range 2 {
		v.stopRun()
		v.salvageWithoutCandles()
		v.boot(peer.askedBy(forever))
		c.grow(3)
		c.notBefore = c.state.Time() + minute
		c.grow(3)
		peer.follow()
		v.run().follow()
		eventually(t, "the candles are restored", func() bool { lacking, _ := v.LackingCandles(); return lacking == 0 })
		v.hasCandlesOf(peer)
	}
}
