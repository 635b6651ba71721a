package cutlog

// This file writes and reads the log's files.
//
// A segment that is free is renamed and written over. That changes no metadata, so a sync of it does not wait for the
// file system's journal, and with that for whatever other files are being written.

import (
	"cmp"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/internal/base/durable"
)

const (
	// No record begins at or beyond segmentBytes.
	segmentBytes = 8 << 20
	// A segment has at most segmentRecords, so that the log of a quiet chain is small.
	segmentRecords = 256
	// bufferBytes is how much goes to the disk in one system call.
	bufferBytes = 256 << 10

	// A segment's name is its number, a dash, random letters and this. Nobody can then put into a batch what would
	// pass for a record in the file's next use.
	segmentSuffix = ".log"
)

// A segment is one file of the log.
type segment struct {
	name   string
	number int // 0 for a lone cut
	size   int // of the file, which never shrinks
	end    int // where its next record would begin
	places []*place
	users  int  // the needed records in it, and the users of its places
	isLent bool // a backup may be reading it, so it is never written over
}

// isLoneCut reports whether s is of a release that gave each cut a file, whose name is a number.
func (s *segment) isLoneCut() bool { return s.number == 0 }

func (l *Log) path(s *segment) string { return l.disk.PathJoin(l.dir, s.name) }

func makeDir(disk vfs.FS, dir string) error {
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	return errors.Join(durable.SyncDirOn(disk, dir), durable.SyncDirOn(disk, disk.PathDir(dir)))
}

// append writes a record, and syncs it. It needs the lock of writing.
func (l *Log) append(d draft) error {
	if l.current == nil || l.isSegmentFull() {
		if err := l.beginSegment(); err != nil {
			return err
		}
	}
	in, firstCarried := l.current, len(l.current.places)
	offset := in.end
	l.buffer.Reset(io.NewOffsetWriter(l.out, int64(offset)))
	r, head, carried := l.lay(d)
	length := len(head) + len(carried)
	padding := make([]byte, nextPage(length)-length) // The kernel would read a page that is written in part.
	for _, part := range [][]byte{head, carried, padding} {
		_, _ = l.buffer.Write(part) // Flush returns the first error.
	}
	err := l.buffer.Flush()
	l.written, l.isUnsynced = l.written+1, d.isUnsynced
	l.summary = appendToSummary(l.summary, offset, head)
	size := max(in.size, in.end)
	if err == nil && l.isSegmentFull() && l.written > summaryReads {
		size, err = l.writeSummary()
	}
	if err == nil && !d.isUnsynced {
		err = l.out.SyncData()
	}
	if err != nil {
		err = errors.Join(err, l.endSegment()) // What a failed sync has dropped, a later one would not report.
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	in.size = size
	if err != nil {
		for _, e := range r.entries {
			e.drop()
		}
		return err
	}
	for _, p := range in.places[firstCarried:] {
		p.intact = true
	}
	l.insert(r)
	return nil
}

func (l *Log) isSegmentFull() bool {
	return l.current.end >= l.segmentSize || l.written == segmentRecords
}

// endSegment needs the lock of writing. Every segment but the newest is thus on disk whole.
func (l *Log) endSegment() (err error) {
	if l.out == nil {
		return nil
	}
	if l.isUnsynced {
		err = l.out.SyncData()
	}
	err = errors.Join(err, l.out.Close())
	l.written, l.isUnsynced, l.summary = 0, false, l.summary[:0]
	l.mu.Lock()
	defer l.mu.Unlock()
	l.out, l.current = nil, nil
	return err
}

// beginSegment needs the lock of writing.
func (l *Log) beginSegment() error {
	if err := l.endSegment(); err != nil {
		return err
	}
	l.lastNumber++
	next := &segment{number: l.lastNumber, name: fmt.Sprint(l.lastNumber, "-", rand.Text(), segmentSuffix)}
	reused, surplus := l.takeFree()
	for _, s := range surplus {
		_ = l.disk.Remove(l.path(s)) // If it stays, the next start finds it.
	}
	if reused != nil && l.disk.Rename(l.path(reused), l.path(next)) == nil {
		next.size = reused.size
	}
	out, err := l.disk.OpenReadWrite(l.path(next), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.mu.Lock()
	l.segments = append(l.segments, next)
	l.mu.Unlock()
	if err := durable.SyncDirOn(l.disk, l.dir); err != nil {
		return errors.Join(err, out.Close())
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.out, l.current = out, next
	return nil
}

// takeFree takes free segments out of the log: one to write over, if there is any, and a few to delete.
// A whole period's are freed at once, and the next period needs as many, so only those beyond that are surplus.
func (l *Log) takeFree() (reused *segment, surplus []*segment) {
	const mostDeleted = 32 // Deleting takes the disk's time too.
	l.mu.Lock()
	defer l.mu.Unlock()
	free := slices.DeleteFunc(slices.Clone(l.segments), func(s *segment) bool { return s.users > 0 })
	inUse := len(l.segments) - len(free)
	for i, s := range free {
		isUnfit := s.isLent || s.isLoneCut() || s.size > 2*l.segmentSize
		switch {
		case !isUnfit && reused == nil:
			reused = s
		case len(surplus) < mostDeleted && (isUnfit || i == len(free)-1 && len(free) > 4*inUse):
			surplus = append(surplus, s)
		default:
			continue
		}
		l.forget(s)
	}
	return reused, surplus
}

func (l *Log) forget(s *segment) {
	l.segments = slices.DeleteFunc(l.segments, func(other *segment) bool { return other == s })
	for _, p := range s.places {
		l.places.remove(p)
	}
}

// scan reads the heads of all the records in dir, which need not exist. It writes nothing.
func scan(disk vfs.FS, dir string) (*Log, error) {
	names, err := disk.List(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	l := newLog(disk, dir)
	for _, name := range names {
		digits, rest, _ := strings.Cut(name, "-")
		switch number, err := strconv.Atoi(digits); {
		case err != nil:
		case digits == name:
			l.segments = append(l.segments, &segment{name: name})
		case strings.HasSuffix(rest, segmentSuffix):
			l.segments = append(l.segments, &segment{name: name, number: number})
			l.lastNumber = max(l.lastNumber, number)
		}
	}
	slices.SortFunc(l.segments, func(a, b *segment) int { return cmp.Or(cmp.Compare(a.number, b.number), cmp.Compare(a.name, b.name)) })
	return l, l.restore()
}

// A head is a record's table, and where its batches begin.
type head struct {
	*table
	end int
}

// restore indexes the records of all segments. A start waits for it, so the files are read side by side.
func (l *Log) restore() error {
	heads := make([][]head, len(l.segments))
	var reading errgroup.Group
	reading.SetLimit(16)
	for i, s := range l.segments {
		reading.Go(func() (err error) {
			heads[i], err = l.readHeads(s)
			return err
		})
	}
	if err := reading.Wait(); err != nil {
		return err
	}
	for i, s := range l.segments {
		for _, h := range heads[i] {
			r := l.index(h.table, s, h.end)
			r.restored = true
			l.insert(r)
			if r.isHold() {
				l.note = h.note
			}
		}
	}
	return nil
}

func (l *Log) readHeads(s *segment) (heads []head, err error) {
	in, err := l.disk.Open(l.path(s))
	if err != nil {
		return nil, err
	}
	defer in.Close()
	info, err := in.Stat()
	if err != nil {
		return nil, err
	}
	s.size = int(info.Size())
	if heads := s.readSummary(in); heads != nil {
		return heads, nil
	}
	for offset := 0; offset < min(s.size, segmentBytes); {
		next := offset + pageBytes
		if t, end := s.readHead(in, offset); t != nil {
			heads = append(heads, head{t, end})
			next = nextPage(end + t.carriedBytes())
		}
		if offset = next; s.isLoneCut() {
			break
		}
	}
	return heads, nil
}

// syncInherited syncs what a process that was killed may have written and no more, since this one will rely on it.
// That is the newest segment, or any lone cut. They are synced side by side.
func (l *Log) syncInherited() error {
	var syncing errgroup.Group
	syncing.SetLimit(64)
	for _, s := range l.segments {
		if !s.isLoneCut() && s.number < l.lastNumber {
			continue
		}
		syncing.Go(func() error {
			file, err := l.disk.OpenReadWrite(l.path(s), vfs.WriteCategoryUnspecified)
			if err != nil {
				return err
			}
			return errors.Join(file.SyncData(), file.Close())
		})
	}
	return syncing.Wait()
}
