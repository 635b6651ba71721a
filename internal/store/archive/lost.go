package archive

// This file finds what lies below the items that a cold store has lost.

import (
	"context"
	"slices"
)

// LastGiven is LastExported, but passes over the items that the cold store is known to have lost. What cannot be read is not here.
func (a *Archive) LastGiven(part Part, top uint64) uint64 {
	const mostSteps = 1024 // A file's heights may have sound ones between them. After so many, whole files are passed over.
	for step := 0; ; step++ {
		held, _ := a.LastExported(part, top)
		if held == 0 || part != Blocks && part != Records && part != Endings {
			return held
		}
		lost, _ := a.LostUpTo(part, held)
		if lost.High != held {
			return held
		}
		if top = held - 1; step >= mostSteps {
			top = lost.Low - 1
		}
	}
}

// DoubtsStore is volume.Set.HasDoubts for all of the archive's volumes.
func (a *Archive) DoubtsStore() bool {
	for _, c := range slices.Concat(a.ledgerStore.classes, a.bookStore.classes) {
		if c.volumes.HasDoubts() {
			return true
		}
	}
	return false
}

// SurveyStore is volume.Set.Survey for all of the archive's volumes.
func (a *Archive) SurveyStore(ctx context.Context) error {
	for _, c := range slices.Concat(a.ledgerStore.classes, a.bookStore.classes) {
		if err := c.volumes.Survey(ctx); err != nil {
			return err
		}
	}
	return nil
}
