package archive

// This file puts a mark among a cold store's blocks. It tells a store that is still empty from a folder that is no store.

import (
	"context"
	"crypto/sha256"
	"io"
	"strings"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/store/volume"
)

const (
	// markFile sorts after every volume, so a copy that is made in the order of names has it only once it has them all.
	markFile = "mark"
	markText = "halyard store\n"
)

// MarkStore returns nil once the store has the mark. All nodes write the same one.
func MarkStore(ctx context.Context, store *coldstore.Store) error {
	hash := sha256.Sum256([]byte(markText))
	content := io.NewSectionReader(strings.NewReader(markText), 0, int64(len(markText)))
	return store.Save(ctx, blocksClass+"/"+markFile, content, hash[:])
}

// GlanceAtStore reports whether a store lists the mark, and any file of blocks.
func GlanceAtStore(ctx context.Context, store coldstore.Lister) (hasMark, hasBlocks bool, err error) {
	files, err := store.List(ctx, blocksClass)
	for file := range files {
		hasMark = hasMark || file == markFile
		hasBlocks = hasBlocks || volume.IsStoredName(file)
	}
	return hasMark, hasBlocks, err
}
