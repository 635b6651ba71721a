package workload

// Observers extend the format. They are numbered after the validators, and a node is either.

import (
	"cmp"
	"slices"
)

const (
	maxObservers = 1000
	// An observer is given at most ownUpstreams validators of its region, and spareUpstreams others.
	ownUpstreams   = 6
	spareUpstreams = 2
)

// Nodes is the number of validators and observers.
func (n Network) Nodes() int { return n.Validators + n.Observers }

// IsObserver reports whether a node is one.
func (n Network) IsObserver(node int) bool { return node >= n.Validators }

// Servers lists the nodes that clients may use: the observers, or if there are none the validators.
func (n Network) Servers() []int {
	if n.Observers == 0 {
		return sequence(n.Validators)
	}
	return sequence(n.Nodes())[n.Validators:]
}

// placeObservers spreads the observers over the regions as the validators are spread.
func (n *Network) placeObservers() {
	shares := make([]float64, len(n.Regions))
	for _, region := range n.RegionOf {
		shares[region]++
	}
	for region, count := range apportion(n.Observers, shares) {
		n.RegionOf = append(n.RegionOf, slices.Repeat([]int{region}, count)...)
	}
}

// inRegion keeps those of some nodes that are in a region.
func (n Network) inRegion(nodes []int, region int) []int {
	return slices.DeleteFunc(nodes, func(node int) bool { return n.RegionOf[node] != region })
}

// Upstreams lists the validators that an observer follows, in the layout of docs/operating/observers.md:
// its share of those in its region, and then the nearest others as spares.
func (n Network) Upstreams(observer int) (upstreams []int) {
	region := n.RegionOf[observer]
	observers := n.inRegion(n.Servers(), region)
	validators := n.inRegion(sequence(n.Validators), region)
	share := min((len(validators)+len(observers)-1)/len(observers), ownUpstreams)
	first := slices.Index(observers, observer) * share
	for i := range share {
		upstreams = append(upstreams, validators[(first+i)%len(validators)])
	}
	elsewhere := slices.DeleteFunc(sequence(n.Validators), func(v int) bool { return n.RegionOf[v] == region })
	slices.SortStableFunc(elsewhere, func(a, b int) int {
		return cmp.Compare(n.RTT[region][n.RegionOf[a]], n.RTT[region][n.RegionOf[b]])
	})
	return append(upstreams, elsewhere[:min(len(elsewhere), spareUpstreams)]...)
}

// moveToObservers gives each account observers in place of the validators that were drawn for it. Those of
// a validator's region take its accounts in turn, as behind a load balancer, so the regions keep their uneven loads.
func (w *Workload) moveToObservers(accounts []Account) {
	n := w.Network
	if n.Observers == 0 {
		return
	}
	servers := n.Servers()
	local := make([][]int, len(n.Regions))
	for region := range local {
		local[region] = n.inRegion(n.Servers(), region)
		if len(local[region]) == 0 {
			local[region] = servers
		}
	}
	dealt := make([]int, len(n.Regions))
	r := w.random("observers")
	for i := range accounts {
		a := &accounts[i]
		region := n.RegionOf[a.Validators[0]]
		chosen := []int{local[region][dealt[region]%len(local[region])]}
		dealt[region]++
		for a.Role != Flooder && len(chosen) < w.Clients.Copies {
			if other := servers[r.IntN(len(servers))]; !slices.Contains(chosen, other) {
				chosen = append(chosen, other)
			}
		}
		a.Validators = chosen
	}
}

// readObserverSlice reads of_observers. In the fault order the observers follow the validators.
func (w *Workload) readObserverSlice(t *table, kind FaultKind) (from, to int) {
	if t.has("of_f") || t.has("of_n") {
		t.fail("of_observers", "a fault strikes either validators or observers")
	}
	if !slices.Contains([]FaultKind{Crash, Wipe, Pause, OldDisk, DamagedDisk}, kind) {
		t.fail("of_observers", "%s cannot strike observers", kind)
	}
	share := t.span("of_observers", Range{}, fraction)
	observers := float64(w.Network.Observers)
	return w.Network.Validators + floor(share.Low*observers), w.Network.Validators + floor(share.High*observers)
}
