package volume

// This file lays out a volume, and the references to it:
//
//	volume   the magic, a version, frames, and a trailer unless a crash came first
//	frame    the value's key with its length before it, and the value as one Zstandard frame
//	trailer  the lowest and highest position of the values, the CRC-32C of all before the trailer, and the trailer's own
//
// A node reads a value by its reference alone. The key is there so that a volume can be understood without the node.

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"strings"
	"time"
)

const (
	magic   = "halyard volume\n"
	version = 1

	headerBytes  = int64(len(magic) + 1)
	trailerBytes = 24

	// MaxValueBytes bounds a value, and so what a reference in a hostile copy can make a reader allocate.
	MaxValueBytes = 1 << 30

	localSuffix   = ".vol"
	storedSuffix  = ".stored"
	badPartSuffix = ".bad"
)

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// An id names a volume among those of all nodes, so that they can share a store. It begins with the time.
type id [12]byte

func newID() (v id) {
	binary.BigEndian.PutUint32(v[:], uint32(time.Now().Unix()))
	binary.BigEndian.PutUint64(v[4:], rand.Uint64())
	return v
}

// begun is in seconds since 1970.
func (v id) begun() int64 { return int64(binary.BigEndian.Uint32(v[:])) }

func (v id) String() string { return hex.EncodeToString(v[:]) }

func parseID(text string) (v id, ok bool) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(v) {
		return v, false
	}
	return id(decoded), true
}

// A Span is the positions of a volume's values, both ends included. A position is a height or a time, as the owner likes.
type Span struct{ Low, High uint64 }

func appendTrailer(b []byte, span Span, crc uint32) []byte {
	start := len(b)
	b = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(b, span.Low), span.High)
	b = binary.BigEndian.AppendUint32(b, crc)
	return binary.BigEndian.AppendUint32(b, crc32.Checksum(b[start:], castagnoli))
}

func readTrailer(b []byte) (span Span, crc uint32, ok bool) {
	span = Span{binary.BigEndian.Uint64(b), binary.BigEndian.Uint64(b[8:])}
	crc = binary.BigEndian.Uint32(b[16:])
	return span, crc, bytes.Equal(b, appendTrailer(nil, span, crc))
}

// markerName is that of the empty file which stands for a volume that has moved to the store.
func (v *volume) markerName() string {
	return fmt.Sprintf("%v-%d-%d-%d-%016x%s", v.id, v.size, v.span.Low, v.span.High, v.hash, storedSuffix)
}

func parseMarker(name string) (v *volume, ok bool) {
	v = &volume{isStored: true}
	first, rest, _ := strings.Cut(name, "-")
	v.id, ok = parseID(first)
	_, err := fmt.Sscanf(rest, "%d-%d-%d-%x", &v.size, &v.span.Low, &v.span.High, &v.hash)
	return v, ok && err == nil && name == v.markerName()
}

// refMagic begins a reference. Its first two bytes are no varint that package wire writes.
const refMagic = "\x80\x00volref"

// RefBytes is the length of a reference.
const RefBytes = len(refMagic) + len(id{}) + 8 + 4 + 4 + len(digest{})

// A digest is half of a SHA-256, which is enough that nobody can make other bytes with the same.
type digest [16]byte

func digestOf(b []byte) digest {
	sum := sha256.Sum256(b)
	return digest(sum[:len(digest{})])
}

// A ref says where a compressed value lies, and proves it.
type ref struct {
	volume            id
	offset            int64
	length, rawLength uint32
	digest            digest
}

func (r ref) encode() []byte {
	b := append(append(make([]byte, 0, RefBytes), refMagic...), r.volume[:]...)
	b = binary.BigEndian.AppendUint64(b, uint64(r.offset))
	b = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint32(b, r.length), r.rawLength)
	return append(b, r.digest[:]...)
}

// IsRef reports whether bytes have the form of a reference. An owner that stores values and references alike must
// put any value of that form in a volume.
func IsRef(b []byte) bool { return len(b) == RefBytes && string(b[:len(refMagic)]) == refMagic }

func decodeRef(b []byte) (r ref, ok bool) {
	if !IsRef(b) {
		return r, false
	}
	b = b[len(refMagic):]
	r.volume, b = id(b), b[len(id{}):]
	r.offset = int64(binary.BigEndian.Uint64(b))
	r.length, r.rawLength = binary.BigEndian.Uint32(b[8:]), binary.BigEndian.Uint32(b[12:])
	r.digest = digest(b[16:])
	return r, r.offset >= headerBytes && r.length > 0 && r.rawLength <= MaxValueBytes
}

// badPartName is that of the empty file which says that the store has failed to give a value.
func (r ref) badPartName() string {
	return hex.EncodeToString(r.encode()[len(refMagic):]) + badPartSuffix
}

func parseBadPart(name string) (r ref, ok bool) {
	fields, err := hex.DecodeString(strings.TrimSuffix(name, badPartSuffix))
	r, ok = decodeRef(append([]byte(refMagic), fields...))
	return r, ok && err == nil && name == r.badPartName()
}

// Size is the length of a value, given that value or a reference to it.
func Size(valueOrRef []byte) int {
	if r, ok := decodeRef(valueOrRef); ok {
		return int(r.rawLength)
	}
	return len(valueOrRef)
}
