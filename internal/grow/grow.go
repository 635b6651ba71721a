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
