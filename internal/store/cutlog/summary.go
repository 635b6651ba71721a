package cutlog

// A full segment ends with a summary, which repeats the tables of its records. A start then reads the segment in two
// operations, where a cold disk would take one for each record.
//
// The summary goes to the disk with the last record, so it costs no sync. Nothing depends on it: a segment whose summary
// is missing, torn or damaged is read head by head, as it is by a release that knows of none.
//
// It is the offset and the table of each record, and then the length and the checksum of that. It ends where the file does.

import (
	"encoding/binary"
	"io"
	"math"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	summaryEndBytes = lengthBytes + len(unit.Hash{})
	// A summary takes summaryReads, so a segment that has no more records than that gets none.
	summaryReads = 2
)

func appendToSummary(summary []byte, offset int, head []byte) []byte {
	return wire.AppendBytes(wire.AppendUint(summary, uint64(offset)), head[preambleBytes:])
}

// summaryChecksum cannot be that of a head, or of a summary from the file's last use.
func (s *segment) summaryChecksum(summary []byte) unit.Hash {
	return unit.Sum(slices.Concat([]byte("summary of "+s.name), summary))
}

// writeSummary returns the new size of the current segment's file. It needs the lock of writing.
func (l *Log) writeSummary() (size int, err error) {
	s, length := l.current, len(l.summary)+summaryEndBytes
	checksum := s.summaryChecksum(l.summary)
	padding := make([]byte, nextPage(length)-length)
	pages := slices.Concat(padding, l.summary, binary.BigEndian.AppendUint32(nil, uint32(len(l.summary))), checksum[:])
	size = max(s.size, s.end+len(pages))
	_, err = l.out.WriteAt(pages, int64(size-len(pages)))
	return size, err
}

// readSummary returns nil if the segment has no sound summary.
func (s *segment) readSummary(in io.ReaderAt) (heads []head) {
	end, endsAt := make([]byte, summaryEndBytes), s.size-summaryEndBytes
	if s.isLoneCut() || endsAt < 0 {
		return nil
	}
	if n, _ := in.ReadAt(end, int64(endsAt)); n < len(end) {
		return nil
	}
	length := int(binary.BigEndian.Uint32(end))
	if length == 0 || length > endsAt {
		return nil
	}
	summary := make([]byte, length)
	if n, _ := in.ReadAt(summary, int64(endsAt-length)); n < length || s.summaryChecksum(summary) != unit.Hash(end[lengthBytes:]) {
		return nil
	}
	for r := wire.NewReader(summary); len(r.Rest()) > 0; {
		offset, encoded := int(wire.UpTo(r, uint32(math.MaxInt32))), r.Bytes(length)
		t, _ := wire.Decode[table](encoded)
		if t == nil || r.Err() != nil {
			return nil
		}
		heads = append(heads, head{t, offset + preambleBytes + len(encoded)})
	}
	return heads
}
