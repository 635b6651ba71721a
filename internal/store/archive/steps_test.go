package archive

import (
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// stepsAfter lists the heights of the steps from a block that is not empty to the saved ledger, or nil unless they are whole.
func (c *chain) stepsAfter(height unit.Height) (heights []unit.Height) {
	c.t.Helper()
	steps, whole, err := c.StepsBetween(height, c.results[height].Header.Ledger, c.state.Root())
	if err != nil {
		c.t.Fatal(err)
	}
	for _, s := range steps {
		if want := c.results[s.Header.Height]; s.Header != want.Header || !slices.Equal(s.Cut, want.Body.Cut) {
			c.t.Errorf("the step of height %d is %+v", s.Header.Height, s)
		}
		if whole {
			heights = append(heights, s.Header.Height)
		}
	}
	return heights
}

func TestStepsOutlastPruningAndAJumpOverEmptyBlocks(t *testing.T) {
	options := Options{FS: vfs.NewMem(), KeepBlocks: 4}
	c := newChain(t, options)
	c.trade(3, false)
	for range 40 {
		c.idle()
	}
	if err := c.Jump(c.state, 9000); err != nil {
		t.Fatal(err)
	}
	c.reopen(options)
	if got := c.stepsAfter(1); !slices.Equal(got, []unit.Height{2, 3}) {
		t.Errorf("the steps after block 1 are %v", got)
	}
}

func TestStepsAreNotWholeAcrossAJumpOverTrades(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	c, ahead := newChain(t, options), newChain(t, Options{FS: vfs.NewMem()})
	c.trade(3, false)
	ahead.trade(6, false)
	if err := c.Jump(ahead.state, ahead.height); err != nil {
		t.Fatal(err)
	}
	c.reopen(options)
	if got := c.stepsAfter(1); got != nil {
		t.Errorf("the steps %v are said to lead to the ledger of block 6", got)
	}
}

func TestTheStepOfOneBlockIsFoundInMemoryAndOnDisk(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	c := newChain(t, options)
	c.trade(2, false)
	c.idle()
	for range 2 {
		want := c.results[2]
		if s, err := c.Step(2); err != nil || s.Header != want.Header || !slices.Equal(s.Cut, want.Body.Cut) {
			t.Errorf("the step of block 2 is %+v: %v", s, err)
		}
		if s, err := c.Step(3); s != nil || err != nil {
			t.Errorf("the step of an empty block is %+v: %v", s, err)
		}
		c.reopen(options)
	}
	if err := c.ledgerStore.write(func(b *batch) { b.put(numbered(stepSpace, unit.Height(1)), nil) }); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Step(1); err == nil {
		t.Error("a block whose step is gone passes for an empty one")
	}
}

func TestOnlyTheNewestStepsAreKept(t *testing.T) {
	c := newChain(t, Options{FS: vfs.NewMem()})
	c.trade(1, false)
	first := c.results[1]
	for c.height < KeptSteps+pruneStepsEvery {
		c.height++
		c.PublishBlock(Block{Height: c.height, Txs: make([][]byte, 3), Result: first.Result})
	}
	c.save(c.state)
	oldest, err := c.ledgerStore.nextHeight(stepSpace, 0)
	if want := c.height - KeptSteps + 1; oldest != want || err != nil {
		t.Errorf("the oldest step is of height %d, want %d: %v", oldest, want, err)
	}
}

func TestOutcomesThatWereSyncedSurviveALossOfPower(t *testing.T) {
	disk := vfs.NewCrashableMem()
	c := newChain(t, Options{FS: disk})
	c.trade(5, true)
	if err := c.SyncBooks(); err != nil {
		t.Fatal(err)
	}
	c.reopen(Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})})
	if !c.HasOutcomes(5) {
		t.Error("the outcomes of the last block are gone")
	}
}
