package datadir

// This file tells whether the stores of two folders lie on one chain of blocks.

import (
	"bytes"
	"context"
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/storage"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A Tip is the newest block of one store, which nothing has checked. The zero Tip is that of a store with no block.
type Tip struct {
	timeline.Place
	Commit []byte
	// Unread says why the store cannot be read. It may then have any blocks.
	Unread error

	hashOf func(unit.Height) []byte // of an earlier block, or nil if the store lacks it
}

// Tips are those of a folder's engine and archive. Either may be ahead, and in a torn copy they may be of two chains.
type Tips struct{ Engine, Archive Tip }

// ReadTips changes no file. No node may be running on the folder, and the caller must call done when it has compared them.
func (d Folder) ReadTips(disk vfs.FS, chainID string) (tips Tips, done func()) {
	closeEngine, closeArchive := func() error { return nil }, func() error { return nil }
	if dir := d.Path(manifest.Archive); d.mayHold(manifest.Archive) {
		blocks, err := archive.OpenCopyOn(disk, dir, nil)
		if err == nil {
			closeArchive = blocks.Close
			tips.Archive.hashOf = func(h unit.Height) []byte { return blocks.HashOf(context.Background(), chainID, h) }
			var newest *archive.Record
			if newest, err = blocks.Block(blocks.Height()); err == nil {
				tips.Archive.Commit = newest.Commit
			}
		}
		tips.Archive.place(chainID, err, func() bool { return archive.HasNoBlock(dir) })
	}
	if dir := d.Path(manifest.Engine); d.mayHold(manifest.Engine) {
		blocks, err := storage.OpenCopyOn(disk, dir)
		if err == nil {
			closeEngine, tips.Engine.hashOf = blocks.Close, func(h unit.Height) []byte { return blocks.HashOf(uint64(h)) }
			tips.Engine.Commit, err = blocks.NewestCommit()
		}
		tips.Engine.place(chainID, err, func() bool {
			return errors.Is(err, storage.ErrNoBlock) && isRestartedFrom(blocks, tips.Archive) || storage.HasNoBlock(dir)
		})
	}
	for store, tip := range map[string]*Tip{manifest.Engine: &tips.Engine, manifest.Archive: &tips.Archive} {
		if d.isUnmounted(store) {
			tip.Unread = errors.New("it is a link to nothing, as when its disk is not mounted")
		}
	}
	return tips, func() { _, _ = closeEngine(), closeArchive() } // Nothing was written to either.
}

// isRestartedFrom reports whether an engine has only the commit of its newest block, and an archive has that block.
func isRestartedFrom(blocks *storage.Copy, archived Tip) bool {
	oldest, newest := blocks.Heights()
	hash := blocks.HashOf(newest)
	return oldest > newest && hash != nil && archived.hashOf != nil && bytes.Equal(hash, archived.hashOf(unit.Height(newest)))
}

func (d Folder) mayHold(store string) bool { return !d.Place(store).IsEmpty() }

// place completes a tip whose commit was read with that error.
func (t *Tip) place(chainID string, err error, hasNoBlock func() bool) {
	if err == nil {
		header, parseErr := handover.ParseHeader(chainID, t.Commit)
		if err = parseErr; err == nil {
			t.Place = timeline.PlaceOf(&header, header.Hash())
		}
	}
	if err != nil && !hasNoBlock() {
		t.Unread = err
	}
}

// Highest is the tip of the store that is ahead.
func (t Tips) Highest() Tip {
	if t.Engine.Height > t.Archive.Height {
		return t.Engine
	}
	return t.Archive
}

// Unread is nil if both stores could be read.
func (t Tips) Unread() error { return errors.Join(t.Engine.Unread, t.Archive.Unread) }

// Against says how both stores stand to another's tip. If either is not known to lie on its chain, that is the answer.
func (t Tips) Against(other Tip) timeline.Relation {
	engine, archived := t.Engine.against(other), t.Archive.against(other)
	switch {
	case engine == timeline.Forked || archived == timeline.Forked:
		return timeline.Forked
	case engine == timeline.Unknown || archived == timeline.Unknown:
		return timeline.Unknown
	}
	return t.Highest().against(other)
}

// against adds to timeline.Compare what only a store can know: which block the higher one has at the lower one's height.
// That settles an opening block, and shows a rollback that began no timeline.
func (t Tip) against(other Tip) timeline.Relation {
	if t.Unread != nil || other.Unread != nil {
		return timeline.Unknown
	}
	relation, lower, higher, ordered := timeline.Compare(t.Place, other.Place), t, other, timeline.Before
	if t.Height > other.Height {
		lower, higher, ordered = other, t, timeline.After
	}
	if relation == timeline.Forked || relation == timeline.Same || lower.Height == 0 {
		return relation
	}
	switch hash := higher.hashOf(lower.Height); {
	case hash == nil:
		return relation
	case bytes.Equal(hash, lower.Hash[:]):
		return ordered
	}
	return timeline.Forked
}
