package history

import (
	"errors"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// jump has a validator miss so many blocks, and start again on the ledger after them.
func (v *validator) jump(blocks int, options Options) {
	c := v.chain
	v.stopRun()
	c.grow(blocks)
	v.check(v.archive.Jump(c.state, c.height()))
	v.ledgers.Store(c.height(), c.state)
	v.boot(options)
	c.grow(10)
	v.run().sampleAll()
}

func (v *validator) sampleAll() {
	v.follow()
	v.check(v.AwaitValuations(v.chain.t.Context(), v.chain.height()))
}

// makeGood fetches a validator's gaps, and requires its totals to be as if it had never been away, also after a restart.
func (v *validator) makeGood(donor *validator, gaps int) {
	for range gaps {
		v.backfill(donor.follow(), archive.Endings)
	}
	for range 2 {
		v.chain.grow(10)
		v.follow().valuesAreTrue(0, 0)
		v.fundingIsTrue()
		v.boot(forever)
		v.run()
	}
}

func TestTotalsAreMadeGoodOnceTheMissedBlocksHaveCome(t *testing.T) {
	for name, blocksBefore := range map[string]int{"it was down": 60, "it has lost its disk": 0} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t, 5, 20*unit.Second)
			donor, v := c.validator(forever).run(), c.validator(forever).run()
			c.grow(blocksBefore)
			v.sampleAll()
			v.jump(countBlocks+20, forever)
			v.jump(40, forever)
			v.makeGood(donor, 2)
		})
	}
}

func TestAbsencesThatTheFirstReleaseDidNotListAreMadeGood(t *testing.T) {
	c := newChain(t, 5, 20*unit.Second)
	donor, v := c.validator(forever).run(), c.validator(forever).run()
	c.grow(60)
	v.sampleAll()
	v.jump(60, forever)
	v.jump(40, forever)
	v.stopRun()
	b := v.db.NewBatch()
	v.check(b.DeleteRange(metaKey("correction/"), metaKey("correction0"), nil))
	v.check(errors.Join(b.Delete(absencesKey, nil), b.Commit(pebble.Sync), b.Close()))
	v.boot(forever)
	v.run().makeGood(donor, 2)
}

func TestProfitIsRefusedOnlyWhileTheMissedBlocksAreExpected(t *testing.T) {
	c := newChain(t, 5, 20*unit.Second)
	var hasGivenUp atomic.Bool
	options := forever
	options.IsFetching = func() bool { return !hasGivenUp.Load() }
	v := c.validator(options).run()
	v.jump(20, options)
	if _, err := v.Valuations(t.Context(), ana); refusal.CodeOf(err) != refusal.CatchingUp {
		t.Errorf("while it fetches the blocks, it answers with %v", err)
	}
	hasGivenUp.Store(true)
	c.grow(1)
	v.sampleAll()
	if all := must(v.Valuations(t.Context(), ana)); all[len(all)-1].Missed == 0 {
		t.Error("it does not name the time that it has missed")
	}
}

func TestANodeThatWasAwaySamplesTheSameBlocksAsAnother(t *testing.T) {
	c := newChain(t, 5, unit.Second)
	steady, v := c.validator(forever).run(), c.validator(forever).run()
	for range 5 {
		v.jump(7, forever)
		steady.sampleAll()
		v.stopRun()
		if got, want := v.values.nextDue, steady.values.nextDue; got != want {
			t.Fatalf("its next sample is due at %d, and the other's at %d", got, want)
		}
	}
}
