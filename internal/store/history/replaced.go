package history

// This file ends a rebuild. The old index's volumes are then mostly of no use, and must not count if the store loses them.

import (
	"cmp"
	"context"
	"slices"

	"github.com/halyard-exchange/halyard/internal/store/volume"
)

// noteReplacedVolumes marks those to which no stub refers. Nothing else may be changing the index.
func (x *Index) noteReplacedVolumes(ctx context.Context) error {
	it, err := x.db.NewIter(nil)
	if err != nil {
		return nameDamage(err)
	}
	unused := x.volumes.Sealed()
	for valid := it.First(); valid && len(unused) > 0 && ctx.Err() == nil; valid = it.Next() {
		if _, reference, isStub := readStub(accountFills, it.Value()); isStub { // The stubs of all kinds are alike.
			unused = slices.DeleteFunc(unused, func(v volume.Sealed) bool { return v.Holds(reference) })
		}
	}
	err = cmp.Or(nameDamage(it.Close()), ctx.Err(), x.db.Sync())
	for _, v := range unused {
		if err == nil {
			err = x.volumes.NoteReplaced(v)
		}
	}
	return err
}
