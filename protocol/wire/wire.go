// Package wire is the byte encoding of everything that is signed or hashed.
//
// It is canonical: a value has one encoding and a Reader accepts no other, so
// equal values have equal hashes. Integers are varints of the shortest form
// (zigzag if signed); byte strings and lists follow their length.
//
// A Reader is safe on hostile input. After its first error every read gives
// zero, so a decoder reads straight through and asks Close once.
package wire

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// ErrMalformed is wrapped by every error of a Reader.
var ErrMalformed = errors.New("malformed")

type unsigned interface {
	~uint8 | ~uint16 | ~uint32 | ~uint64
}

// AppendUint appends an unsigned varint.
func AppendUint[N unsigned](b []byte, n N) []byte {
	if n < 0x80 {
		return append(b, byte(n))
	}
	return appendLong(b, uint64(n))
}

// appendLong has shortcuts for the varints of two and three bytes, which most prices and sizes are, and for those of eight, which every time and every ID is.
func appendLong(b []byte, n uint64) []byte {
	switch {
	case n < 1<<14:
		return append(b, byte(n)|0x80, byte(n>>7))
	case n < 1<<21:
		return append(b, byte(n)|0x80, byte(n>>7)|0x80, byte(n>>14))
	case n>>49 == 0 || n>>56 != 0:
		return binary.AppendUvarint(b, n)
	}
	return binary.LittleEndian.AppendUint64(b, spread(n)|moreBits)
}

// spread gives a byte to each seven of the 56 low bits. Each step moves up the upper half of every group.
func spread(n uint64) uint64 {
	n = n&0x0000_0000_0fff_ffff | n&0x00ff_ffff_f000_0000<<4
	n = n&0x0000_3fff_0000_3fff | n&0x0fff_c000_0fff_c000<<2
	return n&0x007f_007f_007f_007f | n&0x3f80_3f80_3f80_3f80<<1
}

// moreBits are those that say, in a varint of eight bytes, that another byte follows.
const moreBits = 0x0080_8080_8080_8080

// AppendInt appends a zigzag varint.
func AppendInt[N ~int64](b []byte, n N) []byte { return AppendUint(b, Zigzag(int64(n))) }

// AppendBool appends 0 or 1.
func AppendBool(b []byte, v bool) []byte {
	if v {
		return append(b, 1)
	}
	return append(b, 0)
}

// AppendBytes appends s after its length.
func AppendBytes[S ~string | ~[]byte](b []byte, s S) []byte {
	return append(AppendUint(b, uint64(len(s))), s...)
}

// Item is a pointer to a T that can encode and decode itself.
type Item[T any] interface {
	*T
	Append(b []byte) []byte
	Read(r *Reader)
}

// AppendList appends items after their count.
func AppendList[T any, P Item[T]](b []byte, items []T) []byte {
	b = AppendUint(b, uint64(len(items)))
	for i := range items {
		b = P(&items[i]).Append(b)
	}
	return b
}

// Decode reads one T that fills b exactly.
func Decode[T any, P Item[T]](b []byte) (*T, error) {
	v, r := new(T), NewReader(b)
	P(v).Read(r)
	if err := r.Close(); err != nil {
		return nil, err
	}
	return v, nil
}

// Reader decodes from a slice, which its results may share.
type Reader struct {
	rest []byte
	err  error
}

// NewReader reads from b.
func NewReader(b []byte) *Reader { return &Reader{rest: b} }

// Fail records that the input breaks a rule, unless an error is already recorded.
func (r *Reader) Fail(format string, args ...any) {
	if r.err == nil {
		r.rest, r.err = nil, fmt.Errorf("%w: %s", ErrMalformed, fmt.Sprintf(format, args...))
	}
}

// Err is the first error so far.
func (r *Reader) Err() error { return r.err }

// Rest is the input not yet read.
func (r *Reader) Rest() []byte { return r.rest }

// Close returns the first error, counting unread bytes as one.
func (r *Reader) Close() error {
	if len(r.rest) > 0 {
		r.Fail("%d bytes left over", len(r.rest))
	}
	return r.err
}

// Fill reads exactly len(dst) bytes.
func (r *Reader) Fill(dst []byte) { copy(dst, r.take(len(dst))) }

// Skip passes over n bytes.
func (r *Reader) Skip(n int) { r.take(n) }

// Bytes reads a byte string of at most limit bytes, without copying it.
func (r *Reader) Bytes(limit int) []byte { return r.take(r.Count(limit)) }

// Bool reads 0 or 1.
func (r *Reader) Bool() bool { return UpTo(r, uint8(1)) == 1 }

// Count reads a length of at most limit. Every item takes a byte or more, so
// a count beyond the remaining input is refused too.
func (r *Reader) Count(limit int) int {
	n := UpTo(r, uint64(limit))
	if n > uint64(len(r.rest)) {
		r.Fail("cut short")
		return 0
	}
	return int(n)
}

func (r *Reader) take(n int) []byte {
	if n > len(r.rest) {
		r.Fail("cut short")
		return nil
	}
	b := r.rest[:n:n]
	r.rest = r.rest[n:]
	return b
}

func (r *Reader) varint() uint64 {
	if len(r.rest) > 0 && r.rest[0] < 0x80 {
		n := r.rest[0]
		r.rest = r.rest[1:]
		return uint64(n)
	}
	if len(r.rest) >= 8 {
		// This undoes appendLong. A last byte of zero is not the shortest form.
		if n := binary.LittleEndian.Uint64(r.rest); n&(moreBits|1<<63) == moreBits && n>>56 != 0 {
			r.rest = r.rest[8:]
			n = n&0x007f_007f_007f_007f | n&0x7f00_7f00_7f00_7f00>>1
			n = n&0x0000_3fff_0000_3fff | n&0x3fff_0000_3fff_0000>>2
			return n&0x0000_0000_0fff_ffff | n&0x0fff_ffff_0000_0000>>4
		}
	}
	v, n := binary.Uvarint(r.rest)
	if n <= 0 || (n > 1 && r.rest[n-1] == 0) {
		r.Fail("bad or missing integer")
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Uint reads an unsigned varint that fits N.
func Uint[N unsigned](r *Reader) N { return UpTo(r, ^N(0)) }

// UpTo reads an unsigned varint of at most limit.
func UpTo[N unsigned](r *Reader, limit N) N {
	v := r.varint()
	if v > uint64(limit) {
		r.Fail("%d is above the limit of %d", v, uint64(limit))
		return 0
	}
	return N(v)
}

// Int reads a zigzag varint.
func Int[N ~int64](r *Reader) N {
	v := r.varint()
	return N(v>>1) ^ -N(v&1)
}

// List reads at most limit items. Memory grows with the items actually
// present, not with the count that the input claims.
func List[T any, P Item[T]](r *Reader, limit int) []T {
	const trusted, growth = 256, 4
	n := r.Count(limit)
	if n == 0 {
		return nil
	}
	items := make([]T, 0, min(n, trusted))
	for i := 0; i < n && r.err == nil; i++ {
		if i == cap(items) { // append would copy a long list about five times over
			items = append(make([]T, 0, min(n, growth*i)), items...)
		}
		items = items[:i+1]
		P(&items[i]).Read(r)
	}
	return items
}
