// Package grow appends to lists that one block can make many times longer.
package grow

import "slices"

// Append is append, but doubles a full slice. Left to append, a long one grows
// by a quarter, and is copied four times as much.
func Append[T any](s []T, item T) []T {
	if len(s) == cap(s) {
		s = slices.Grow(s, len(s))
	}
	return append(s, item)
}

// maxReused is the most items for which Reuse keeps room.
const maxReused = 1 << 15

// Reuse empties a slice for the next block. It lets a very long one go: a list that
// is kept for each shard could otherwise be made that long in each, one by one.
func Reuse[T any](s []T) []T {
	if cap(s) > maxReused {
		return nil
	}
	return s[:0]
}
