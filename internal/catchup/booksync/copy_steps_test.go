package booksync

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A restoredChain has the steps of its blocks, and none of their transactions. Its even blocks are empty.
type restoredChain struct {
	head    voter.Head
	steps   map[unit.Height]*archive.Step
	results map[unit.Height]*ledger.Result
}

func (c *restoredChain) Step(height unit.Height) (*archive.Step, error) { return c.steps[height], nil }
func (c *restoredChain) FillSteps([]*archive.Step) error                { return errors.New("it lacks no step") }
func (c *restoredChain) HasRecordsAfter(unit.Height) (bool, error)      { return true, nil }

// newRestoredChain makes a chain of five blocks, whose cuts are that far apart.
func newRestoredChain(interval unit.Time) *restoredChain {
	g := signingGenesis(4, 1)
	state, matcher := ledger.New(g), match.New(g)
	steps := map[unit.Height]*archive.Step{}
	results := map[unit.Height]*ledger.Result{}
	for _, height := range []unit.Height{1, 3, 5} {
		result := matcher.Run(state, replica.InputOf(height, state.Time()+interval, state.Cut(), spanOf(charter.Founding(g), nil, nil)))
		matcher.Commit()
		state, results[height] = result.State, result.Result
		steps[height] = &archive.Step{Header: result.Header, Cut: slices.Clone(result.Body.Cut), Usage: slices.Clone(result.Body.Usage)}
	}
	return &restoredChain{voter.Head{Height: 5, State: state}, steps, results}
}

// validator has the anchor of genesis.
func (c *restoredChain) validator(t *testing.T) Config {
	g := c.head.State.Genesis()
	cfg := Config{
		Node:    peering.Node{Genesis: g, Dir: t.TempDir()},
		Anchors: newAnchors(t), Blocks: func(unit.Height) ([][]byte, error) { return nil, archive.ErrNoTxs }, SavedSteps: c,
	}
	if err := cfg.Anchors.adoptEmpty(voter.Head{State: ledger.New(g)}); err != nil {
		t.Fatal(err)
	}
	return cfg
}

// passCopy has one validator write a copy, and another take it in and read it.
func (c *restoredChain) passCopy(t *testing.T) error {
	return c.passCopyTo(t, c.validator(t))
}

func (c *restoredChain) passCopyTo(t *testing.T, asker Config) error {
	donor := c.validator(t)
	var written bytes.Buffer
	if err := writeCopy(&written, donor, donor.Anchors.anchor(), c.head); err != nil {
		t.Fatalf("the copy could not be written: %v", err)
	}
	seeker := newCopySeeker(asker)
	defer seeker.stop()
	if !seeker.hasBlocksAfter(0, c.head) {
		t.Fatal("the asker waits for transactions that nobody has")
	}
	own, err := newScratch(asker.Dir)
	if err != nil {
		t.Fatal(err)
	}
	defer own.file.Close()
	taken, err := seeker.spool.take(&written, own, c.head, sighting{}, func(int64) {})
	if err != nil {
		return err
	}
	_, err = readCopy(taken, asker, c.head)
	return err
}

// Bug 246.
func TestACopyNeedsNoTransactions(t *testing.T) {
	if err := newRestoredChain(unit.Second).passCopy(t); err != nil {
		t.Error(err)
	}
}

// replacedDisk is a validator that has jumped over the chain, and has fetched only the records of those blocks.
func (c *restoredChain) replacedDisk(t *testing.T, fetched ...unit.Height) Config {
	check := func(err error) {
		if err != nil {
			t.Fatal(err)
		}
	}
	open := func(disk vfs.FS) *archive.Archive {
		a, err := archive.Open("data", archive.Options{FS: disk})
		check(err)
		t.Cleanup(func() { _ = a.Close() })
		return a
	}
	peer := open(vfs.NewMem())
	for h := unit.Height(1); h <= c.head.Height; h++ {
		peer.PublishBlock(archive.Block{Height: h, Txs: make([][]byte, block.TxCount), Result: c.results[h]})
	}
	disk := vfs.NewMem()
	own := open(disk)
	check(errors.Join(own.Jump(c.head.State, c.head.Height), own.Close()))
	own = open(disk)
	for _, h := range fetched {
		item, err := peer.Export(archive.Records, uint64(h), nil)
		check(err)
		record, err := archive.DecodeBlock(archive.Records, h, item)
		check(err)
		check(own.FillRecords([]*archive.Record{record}))
	}
	cfg := c.validator(t)
	cfg.SavedSteps = own
	return cfg
}

// Bug 246. An asker that has lost its disk since the restore gets a block's record from a peer, but not its step.
func TestACopyIsOfUseToAnAskerThatLacksAStep(t *testing.T) {
	c := newRestoredChain(unit.Second)
	asker := c.replacedDisk(t, 1, 2, 3, 4, 5)
	if err := c.passCopyTo(t, asker); err != nil {
		t.Fatalf("the copy is of no use: %v", err)
	}
	if err := writeCopy(io.Discard, asker, asker.Anchors.anchor(), c.head); err != nil {
		t.Errorf("the asker cannot pass the book on: %v", err)
	}
}

func TestAStepThatItsRecordDoesNotProveIsNotKept(t *testing.T) {
	for name, falsify := range map[string]func(*archive.Step){
		"header": func(s *archive.Step) { s.Header.Time++ },
		"cut":    func(s *archive.Step) { s.Cut[0].Number++ },
		"usage":  func(s *archive.Step) { s.Usage[0].Sound = !s.Usage[0].Sound },
	} {
		c := newRestoredChain(unit.Second)
		falsify(c.steps[3])
		var written bytes.Buffer
		if err := c.validator(t).writeSteps(&written, 0, c.head.Height); err != nil {
			t.Fatal(err)
		}
		asker := &copyReader{bufio.NewReader(&written), c.replacedDisk(t, 1, 2, 3, 4, 5)}
		err := asker.takeSteps(0, c.head.Height, func(int64) {})
		if kept, _ := asker.cfg.stepAt(3); err == nil || kept != nil {
			t.Errorf("a step with a false %s was taken", name)
		}
	}
}

// A donor is tried only twice, so no try may be spent before it can succeed.
func TestNoCopyIsAskedForWhileARecordIsLacking(t *testing.T) {
	c := newRestoredChain(unit.Second)
	seeker := newCopySeeker(c.replacedDisk(t, 1, 2, 4, 5))
	defer seeker.stop()
	if seeker.hasBlocksAfter(0, c.head) || !seeker.hasBlocksAfter(3, c.head) {
		t.Error("only a copy whose anchor is at block 3 or later can be checked")
	}
}

// Bug 246. The steps may have come in another operator's archive.
func TestFalseStepsGiveNoBook(t *testing.T) {
	for name, falsify := range map[string]func(*restoredChain){
		"one has another time":          func(c *restoredChain) { c.steps[3].Header.Time++ },
		"one is left out":               func(c *restoredChain) { delete(c.steps, 3) },
		"the last is left out":          func(c *restoredChain) { delete(c.steps, 5) },
		"they are all of another chain": func(c *restoredChain) { c.steps = newRestoredChain(2 * unit.Second).steps },
	} {
		c := newRestoredChain(unit.Second)
		falsify(c)
		if c.passCopy(t) == nil {
			t.Errorf("a copy was taken, though of the steps %s", name)
		}
	}
}

// A block that was jumped over has no step, and its transactions may still come.
func TestABlockWithNoStepIsStillAwaited(t *testing.T) {
	cfg := newRestoredChain(unit.Second).replacedDisk(t)
	if _, err := cfg.stepAt(1); !errors.Is(err, errNoBlock) {
		t.Errorf("got %v, want %v", err, errNoBlock)
	}
}
