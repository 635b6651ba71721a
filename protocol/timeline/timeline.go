// Package timeline tells whether a block has been given up.
//
// When operators restart a chain that may have lost its newest blocks, heights are used again, and a block that was
// given up keeps its true commit. So each restart begins a timeline. Its first block is an empty one, the opening
// block, and every later header lists the timelines so far. A header therefore judges any other, with no more proof
// than its own commit. protocol/spec/timelines.md has the layout.
package timeline

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"slices"

	cmt "github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// MaxListed is how many of the newest timelines a header lists. Released clients would refuse a much longer header.
	MaxListed = 24
	// MaxBytes bounds what a List adds to an app hash.
	MaxBytes = MaxListed*startBytes + trailerBytes

	startBytes   = 8 + len(Start{}.KeptHash) + len(ID{}) + 8
	trailerBytes = 4 + 1
	// lastByte ends a List. An app hash that is longer than a root ends otherwise in a varint, whose last byte is below 128.
	lastByte = 0xff
)

// An ID names a timeline by the beginning of its opening block's hash. The timeline of the genesis has the zero ID.
type ID [8]byte

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText gives hex.
func (id ID) MarshalText() ([]byte, error) { return []byte(id.String()), nil }

// UnmarshalText undoes MarshalText.
func (id *ID) UnmarshalText(text []byte) error {
	decoded, err := hex.DecodeString(string(text))
	if err != nil || len(decoded) != len(id) {
		return fmt.Errorf("%q is not a timeline, which is %d hex digits", text, 2*len(id))
	}
	*id = ID(decoded)
	return nil
}

// A Start is where a timeline began.
type Start struct {
	// Kept is the parent of the opening block, and KeptHash the beginning of its hash. The hash is needed because the
	// restart may have decided that height again, for a block on which a validator was locked.
	Kept     unit.Height `json:"kept"`
	KeptHash [16]byte    `json:"kept_hash"`
	ID       ID          `json:"id"`
	// Began is the median time of the votes for the opening block, which is the time of the next header. In that header it is 0.
	Began unit.Time `json:"began"`
}

// A List is the timelines that a chain has begun. It is never changed in place.
type List struct {
	Count  uint32  `json:"count"`
	Starts []Start `json:"starts,omitempty"` // the last MaxListed of them, oldest first
}

// Of is the List in a header.
func Of(header *cmt.Header) List {
	_, l := Split(header.AppHash)
	if last := len(l.Starts) - 1; last >= 0 && l.Starts[last].Began == 0 {
		l.Starts[last].Began = unit.TimeOf(header.Time)
	}
	return l
}

// Newest is the timeline that goes on.
func (l List) Newest() ID { return l.Last().ID }

// Last is the Start of that timeline, which for that of the genesis is zero.
func (l List) Last() Start {
	if len(l.Starts) == 0 {
		return Start{}
	}
	return l.Starts[len(l.Starts)-1]
}

// MayOpen reports whether a header is that of an empty block with evidence. From protocol 4 only an opening block is so.
func MayOpen(header *cmt.Header) bool {
	nothing := unit.Sum(nil)
	return bytes.Equal(header.DataHash, nothing[:]) && len(header.EvidenceHash) > 0 && !bytes.Equal(header.EvidenceHash, nothing[:])
}

// After adds the timeline of an opening block.
func (l List) After(opening *cmt.Header) List {
	start := Start{Kept: unit.Height(opening.Height - 1), ID: ID(opening.Hash())}
	copy(start.KeptHash[:], opening.LastBlockID.Hash) // The first block has no parent.
	starts := append(slices.Clone(l.Starts), start)
	return List{l.Count + 1, starts[max(len(starts)-MaxListed, 0):]}
}

// Append adds l to an app hash. An empty List takes no bytes.
func (l List) Append(appHash []byte) []byte {
	if l.Count == 0 {
		return appHash
	}
	for _, s := range l.Starts {
		appHash = append(append(binary.BigEndian.AppendUint64(appHash, uint64(s.Kept)), s.KeptHash[:]...), s.ID[:]...)
		appHash = binary.BigEndian.AppendUint64(appHash, uint64(s.Began))
	}
	return append(binary.BigEndian.AppendUint32(appHash, l.Count), lastByte)
}

// Split undoes Append. It is safe on hostile bytes, and finds no List in those that Append cannot have made.
func Split(appHash []byte) (front []byte, l List) {
	end := len(appHash) - trailerBytes
	if end <= len(unit.Hash{}) || appHash[len(appHash)-1] != lastByte {
		return appHash, List{}
	}
	l.Count = binary.BigEndian.Uint32(appHash[end:])
	begin := end - int(min(l.Count, MaxListed))*startBytes
	if begin <= len(unit.Hash{}) {
		return appHash, List{}
	}
	for row := range slices.Chunk(appHash[begin:end], startBytes) {
		kept, began := binary.BigEndian.Uint64(row), binary.BigEndian.Uint64(row[32:])
		l.Starts = append(l.Starts, Start{unit.Height(kept), [16]byte(row[8:]), ID(row[24:]), unit.Time(began)})
	}
	return appHash[:begin:begin], l
}
