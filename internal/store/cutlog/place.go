package cutlog

// This file finds a batch's bytes by its hash. The log of the design peak has half a million batches, so the index is kept small.

import (
	"encoding/binary"
	"iter"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A place is where a batch's bytes are.
type place struct {
	hash           unit.Hash
	in             *segment
	older          *place // the next in the index whose hash begins alike
	offset, length uint32
	users          int32 // the needed records that list it
	// intact says that this run wrote the batch or has read it. Any other may have been torn by a crash.
	intact bool
}

func (p *place) use() {
	p.users++
	p.in.users++
}

func (p *place) drop() {
	p.users--
	p.in.users--
}

// pack appends a batch as a segment stores it. Compression finds the keys that it repeats, which are an eighth of its bytes.
func pack(to []byte, b *lane.Batch) []byte {
	to = slices.Grow(to, s2.MaxEncodedLen(len(b.Raw)))
	return to[:len(to)+len(s2.EncodeSnappy(to[len(to):cap(to)], b.Raw))]
}

// unpack returns nil if the bytes are damaged.
func unpack(packed []byte) []byte {
	const mostBytes = int(lane.MaxBatchWork+1) * lane.BytesPerWork
	if length, err := s2.DecodedLen(packed); err != nil || length > mostBytes {
		return nil
	}
	raw, _ := s2.Decode(nil, packed) // It is nil after an error.
	return raw
}

func (p *place) end() int { return int(p.offset) + int(p.length) }

// parse is given what the segment has there, which it does not keep. It returns nil if the batch is damaged.
func (p *place) parse(stored []byte) *lane.Batch {
	var raw []byte
	if p.in.isLoneCut() {
		raw = slices.Clone(stored)
	} else {
		raw = unpack(stored)
	}
	if b, err := lane.Parse(raw); err == nil && b.Hash == p.hash {
		return b
	}
	return nil
}

// A placeIndex has the newest place for each beginning of a hash.
type placeIndex map[uint64]*place

func keyOf(hash unit.Hash) uint64 { return binary.LittleEndian.Uint64(hash[:]) }

func (x placeIndex) add(p *place) {
	key := keyOf(p.hash)
	p.older, x[key] = x[key], p
}

func (x placeIndex) remove(p *place) {
	key := keyOf(p.hash)
	newest := x[key]
	link := &newest
	for *link != p {
		link = &(*link).older
	}
	if *link = p.older; newest == nil {
		delete(x, key)
	} else {
		x[key] = newest
	}
}

// of yields the places of a batch, newest first.
func (x placeIndex) of(hash unit.Hash) iter.Seq[*place] {
	return func(yield func(*place) bool) {
		for p := x[keyOf(hash)]; p != nil; p = p.older {
			if p.hash == hash && !yield(p) {
				return
			}
		}
	}
}

// newestPlace is what a row of length 0 refers to, or nil.
func (l *Log) newestPlace(hash unit.Hash) *place {
	for p := range l.places.of(hash) {
		return p
	}
	return nil
}
