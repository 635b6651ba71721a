package report

import (
	"fmt"
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/lab/record"
)

// Gossip is what came on the orders connections in a phase, repairs included, over the
// distinct batches among it. It has the validators that no fault touched and that got any.
type Gossip struct {
	Bytes   Ratio `json:"bytes"`
	Batches Ratio `json:"batches"`
}

// Ratio is one figure of many validators. With none it is all zeros.
type Ratio struct {
	Median      float64         `json:"median"`
	Worst       float64         `json:"worst"`
	ByValidator map[int]float64 `json:"by_validator"`
}

func (g Gossip) String() string {
	return fmt.Sprintf("received %.2f times over in bytes (worst validator %.2f), %.2f in batches (%.2f)",
		g.Bytes.Median, g.Bytes.Worst, g.Batches.Median, g.Batches.Worst)
}

func gossipOf(series [][]record.Sample, touched []bool) Gossip {
	bytes, batches := map[int]float64{}, map[int]float64{}
	for v, samples := range series {
		if touched[v] || len(samples) == 0 {
			continue
		}
		if first, last := samples[0].Gossip, samples[len(samples)-1].Gossip; last.DistinctBatches > first.DistinctBatches {
			bytes[v] = round(float64(last.Bytes-first.Bytes)/float64(last.DistinctBytes-first.DistinctBytes), 3)
			batches[v] = round(float64(last.Batches-first.Batches)/float64(last.DistinctBatches-first.DistinctBatches), 3)
		}
	}
	return Gossip{ratioOf(bytes), ratioOf(batches)}
}

func ratioOf(byValidator map[int]float64) Ratio {
	r := Ratio{ByValidator: byValidator}
	if sorted := slices.Sorted(maps.Values(byValidator)); len(sorted) > 0 {
		r.Median, r.Worst = sorted[(len(sorted)-1)/2], sorted[len(sorted)-1]
	}
	return r
}
