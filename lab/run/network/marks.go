package network

// This file makes a loss of power look to a validator as it would to an operator's: its memory marks are gone, and its
// second mark is not.

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/testkit/localmarks"
	"github.com/halyard-exchange/halyard/lab/workload"
)

const secondMarksDir = "second-marks"

// needsSecondMarks reports whether so many may be down with a loss of power that the chain would wait for go-aheads.
func needsSecondMarks(w *workload.Workload) bool {
	return slices.ContainsFunc(w.Faults, func(loss workload.Fault) bool {
		var struck []int
		for _, f := range w.Faults {
			if f.Kind == workload.PowerLoss && f.At <= loss.End() && loss.At <= f.End() {
				struck = append(struck, f.Slice(w.FaultOrder(nil))...)
			}
		}
		slices.Sort(struck)
		return loss.Kind == workload.PowerLoss && len(slices.Compact(struck)) > w.Network.F()
	})
}

// secondMarkOf is the folder of v's second mark, or empty if it keeps none.
func (n *Network) secondMarkOf(v *validator) (string, error) {
	if !needsSecondMarks(n.Workload) {
		return "", nil
	}
	return filepath.Abs(filepath.Join(n.Dir, secondMarksDir, validatorName(v.seat)))
}

// makeSecondMark makes the folder that secondMarkOf named.
func makeSecondMark(folder string, v *validator) error {
	if folder == "" {
		return nil
	}
	if err := os.MkdirAll(folder, 0o700); err != nil {
		return err
	}
	if err := signrecord.CheckSecondDevice(folder, v.home.Dir); err != nil {
		return fmt.Errorf("so many lose power that they need second marks: put --disk and --out on two file systems: %w", err)
	}
	return nil
}

// forgetMemoryMarks does what a reboot does. The lab keeps those marks in the home, where a loss of power brings back an old
// one, and the validator would take its record for a snapshot's.
func (v *validator) forgetMemoryMarks() error {
	return os.RemoveAll(filepath.Join(v.home.Dir, localmarks.Folder))
}
