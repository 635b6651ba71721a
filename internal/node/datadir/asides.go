package datadir

// This file frees what was set aside within a store that is a link or a mount, once the copy that linked to it has gone.

import (
	"errors"
	"os"
	"path/filepath"
	"slices"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
)

// linkDepth reaches the links beside the stores, those in a copy, and those in a copy within a backup that is being unpacked.
const linkDepth = 4

// Orphans lists the folders within the stores to which no link in the data folder leads. It has none if it cannot tell.
func (d Folder) Orphans() (orphans []string) {
	for _, store := range Stores {
		for _, aside := range d.glob(store + "/" + durable.AsidePrefix + "[0-9]*") { // The others are moves under way.
			orphans = append(orphans, d.Path(aside))
		}
	}
	for look := 0; look < 2 && len(orphans) > 0; look++ { // One may miss a link that is being renamed.
		linked, err := d.linksIn(".", linkDepth)
		if err != nil {
			return nil
		}
		orphans = slices.DeleteFunc(orphans, func(aside string) bool { return slices.Contains(linked, filepath.Base(aside)) })
	}
	return orphans
}

// linksIn lists the last names of the links' targets in a folder, and down to that depth. It enters no store.
func (d Folder) linksIn(folder string, depth int) (targets []string, err error) {
	entries, err := os.ReadDir(d.Path(folder))
	for _, entry := range entries {
		name := filepath.Join(folder, entry.Name())
		if target, notLink := os.Readlink(d.Path(name)); notLink == nil {
			targets = append(targets, filepath.Base(target))
		} else if entry.IsDir() && depth > 1 && entry.Name() != "lost+found" && !slices.Contains(Stores, entry.Name()) {
			below, belowErr := d.linksIn(name, depth-1)
			targets, err = append(targets, below...), errors.Join(err, belowErr)
		}
	}
	return targets, err
}

// RemoveOrphans deletes those folders, and returns them. An operator who has moved a copy elsewhere has moved only its
// links, so the caller must know that the node lacks nothing which they may hold.
func (d Folder) RemoveOrphans() (removed []string, err error) {
	// The lock keeps a restore from renaming its folder meanwhile.
	if err := d.Update(func(*manifest.Manifest) error { removed = d.Orphans(); return nil }); err != nil {
		return nil, err
	}
	for _, aside := range removed {
		err = errors.Join(err, os.RemoveAll(aside))
	}
	return removed, err
}
