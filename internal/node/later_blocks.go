package node

// This file shows a validator in doubt the blocks that observers, copies and its cold store hold, so that it does not
// revert them unasked.

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	searchStoreEvery = time.Second
	// searchWait is how long a go-ahead waits for the search of the store. Its giver waits longer.
	searchWait = 5 * time.Second
	// searchDir is in the data folder while the search lasts.
	searchDir = "store-search"
)

var errStoreUnsearched = errors.New("it is still being read")

// An uncheckedBlockError names the store's newest block, which the engine has not been shown.
type uncheckedBlockError struct{ height unit.Height }

func (e uncheckedBlockError) Error() string {
	return fmt.Sprintf("it has a block %d that cannot be read, has unknown signers or was given up before", e.height)
}

// wouldHeed reports whether this is a validator that would heed a commit.
func (n *node) wouldHeed() bool {
	running := n.running.Load()
	return running != nil && n.observer == nil && running.engine().HeedsCommits()
}

// heed takes a commit that an observer has shown, and any proof of its signers.
func (n *node) heed(commit, seats []byte) error {
	if running := n.running.Load(); running != nil && n.wouldHeed() {
		return n.show(running.engine(), commit, seats)
	}
	return nil
}

// show uses a proof of seats only to check the commit. To learn it would keep its blocks from ever being given up.
func (n *node) show(consensus *engine.Engine, commit, seats []byte) error {
	return consensus.Show(commit, engine.CommitsUnder(n.seats.Supposing(seats)))
}

// heedCopies looks at the archive and the engine of each copy. A torn copy's engine may have blocks that its ledger cannot reach.
func (n *node) heedCopies(consensus *engine.Engine) {
	if !consensus.IsInDoubt() {
		return
	}
	n.heededCopies = map[dataFolder]bool{}
	for _, folder := range dataFolder(n.Dir).copies() {
		seats, _ := os.ReadFile(folder.path(archiveDir, seatsFile)) // There is none until the seats change.
		for _, newest := range []func() ([]byte, error){folder.newestDecided, folder.newestArchived} {
			commit, err := newest()
			if err == nil {
				err = n.show(consensus, commit, seats)
			}
			n.heededCopies[folder] = n.heededCopies[folder] || err == nil
			if err != nil {
				n.Logger.Info("a part of a copy shows no newest block", "folder", folder, "err", err)
			}
		}
	}
}

func (d dataFolder) newestDecided() (commit []byte, err error) {
	blocks, err := storage.OpenCopy(d.path(engineDir))
	if err != nil {
		return nil, err
	}
	defer blocks.Close()
	return blocks.NewestCommit()
}

func (d dataFolder) newestArchived() (commit []byte, err error) {
	blocks, err := archive.OpenCopy(d.path(archiveDir), nil)
	if err != nil {
		return nil, err
	}
	defer blocks.Close()
	newest, err := blocks.Block(blocks.Height())
	if err != nil {
		return nil, err
	}
	return newest.Commit, nil
}

// searchStore reads the newest block of the cold store, once the validator may need a go-ahead. It puts in n.storeDoubt
// why it cannot yet rule out later blocks there.
func (n *node) searchStore(ctx context.Context, consensus *engine.Succession) error {
	backend, err := n.Settings.Store.Backend()
	store, hasStore := backend.(coldstore.Lister)
	if !hasStore {
		n.storeDoubt.Store(nil)
		return err
	}
	for watch.Sleep(ctx, searchStoreEvery) == nil {
		if p := consensus.Engine().Progress(); !p.AllInDoubt && p.Shown == 0 && len(p.Unheard) == 0 {
			continue
		}
		newest, reaches, err := archive.NewestStored(ctx, dataFolder(n.Dir).path(searchDir), store)
		if err != nil {
			n.storeDoubt.Store(err)
			continue
		}
		isLater := newest != nil && newest.Height > n.voter.Head.Load().Height
		isChecked := isLater && n.show(consensus.Engine(), newest.Commit, nil) == nil
		// The engine does not heed a block that was given up, below which the store may have true ones.
		if !isChecked || consensus.Engine().Progress().Shown < uint64(newest.Height) {
			err = uncheckedBlockError{reaches}
		}
		n.storeDoubt.Store(err)
		return nil
	}
	return ctx.Err()
}

// checkSearched refuses a go-ahead while there are places in which this validator has not looked for later blocks.
func (n *node) checkSearched(ctx context.Context, given GoAhead) error {
	for _, folder := range dataFolder(n.Dir).copies() {
		switch showedABlock, wasOpened := n.heededCopies[folder]; {
		case !wasOpened:
			return fmt.Errorf("%s may hold later blocks: restart this validator, so that it looks there", folder)
		case !showedABlock:
			return fmt.Errorf("%s cannot be checked, and may hold later blocks: to go on without them, move it out of data/", folder)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, searchWait)
	defer cancel()
	_, _ = n.storeDoubt.Await(ctx, func(doubt error) bool { return doubt != errStoreUnsearched }) // It is read again below.
	doubt := n.storeDoubt.Load()
	if doubt == nil || given.GivenUpTo > given.Height {
		return nil
	}
	if stored, ok := errors.AsType[uncheckedBlockError](doubt); ok && stored.height <= given.Height {
		return nil
	}
	return fmt.Errorf("the cold store may hold later blocks: %w. Put that right and try again, or revert them with --give-up and the highest height that it may hold", doubt)
}
