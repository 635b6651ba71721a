// Package cutlog keeps batches on disk: those of the cuts that this validator has witnessed or followed, and those that
// it holds before any cut has read them. Each batch is written once, however many cuts read it.
//
// Of a certificate's f+1 witnesses only one need be honest, and liars can give a batch to that one and a single voter,
// which saves it too. No book can follow the block without the batch. So a witness saves a cut's batches before it
// signs, and serves them until a quorum's books have followed the block.
// The validator's own book is rebuilt after a restart from its last checkpoint and the cuts since; see package savedbook.
// The cuts since the snapshot are kept too, so that a peer can rebuild this book; see package booksync.
//
// The log is a series of records in files of a few MiB, its segments. A record lists batches, and carries those that no
// earlier record has. A segment is written over once no record in it is needed, and no needed record lists its batches.
// The log is no part of the ledger, and nothing in it is trusted: a batch is asked for by its hash.
package cutlog

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxOpenBytes bounds the cuts whose heights are open, and maxLentBytes those that are kept only for other validators.
	// They are apart so that a lying proposer's requests cannot push out a cut that has committed. The second is more than
	// a witness lets other books await, so nothing is lost in a start, before it is known what they await.
	// The cuts since the checkpoint are never pushed out. They are bounded by taking the next checkpoint.
	maxOpenBytes = 512 << 20
	maxLentBytes = 4 << 30
	// A cut counts for at least minCutBytes, which bounds their number too.
	minCutBytes = 256 << 10

	// openHeights is how many heights beyond the last decided one a witness may be asked about.
	openHeights = 2
)

// ErrFull refuses a cut because too many others are waiting for their heights to be decided.
var ErrFull = errors.New("too many cuts are saved for heights that are still open")

// A Log is safe for concurrent use. Committed, Release, Restored and the Keep methods never wait for the disk.
type Log struct {
	disk        vfs.FS
	dir         string
	openLimit   int // maxOpenBytes, except in tests
	lentLimit   int // maxLentBytes, likewise
	segmentSize int // segmentBytes, except in tests

	writing    fairLock // held while a record is written; it is taken before mu
	buffer     *bufio.Writer
	packed     []byte   // scratch for lay
	out        vfs.File // the file of the current segment, or nil
	written    int      // records in it
	isUnsynced bool     // the last of those
	summary    []byte   // of those; see summary.go
	lastNumber int

	mu         sync.Mutex
	segments   []*segment // oldest first
	current    *segment   // the one that is appended to, or nil
	frozen     int        // see Freeze
	cuts       []*record  // by height
	holds      []*record  // oldest first
	note       []byte     // of the newest hold
	places     placeIndex
	decided    unit.Height
	checkpoint unit.Height // no decided cut above it is freed
	snapshot   unit.Height // nor is any above this
	awaited    unit.Height // nor this one, nor any later
}

// A record is a cut, the part of one that earlier records lacked, or a hold.
type record struct {
	label    // zero in a hold
	in       *segment
	entries  []entry
	bytes    int  // of its batches, wherever they are
	restored bool // it was saved before the last start
}

// An entry is a batch that a record lists.
type entry struct {
	*place
	name *batchName // in a hold
}

// Open reads the lists of batches that an earlier run saved in dir. It passes over what is damaged.
func Open(disk vfs.FS, dir string) (*Log, error) {
	if err := makeDir(disk, dir); err != nil {
		return nil, err
	}
	l, err := scan(disk, dir)
	if err == nil {
		err = l.syncInherited()
	}
	if err != nil {
		return nil, fmt.Errorf("reading the saved cuts: %w", err)
	}
	return l, nil
}

func newLog(disk vfs.FS, dir string) *Log {
	return &Log{
		writing: make(fairLock, 1),
		disk:    disk, dir: dir, openLimit: maxOpenBytes, lentLimit: maxLentBytes, segmentSize: segmentBytes,
		buffer: bufio.NewWriterSize(nil, bufferBytes),
		places: placeIndex{}, checkpoint: math.MaxUint64, snapshot: math.MaxUint64, awaited: math.MaxUint64,
	}
}

// Close frees the file that is being written. A later write begins another.
func (l *Log) Close() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	return l.endSegment()
}

// KeepAfter says that the validator's own book needs every decided cut above that height.
func (l *Log) KeepAfter(checkpoint unit.Height) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.checkpoint = checkpoint
}

// KeepAfterSnapshot says that a book which begins from a snapshot, here or at a peer, needs every decided cut above that height.
func (l *Log) KeepAfterSnapshot(snapshot unit.Height) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.snapshot = snapshot
}

// KeepAwaited says that too many other books have yet to follow the block of that height. It and all later ones are kept.
func (l *Log) KeepAwaited(first unit.Height) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.awaited = max(first, 1)
}

// AwaitedBytes is the size of the decided cuts that are kept only because KeepAwaited has named them.
func (l *Log) AwaitedBytes() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	last := min(l.checkpoint, l.snapshot, l.decided)
	return sizeOf(l.cuts[l.firstAbove(min(l.awaited-1, last)):l.firstAbove(last)])
}

// KeptAfter is the height above which no decided cut has been freed, or will be.
func (l *Log) KeptAfter() unit.Height {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.cuts) == 0 {
		return math.MaxUint64
	}
	return max(l.keptAfter(), l.cuts[0].height-1)
}

func (l *Log) keptAfter() unit.Height { return min(l.checkpoint, l.snapshot, l.awaited-1) }

// Save returns once the batches that a cut reads would survive a loss of power.
//
// It lists only those that it has not saved for that cut and height before, so asking again takes no room.
// There may be some, because what a cut reads depends on the block before it too, and that may since have lost to another.
func (l *Log) Save(height unit.Height, cut block.Cut, batches []*lane.Batch) error {
	return l.save(height, cut, batches, false)
}

// Stage is Save without its sync, for many cuts of past heights in a row. The caller must then call Sync, whatever else fails.
func (l *Log) Stage(height unit.Height, cut block.Cut, batches []*lane.Batch) error {
	return l.save(height, cut, batches, true)
}

// Sync returns once all that was staged would survive a loss of power.
func (l *Log) Sync() error {
	l.writing.Lock()
	defer l.writing.Unlock()
	if !l.isUnsynced {
		return nil
	}
	return l.endSegment()
}

func (l *Log) save(height unit.Height, cut block.Cut, batches []*lane.Batch, isUnsynced bool) error {
	label := labelOf(height, cut)
	if len(l.unlisted(label, batches)) == 0 {
		return nil // without waiting for another record's write
	}
	l.writing.Lock()
	defer l.writing.Unlock()
	if batches = l.unlisted(label, batches); len(batches) == 0 {
		return nil
	}
	if l.isFull(height) {
		return ErrFull
	}
	if err := l.append(draft{label: label, batches: batches, isUnsynced: isUnsynced}); err != nil {
		return fmt.Errorf("saving the cut: %w", err)
	}
	return nil
}

// unlisted is those of the batches that are not known to be on disk under that label.
func (l *Log) unlisted(label label, batches []*lane.Batch) []*lane.Batch {
	listed := l.listed(label)
	return slices.DeleteFunc(slices.Clone(batches), func(b *lane.Batch) bool { return listed[b.Hash] })
}

func (l *Log) listed(label label) map[unit.Hash]bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	listed := map[unit.Hash]bool{}
	for _, r := range l.cutsAt(label.height) {
		for _, e := range r.entries {
			if r.label == label && e.intact {
				listed[e.hash] = true
			}
		}
	}
	return listed
}

func (l *Log) isFull(height unit.Height) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	open := l.cuts[l.firstAbove(l.decided):l.firstAbove(l.decided+openHeights)]
	return height > l.decided && sizeOf(open) >= l.openLimit
}

// insert takes a record whose places already count it as a user.
func (l *Log) insert(r *record) {
	r.in.users++
	if r.isHold() {
		l.holds = append(l.holds, r)
	} else {
		l.cuts = slices.Insert(l.cuts, l.firstAbove(r.height), r)
	}
}

// firstAbove is the index of the first cut whose height is greater.
func (l *Log) firstAbove(height unit.Height) int {
	i, _ := slices.BinarySearchFunc(l.cuts, height, func(r *record, h unit.Height) int {
		return cmp.Or(cmp.Compare(r.height, h), -1)
	})
	return i
}

func (l *Log) cutsAt(height unit.Height) []*record {
	return l.cuts[l.firstAbove(max(height, 1)-1):l.firstAbove(height)]
}

func (r *record) size() int { return max(r.bytes, minCutBytes) }

func sizeOf(cuts []*record) (bytes int) {
	for _, r := range cuts {
		bytes += r.size()
	}
	return bytes
}

// Committed says which cut has won a height, and the height that a quorum's books have reached.
// It frees the cuts that lost, and those that neither the quorum nor this validator's checkpoint needs.
func (l *Log) Committed(height unit.Height, cut block.Cut, quorumPast unit.Height) {
	winner := labelOf(height, cut)
	l.mu.Lock()
	defer l.mu.Unlock()
	l.decided = height
	l.cuts = free(l.cuts, func(r *record) bool {
		lost := r.height == height && r.label != winner
		return lost || l.frozen == 0 && r.height <= min(quorumPast, l.keptAfter())
	})
	if l.frozen > 0 {
		return
	}
	excess := sizeOf(l.cuts[:l.firstAbove(min(height, l.keptAfter()))]) - l.lentLimit
	l.cuts = free(l.cuts, func(r *record) bool {
		isPushedOut := excess > 0
		excess -= r.size()
		return isPushedOut
	})
}

// free returns the records without those that isUnneeded picks. It asks about each once, in order.
func free(records []*record, isUnneeded func(*record) bool) []*record {
	kept := records[:0]
	for _, r := range records {
		if !isUnneeded(r) {
			kept = append(kept, r)
			continue
		}
		r.in.users--
		for _, e := range r.entries {
			e.drop()
		}
	}
	clear(records[len(kept):])
	return kept
}

// Restored is the greatest height of which an earlier run saved batches that are still kept, or 0 if there is none.
func (l *Log) Restored() unit.Height {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range slices.Backward(l.cuts) {
		if r.restored {
			return r.height
		}
	}
	return 0
}

// Load reads the batches that are saved for a height, in the order in which they were given. It leaves out any that are damaged.
func (l *Log) Load(height unit.Height) []*lane.Batch {
	l.mu.Lock()
	places := placesOf(l.cutsAt(height))
	l.mu.Unlock()
	return l.read(places)
}

func placesOf(records []*record) (places []*place) {
	for _, r := range records {
		for _, e := range r.entries {
			places = append(places, e.place)
		}
	}
	return places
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
	places := slices.DeleteFunc(slices.Collect(l.places.of(hash)), func(p *place) bool { return p.users == 0 })
	l.mu.Unlock()
	if found := l.read(places); len(found) > 0 {
		return found[0]
	}
	return nil
}
