package datadir

// This file reads what releases up to a55afadd said by the names of empty files and of folders.
// It also makes a manifest anew, if that is lost or damaged.

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
)

const (
	formatPrefix  = "format-"  // and its number
	genesisPrefix = "genesis-" // and its hash
	upgradePrefix = "upgrade-" // and its height and hash
)

// formatMarker is the one marker that stays, in the data folder. Every release reads it, and so refuses what it would misread.
var formatMarker = fmt.Sprint(formatPrefix, manifest.Format)

const markedStoreFile = "marked-store"

// IsOwnFile reports whether a file of that name, beside the stores, says something of them.
func IsOwnFile(name string) bool {
	isMarker := func(prefix string) bool { return strings.HasPrefix(name, prefix) && path.Ext(name) == "" }
	return name == ManifestFile || name == markedStoreFile || slices.ContainsFunc([]string{formatPrefix, genesisPrefix, upgradePrefix}, isMarker)
}

func (d Folder) glob(pattern string) []string {
	names, _ := fs.Glob(os.DirFS(string(d)), pattern) // fails only for a bad pattern
	return names
}

// hasRunEarlierRelease reports whether one has had the data since Relabel.
func (d Folder) hasRunEarlierRelease() bool {
	return len(d.glob(manifest.Archive+"/"+formatPrefix+"*")) > 0
}

// withMarkers lets a folder's markers overrule a label. Of two formats, the one that is not this binary's counts.
func (d Folder) withMarkers(label manifest.Label) manifest.Label {
	for i, name := range d.glob(formatPrefix + "*") {
		if format, _ := strconv.Atoi(strings.TrimPrefix(name, formatPrefix)); i == 0 || name != formatMarker {
			label.Format = cmp.Or(format, -1)
		}
	}
	for _, name := range d.glob(genesisPrefix + "*") {
		label.Genesis = strings.TrimPrefix(name, genesisPrefix)
	}
	for _, name := range d.glob(upgradePrefix + "*") {
		_, _ = fmt.Sscanf(name, upgradePrefix+"%d-%s", &label.UpgradeHeight, &label.Upgrade) // What is not read stays unknown.
	}
	return label
}

// readMarkers adds to a manifest what it does not list yet.
func (d Folder) readMarkers(m *manifest.Manifest) {
	m.Format = d.withMarkers(m.Label).Format
	if location, err := os.ReadFile(d.Path(markedStoreFile)); err == nil {
		m.MarkedStore = string(location)
	}
	folders := slices.Concat(d.glob("damaged-*/"+manifest.Engine), d.glob("*/"+manifest.Archive), d.glob("earlier-*/*-*/"+manifest.Archive))
	slices.Sort(folders)
	for _, store := range folders {
		name := path.Dir(store)
		if !slices.ContainsFunc(m.Copies, func(c manifest.Copy) bool { return c.Folder == name }) && m.Move == nil {
			d.readCopy(m, name)
		}
	}
}

func (d Folder) readCopy(m *manifest.Manifest, name string) {
	folder, why := Folder(d.Path(name)), manifest.Lent
	switch kind, _, _ := strings.Cut(name, "-"); kind {
	case "returning": // It was being put back.
		m.Move = &manifest.Move{In: []string{manifest.Engine, manifest.Archive}, From: name}
		return
	case "damaged":
		why = manifest.Damaged
		if !folder.Has(manifest.Archive) && d.Place(manifest.Engine).IsEmpty() && !d.Place(manifest.Archive).IsEmpty() { // It was being set aside.
			m.Move = &manifest.Move{Out: []string{manifest.Archive}, To: name}
		}
	case "replaced":
		why, m.IsArchiveForeign = manifest.Replaced, m.IsArchiveForeign || !folder.Has("noticed")
	case "earlier":
		why = manifest.Replaced
	}
	m.List(name, why)
}

// markFormat makes formatMarker the only one. It is durable before any other goes.
func (d Folder) markFormat() error {
	if !d.Has(formatMarker) {
		file, err := os.Create(d.Path(formatMarker)) // Not durable.WriteFile, whose draft would look like another marker.
		if err != nil {
			return err
		}
		if err := errors.Join(file.Sync(), file.Close(), durable.SyncDir(string(d))); err != nil {
			return err
		}
	}
	return d.remove(slices.DeleteFunc(d.glob(formatPrefix+"*"), func(name string) bool { return name == formatMarker }))
}

func (d Folder) removeMarkers() error {
	return d.remove(slices.Concat(d.glob(genesisPrefix+"*"), d.glob(upgradePrefix+"*"), d.glob(formatPrefix+"*")))
}

func (d Folder) remove(names []string) (err error) {
	for _, name := range names {
		err = errors.Join(err, os.Remove(d.Path(name)), durable.SyncDir(string(d)))
	}
	return err
}
