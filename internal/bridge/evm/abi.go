package evm

import (
	"encoding/binary"
	"errors"
	"math/big"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const wordBytes = 32

// A Value is an argument in the contract ABI's encoding.
type Value struct {
	encoded []byte
	dynamic bool // its length varies, so a tuple holds an offset to it
}

// Word is a bytes32, or any shorter big-endian number.
func Word(b []byte) Value {
	return Value{encoded: append(make([]byte, wordBytes-len(b), wordBytes), b...)}
}

// Uint is an unsigned integer of any width.
func Uint[N ~uint8 | ~uint64 | ~int | ~int64](n N) Value {
	return Word(binary.BigEndian.AppendUint64(nil, uint64(n)))
}

// Address is an address.
func Address(a unit.Address) Value { return Word(a[:]) }

// Bool is a bool.
func Bool(b bool) Value {
	if b {
		return Uint(1)
	}
	return Uint(0)
}

// Tuple is a struct, or a function's arguments.
func Tuple(members ...Value) (tuple Value) {
	headBytes := 0
	for _, m := range members {
		if m.dynamic {
			headBytes += wordBytes
		} else {
			headBytes += len(m.encoded)
		}
	}
	var tail []byte
	for _, m := range members {
		if m.dynamic {
			tuple.dynamic = true
			tuple.encoded = append(tuple.encoded, Uint(headBytes+len(tail)).encoded...)
			tail = append(tail, m.encoded...)
		} else {
			tuple.encoded = append(tuple.encoded, m.encoded...)
		}
	}
	tuple.encoded = append(tuple.encoded, tail...)
	return tuple
}

// List is an array whose length varies.
func List[T any](items []T, encode func(T) Value) Value {
	members := make([]Value, len(items))
	for i, item := range items {
		members[i] = encode(item)
	}
	return Value{encoded: append(Uint(len(items)).encoded, Tuple(members...).encoded...), dynamic: true}
}

// Encode is Solidity's abi.encode.
func Encode(values ...Value) []byte { return Tuple(values...).encoded }

// Calldata calls the function with a signature such as "transfer(address,uint256)".
func Calldata(function string, arguments ...Value) []byte {
	selector := signature.Keccak([]byte(function))
	return append(selector[:4:4], Encode(arguments...)...)
}

var errMalformed = errors.New("the EVM node's answer does not fit the contract's interface: is the contract's address right?")

// A Reader decodes what a call returns. After a failure it gives zeros, and Err says so.
type Reader struct {
	data []byte
	next int
	err  error
}

// Err is the first failure of the call or of its decoding.
func (r *Reader) Err() error { return r.err }

// Word reads a bytes32.
func (r *Reader) Word() (word [wordBytes]byte) {
	if r.err == nil && len(r.data)-r.next < wordBytes {
		r.err = errMalformed
	}
	if r.err == nil {
		r.next += copy(word[:], r.data[r.next:])
	}
	return word
}

// Uint reads an integer, which must fit 64 bits.
func (r *Reader) Uint() uint64 { return binary.BigEndian.Uint64(r.low(8)) }

// Money reads a balance. Anyone can add to one, so a balance beyond the ledger's range reads as the largest.
func (r *Reader) Money() unit.Micros {
	word := r.Word()
	if n := new(big.Int).SetBytes(word[:]); n.IsInt64() {
		return unit.Micros(n.Int64())
	}
	return 1<<63 - 1
}

// Bool reads a bool.
func (r *Reader) Bool() bool { return r.Uint() != 0 }

// Address reads an address.
func (r *Reader) Address() unit.Address { return unit.Address(r.low(len(unit.Address{}))) }

func (r *Reader) low(size int) []byte {
	word := r.Word()
	if slices.Max(word[:wordBytes-size]) != 0 {
		r.err = errMalformed
	}
	return word[wordBytes-size:]
}

// ReadList reads an array of items of fixed size. It must be the last of the values returned.
func ReadList[T any](r *Reader, read func(*Reader) T) (items []T) {
	r.next = int(min(r.Uint(), uint64(len(r.data))))
	for count := r.Uint(); count > 0 && r.err == nil; count-- {
		items = append(items, read(r))
	}
	return items
}
