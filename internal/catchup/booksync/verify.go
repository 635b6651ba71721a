package booksync

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// ErrNoSnapshot says that a folder names no snapshot that a ledger could use.
var ErrNoSnapshot = errors.New("it has no snapshot of the book")

// VerifyCopy reads the snapshot that a node with the ledger of that height would offer from the copy of a Folder in dir.
// It returns that snapshot's height.
func VerifyCopy(dir string, height unit.Height, state *ledger.State) (unit.Height, error) {
	f := &Folder{dir: dir}
	for _, name := range certificateNames {
		encoded, err := os.ReadFile(filepath.Join(dir, name))
		if errors.Is(err, os.ErrNotExist) {
			continue
		}
		c, err := wire.Decode[certificate](encoded)
		if err != nil {
			return 0, fmt.Errorf("the %s of its snapshot: %w", name, err)
		}
		if c.Height <= height && (c.Chunks.Count == 0 || len(c.Signers) > 0 || state.HasSnapshot(c.Height, c.Chunks)) {
			return c.Height, f.verify(c)
		}
	}
	return 0, ErrNoSnapshot
}

func (f *Folder) verify(c *certificate) error {
	_, err := f.verifyFile(c.Height, ledgerSuffix)
	if err != nil || c.Chunks.Count == 0 {
		return err
	}
	chunks, err := f.verifyFile(c.Height, bookSuffix)
	if err == nil && chunks != c.Chunks {
		return fmt.Errorf("its snapshot of block %d is damaged", c.Height)
	}
	return err
}

// verifyFile requires that the hashes which a node would serve are those of the chunks.
func (f *Folder) verifyFile(height unit.Height, suffix string) (block.List, error) {
	served, err := f.openFile(height, suffix)
	if err != nil {
		return block.List{}, err
	}
	defer served.Close()
	hashes, err := transfer.HashChunks(served.Contents)
	if err == nil && transfer.NewFile(height, nil, hashes).Name != served.Name {
		err = fmt.Errorf("%s is damaged", filepath.Base(f.path(height, suffix)))
	}
	return served.Chunks, err
}
