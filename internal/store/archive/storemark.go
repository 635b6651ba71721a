package archive

// This file puts a mark among a cold store's blocks. By it a validator that has lost its disk, and so the store's ID,
// tells a store that is still empty from a folder that is no store.

import (
	"context"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
)

const (
	// markFile sorts after every volume, so a copy that is made in the order of names has it only once it has them all.
	markFile = "mark"
	markText = "halyard store\n"
)

// MarkStore returns nil once the store has the mark. All nodes write the same one.
func MarkStore(ctx context.Context, store *coldstore.Store) error {
	return store.PutLabel(ctx, blocksClass+"/"+markFile, markText)
}

// ListsMark reports whether a store lists the mark.
func ListsMark(ctx context.Context, store coldstore.Lister) (bool, error) {
	files, err := store.List(ctx, blocksClass)
	_, hasMark := files[markFile]
	return hasMark, err
}

// GivesMark reports whether a store gives the mark. It needs no right to list.
func GivesMark(ctx context.Context, store *coldstore.Store) bool {
	_, err := store.Read(ctx, blocksClass+"/"+markFile, 0, int64(len(markText)), func(b []byte) bool { return string(b) == markText })
	return err == nil
}
