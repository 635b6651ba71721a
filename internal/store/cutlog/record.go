package cutlog

// A record on disk is a head and then the batches that it carries, each compressed. It begins at a page of its own, so a write that a
// power cut tears cannot harm the record before it, and a start finds the next record after one that is damaged.
//
// The head is the length and the checksum of a table, and then the table: a label, each batch's hash and length, and in
// a hold their names and the note. A length of 0 says that an earlier record carries the batch. So a start reads only
// the heads, and one damaged batch costs no other. The checksum covers the segment's name too, which tells a record
// from what is left of the file's last use.

import (
	"encoding/binary"
	"io"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	pageBytes     = 4 << 10
	lengthBytes   = 4
	preambleBytes = lengthBytes + len(unit.Hash{}) // of a head, before its table
)

func nextPage(offset int) int { return (offset + pageBytes - 1) / pageBytes * pageBytes }

// A label says which cut a record is of.
type label struct {
	height unit.Height
	cut    unit.Hash
}

func labelOf(height unit.Height, cut block.Cut) label {
	return label{height: height, cut: unit.Sum(wire.AppendList(nil, cut))}
}

// A table is what a head says.
type table struct {
	label
	rows []row
	note []byte
}

type row struct {
	hash   unit.Hash
	length int
	name   *batchName // in a hold
}

func (t *table) carriedBytes() (bytes int) {
	for _, row := range t.rows {
		bytes += row.length
	}
	return bytes
}

func (t *table) Append(b []byte) []byte {
	b = append(wire.AppendUint(b, t.height), t.cut[:]...)
	b = wire.AppendUint(b, uint64(len(t.rows)))
	for _, row := range t.rows {
		b = wire.AppendUint(append(b, row.hash[:]...), uint64(row.length))
		if t.isHold() {
			b = wire.AppendUint(wire.AppendUint(wire.AppendUint(b, row.name.origin), row.name.incarnation), row.name.number)
		}
	}
	if t.isHold() {
		b = wire.AppendBytes(b, t.note)
	}
	return b
}

func (t *table) Read(r *wire.Reader) {
	t.height = wire.Uint[unit.Height](r)
	r.Fill(t.cut[:])
	t.rows = make([]row, r.Count(math.MaxInt32))
	for i := range t.rows {
		row := &t.rows[i]
		r.Fill(row.hash[:])
		row.length = int(wire.UpTo(r, uint32(math.MaxInt32)))
		if t.isHold() {
			row.name = &batchName{wire.Uint[unit.Validator](r), wire.Uint[uint64](r), wire.Uint[uint64](r)}
		}
	}
	if t.isHold() {
		t.note = r.Bytes(math.MaxInt32)
	}
}

func (s *segment) checksum(table []byte) unit.Hash {
	if s.isLoneCut() {
		return unit.Sum(table)
	}
	return unit.Sum(slices.Concat([]byte(s.name), table))
}

// head encodes a table for this segment.
func (s *segment) head(t *table) []byte {
	encoded := t.Append(nil)
	checksum := s.checksum(encoded)
	return slices.Concat(binary.BigEndian.AppendUint32(nil, uint32(len(encoded))), checksum[:], encoded)
}

// readHead returns the table at an offset, and where its batches begin. It returns nil if no sound head is there.
func (s *segment) readHead(in io.ReaderAt, offset int) (t *table, end int) {
	const leastTable = len(unit.Hash{})
	first := make([]byte, preambleBytes+leastTable)
	if n, _ := in.ReadAt(first, int64(offset)); n < len(first) {
		return nil, 0
	}
	length := int(binary.BigEndian.Uint32(first))
	end = offset + preambleBytes + length
	if length < leastTable || end > s.size {
		return nil, 0
	}
	encoded := make([]byte, length)
	if n, _ := in.ReadAt(encoded, int64(offset+preambleBytes)); n < length {
		return nil, 0
	}
	if s.checksum(encoded) != unit.Hash(first[lengthBytes:]) {
		return nil, 0
	}
	t, _ = wire.Decode[table](encoded) // It is nil after an error.
	return t, end
}

// A draft is a record that is to be written.
type draft struct {
	label
	batches    []*lane.Batch
	note       []byte
	minSegment int  // a batch that lies only in an earlier segment is carried again
	isUnsynced bool // the caller will sync
}

// lay lays out a draft at the end of the current segment. It returns the record, which is yet to be inserted, and the
// bytes to write, which last until the next call. The places that the record lists are in use from now on.
func (l *Log) lay(d draft) (r *record, head, carried []byte) {
	t := &table{label: d.label, note: d.note, rows: make([]row, len(d.batches))}
	carried = slices.Grow(l.packed[:0], l.mostPacked(d)) // To grow by steps would copy a large record several times.
	for i, b := range d.batches {
		row := &t.rows[i]
		row.hash = b.Hash
		if d.isHold() {
			row.name = &batchName{b.Origin, b.Incarnation, b.Number}
		}
		if !l.hasSound(b.Hash, d.minSegment) {
			before := len(carried)
			carried = pack(carried, b)
			row.length = len(carried) - before
		}
	}
	if cap(carried) <= segmentBytes {
		l.packed = carried
	}
	head = l.current.head(t)
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.index(t, l.current, l.current.end+len(head)), head, carried
}

// mostPacked bounds the bytes of the batches that a draft must carry.
func (l *Log) mostPacked(d draft) (bytes int) {
	for _, b := range d.batches {
		if !l.hasSound(b.Hash, d.minSegment) {
			bytes += s2.MaxEncodedLen(len(b.Raw))
		}
	}
	return bytes
}

// hasSound reports whether a record may refer to an earlier one for a batch. Only the writer takes places out of the index.
func (l *Log) hasSound(hash unit.Hash, minSegment int) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	p := l.newestPlace(hash)
	return p != nil && p.intact && !p.in.isLoneCut() && p.in.number >= minSegment
}

// index makes the record of a table whose batches begin at that offset, and moves the segment's end past them.
func (l *Log) index(t *table, in *segment, offset int) *record {
	r := &record{label: t.label, in: in, entries: make([]entry, 0, len(t.rows))}
	for _, row := range t.rows {
		if row.length > 0 {
			p := &place{hash: row.hash, in: in, offset: uint32(offset), length: uint32(row.length)}
			l.places.add(p)
			in.places = append(in.places, p)
			offset += row.length
		}
		if p := l.newestPlace(row.hash); p != nil { // Else its segment is damaged, or was freed with this record.
			p.use()
			r.entries, r.bytes = append(r.entries, entry{p, row.name}), r.bytes+int(p.length)
		}
	}
	in.end = nextPage(offset)
	return r
}
