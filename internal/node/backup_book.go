package node

// This file finds out whether the resting orders survive in an unpacked backup.

import (
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/catchup/booksync"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/savedbook"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// checkBooks tries both ways in which a start comes by a book: from the checkpoint, and failing that from the snapshot.
// Peers can use only the snapshot.
func (i *inspection) checkBooks() {
	if !i.folder.Has(bookDir) {
		i.BookFault = errors.New("it has no book")
		return
	}
	saved, err := savedbook.Open(vfs.Default, i.folder.Path(bookDir))
	if err == nil {
		defer saved.Cuts.Close()
		err = absorbTwins(i.folder, saved)
	}
	if i.BookFault = err; err != nil {
		return
	}
	i.BookFault = i.checkCheckpoint(saved)
	switch err := i.checkSnapshot(saved); {
	case err == nil:
		i.BookFault = nil
	case i.BookFault == nil && !errors.Is(err, booksync.ErrNoSnapshot):
		i.SnapshotFault = err
	}
}

func (i *inspection) checkSnapshot(saved *savedbook.Store) error {
	if i.archive == nil {
		return booksync.ErrNoSnapshot
	}
	height, err := booksync.VerifyCopy(i.folder.Path(bookDir, anchorDir), i.LedgerHeight, i.ledger)
	if err != nil {
		return err
	}
	earlier, err := i.archive.StepsAfter(0)
	if err != nil {
		return err
	}
	var from savedbook.Label
	var orders uint64
	for _, s := range earlier {
		if s.Header.Height <= height {
			from = savedbook.Label{Height: height, Ledger: s.Header.Ledger, Cut: s.Cut}
			orders = s.Header.Book.Orders
		}
	}
	// A node that has jumped lacks those steps, and a reset ends the use of a snapshot. Neither is damage.
	if _, isWhole, _ := i.archive.StepsBetween(height, from.Ledger, i.ledger.Root()); from.Height == 0 || !isWhole {
		return booksync.ErrNoSnapshot
	}
	err = i.follow(saved, &from, orders)
	if err != nil && !i.folder.Has(engineDir) { // An observer may keep a snapshot without its batches, and no validator asks it.
		return booksync.ErrNoSnapshot
	}
	return err
}

func (i *inspection) checkCheckpoint(saved *savedbook.Store) error {
	label := saved.Label()
	switch {
	case label == nil:
		return errors.New("its book has no checkpoint that can be read")
	case label.Height > i.goesOnFrom:
		return fmt.Errorf("its book is of block %d, which is later than its blocks", label.Height)
	}
	var orders uint64
	_, err := saved.Read(i.cfg.Genesis, label.Ledger, func(bases []io.Reader, book io.Reader) error {
		matcher, err := match.RestoreListing(i.cfg.Genesis, bases, book, func(unit.Address, unit.ID, unit.ClientID, unit.Market, bool) {})
		if err == nil {
			orders = matcher.Summary().Orders
		}
		return err
	})
	if err != nil {
		return err
	}
	return i.follow(saved, label, orders)
}

// follow requires the batches of every block after a book that has so many orders, and then counts those that rest.
func (i *inspection) follow(saved *savedbook.Store, label *savedbook.Label, orders uint64) error {
	steps, err := i.stepsAfter(label)
	if err != nil {
		return err
	}
	root, cut := label.Ledger, label.Cut
	for _, s := range steps {
		if s.Header.Parent != root || s.Header.Reset {
			return fmt.Errorf("block %d does not follow from its book", s.Header.Height)
		}
		if _, err := saved.Cuts.LoadBetween(s.Header.Height, cut, s.Cut); err != nil {
			return fmt.Errorf("it lacks orders of block %d: %w", s.Header.Height, err)
		}
		root, cut, orders = s.Header.Ledger, s.Cut, s.Header.Book.Orders
	}
	i.RestingOrders = orders
	return nil
}

// stepsAfter lists the blocks that are not empty, from the book's checkpoint to the newest.
func (i *inspection) stepsAfter(label *savedbook.Label) (steps []archive.Step, err error) {
	reached := label.Height
	if i.archive != nil && i.LedgerHeight >= reached {
		var isWhole bool
		if steps, isWhole, err = i.archive.StepsBetween(reached, label.Ledger, i.ledger.Root()); !isWhole {
			return nil, errors.Join(errors.New("its blocks do not lead from its book to its ledger"), err)
		}
		reached = i.LedgerHeight
	}
	for height := reached + 1; height <= i.goesOnFrom; height++ {
		txs, err := i.blocks.Txs(uint64(height))
		if err != nil {
			return nil, fmt.Errorf("block %d: %w", height, err)
		}
		if b, err := block.Decode(txs); err != nil {
			return nil, fmt.Errorf("block %d: %w", height, err)
		} else if b != nil {
			steps = append(steps, archive.Step{Header: b.Header, Cut: b.Body.Cut})
		}
	}
	return steps, nil
}
