package node

// This file marks the cold store while the validator knows its past, so that it can recognise the store when it does not.
// A validator that has gone back remembers none of the later files, and would take an empty mount point for an empty store.

import (
	"context"
	"errors"
	"os"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
)

// markedStoreFile is in the data folder, and has the location that was last marked.
const markedStoreFile = "marked-store"

// markStore returns nil once the store has its mark, or if there is no store.
func (n *node) markStore(ctx context.Context, consensus *engine.Succession) error {
	memo, location := dataFolder(n.Dir).path(markedStoreFile), n.Settings.Store.Location
	marked, _ := os.ReadFile(memo) // There is none at first.
	wasMarked := string(marked) == location
	if n.coldStore == nil {
		return nil
	}
	// A second mark could land on the bare mount point, until files that have moved show that this is the store.
	isTheStore := func() bool {
		usage := n.archive.Usage()
		return usage.Lost == 0 && (!wasMarked || usage.Stored > 0)
	}
	for hasGoneBack(consensus.Engine()) || n.survey.Load() != surveyed || !isTheStore() {
		if err := watch.Sleep(ctx, goAheadEvery); err != nil {
			return err
		}
	}
	err := coldstore.Persist(ctx, func() error { return archive.MarkStore(ctx, n.coldStore) })
	if err != nil || wasMarked {
		return err
	}
	return durable.WriteFile(memo, []byte(location), 0o600)
}

// hasGoneBack reports whether a validator may have lost blocks, or knows that it has.
func hasGoneBack(consensus *engine.Engine) bool {
	return consensus.IsInDoubt() || consensus.Progress().SignedAt > 0
}

// checkStoreIsMarked takes files of blocks in place of the mark only from a store that an earlier release may have written.
func (n *node) checkStoreIsMarked(ctx context.Context, store coldstore.Lister) error {
	hasMark, hasBlocks, err := archive.GlanceAtStore(ctx, store)
	switch {
	case err != nil || hasMark:
		return err
	case dataFolder(n.Dir).has(markedStoreFile):
		return errors.New("it lacks the mark that this validator put there, as when it is not mounted or is half copied")
	case !hasBlocks:
		return errors.New("it is empty and has no mark, as when it is not mounted, or no validator has used it yet")
	}
	return nil
}
