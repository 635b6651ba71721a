package workload

import (
	"cmp"
	"slices"
	"time"
)

// Network is the file's [network] table.
type Network struct {
	Validators int
	// Observers extends the format. With any, clients use only those.
	Observers   int
	Regions     []string
	RegionShare []float64
	RTT         [][]time.Duration // by region
	Jitter      time.Duration
	LossPercent float64
	FaultOrder  string // see Workload.FaultOrder

	// RegionOf is each node's index into Regions.
	RegionOf []int
}

// F is the number of faulty validators that the network tolerates.
func (n Network) F() int { return (n.Validators - 1) / 3 }

// QuorumRoundTrip is the round trip within which the median validator reaches over two thirds of all.
func (n Network) QuorumRoundTrip() time.Duration {
	regions := n.RegionOf[:n.Validators]
	reaches := make([]time.Duration, len(regions))
	for v, from := range regions {
		trips := make([]time.Duration, len(regions))
		for peer, to := range regions {
			trips[peer] = n.RTT[from][to]
		}
		slices.Sort(trips)
		reaches[v] = trips[2*len(trips)/3]
	}
	slices.Sort(reaches)
	return reaches[len(reaches)/2]
}

// OrdersFaultsLate reports whether the fault order depends on the chain's height at time 0.
func (n Network) OrdersFaultsLate() bool {
	return n.FaultOrder == "proposer" || n.FaultOrder == "address"
}

func readNetwork(t *table, o Overrides) Network {
	defer t.done()
	if o.Validators != 0 && t.keys != nil {
		t.keys["validators"] = int64(o.Validators)
	}
	if o.Observers != 0 && t.keys != nil {
		t.keys["observers"] = int64(o.Observers)
	}
	n := Network{
		Validators:  t.integer("validators", 60, between(1, maxValidators)),
		Observers:   t.integer("observers", 0, between(0, maxObservers)),
		Regions:     readRegions(t),
		RTT:         readRTT(t),
		Jitter:      t.duration("jitter_ms", 5*time.Millisecond, nonNegative),
		LossPercent: t.number("loss_percent", 0, between(0, 100)),
		FaultOrder:  t.choice("fault_order", "random", "random", "busiest", "region", "proposer", "address"),
	}
	regions := len(n.Regions)
	equal := slices.Repeat([]float64{1 / float64(regions)}, regions)
	n.RegionShare = list(t, "region_share", equal, func(v any) float64 { return t.toNumber("region_share", v, fraction) })
	t.sumsToOne("region_share", n.RegionShare...)
	if len(n.RegionShare) != regions {
		t.fail("region_share", "needs one share for each of the %d regions", regions)
	}
	if len(n.RTT) != regions || slices.ContainsFunc(n.RTT, func(row []time.Duration) bool { return len(row) != regions }) {
		t.fail("rtt_ms", "needs a row and a column for each of the %d regions", regions)
	}
	if sum(n.RegionShare) > 0 && len(n.RegionShare) == regions {
		for region, count := range apportion(n.Validators, n.RegionShare) {
			n.RegionOf = append(n.RegionOf, slices.Repeat([]int{region}, count)...)
		}
		n.placeObservers()
	}
	return n
}

func readRegions(t *table) []string {
	return list(t, "regions", []string{"us-east", "us-west", "europe", "tokyo", "singapore"}, func(v any) string {
		name, _ := v.(string)
		if name == "" {
			t.fail("regions", "%v is not a name", v)
		}
		return name
	})
}

func readRTT(t *table) [][]time.Duration {
	const ms = time.Millisecond
	def := [][]time.Duration{
		{2 * ms, 65 * ms, 90 * ms, 150 * ms, 215 * ms},
		{65 * ms, 2 * ms, 145 * ms, 100 * ms, 170 * ms},
		{90 * ms, 145 * ms, 2 * ms, 230 * ms, 160 * ms},
		{150 * ms, 100 * ms, 230 * ms, 2 * ms, 70 * ms},
		{215 * ms, 170 * ms, 160 * ms, 70 * ms, 2 * ms},
	}
	return list(t, "rtt_ms", def, func(v any) (row []time.Duration) {
		cells, _ := v.([]any) // anything else is an empty row, which fails the check of the shape
		for _, cell := range cells {
			row = append(row, times(ms, t.toNumber("rtt_ms", cell, nonNegative)))
		}
		return row
	})
}

// apportion splits total by the largest remainder method. Earlier shares win ties.
func apportion(total int, shares []float64) []int {
	counts := make([]int, len(shares))
	remainders := make([]float64, len(shares))
	left, whole := total, sum(shares)
	for i, share := range shares {
		quota := float64(total) * share / whole
		counts[i] = floor(quota)
		remainders[i] = quota - float64(counts[i])
		left -= counts[i]
	}
	order := sequence(len(shares))
	slices.SortStableFunc(order, func(a, b int) int { return cmp.Compare(remainders[b], remainders[a]) })
	for _, i := range order[:left] {
		counts[i]++
	}
	return counts
}

// floor rounds x ≥ 0 down as decimal arithmetic would: 0.29 × 100 is 29.
func floor(x float64) int { return int(x + roundingError) }

// sequence returns 0, 1, ..., n-1.
func sequence(n int) []int {
	out := make([]int, n)
	for i := range out {
		out[i] = i
	}
	return out
}
