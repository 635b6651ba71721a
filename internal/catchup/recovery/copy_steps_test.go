package recovery

import (
	"bytes"
	"errors"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A restoredChain has the steps of its blocks, and none of their transactions. Its even blocks are empty.
type restoredChain struct {
	head  voter.Head
	steps map[unit.Height]*archive.Step
}

// newRestoredChain makes a chain of five blocks, whose cuts are that far apart.
func newRestoredChain(interval unit.Time) *restoredChain {
	g := testkit.Genesis(4, 1)
	state, matcher := ledger.New(g), match.New(g)
	steps := map[unit.Height]*archive.Step{}
	for _, height := range []unit.Height{1, 3, 5} {
		result := matcher.Run(state, replica.InputOf(height, state.Time()+interval, state.Cut(), spanOf(g, nil, nil)))
		matcher.Commit()
		state = result.State
		steps[height] = &archive.Step{Header: result.Header, Cut: slices.Clone(result.Body.Cut), Usage: slices.Clone(result.Body.Usage)}
	}
	return &restoredChain{voter.Head{Height: 5, State: state}, steps}
}

// validator has the anchor of genesis.
func (c *restoredChain) validator(t *testing.T) Config {
	g := c.head.State.Genesis()
	cfg := Config{
		Genesis: g, Dir: t.TempDir(), Anchors: newAnchors(t),
		Blocks:    func(unit.Height) ([][]byte, error) { return nil, archive.ErrNoTxs },
		SavedStep: func(height unit.Height) (*archive.Step, error) { return c.steps[height], nil },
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
	taken, err := seeker.spool.take(&written, own, c.head, func(int64) {})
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

// Bug 246. An asker that has lost its disk since the restore gets a block's record from a peer, but not its step.
func TestACopyIsOfUseToAnAskerThatLacksAStep(t *testing.T) {
	if knownbug.Open(t, 246, "the copy is of no use: a block is not here") {
		return
	}
	c := newRestoredChain(unit.Second)
	asker := c.validator(t)
	asker.SavedStep = func(height unit.Height) (*archive.Step, error) {
		if height == 3 {
			return nil, errors.New("its step is not kept")
		}
		return c.steps[height], nil
	}
	if err := c.passCopyTo(t, asker); err != nil {
		t.Errorf("the copy is of no use: %v", err)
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
	cfg := newRestoredChain(unit.Second).validator(t)
	cfg.SavedStep = func(unit.Height) (*archive.Step, error) { return nil, errors.New("not kept") }
	if _, err := cfg.stepAt(1); !errors.Is(err, errNoBlock) {
		t.Errorf("got %v, want %v", err, errNoBlock)
	}
}
