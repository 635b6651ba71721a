package archive

// This file keeps what a book needs of recent blocks. The ledger never waits for the book, so after a restart the
// saved book is mostly older than the saved ledger. The steps between them are written in one piece with the ledger.

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// KeptSteps is how many of the newest steps are kept at least, whatever KeepBlocks is.
	KeptSteps = 2048
	// pruneStepsEvery is how many heights pass before older ones are dropped.
	pruneStepsEvery = 256
)

// A Step is what a book needs, beside the batches, to follow a committed block that is not empty.
type Step struct {
	Proposer unit.Validator
	Header   block.Header
	Cut      block.Cut
	Usage    []block.Usage
}

func stepOf(b Block) *Step {
	return &Step{Proposer: b.Proposer, Header: b.Result.Header, Cut: b.Result.Body.Cut, Usage: slices.Clone(b.Result.Witnessed())}
}

// Append encodes s.
func (s *Step) Append(b []byte) []byte {
	b = s.Header.Append(wire.AppendUint(b, s.Proposer))
	return wire.AppendList(wire.AppendList(b, s.Cut), s.Usage)
}

// Read decodes s.
func (s *Step) Read(r *wire.Reader) {
	s.Proposer = wire.Uint[unit.Validator](r)
	s.Header.Read(r)
	s.Cut = wire.List[block.Tip](r, genesis.MaxValidators)
	s.Usage = wire.List[block.Usage](r, genesis.MaxValidators)
}

func (r *Record) putStep(b *batch) {
	if r.step != nil {
		b.put(numbered(stepSpace, r.Height), r.step.Append(nil))
	}
}

// Step returns the step of a block whose record is here, or nil if that block is empty.
// It fails for a block that this archive got from a peer, until FillStep, and for one whose step is too old to be kept.
func (a *Archive) Step(h unit.Height) (*Step, error) {
	record, err := a.blockOrSpare(h)
	if err != nil {
		return nil, err
	}
	if record.Empty() || record.step != nil {
		return record.step, nil
	}
	value, err := a.ledgerStore.get(numbered(stepSpace, h))
	if err != nil {
		return nil, err
	}
	if value == nil {
		return nil, fmt.Errorf("archive: the step of block %d is not kept", h)
	}
	step, err := wire.Decode[Step](value)
	if err != nil {
		return nil, fmt.Errorf("archive: the step of block %d: %w", h, err)
	}
	return step, nil
}

// FindStep is a block's saved step, or else the one that its transactions give, which names no proposer.
func FindStep(h unit.Height, saved func(unit.Height) (*Step, error), txsOf func(unit.Height) ([][]byte, error)) (*Step, error) {
	step, savedErr := saved(h)
	if savedErr == nil {
		return step, nil
	}
	txs, err := txsOf(h)
	if err != nil {
		return nil, fmt.Errorf("block %d is not here: %w", h, errors.Join(savedErr, err))
	}
	b, err := block.Decode(txs)
	if b == nil || err != nil {
		return nil, err
	}
	return &Step{Header: b.Header, Cut: b.Body.Cut, Usage: b.Body.Usage}, nil
}

// FillSteps stores, in one write, a peer's steps of blocks whose records or spares are here. It fails unless those prove them all.
func (a *Archive) FillSteps(steps []*Step) error {
	var proven []Step
	for _, step := range steps {
		h := step.Header.Height
		record, err := a.blockOrSpare(h)
		if err != nil {
			return err
		}
		digests, err := a.digests(h)
		if digests == nil && err == nil { // A spare has its notes with it.
			digests, err = digestsIn(h, record.notes)
		}
		if err != nil {
			return err
		}
		if digests == nil || step.Header != record.Header || ledger.StepDigest(step.Cut, step.Usage) != digests.Step {
			return fmt.Errorf("archive: the record of block %d does not prove that step", h)
		}
		proven = append(proven, *step)
		proven[len(proven)-1].Proposer = record.Proposer
	}
	return a.ledgerStore.write(func(b *batch) {
		for _, step := range proven {
			b.put(numbered(stepSpace, step.Header.Height), step.Append(nil))
		}
	})
}

// StepsAfter lists the saved steps after a height.
func (a *Archive) StepsAfter(height unit.Height) (steps []Step, err error) {
	scanErr := a.ledgerStore.scan(stepSpace, func(it *pebble.Iterator) {
		for it.SeekGE(numbered(stepSpace, height+1)); it.Valid() && err == nil; it.Next() {
			var s Step
			r := wire.NewReader(it.Value())
			s.Read(r)
			err = r.Close()
			steps = append(steps, s)
		}
	})
	if err := errors.Join(scanErr, err); err != nil {
		return nil, fmt.Errorf("archive: the steps after block %d: %w", height, err)
	}
	return steps, nil
}

// StepsBetween is StepsAfter. It reports whether they are whole: that is, whether they lead
// from the ledger whose root is from to the one whose root is to, and keep the book. They do not if the first is of
// another chain, or if a block between was a reset, or was jumped over and not empty, or is too old to be kept.
func (a *Archive) StepsBetween(height unit.Height, from, to unit.Hash) (steps []Step, whole bool, err error) {
	if steps, err = a.StepsAfter(height); err != nil {
		return nil, false, err
	}
	root := from
	for _, s := range steps {
		if s.Header.Parent != root || s.Header.Reset {
			return nil, false, nil
		}
		root = s.Header.Ledger
	}
	return steps, root == to, nil
}

// pruneSteps drops all but the newest KeptSteps, if it is time for that now that these records are saved.
func (a *Archive) pruneSteps(saved []*Record) error {
	if !slices.ContainsFunc(saved, func(r *Record) bool { return r.Height%pruneStepsEvery == 0 }) {
		return nil
	}
	var lastOld unit.Height
	err := a.ledgerStore.scan(stepSpace, func(it *pebble.Iterator) {
		it.Last()
		for kept := 0; it.Valid() && kept < KeptSteps*a.pace; kept++ {
			it.Prev()
		}
		if it.Valid() {
			lastOld = heightOf(it.Key())
		}
	})
	if err != nil || lastOld == 0 {
		return err
	}
	return a.ledgerStore.write(func(b *batch) { b.deleteRange([]byte{stepSpace}, numbered(stepSpace, lastOld+1)) })
}
