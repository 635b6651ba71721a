package devnet

import (
	"math"
	"time"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// swells are the waves of the simulated index. They add up to 2% at most.
var swells = []struct{ seconds, height float64 }{{7, 0.0001}, {31, 0.0004}, {173, 0.0015}, {1201, 0.005}, {9001, 0.013}}

// index is the simulated price of each market. It is a function of the clock, so
// a network that resumes needs no memory of it, and it begins at the genesis prices.
func index(g *genesis.Genesis, now time.Time) []unit.Ticks {
	elapsed := now.Sub(g.Time).Seconds()
	prices := make([]unit.Ticks, len(g.Markets))
	for m := range prices {
		level := 1.0
		for i, s := range swells {
			// Each market has its own tempo and direction for each swell.
			tempo := math.Tan(float64(1 + m*len(swells) + i))
			tempo = math.Copysign(1+math.Mod(math.Abs(tempo), 1), tempo)
			level += s.height * math.Sin(2*math.Pi*tempo*elapsed/s.seconds)
		}
		prices[m] = unit.Ticks(math.Round(level * float64(g.Markets[m].StartPrice())))
	}
	return prices
}
