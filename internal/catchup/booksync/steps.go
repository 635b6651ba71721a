package booksync

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// This file finds the steps of the blocks that a copy of the book covers. They come from a block's transactions if those
// are here. After a restore from an archive nobody may have them, so a copy carries its steps as well.

// stepsPerWrite bounds the steps that one donor can have waiting in memory.
const stepsPerWrite = 128

var errNoBlock = errors.New("a block is not here")

// maxStepBytes is more than an encoded step takes with so many validators.
func maxStepBytes(validators int) int64 { return 512 + 80*int64(validators) }

// SavedSteps stands in for the blocks whose transactions are not here. Its methods are those of archive.Archive.
type SavedSteps interface {
	Step(unit.Height) (*archive.Step, error)
	FillSteps([]*archive.Step) error
	HasRecordsAfter(unit.Height) (bool, error)
}

// A Blocks gives the transactions of a block of this validator's own chain.
type Blocks func(unit.Height) ([][]byte, error)

// stepsBetween yields the steps of the blocks after from and up to to that are not empty.
func (c Config) stepsBetween(from, to unit.Height) iter.Seq2[*archive.Step, error] {
	return func(yield func(*archive.Step, error) bool) {
		for height := from + 1; height <= to; height++ {
			step, err := c.stepAt(height)
			if step == nil && err == nil {
				continue
			}
			if !yield(step, err) || err != nil {
				return
			}
		}
	}
}

// stepAt gives the header, cut and usage of a block of this validator's own chain, or nil if the block is empty.
func (c Config) stepAt(height unit.Height) (*archive.Step, error) {
	step, err := c.Blocks.stepAt(height)
	if errors.Is(err, errNoBlock) && c.SavedSteps != nil {
		saved, savedErr := c.SavedSteps.Step(height)
		if savedErr != nil {
			return nil, fmt.Errorf("%w; %w", err, savedErr)
		}
		step, err = saved, nil
	}
	if step != nil && step.Header.Reset {
		return nil, fmt.Errorf("block %d has reset the book since the anchor", height)
	}
	return step, err
}

// stepAt takes a step from a block's transactions. They do not name the proposer, which a copy does not need.
func (txsOf Blocks) stepAt(height unit.Height) (*archive.Step, error) {
	txs, err := txsOf(height)
	if err != nil {
		return nil, fmt.Errorf("%w: block %d: %w", errNoBlock, height, err)
	}
	b, err := block.Decode(txs)
	if b == nil || err != nil {
		return nil, err
	}
	return &archive.Step{Header: b.Header, Cut: b.Body.Cut, Usage: b.Body.Usage}, nil
}

// writeSteps writes a section for each step between two heights, and then an empty one.
func (c Config) writeSteps(w io.Writer, from, to unit.Height) error {
	for step, err := range c.stepsBetween(from, to) {
		if err != nil {
			return err
		}
		if err := writeSection(w, step.Append(nil)); err != nil {
			return err
		}
	}
	return writeSection(w, nil)
}

// takeSteps reads what writeSteps wrote, and keeps each step that this validator lacks, if its block's record proves it.
// Before each section it tells expect how large that may be.
func (r *copyReader) takeSteps(from, to unit.Height, expect func(bytes int64)) error {
	var lacking []*archive.Step
	limit := maxStepBytes(len(r.cfg.Sitting()))
	for range maxCopyBlocks*r.cfg.Genesis.Rules.Pace() + 1 {
		expect(limit)
		section, err := readSection(r.from, limit)
		if err != nil || len(section) == 0 {
			return cmp.Or(err, r.cfg.fillSteps(lacking))
		}
		step, err := wire.Decode[archive.Step](section)
		if err != nil {
			return err
		}
		height := step.Header.Height
		if height <= from || height > to {
			return fmt.Errorf("the step of block %d is out of place", height)
		}
		if _, err := r.cfg.stepAt(height); errors.Is(err, errNoBlock) && r.cfg.SavedSteps != nil {
			lacking = append(lacking, step)
		}
		if len(lacking) == stepsPerWrite {
			if err := r.cfg.fillSteps(lacking); err != nil {
				return err
			}
			lacking = nil
		}
		from = height
	}
	return errOldAnchor
}

func (c Config) fillSteps(steps []*archive.Step) error {
	if len(steps) == 0 {
		return nil
	}
	return c.SavedSteps.FillSteps(steps)
}
