package booksync

// This file keeps snapshots on disk. Nothing there is trusted: whoever uses a snapshot checks all of it.
//
// A snapshot is a file of its ledger and one of its book, each with the hashes of its chunks beside it. A certificate
// names the snapshot, and is written last. The cut log keeps the batches since the oldest that is here or on its way.

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/halyard-exchange/halyard/internal/base/durable"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/store/cutlog"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	ledgerSuffix, bookSuffix = ".ledger", ".book"
	hashesSuffix             = ".hashes" // after either of those
)

// certificateNames are those of the newest snapshot, and of the one before.
var certificateNames = [...]string{"certificate", "certificate.previous"}

// A snapshot is one that the folder has, or is about to.
type snapshot struct {
	certificate
	ledger *transfer.File
	book   *transfer.File // nil if it is empty
}

func (s *snapshot) listing() transfer.Listing {
	return transfer.Listing{Name: s.Name, Ledger: s.ledger.Chunks}
}

func (s *snapshot) files() []*transfer.File {
	if s.book == nil {
		return []*transfer.File{s.ledger}
	}
	return []*transfer.File{s.ledger, s.book}
}

func (s *snapshot) close() {
	for _, file := range s.files() {
		_ = file.Close() // It was only being read.
	}
}

// A Folder holds the newest snapshot that has been proven. It keeps the one before until the next is due, for the
// downloads that are under way, and in case the ledger is restored from a backup that does not reach the newest.
type Folder struct {
	dir  string
	cuts *cutlog.Log
	kept atomic.Pointer[[]*snapshot] // newest first
	// lent is older ones that peers were using when the last was due, oldest first. They do not outlast a restart.
	lent atomic.Pointer[[]*snapshot]

	mu       sync.Mutex // held while the folder changes, which waits for the disk
	shelf    *transfer.Shelf
	reserved []unit.Height // of the snapshots that are being written or fetched
}

// OpenFolder finds the snapshots of an earlier run, and passes over any that is damaged.
// Call it before cuts is told of any block, or it may free their batches.
func OpenFolder(dir string, cuts *cutlog.Log) (*Folder, error) {
	if err := durable.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	f := &Folder{dir: dir, cuts: cuts}
	var found []*snapshot
	for _, name := range certificateNames {
		encoded, _ := os.ReadFile(filepath.Join(dir, name))
		if c, err := wire.Decode[certificate](encoded); err == nil {
			if s, err := f.open(c.Height, c.Chunks.Count > 0); err == nil {
				s.certificate, found = *c, append(found, s)
			}
		}
	}
	f.kept.Store(&found)
	f.lent.Store(new([]*snapshot))
	f.tidy()
	return f, nil
}

func (f *Folder) serveOn(shelf *transfer.Shelf) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.shelf = shelf
	f.tidy()
}

func (f *Folder) path(height unit.Height, suffix string) string {
	return filepath.Join(f.dir, fmt.Sprint(height, suffix))
}

// open opens the files of a snapshot, and names it by what they hold.
func (f *Folder) open(height unit.Height, hasBook bool) (_ *snapshot, err error) {
	s := &snapshot{certificate: certificate{Name: transfer.Name{Height: height}}}
	if s.ledger, err = f.openFile(height, ledgerSuffix); err != nil {
		return nil, err
	}
	if s.ledger.IsLedger = true; !hasBook {
		return s, nil
	}
	if s.book, err = f.openFile(height, bookSuffix); err != nil {
		return nil, errors.Join(err, s.ledger.Close())
	}
	s.Name = s.book.Name
	return s, nil
}

// openFile reads the whole file only if the hashes of its chunks have not been saved.
func (f *Folder) openFile(height unit.Height, suffix string) (*transfer.File, error) {
	file, err := os.Open(f.path(height, suffix))
	if err != nil {
		return nil, err
	}
	var hashes []unit.Hash
	saved, _ := os.ReadFile(file.Name() + hashesSuffix)
	for ; len(saved) >= len(unit.Hash{}); saved = saved[len(unit.Hash{}):] {
		hashes = append(hashes, unit.Hash(saved))
	}
	if len(hashes) == 0 {
		if hashes, err = transfer.HashChunks(file); err != nil {
			return nil, errors.Join(err, file.Close())
		}
		f.saveHashes(height, suffix, hashes)
	}
	return transfer.NewFile(height, file, hashes), nil
}

func (f *Folder) saveHashes(height unit.Height, suffix string, hashes []unit.Hash) {
	var joined []byte
	for _, hash := range hashes {
		joined = append(joined, hash[:]...)
	}
	_ = durable.WriteFile(f.path(height, suffix+hashesSuffix), joined, 0o600) // It only saves time.
}

// draft begins one file of a snapshot whose height is reserved.
func (f *Folder) draft(height unit.Height, suffix string) (*durable.Draft, error) {
	return durable.NewDraft(f.path(height, suffix), 0o600)
}

// commit gives a draft its name.
func (f *Folder) commit(draft *durable.Draft, height unit.Height, suffix string) error {
	if err := os.RemoveAll(f.path(height, suffix+hashesSuffix)); err != nil {
		return err
	}
	return draft.Commit()
}

func (f *Folder) write(height unit.Height, suffix string, fill func(io.Writer) error) error {
	draft, err := f.draft(height, suffix)
	if err != nil {
		return err
	}
	defer draft.Close()
	if err := fill(draft); err != nil {
		return err
	}
	return f.commit(draft, height, suffix)
}

// reserve keeps the files of a height, and the batches after it, until release is called.
func (f *Folder) reserve(height unit.Height) (release func()) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.reserved = append(f.reserved, height)
	f.tidy()
	return func() {
		f.mu.Lock()
		defer f.mu.Unlock()
		i := slices.Index(f.reserved, height)
		f.reserved = slices.Delete(f.reserved, i, i+1)
		f.tidy()
	}
}

// keep replaces the folder's snapshots with those that choose returns, which are at most two, and newest first.
func (f *Folder) keep(choose func(kept []*snapshot) []*snapshot) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	chosen := choose(*f.kept.Load())
	for i, name := range slices.Backward(certificateNames[:]) {
		var err error
		if path := filepath.Join(f.dir, name); i < len(chosen) {
			err = durable.WriteFile(path, chosen[i].Append(nil), 0o600)
		} else {
			err = os.RemoveAll(path)
		}
		if err != nil {
			return err
		}
	}
	f.kept.Store(&chosen)
	f.tidy()
	return nil
}

// all lists the snapshots that are kept or lent, oldest first. A kept one takes the place of a lent one of its height.
func (f *Folder) all() []*snapshot {
	all := slices.Concat(*f.kept.Load(), *f.lent.Load())
	slices.SortStableFunc(all, func(a, b *snapshot) int { return cmp.Compare(a.Height, b.Height) })
	return slices.CompactFunc(all, func(a, b *snapshot) bool { return a.Height == b.Height })
}

// noteUse lists the snapshots of those heights, oldest first, and counts them as in use.
func (f *Folder) noteUse(heights []unit.Height) (used []transfer.Listing) {
	for _, s := range f.all() {
		if slices.Contains(heights, s.Height) {
			s.ledger.NoteUse()
			used = append(used, s.listing())
		}
	}
	return used
}

// lendUsed has the snapshots that peers are using outlast the one that is due, unless they are over longest blocks older.
func (f *Folder) lendUsed(due, longest unit.Height) {
	f.mu.Lock()
	defer f.mu.Unlock()
	lent := slices.DeleteFunc(f.all(), func(s *snapshot) bool {
		return s.Height >= due || s.Height+longest < due || !slices.ContainsFunc(s.files(), (*transfer.File).IsInUse)
	})
	f.lent.Store(&lent)
}

// tidy frees the files and the batches that no snapshot needs. It needs the lock.
func (f *Folder) tidy() {
	heights := slices.Clone(f.reserved)
	var files []*transfer.File
	for _, s := range f.all() {
		heights, files = append(heights, s.Height), append(files, s.files()...)
	}
	if f.shelf != nil {
		f.shelf.Stock(files...)
	}
	f.cuts.KeepAfterSnapshot(slices.Min(append(heights, math.MaxUint64)))
	entries, _ := os.ReadDir(f.dir) // What cannot be removed now is tried again the next time.
	for _, entry := range entries {
		digits, _, _ := strings.Cut(entry.Name(), ".")
		if height, err := strconv.ParseUint(digits, 10, 64); err == nil && !slices.Contains(heights, unit.Height(height)) {
			_ = os.Remove(filepath.Join(f.dir, entry.Name()))
		}
	}
}

// ownSnapshot is the newest in the folder that this node's ledger can prove, or nil.
func (c Config) ownSnapshot() *snapshot {
	head := c.Head.Load()
	for _, s := range *c.Snapshots.kept.Load() {
		if s.Height <= head.Height && (s.book == nil || c.needsSigners(s.Height) || head.State.HasSnapshot(s.Height, s.Chunks)) {
			return s
		}
	}
	return nil
}
