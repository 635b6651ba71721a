package engine

import (
	"math"
	"slices"
)

// Neighbours returns, in order, the peers of validator self among n in a graph
// of small diameter where each has degree peers, rounded up to an even number.
// Links are mutual.
//
// A degree of 0 or less means f+1, the least at which the rest stay connected
// whichever f of 3f+1 fail. A smaller one gives that up to save CPU.
func Neighbours(n, self, degree int) []int {
	if degree <= 0 {
		degree = (n-1)/3 + 1
	}
	var peers []int
	for _, stride := range strides(n, (degree+1)/2) {
		peers = append(peers, (self+stride)%n, (self+n-stride)%n)
	}
	slices.Sort(peers)
	return slices.Compact(peers)
}

// strides picks up to count distances around a ring of n, growing geometrically
// from 1 so that long ones cover the ring and short ones fill the gaps.
func strides(n, count int) []int {
	longest := n / 2
	count = min(count, longest)
	picked := make([]int, count)
	last := 0
	for i := range picked {
		ideal := int(math.Round(math.Pow(float64(longest), float64(i)/float64(count))))
		last = min(max(ideal, last+1), longest-(count-1-i))
		picked[i] = last
	}
	return picked
}
