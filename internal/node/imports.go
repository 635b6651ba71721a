package node

// This file keeps the hashes of old blocks that the operator has vouched for; see backfill/ties.go.

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"io/fs"
	"os"
	"strconv"
	"strings"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// importedDir is in the data folder. It has an empty file HEIGHT-HASH for each block.
const importedDir = "imported"

// A BlockName is a block's height and hash.
type BlockName struct {
	Height unit.Height
	Hash   unit.Hash
}

func (b BlockName) String() string { return fmt.Sprintf("%d-%v", b.Height, b.Hash) }

// ParseBlockName undoes String.
func ParseBlockName(text string) (BlockName, error) {
	heightText, hashText, _ := strings.Cut(text, "-")
	height, heightErr := strconv.ParseUint(heightText, 10, 63)
	hash, hashErr := hex.DecodeString(hashText)
	if heightErr != nil || hashErr != nil || height == 0 || len(hash) != len(unit.Hash{}) {
		return BlockName{}, fmt.Errorf("%q is not a block's height, a hyphen and its hash of 64 digits, as halyard status gives them", text)
	}
	return BlockName{unit.Height(height), unit.Hash(hash)}, nil
}

// ImportBlock has a node take a block, and those that it descends from, though no headers lead to it from the node's own.
// It replaces an earlier import of that height. The node may be running.
func ImportBlock(dir string, name BlockName) error {
	data := dataFolder(dir)
	if err := cmp.Or(CheckFormat(dir), data.checkOwner()); err != nil {
		return err
	}
	if !data.has(archiveDir) {
		return fmt.Errorf("%s has no blocks: %w", dir, fs.ErrNotExist)
	}
	if earlier, found := data.imported()[name.Height]; found {
		if err := os.Remove(data.path(importedDir, BlockName{name.Height, earlier}.String())); err != nil {
			return err
		}
	}
	if err := durable.MkdirAll(data.path(importedDir), 0o700); err != nil {
		return err
	}
	return durable.WriteFile(data.path(importedDir, name.String()), nil, 0o600)
}

func (d dataFolder) imported() map[unit.Height]unit.Hash {
	hashes := map[unit.Height]unit.Hash{}
	files, _ := os.ReadDir(d.path(importedDir)) // Most have none.
	for _, file := range files {
		if name, err := ParseBlockName(file.Name()); err == nil {
			hashes[name.Height] = name.Hash
		}
	}
	return hashes
}
