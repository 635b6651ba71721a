package archive

import (
	"context"
	"errors"
	"time"
)

// Prune drops now all that is no longer to be kept, and gives its room back to the disk until there is enough.
// It is for a node that cannot start for want of room. Nothing may be published meanwhile.
func (a *Archive) Prune(ctx context.Context, isEnough func() bool) error {
	if !a.mayPrune() {
		return nil
	}
	err := errors.Join(a.pruneOutcomes(time.Now()), a.bookStore.db.Reclaim(ctx, isEnough))
	if a.keepBlocks == 0 {
		return err
	}
	lastDue := a.Height() / pruneEvery * pruneEvery
	return errors.Join(err, a.ledgerStore.write(func(b *batch) { a.pruneBlocks(b, lastDue) }), a.sweepVolumes(), a.ledgerStore.db.Reclaim(ctx, isEnough))
}

// pruneOutcomes drops what is too old from the books' store.
func (a *Archive) pruneOutcomes(now time.Time) error {
	cutoff := a.outcomesCutoff(now)
	return errors.Join(a.prune(bookSpace, cutoff), a.prune(fetchedSpace, cutoff), a.pruneEndings(), a.sweepVolumes())
}
