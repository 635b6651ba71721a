package node

// This file shows a validator in doubt the blocks that observers, copies and its cold store hold, so that it does not
// revert them unasked.

import (
	"errors"
	"fmt"
	"os"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
	"github.com/halyard-exchange/halyard/internal/store/archive"
)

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
	n.heededCopies = map[dataFolder]string{}
	for _, folder := range dataFolder(n.Dir).copies() {
		seats, _ := os.ReadFile(folder.path(archiveDir, seatsFile)) // There is none until the seats change.
		n.heededCopies[folder] = n.heedCopy(folder, func(commit []byte) error { return n.show(consensus, commit, seats) })
	}
}

// heedCopy returns a folder that may hold blocks and cannot be checked, or "". Either part may be ahead of the other.
func (n *node) heedCopy(folder dataFolder, show func(commit []byte) error) (unchecked string) {
	showedABlock := false
	for part, newest := range map[string]func() ([]byte, error){engineDir: folder.newestDecided, archiveDir: folder.newestArchived} {
		commit, err := newest()
		if err == nil {
			err = show(commit)
		}
		showedABlock = showedABlock || err == nil
		if err != nil && folder.has(part) && !errors.Is(err, storage.ErrNoBlock) {
			n.Logger.Info("a part of a copy shows no newest block", "folder", folder.path(part), "err", err)
			unchecked = folder.path(part)
		}
	}
	if !showedABlock && !folder.setAsideNoBlock() {
		return string(folder)
	}
	return unchecked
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
	if blocks.Height() == 0 {
		return nil, storage.ErrNoBlock
	}
	newest, err := blocks.Block(blocks.Height())
	if err != nil {
		return nil, err
	}
	return newest.Commit, nil
}

// checkSearched is what a validator in doubt must pass to go on by a go-ahead, be it its own or its peers'. Each place
// that may hold later blocks must have been read or given up by name, and each block found there must be given up.
func (n *node) checkSearched(store storeFinding, given GoAhead) error {
	for _, folder := range dataFolder(n.Dir).copies() {
		switch unchecked, wasOpened := n.heededCopies[folder]; {
		case !wasOpened:
			return fmt.Errorf("%s may hold later blocks: restart this validator, so that it looks there", folder)
		case unchecked != "":
			return fmt.Errorf("%s cannot be checked, and may hold later blocks: to go on without them, move it out of data/", unchecked)
		}
	}
	if store.unheeded > max(given.Height, given.GivenUpTo) {
		return fmt.Errorf("the cold store may hold later blocks: it has a block %d that cannot be read, has unknown signers or was given up before. "+
			"Put that right and try again, or revert them with --give-up %[1]d", store.unheeded)
	}
	if store.unread != nil && !given.GivesUpStore {
		return fmt.Errorf("the cold store may hold later blocks: %w. Put that right and try again, or revert all that it may hold with --give-up-store", store.unread)
	}
	return nil
}
