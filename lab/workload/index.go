package workload

import (
	"cmp"
	"math"
	"slices"
	"sort"
	"time"
)

// Index is the path of the index prices: a step at time 0, one at every index
// interval, and one at each price jump, in order of time.
type Index []IndexStep

// IndexStep holds every market's index from At until the next step.
type IndexStep struct {
	At     time.Duration
	Prices []Micros // of one contract; market m is at m-1
}

// At returns the prices in force at t, for reading only. The starting prices hold
// before the run, and the last ones after it.
func (x Index) At(t time.Duration) []Micros {
	after := sort.Search(len(x), func(i int) bool { return x[i].At > t })
	return x[max(0, after-1)].Prices
}

func (w *Workload) drawIndex() Index {
	type move struct {
		at     time.Duration
		factor func(market int) float64
	}
	r := w.random("index")
	interval := w.Markets.IndexInterval
	deviation := w.Markets.VolatilityBP * basisPoint * math.Sqrt(interval.Seconds())
	var moves []move
	for at := interval; at < w.Duration(); at += interval {
		moves = append(moves, move{at, func(int) float64 { return r.logNormal(1, deviation) }})
	}
	for _, event := range w.Events {
		if jump, ok := event.(PriceJump); ok {
			moves = append(moves, move{jump.At, jump.factor})
		}
	}
	slices.SortStableFunc(moves, func(a, b move) int { return cmp.Compare(a.at, b.at) })

	index := Index{{Prices: slices.Repeat([]Micros{StartPrice}, w.Markets.Count)}}
	for _, m := range moves {
		prices := slices.Clone(index[len(index)-1].Prices)
		for i, price := range prices {
			prices[i] = max(1, Micros(math.Round(float64(price)*m.factor(i+1))))
		}
		index = append(index, IndexStep{m.at, prices})
	}
	return index
}

func (e PriceJump) moves(market int) bool { return e.First <= market && market <= e.Last }

func (e PriceJump) factor(market int) float64 {
	if !e.moves(market) {
		return 1
	}
	return 1 + e.Percent/100
}
