// Package dice draws the simulators' random choices. In their build of Go's runtime, the seed decides math/rand.
package dice

import (
	"math/rand/v2"
	"slices"
)

// Chance is true with probability p.
func Chance(p float64) bool { return rand.Float64() < p }

// OneOf picks one of the options. To make one likelier, repeat it.
func OneOf[T any](options ...T) T { return options[rand.IntN(len(options))] }

// Between draws from low to high, both included.
func Between[N ~int | ~int64](low, high N) N { return low + rand.N(high-low+1) }

// Shuffled is a copy of the items in a random order.
func Shuffled[T any](items []T) []T {
	items = slices.Clone(items)
	rand.Shuffle(len(items), func(i, j int) { items[i], items[j] = items[j], items[i] })
	return items
}
