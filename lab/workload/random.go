package workload

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
)

// random is a seeded generator with the draws that the format needs.
type random struct{ *rand.Rand }

// random returns the generator for one purpose. Each purpose has its own, so that
// adding an event or a validator leaves every other draw as it was.
func (w *Workload) random(purpose ...any) random {
	h := sha256.Sum256(fmt.Appendln(nil, w.Seed, purpose))
	return random{rand.New(rand.NewPCG(binary.BigEndian.Uint64(h[:]), binary.BigEndian.Uint64(h[8:])))}
}

func (r random) chance(p float64) bool { return r.Float64() < p }

func (r random) side(buyShare float64) Side {
	if r.chance(buyShare) {
		return Buy
	}
	return Sell
}

func (r random) logNormal(median, sigma float64) float64 {
	return median * math.Exp(sigma*r.NormFloat64())
}

func (r random) logUniform(span Range) float64 {
	return span.Low * math.Exp(r.Float64()*math.Log(span.High/span.Low))
}

// A distribution draws indexes by weight. It holds the running totals of the weights.
type distribution []float64

func newDistribution(weights []float64) distribution {
	d := make(distribution, len(weights))
	total := 0.0
	for i, weight := range weights {
		total += weight
		d[i] = total
	}
	return d
}

func (d distribution) draw(r random) int {
	x := r.Float64() * d[len(d)-1]
	return sort.Search(len(d)-1, func(i int) bool { return d[i] > x })
}

// zipf gives the weights of ranks 1 to n.
func zipf(n int, exponent, offset float64) []float64 {
	weights := make([]float64, n)
	for i := range weights {
		weights[i] = math.Pow(float64(i+1)+offset, -exponent)
	}
	return weights
}

func weightsOf(entries []Weighted) []float64 {
	weights := make([]float64, len(entries))
	for i, e := range entries {
		weights[i] = e.Weight
	}
	return weights
}

func sum(xs []float64) (total float64) {
	for _, x := range xs {
		total += x
	}
	return total
}
