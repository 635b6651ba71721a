// Package wire signs actions and checks proofs. It was written from docs/protocol.md alone,
// and shares no code with Halyard, so that a mistake there is not repeated here.
package wire

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"strings"
)

// An Address names an account or a signer: 0x and 40 hex digits, in lower case.
type Address string

func addressOf(b []byte) Address { return Address("0x" + hex.EncodeToString(b)) }

func (a Address) bytes() []byte {
	b, _ := hex.DecodeString(strings.TrimPrefix(string(a), "0x")) // made by addressOf
	return b
}

func hash(parts ...[]byte) []byte {
	sum := sha256.Sum256(bytes.Join(parts, nil))
	return sum[:]
}

func putUint(b []byte, n int64) []byte { return binary.AppendUvarint(b, uint64(n)) }
func putBytes(b, s []byte) []byte      { return append(putUint(b, int64(len(s))), s...) }

// A reader takes values off the front of some bytes, and remembers if it ran out.
type reader struct {
	rest []byte
	bad  bool
}

func (r *reader) take(n int64) []byte {
	if n < 0 || n > int64(len(r.rest)) {
		r.bad, r.rest = true, nil
		return nil
	}
	b := r.rest[:n]
	r.rest = r.rest[n:]
	return b
}

func (r *reader) uint() int64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		n = -1
	}
	r.take(int64(n))
	return int64(v)
}

func (r *reader) int() int64 {
	v := uint64(r.uint())
	return int64(v>>1) ^ -int64(v&1)
}

func (r *reader) address() Address { return addressOf(r.take(20)) }

func (r *reader) end() error {
	if r.bad || len(r.rest) > 0 {
		return errors.New("malformed bytes")
	}
	return nil
}

func merkleRoot(items ...[]byte) []byte {
	var level [][]byte
	for _, item := range items {
		level = append(level, hash([]byte{0}, item))
	}
	for len(level) > 1 {
		var up [][]byte
		for ; len(level) > 1; level = level[2:] {
			up = append(up, hash([]byte{1}, level[0], level[1]))
		}
		level = append(up, level...)
	}
	return level[0]
}
