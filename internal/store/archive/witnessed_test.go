package archive

import (
	"bytes"
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (c *chain) witness(r *match.Result) {
	c.t.Helper()
	if err := c.SaveWitnessed(r); err != nil {
		c.t.Fatal(err)
	}
}

func (c *chain) settleWitnessed() {
	c.t.Helper()
	if err := c.SettleWitnessed(c.Height()); err != nil {
		c.t.Fatal(err)
	}
}

// rivalOf is another block for the same height.
func rivalOf(r *match.Result, later unit.Time) *match.Result {
	header := r.Header
	header.Time += later
	return &match.Result{Result: &ledger.Result{Header: header}, Statements: r.Statements[:1]}
}

func TestWhatWasWitnessedSurvivesAPowerCutWithNoBook(t *testing.T) {
	const century = 100 * 365 * 24 * time.Hour // The test's blocks are dated years ago, and must not be pruned.
	disk := vfs.NewCrashableMem()
	c := newChain(t, Options{FS: disk, KeepOutcomes: century})
	r := c.publish()
	c.witness(rivalOf(r, 1))
	c.witness(r)
	c.witness(rivalOf(r, 2))
	c.save(r.State)
	cutPower := func() {
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		c.reopen(Options{FS: disk, KeepOutcomes: century})
	}
	want := &Book{Outcomes: Outcomes{Height: 1, Statements: r.Statements}, Terms: r.Terms, Depth: r.Depth}
	check := func(part Part, want []byte) {
		t.Helper()
		if got, err := c.Export(part, 1, nil); err != nil || !bytes.Equal(got, want) {
			t.Fatalf("it has %d bytes of %v, and should have %d (%v)", len(got), part, len(want), err)
		}
	}

	for range 2 {
		cutPower()
		c.settleWitnessed()
		check(Statements, want.bytes())
		check(Terms, nil) // The book may yet follow the block.
	}
	c.idle()
	c.PublishBook(c.height, nil, nil, nil) // as after a reset
	c.settleWitnessed()
	if c.HasWitnessed(1) {
		t.Error("a settled block is still kept")
	}
	cutPower()
	check(Statements, want.bytes())
	check(Terms, want.appendRest(nil))
	check(Endings, want.encodeEndings())
}

func TestAWitnessedBlockThatLostIsNeverShown(t *testing.T) {
	c := newChain(t, Options{FS: vfs.NewMem()})
	r := c.publish()
	c.witness(rivalOf(r, 1))
	c.settleWitnessed()
	if c.HasOutcomes(1) || c.HasWitnessed(1) {
		t.Errorf("shown: %v; still kept: %v", c.HasOutcomes(1), c.HasWitnessed(1))
	}
}

func TestAWitnessedBlockIsDroppedOnceItsBookIsOnDisk(t *testing.T) {
	options := Options{FS: vfs.NewMem()}
	c := newChain(t, options)
	r := c.publish()
	c.witness(r)
	c.PublishBook(1, r.Statements, r.Terms, r.Depth)
	if err := c.SyncBooks(); err != nil {
		t.Fatal(err)
	}
	c.settleWitnessed()
	c.reopen(options)
	if c.HasWitnessed(1) {
		t.Error("it is still on disk")
	}
}

func TestAWitnessedBlockThatWasJumpedOverWaitsForItsRecord(t *testing.T) {
	donor := newChain(t, Options{FS: vfs.NewMem()})
	donor.trade(2, true)
	options := Options{FS: vfs.NewMem()}
	c := newChain(t, options)
	c.witness(donor.results[2])
	if err := c.Jump(donor.state, 2); err != nil {
		t.Fatal(err)
	}
	c.reopen(options)
	c.settleWitnessed()

	record, err := donor.Block(2)
	if err == nil {
		err = c.Fill(Gap{1, 2}, []*Record{record})
	}
	if err != nil {
		t.Fatal(err)
	}
	c.settleWitnessed()
	if !c.HasOutcomes(2) {
		t.Error("its outcomes are lost")
	}
}

func TestAProposerCannotFillTheDiskWithWitnessedBlocks(t *testing.T) {
	donor := newChain(t, Options{FS: vfs.NewMem()})
	donor.trade(2, true)
	c := newChain(t, Options{FS: vfs.NewMem()})
	c.witnessed.limit = 2 * leastWitnessedBytes
	first := donor.results[1]
	c.witness(first)
	c.witness(rivalOf(first, 1))
	c.witness(first) // Asking again takes no room.
	if err := c.SaveWitnessed(rivalOf(first, 2)); !errors.Is(err, ErrTooManyWitnessed) {
		t.Errorf("a third block gave %v", err)
	}
	c.idle()
	c.witness(donor.results[2])
}

// large gives a result enough outcomes to lie in a volume.
func large(r *match.Result) *match.Result {
	outcomes := make([]block.Outcome, 20_000)
	for i := range outcomes {
		outcomes[i].ID = unit.ID(i * i)
	}
	return &match.Result{Result: r.Result, Statements: []block.Statement{{Outcomes: outcomes}}}
}

// volumeSyncs is a disk on which the syncs of the outcomes' volumes call a function in place of syncing, if it is set.
type volumeSyncs struct {
	vfs.FS
	instead atomic.Pointer[func()]
}

type volumeFile struct {
	vfs.File
	disk *volumeSyncs
}

func (d *volumeSyncs) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	f, err := d.FS.Create(name, category)
	if err != nil || !strings.Contains(name, "volumes/outcomes") {
		return f, err
	}
	return volumeFile{f, d}, nil
}

func (f volumeFile) SyncData() error {
	if instead := f.disk.instead.Load(); instead != nil {
		(*instead)()
		return nil
	}
	return f.File.SyncData()
}

func TestAPowerCutBetweenAWitnessedBlocksTwoSyncsLeavesASoundArchive(t *testing.T) {
	memory := vfs.NewCrashableMem()
	disk := &volumeSyncs{FS: memory}
	c := newChain(t, Options{FS: disk})
	r := large(c.publish())
	c.witness(r)
	disk.instead.Store(new(func() {}))
	cutShort := large(rivalOf(r, 1))
	cutShort.Header.Height = 2
	c.witness(cutShort)

	memory = memory.CrashClone(vfs.CrashCloneCfg{})
	c.reopen(Options{FS: memory})
	require.True(t, c.HasWitnessed(1))
	require.False(t, c.HasWitnessed(2), "its reference was synced, and its bytes were not")
	require.NoError(t, c.fault())

	c.witness(cutShort)
	c.reopen(Options{FS: memory.CrashClone(vfs.CrashCloneCfg{})})
	book, err := c.readWitnessed(candidate{2, cutShort.Header.Hash()})
	require.NoError(t, err)
	require.Equal(t, cutShort.Statements, book.Statements)
}

func TestWhatAKilledProcessHadWitnessedIsSyncedBeforeAVoteReliesOnIt(t *testing.T) {
	memory := vfs.NewCrashableMem()
	disk := &volumeSyncs{FS: memory}
	c := newChain(t, Options{FS: disk})
	r := large(c.publish())
	c.witness(r)

	var syncs atomic.Int32
	disk = &volumeSyncs{FS: memory.CrashClone(vfs.CrashCloneCfg{})}
	disk.instead.Store(new(func() { syncs.Add(1) }))
	c.reopen(Options{FS: disk})
	c.witness(r)
	c.witness(r)
	require.EqualValues(t, 1, syncs.Load())
}

func TestWitnessedBooksShareAWriteAndOutliveAPowerCutBeforeIt(t *testing.T) {
	bubble.EmptyPools(t)
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		c := newChain(t, Options{FS: disk})
		for range 3 {
			r := c.publish()
			c.witness(r)
			c.save(r.State)
			c.PublishBook(c.height, r.Statements, r.Terms, r.Depth)
		}
		synctest.Wait()
		c.settleWitnessed()
		onDisk := func() unit.Height {
			last, err := c.bookStore.lastHeight(bookSpace)
			require.NoError(t, err)
			return last
		}
		require.Zero(t, onDisk())
		afterPowerCut := disk.CrashClone(vfs.CrashCloneCfg{})
		time.Sleep(gatherBooksFor)
		synctest.Wait()
		require.EqualValues(t, 3, onDisk())

		c.reopen(Options{FS: afterPowerCut})
		c.settleWitnessed()
		for h := range unit.Height(3) {
			require.True(t, c.HasOutcomes(h+1))
		}
	})
}

func TestABookThatWasNotWitnessedWaitsForNoOther(t *testing.T) {
	bubble.EmptyPools(t)
	synctest.Test(t, func(t *testing.T) {
		disk := vfs.NewCrashableMem()
		c := newChain(t, Options{FS: disk})
		r := c.publish()
		c.save(r.State)
		c.PublishBook(c.height, r.Statements, r.Terms, r.Depth)
		synctest.Wait()
		c.reopen(Options{FS: disk.CrashClone(vfs.CrashCloneCfg{})})
		require.True(t, c.HasOutcomes(1))
	})
}
