package network

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"

	"github.com/halyard-exchange/halyard/lab/run/link"
	"github.com/halyard-exchange/halyard/lab/workload"
)

// PortsPerValidator is how many ports a Layout gives each validator: its own, and one
// for its order port to hide at when a relay takes its place.
const PortsPerValidator = int(portCount) + 1

var loopback = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// A Layout says where the validators of a network of several machines are. They dial
// each other directly, so the delays between them are the real network's.
type Layout struct {
	Addresses []netip.Addr // by validator: its machine's, in IPv4
	FirstPort int          // validator v's ports start at FirstPort + v × PortsPerValidator
	// Outside lists the kinds of fault that someone else does to the machines, on time.
	Outside []workload.FaultKind
}

// A Part is one machine's share of a Layout.
type Part struct {
	Layout
	Local []int  // the validators that run here
	Disk  string // the folder for their homes
	// Resume says that the machine lost power in this run: its validators start again
	// from the homes that are there.
	Resume bool
}

// Check names everything in w that a network so laid out cannot honour.
func (l Layout) Check(w *workload.Workload) error {
	problems := []error{Check(w, l.Outside...)}
	for i, f := range w.Faults {
		if (f.Kind == workload.Partition || f.Kind == workload.PowerLoss) && !slices.Contains(l.Outside, f.Kind) {
			problems = append(problems, fmt.Errorf("fault %d: across machines, %q has to be done from outside", i+1, f.Kind))
		}
	}
	return errors.Join(problems...)
}

// Endpoint is the URL of a validator's API.
func (l Layout) Endpoint(validator int) string {
	return "http://" + l.at(l.Addresses[validator], validator, apiPort).String()
}

func (l Layout) at(address netip.Addr, validator int, p port) netip.AddrPort {
	return netip.AddrPortFrom(address, uint16(l.FirstPort+validator*PortsPerValidator+int(p)))
}

// Binding is the address to listen on so as to be reached at address: every interface,
// unless machines are only being imitated on loopback.
func Binding(address netip.Addr) netip.Addr {
	if address.IsLoopback() {
		return address
	}
	return netip.IPv4Unspecified()
}

// wire gives a relay only to the order port of a local validator that a gossip fault may strike.
func (p *Part) wire(w *workload.Workload) *wiring {
	n := w.Network.Nodes()
	x := &wiring{listen: make([][portCount]netip.AddrPort, n), public: make([][portCount]netip.AddrPort, n)}
	for v, address := range p.Addresses {
		for kind := range portCount {
			x.public[v][kind], x.listen[v][kind] = p.at(address, v, kind), p.at(Binding(address), v, kind)
		}
	}
	for _, v := range p.Local {
		own, private := &x.listen[v], x.local(v, adminPort).Addr()
		own[adminPort] = p.at(private, v, adminPort)
		if w.Network.Observers > 0 && !w.Network.IsObserver(v) {
			own[apiPort] = p.at(private, v, apiPort) // closed to all but this machine's own questions
		}
		if mayLag(w, v) {
			route := link.Route{Listen: own[ordersPort], Target: p.at(private, v, portCount), Connections: n}
			own[ordersPort] = route.Target
			x.hops, x.routes = append(x.hops, hop{v, v, ordersPort}), append(x.routes, route)
		}
	}
	return x
}

func mayLag(w *workload.Workload, v int) bool {
	order := w.FaultOrder(nil)
	return !w.Network.IsObserver(v) && slices.ContainsFunc(w.Faults, func(f workload.Fault) bool {
		return (f.Kind == workload.GossipDelay || f.Kind == workload.GossipCut) &&
			(w.Network.OrdersFaultsLate() || slices.Contains(f.Slice(order), v))
	})
}

func (c *Config) check() error {
	if c.Part != nil && len(c.Workload.Replaced()) > 0 {
		return errors.New("the lab replaces founders only on one machine")
	}
	if c.Part != nil {
		return c.Part.Check(c.Workload)
	}
	return Check(c.Workload)
}

func (c *Config) resumes() bool { return c.Part != nil && c.Part.Resume }

// disk is the folder that takes the validators' homes.
func (c *Config) disk() string {
	if c.Part != nil {
		return c.Part.Disk
	}
	return c.Dir
}
