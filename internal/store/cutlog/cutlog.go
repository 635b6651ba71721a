// Package cutlog keeps on disk the batches of the cuts that this validator has witnessed or followed.
//
// It keeps them for two reasons. Of a certificate's f+1 witnesses only one need be honest, and liars
// can give a batch to that one and a single voter, which saves it too. No book can follow the block without the batch. So a witness
// saves a cut's batches before it signs, and serves them until a quorum's books have followed the block.
// And the validator's own book is rebuilt after a restart from its last checkpoint and the cuts since;
// see package savedbook. The cuts since the anchor are kept too, so that a peer can check this book; see package booksync.
//
// Each cut has a file, which is written over once the cut is no longer needed.
// The log is no part of the ledger, and nothing in it is trusted: a batch is asked for by its hash.
package cutlog

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"math"
	"slices"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxBytes bounds the cuts that are kept only for other validators, and separately those whose heights are open.
	// They are apart so that a lying proposer's requests cannot push out a cut that has committed.
	// The cuts since the checkpoint are never pushed out. They are bounded by taking the next checkpoint.
	maxBytes = 512 << 20
	// A file counts for at least minFileBytes, which bounds their number too.
	minFileBytes = 256 << 10

	// openHeights is how many heights beyond the last decided one a witness may be asked about.
	openHeights = 2
)

// ErrFull refuses a cut because too many others are waiting for their heights to be decided.
var ErrFull = errors.New("too many cuts are saved for heights that are still open")

// A Log is safe for concurrent use. Only Open, Save, Load and Find wait for the disk.
type Log struct {
	disk  vfs.FS
	dir   string
	limit int // maxBytes, except in tests

	twins  []*Log // see twins.go
	isTwin bool

	writing  sync.Mutex // held while a file is written
	buffer   *bufio.Writer
	lastName int

	mu         sync.Mutex
	needed     []*cutFile // by height
	spare      []file
	places     map[unit.Hash][]place // of each batch in the needed files
	decided    unit.Height
	checkpoint unit.Height // no decided cut above it is freed
	anchor     unit.Height // nor is any above this
}

// A file is one that can be written over.
type file struct {
	name   string
	size   int  // the most that it has held
	listed bool // this run has synced the folder since the file was made
}

// A cutFile is a file while it holds a cut, or the part of one that earlier files lacked.
type cutFile struct {
	file
	label
	entries []entry

	restored bool // it was saved before the last start
	// intact says that this run wrote the file or has read it whole. Any other may have been torn by a crash.
	intact bool
}

// An entry says where in its file a batch is.
type entry struct {
	hash           unit.Hash
	offset, length int
}

type place struct {
	in    *cutFile
	entry int
}

// Open reads the lists of batches that an earlier run saved in dir. It passes over what is damaged.
func Open(disk vfs.FS, dir string) (*Log, error) {
	if err := makeDir(disk, dir); err != nil {
		return nil, err
	}
	return open(disk, dir, false)
}

func open(disk vfs.FS, dir string, isTwin bool) (*Log, error) {
	names, err := disk.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	slices.Sort(names)
	l := &Log{
		disk: disk, dir: dir, limit: maxBytes, isTwin: isTwin, buffer: bufio.NewWriterSize(nil, bufferBytes),
		places: map[unit.Hash][]place{}, checkpoint: math.MaxUint64, anchor: math.MaxUint64,
	}
	for _, name := range names {
		number, err := strconv.Atoi(name)
		if err != nil {
			continue
		}
		l.lastName = max(l.lastName, number)
		f, err := l.restore(name)
		if err != nil {
			return nil, fmt.Errorf("reading a saved cut: %w", err)
		}
		if f.restored {
			l.insert(f)
		} else {
			l.spare = append(l.spare, f.file)
		}
	}
	return l, nil
}

// KeepAfter says that the validator's own book needs every decided cut above that height.
func (l *Log) KeepAfter(checkpoint unit.Height) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.checkpoint = checkpoint
}

// KeepAfterAnchor says that a copy of the book for other validators needs every decided cut above that height.
func (l *Log) KeepAfterAnchor(anchor unit.Height) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.anchor = anchor
}

// Save returns once the batches that a cut reads would survive a loss of power.
//
// It writes only those that it has not saved for that cut and height before, so asking again takes no room.
// There may be some, because what a cut reads depends on the block before it too, and that may since have lost to another.
func (l *Log) Save(height unit.Height, cut block.Cut, batches []*lane.Batch) error {
	label := labelOf(height, cut)
	wait := l.saveInTwins(label, batches)
	defer wait()
	return l.save(label, batches)
}

func (l *Log) save(label label, batches []*lane.Batch) error {
	if len(l.lacking(label, batches)) == 0 {
		return nil // without waiting for another cut's write
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	batches = l.lacking(label, batches)
	if len(batches) == 0 {
		return nil
	}
	f, head := newCutFile(label, batches)
	misfit, err := l.assignFile(f)
	if err != nil {
		return err
	}
	err = errors.Join(l.remove(misfit), l.write(f, head, batches))

	l.mu.Lock()
	defer l.mu.Unlock()
	if err != nil {
		l.spare = append(l.spare, f.file)
		return fmt.Errorf("saving the cut: %w", err)
	}
	f.intact = true
	l.insert(f)
	return nil
}

// lacking is those of the batches that are not known to be on disk under that label.
func (l *Log) lacking(label label, batches []*lane.Batch) (lacking []*lane.Batch) {
	l.mu.Lock()
	defer l.mu.Unlock()
	isSaved := func(p place) bool { return p.in.label == label && p.in.intact }
	for _, b := range batches {
		if !slices.ContainsFunc(l.places[b.Hash], isSaved) {
			lacking = append(lacking, b)
		}
	}
	return lacking
}

// assignFile picks the file that f is written to.
//
// Writing over a file is cheaper than making one, so it takes a spare one unless that is much too large.
// If it makes a new one instead, it returns a spare one for the caller to remove, so that they do not pile up.
func (l *Log) assignFile(f *cutFile) (misfit *file, err error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	open := l.needed[l.firstAbove(l.decided):l.firstAbove(l.decided+openHeights)]
	if f.height > l.decided && sizeOf(open) >= l.limit {
		return nil, ErrFull
	}
	if i := bestFit(l.spare, f.bytes()); i >= 0 {
		f.file = l.spare[i]
		l.spare = slices.Delete(l.spare, i, i+1)
		return nil, nil
	}
	l.lastName++
	f.name = strconv.Itoa(l.lastName)
	if len(l.spare) > 0 {
		oldest := l.spare[0]
		misfit = &oldest
		l.spare = l.spare[1:]
	}
	return misfit, nil
}

// bestFit is the index of the smallest spare file that holds so many bytes, or else of the largest, or -1.
// A file never shrinks. If any would do, each would grow to the largest cut that it has met, and the folder for hours.
func bestFit(spare []file, bytes int) int {
	best, leastMisfit := -1, math.MaxInt
	mostExcess := bytes + minFileBytes
	for i, f := range spare {
		misfit := f.size - bytes
		if misfit > mostExcess {
			continue
		}
		if misfit < 0 {
			misfit = mostExcess - misfit
		}
		if misfit < leastMisfit {
			best, leastMisfit = i, misfit
		}
	}
	return best
}

func (l *Log) insert(f *cutFile) {
	l.needed = slices.Insert(l.needed, l.firstAbove(f.height), f)
	for i, e := range f.entries {
		l.places[e.hash] = append(l.places[e.hash], place{f, i})
	}
}

// firstAbove is the index of the first needed file whose height is greater.
func (l *Log) firstAbove(height unit.Height) int {
	i, _ := slices.BinarySearchFunc(l.needed, height, func(f *cutFile, h unit.Height) int {
		return cmp.Or(cmp.Compare(f.height, h), -1)
	})
	return i
}

func sizeOf(files []*cutFile) (bytes int) {
	for _, f := range files {
		bytes += max(f.bytes(), minFileBytes)
	}
	return bytes
}

// Committed says which cut has won a height, and the height that a quorum's books have reached.
// It frees the cuts that lost, and those that neither the quorum nor this validator's checkpoint needs.
func (l *Log) Committed(height unit.Height, cut block.Cut, quorumPast unit.Height) {
	for _, twin := range l.twins {
		twin.Committed(height, cut, height-min(height, twinHeights))
	}
	winner := labelOf(height, cut)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.decided = height
	l.free(func(f *cutFile) bool {
		lost := f.height == height && f.label != winner
		return lost || f.height <= min(quorumPast, l.checkpoint, l.anchor)
	})
	for sizeOf(l.needed[:l.firstAbove(min(height, l.checkpoint, l.anchor))]) > l.limit {
		oldest := l.needed[0]
		l.free(func(f *cutFile) bool { return f == oldest })
	}
}

// free makes spare the files that unneeded picks.
func (l *Log) free(unneeded func(*cutFile) bool) {
	for _, f := range l.needed {
		if unneeded(f) {
			l.unindex(f)
			l.spare = append(l.spare, f.file)
		}
	}
	l.needed = slices.DeleteFunc(l.needed, unneeded)
}

func (l *Log) unindex(f *cutFile) {
	for _, e := range f.entries {
		rest := slices.DeleteFunc(l.places[e.hash], func(p place) bool { return p.in == f })
		if len(rest) > 0 {
			l.places[e.hash] = rest
		} else {
			delete(l.places, e.hash)
		}
	}
}

// Restored is the greatest height of which an earlier run saved batches that are still kept, or 0 if there is none.
func (l *Log) Restored() unit.Height {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, f := range slices.Backward(l.needed) {
		if f.restored {
			return f.height
		}
	}
	return 0
}

// Load reads the batches that are saved for a height, in the order in which they were given. It leaves out any that are damaged.
func (l *Log) Load(height unit.Height) (batches []*lane.Batch) {
	l.mu.Lock()
	files := slices.Clone(l.needed[l.firstAbove(height-1):l.firstAbove(height)])
	l.mu.Unlock()
	for _, f := range files {
		found := l.read(f.name, f.entries)
		batches = append(batches, found...)
		l.mu.Lock()
		f.intact = len(found) == len(f.entries)
		l.mu.Unlock()
	}
	return batches
}

// Find yields what is saved of w, newest first. It finds nothing unless w names a hash.
func (l *Log) Find(w lane.Want) iter.Seq[*lane.Batch] {
	return func(yield func(*lane.Batch) bool) {
		for tip := w.To; w.From.Before(tip); {
			b := l.find(tip.Hash)
			if b == nil || !yield(b) {
				return
			}
			tip = b.Parent()
		}
	}
}

func (l *Log) find(hash unit.Hash) *lane.Batch {
	l.mu.Lock()
	places := slices.Clone(l.places[hash])
	l.mu.Unlock()
	for _, p := range places {
		if found := l.read(p.in.name, p.in.entries[p.entry:p.entry+1]); len(found) == 1 {
			return found[0]
		}
	}
	return nil
}
