// Package cutlog keeps on disk the batches of the cuts that this validator has witnessed.
//
// Of a certificate's f+1 witnesses only one need be honest, and liars can give a batch to that one
// alone. No book can follow the block without the batch. So a witness saves a cut's batches before it
// signs, and serves them after a restart.
//
// A cut is kept until it has lost its height, or until a quorum's books have followed it. That is
// usually a second or two, so the log is a handful of files that are written over again and again.
// It is no part of the ledger, and nothing in it is trusted: a batch is asked for by its hash.
package cutlog

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxBytes bounds the cuts whose heights are decided, and separately those whose heights are open.
	// They are apart so that a lying proposer's requests cannot push out a cut that has committed.
	maxBytes = 512 << 20
	// A file counts for at least minFileBytes, which bounds their number too.
	minFileBytes = 256 << 10

	// Writing over a file is cheaper than making one. So up to spareFiles
	// that are no longer needed are kept, unless they are over maxSpareBytes.
	spareFiles    = 4
	maxSpareBytes = 16 << 20
)

// ErrFull refuses a cut because too many others are waiting for their heights to be decided.
var ErrFull = errors.New("too many cuts are saved for heights that are still open")

// A Log is safe for concurrent use. Only Open and Save wait for the disk.
type Log struct {
	disk  vfs.FS
	dir   string
	limit int // maxBytes, except in tests

	writing  sync.Mutex // held throughout a Save
	buffer   *bufio.Writer
	lastName int

	mu      sync.Mutex
	needed  []*file // by height
	spare   []*file
	decided unit.Height
}

// A file holds one cut.
type file struct {
	label
	name   string
	size   int  // the most that it has held
	listed bool // this run has synced the folder since the file was made

	// restored is nil unless the cut was saved before the last start. Later cuts are served from gossip's store.
	restored map[block.Tip]*lane.Batch
}

// Open reads the cuts that an earlier run saved in dir. It passes over what is damaged.
func Open(disk vfs.FS, dir string) (*Log, error) {
	if err := makeDir(disk, dir); err != nil {
		return nil, err
	}
	names, err := disk.List(dir)
	if err != nil {
		return nil, err
	}
	slices.Sort(names)
	l := &Log{disk: disk, dir: dir, limit: maxBytes, buffer: bufio.NewWriterSize(nil, bufferBytes)}
	for _, name := range names {
		number, err := strconv.Atoi(name)
		if err != nil {
			continue
		}
		l.lastName = max(l.lastName, number)
		f, err := l.read(name)
		if err != nil {
			return nil, fmt.Errorf("reading a saved cut: %w", err)
		}
		if f.restored == nil {
			l.spare = append(l.spare, f)
		} else {
			l.insert(f)
		}
	}
	return l, nil
}

// Save returns once the batches that a cut reads would survive a loss of power.
//
// It writes a cut again even if it has saved it for that height before. What a cut reads
// depends on the block before it too, and that may since have lost to another.
func (l *Log) Save(height unit.Height, cut block.Cut, batches []*lane.Batch) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if len(batches) == 0 {
		return nil
	}
	f, surplus, err := l.takeFile()
	if err != nil {
		return err
	}
	f.label = labelOf(height, cut)
	err = errors.Join(l.remove(surplus), l.write(f, batches))

	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.spare = append(l.spare, f)
		return fmt.Errorf("saving the cut: %w", err)
	}
	l.insert(f)
	return nil
}

// takeFile picks the file to write next, and the spare ones that the caller should remove.
func (l *Log) takeFile() (next *file, surplus []*file, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if sizeOf(l.needed[l.firstOpen():]) >= l.limit {
		return nil, nil, ErrFull
	}
	var usable []*file
	for _, f := range l.spare {
		if f.size <= maxSpareBytes && len(usable) < spareFiles {
			usable = append(usable, f)
		} else {
			surplus = append(surplus, f)
		}
	}
	if len(usable) == 0 {
		l.lastName++
		usable = append(usable, &file{name: strconv.Itoa(l.lastName)})
	}
	l.spare = usable[1:]
	return usable[0], surplus, nil
}

func (l *Log) insert(f *file) {
	l.needed = append(l.needed, f)
	slices.SortStableFunc(l.needed, func(a, b *file) int { return cmp.Compare(a.height, b.height) })
}

// firstOpen is the index of the first needed file whose height has not been decided.
func (l *Log) firstOpen() int {
	for i, f := range l.needed {
		if f.height > l.decided {
			return i
		}
	}
	return len(l.needed)
}

func sizeOf(files []*file) (bytes int) {
	for _, f := range files {
		bytes += max(f.size, minFileBytes)
	}
	return bytes
}

// Committed says which cut has won a height, and the height that a quorum's books have reached.
// It frees the cuts that lost, and those that the quorum has followed.
func (l *Log) Committed(height unit.Height, cut block.Cut, quorumPast unit.Height) {
	winner := labelOf(height, cut)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.decided = height
	l.free(func(f *file) bool {
		lost := f.height == height && f.label != winner
		return lost || f.height <= quorumPast
	})
	for sizeOf(l.needed[:l.firstOpen()]) > l.limit {
		oldest := l.needed[0]
		l.free(func(f *file) bool { return f == oldest })
	}
}

// free makes spare the files that unneeded picks.
func (l *Log) free(unneeded func(*file) bool) {
	for _, f := range l.needed {
		if unneeded(f) {
			f.restored = nil
			l.spare = append(l.spare, f)
		}
	}
	l.needed = slices.DeleteFunc(l.needed, unneeded)
}

// Restored is the greatest height of which Find may have batches, or 0 if there is none.
func (l *Log) Restored() unit.Height {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, f := range slices.Backward(l.needed) {
		if f.restored != nil {
			return f.height
		}
	}
	return 0
}

// Find yields what an earlier run saved of w, newest first. It finds nothing unless w names a hash.
func (l *Log) Find(w lane.Want) iter.Seq[*lane.Batch] {
	return func(yield func(*lane.Batch) bool) {
		for b := l.find(w.To); b != nil && w.From.Before(b.Tip()); b = l.find(b.Parent()) {
			if !yield(b) {
				return
			}
		}
	}
}

func (l *Log) find(tip block.Tip) *lane.Batch {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, f := range l.needed {
		if b := f.restored[tip]; b != nil {
			return b
		}
	}
	return nil
}
