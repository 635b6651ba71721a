package network

import (
	"net/netip"
	"slices"

	"github.com/halyard-exchange/halyard/internal/devnet/ports"
	"github.com/halyard-exchange/halyard/lab/run/link"
	"github.com/halyard-exchange/halyard/lab/workload"
)

// A port is one of the things that a validator listens for.
type port int

const (
	consensusPort port = iota
	controlPort
	ordersPort
	apiPort
	adminPort
	followPort
	portCount
)

// ofHeir, added to a port, gives that of the node's heir.
const ofHeir = portCount

var peerPorts = []port{consensusPort, controlPort, ordersPort}

// A hop names a relay: who dials it, and where it leads.
type hop struct {
	from int // for apiPort a region, for followPort an observer; otherwise the validator that stands for the dialler's class
	to   int
	port port
}

// wiring is every address in a network.
//
// A relay for each pair of validators would need 67,000 ports for 150 of them. So
// diallers that no delay or fault can tell apart form a class, and share relays.
type wiring struct {
	listen  [][portCount]netip.AddrPort        // by validator
	public  [][portCount]netip.AddrPort        // by validator, across machines: where the others dial it
	heirs   map[int]*[portCount]netip.AddrPort // where each node's heir listens
	class   []int                              // by validator: the first of its class
	hops    []hop
	routes  []link.Route // one for each hop
	routeOf map[hop]int
}

func wire(w *workload.Workload, pool *ports.Pool) (*wiring, error) {
	n := w.Network.Validators
	x := &wiring{listen: make([][portCount]netip.AddrPort, w.Network.Nodes()), class: classify(w), routeOf: map[hop]int{}}
	regionOf := w.Network.RegionOf
	for _, to := range w.Network.Servers() {
		for from := range w.Network.Regions {
			x.add(hop{from, to, apiPort}, path(w.Network, from, regionOf[to]))
		}
	}
	for observer := n; observer < w.Network.Nodes(); observer++ {
		for _, to := range w.Network.Upstreams(observer) {
			x.add(hop{observer, to, followPort}, path(w.Network, regionOf[observer], regionOf[to]))
		}
	}
	for to, region := range regionOf[:n] {
		for from, home := range regionOf[:n] {
			for _, p := range peerPorts {
				if from != to {
					x.add(hop{x.class[from], to, p}, path(w.Network, home, region))
				}
			}
		}
	}
	if w.Clients.Shipped {
		for _, a := range w.Population {
			first := a.Validators[0]
			region := w.Network.RegionOf[first]
			x.add(hop{region, first, apiPort}, path(w.Network, region, region))
		}
	}
	x.addHeirs(w.Replaced())
	return x, x.assign(pool)
}

// addHeirs gives the heirs of those nodes relays like their founders', and makes room for their own connections.
// Clients keep their relays, which are turned to an heir when it takes over.
func (x *wiring) addHeirs(nodes []int) {
	x.heirs = map[int]*[portCount]netip.AddrPort{}
	for _, node := range nodes {
		x.heirs[node] = new([portCount]netip.AddrPort)
	}
	for i, h := range x.hops {
		if len(nodes) == 0 || h.port == apiPort {
			continue
		}
		if x.routes[i].Connections *= 2; x.heirs[h.to] != nil {
			h.port += ofHeir
			x.routeOf[h] = len(x.routes)
			x.hops, x.routes = append(x.hops, h), append(x.routes, x.routes[i])
		}
	}
}

// own is where a node, or its heir, listens.
func (x *wiring) own(node int, p port) netip.AddrPort {
	if p >= ofHeir {
		return x.heirs[node][p-ofHeir]
	}
	return x.listen[node][p]
}

// add makes room for one more connection over h.
func (x *wiring) add(h hop, path link.Path) {
	if _, ok := x.routeOf[h]; !ok {
		x.routeOf[h] = len(x.routes)
		x.hops, x.routes = append(x.hops, h), append(x.routes, link.Route{Path: path})
	}
	x.routes[x.routeOf[h]].Connections++
}

func (x *wiring) assign(pool *ports.Pool) (err error) {
	for v := range x.listen {
		for p := range portCount {
			if x.listen[v][p], err = pool.Take(); err == nil && x.heirs[v] != nil {
				x.heirs[v][p], err = pool.Take()
			}
			if err != nil {
				return err
			}
		}
	}
	for i, h := range x.hops {
		x.routes[i].Target = x.own(h.to, h.port)
		if x.routes[i].Listen, err = pool.Take(); err != nil {
			return err
		}
	}
	return nil
}

// local is the address at which a validator's own machine reaches its port.
func (x *wiring) local(v int, p port) netip.AddrPort {
	if own := x.own(v, p); own.Addr().IsUnspecified() {
		return netip.AddrPortFrom(loopback, own.Port())
	}
	return x.own(v, p)
}

// peer is the address at which one validator reaches another's port.
func (x *wiring) peer(from, to int, p port) string {
	if x.public != nil {
		return x.public[to][p].String()
	}
	if from == to {
		return x.own(to, p).String()
	}
	return x.routes[x.routeOf[hop{x.class[from], to, p}]].Listen.String()
}

// upstream is the address at which an observer reaches a validator's follow port.
func (x *wiring) upstream(observer, to int, p port) string {
	if x.public != nil {
		return x.public[to][followPort].String()
	}
	return x.routes[x.routeOf[hop{observer, to, p}]].Listen.String()
}

// api is the address at which a region's clients reach a validator.
func (x *wiring) api(region, to int) string {
	return x.routes[x.routeOf[hop{region, to, apiPort}]].Listen.String()
}

// classify groups the validators that share a region and a side of every partition.
func classify(w *workload.Workload) []int {
	order := w.FaultOrder(nil)
	alike := func(a, b int) bool {
		return w.Network.RegionOf[a] == w.Network.RegionOf[b] && !slices.ContainsFunc(w.Faults, func(f workload.Fault) bool {
			// The proposers' order is known only at time 0, so any two may yet be parted.
			return f.Kind == workload.Partition && (w.Network.OrdersFaultsLate() || parts(order[f.From:f.To], a, b))
		})
	}
	class := make([]int, w.Network.Validators)
	for v := range class {
		for class[v] < v && !alike(class[v], v) {
			class[v]++
		}
	}
	return class
}

// parts reports whether exactly one of a and b is in slice.
func parts(slice []int, a, b int) bool { return slices.Contains(slice, a) != slices.Contains(slice, b) }

func path(n workload.Network, from, to int) link.Path {
	if from == to {
		return link.Path{RTT: n.RTT[from][to]}
	}
	return link.Path{RTT: n.RTT[from][to], Jitter: n.Jitter, Loss: n.LossPercent / 100}
}
