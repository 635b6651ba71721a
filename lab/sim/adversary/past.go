package main

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// pastWithin is how long a validator has to fetch what it has missed, once the network has recovered.
const pastWithin = 60 * time.Second

// losesRequest reports whether a message asks for an old block while those are not to be had. A seed's blocks are
// so few that they would otherwise always come before a ledger does, and only pruning would make a validator jump.
func (w *world) losesRequest(m forge.Message) bool {
	const old = 20
	height, asks := m.AskedBlock()
	return asks && height+old < int64(w.judge.Height()) && time.Now().Before(w.oldBlocksFrom)
}

// requireWholePast requires every honest validator to come to hold each block that it keeps, with its outcomes.
// It does not matter whether it followed that block, jumped over it, or lost it with its disk.
func (j *judge) requireWholePast() {
	last := j.Height()
	for _, m := range j.honest() {
		var lack string
		isWhole := func() bool {
			lack = j.firstLack(m, last)
			return lack == ""
		}
		if !poll(pastWithin, isWhole) {
			j.fail("%v after the network had recovered, %v still lacks %s", pastWithin, m, lack)
		}
	}
}

// firstLack names the oldest thing up to that height that a validator lacks, or returns "".
func (j *judge) firstLack(m *machine, last unit.Height) string {
	archive := m.running().Archive
	for height := max(archive.KeptFrom(), 1); height <= last; height++ {
		fills := len(j.At(height).Fills)
		record, err := archive.Block(height)
		if err != nil {
			return fmt.Sprintf("block %d: %v", height, err)
		}
		if header, _ := handover.ParseHeader(j.genesis.ChainID, record.Commit); !bytes.Equal(header.Hash(), j.blockIDs[height].Hash) {
			j.fail("%v has a block %d that is not of the chain", m, height)
		}
		if len(record.Fills) != fills {
			j.fail("%v has %d fills in block %d, not %d", m, len(record.Fills), height, fills)
		}
		if record.Header.Statements.Count > 0 && !archive.HasOutcomes(height) && !j.mayHaveLostOutcomes(height) {
			return fmt.Sprint("the outcomes of block ", height)
		}
	}
	return ""
}

// mayHaveLostOutcomes reports whether more than f have lost their disks, and none of the rest has a block's outcomes.
func (j *judge) mayHaveLostOutcomes(height unit.Height) bool {
	has := func(m *machine) bool { return m.running().Archive.HasOutcomes(height) }
	return j.lostBeyondF && !slices.ContainsFunc(j.honest(), has)
}

// checkKeptOutcomes checks whatever outcomes a validator has. Whether it should have more is for requireWholePast.
func (j *judge) checkKeptOutcomes(m *machine) {
	kept := m.running().Archive
	for height, last := unit.Height(1), min(kept.Height(), j.Height()); height <= last; height++ {
		record, err := kept.Block(height)
		if err != nil || !kept.HasOutcomes(height) {
			continue
		}
		outcomes, err := kept.Outcomes(record)
		if err != nil {
			j.fail("%v's outcomes of block %d: %v", m, height, err)
		}
		j.CheckOutcomes(m.id, height, outcomes)
	}
}
