package history

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/kv"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// damageTableOf puts a stopped validator's candle of one grain and time in a table of its own, and spoils that.
func (v *validator) damageTableOf(g grain, at unit.Time) {
	v.damageTableAt(inMarket(g.kind, 1).appendKey(nil, truncate(at, g.span)))
}

func (v *validator) damageTableAt(key []byte) {
	db := must(kv.Open("history", kv.Options{FS: v.disk, Tune: func(o *pebble.Options) { o.DisableAutomaticCompactions = true }}))
	v.check(errors.Join(db.Set(key, must(db.Get(key)), pebble.Sync), db.Flush(), db.Close()))
	tables := slices.DeleteFunc(must(v.disk.List("history")), func(name string) bool { return !strings.HasSuffix(name, ".sst") })
	v.scribble(slices.Max(tables))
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
