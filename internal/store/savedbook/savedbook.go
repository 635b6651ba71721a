// Package savedbook keeps a validator's book on its own disk, so that the book outlives a restart.
//
// The saved book is one checkpoint and the batches of every cut since, which package cutlog keeps.
// The checkpoint holds the book and the ledger of one height. Matching those cuts again gives the
// book of any later height, and the outcomes of every block on the way. The book is mostly a delta; see base.go.
//
// A checkpoint is written under another name, and takes the place of the last only once it is whole and
// synced. So a crash at any moment leaves one or the other. Nothing here is taken on trust: a checkpoint has a
// checksum, its ledger must be one that the chain has committed, and each block is checked against its header.
package savedbook

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/store/cancellog"
	"github.com/halyard-exchange/halyard/internal/store/cutlog"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The names in a saved book's folder.
const (
	checkpointName = "checkpoint"
	CutsName       = "cuts"
)

// A Label says of which moment a checkpoint is.
type Label struct {
	Height unit.Height
	Ledger unit.Hash // the ledger's root
	Time   unit.Time // of the last cut
	Cut    block.Cut
	Bases  []Base // of its book, if that is a delta
}

// A Folder is where a saved book is. It can read the checkpoint, and need not be opened for that.
type Folder struct {
	Disk vfs.FS
	Dir  string
}

// A Store is the open folder of a saved book. It is safe for concurrent use.
type Store struct {
	Folder
	Cuts *cutlog.Log
	// AwaitBlock, if it is set before any draft is begun, returns once the block after which the ledger is state is on disk.
	// No checkpoint replaces the last before that. A copy of the disk could not use one that is ahead of its blocks.
	AwaitBlock func(ctx context.Context, height unit.Height, state *ledger.State) error

	replacing sync.Mutex // held while the checkpoint is replaced

	mu      sync.Mutex
	current *Label // nil if there is no checkpoint of any use
}

// Open opens or creates a saved book. It passes over a checkpoint whose label is damaged.
func Open(disk vfs.FS, dir string) (*Store, error) {
	s := &Store{Folder: Folder{disk, dir}}
	var err error
	if s.Cuts, err = cutlog.Open(disk, s.path(CutsName)); err != nil {
		return nil, err
	}
	if err := errors.Join(s.removeDrafts(), durable.SyncDirOn(disk, disk.PathDir(dir))); err != nil {
		return nil, fmt.Errorf("opening the saved book: %w", err)
	}
	label, err := s.ReadLabel()
	if err != nil {
		return nil, fmt.Errorf("opening the saved book: %w", err)
	}
	s.setCurrent(label)
	return s, nil
}

// Cancels returns the log of the cancels that have yet to reach the book of that chain.
func (s *Store) Cancels(chainID string) *cancellog.Log {
	return cancellog.New(s.Disk, s.path("cancels"), chainID)
}

func (f Folder) path(name string) string { return f.Disk.PathJoin(f.Dir, name) }

// removeDrafts deletes the checkpoints that a crash left unfinished.
func (s *Store) removeDrafts() error {
	return s.remove(func(name string) bool { return strings.Contains(name, durable.DraftMark) })
}

func (s *Store) remove(isUnneeded func(name string) bool) error {
	names, err := s.Disk.List(s.Dir)
	for _, name := range names {
		if isUnneeded(name) {
			err = errors.Join(err, s.Disk.Remove(s.path(name)))
		}
	}
	return err
}

// Label is that of the checkpoint, or nil if there is none.
func (s *Store) Label() *Label {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.current
}

func (s *Store) setCurrent(label *Label) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.current = label
	if label == nil {
		s.Cuts.KeepAfter(0)
	} else {
		s.Cuts.KeepAfter(label.Height)
	}
}

// Disregard says that the checkpoint is of no use, so that one of any height may replace it.
// It stays on disk until then, and the next start looks at it again.
func (s *Store) Disregard() { s.setCurrent(nil) }
