// Package hosts spreads a lab run over several machines. Each is given the same Plan and
// its own name, and takes the roles that the plan gives that name:
//
//   - a host runs validators, publishes the index to them and plays their faults;
//   - a shard plays some of the accounts;
//   - the collector keeps the others in step, and gathers one record of the whole run.
//
// No machine can make another do anything. Each posts notices of how far it has got, serves
// them and its part of the record over read-only HTTP, and waits on the notices of others.
// The delays are the real network's, and the machines' clocks must agree.
package hosts

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"slices"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Spec is a run as its user describes it.
type Spec struct {
	Workload *workload.Workload
	// Hosts and Clients list machines, each as NAME or REGION=NAME. Those with no region
	// share whatever belongs to the regions that have no machine of their own.
	Hosts, Clients []string
	ObserverHosts  []string // likewise; if empty, observers share the Hosts
	Collector      string   // the first of Clients if empty
	FirstPort      int
	Outside        []workload.FaultKind
}

// A Plan is a Spec worked out. Every machine comes to the same one.
type Plan struct {
	workload  *workload.Workload
	id        string // differs between machines that were given different Specs
	layout    network.Layout
	machines  []*machine
	collector *machine
	hosts     []*machine
	shards    []*machine
	shardOf   []*machine // by account number, less 1
}

type machine struct {
	name       string
	board      netip.AddrPort
	validators []int // and observers
	accounts   int
}

// NewPlan resolves the machines' names, and deals out the validators and the accounts.
func NewPlan(ctx context.Context, s Spec) (*Plan, error) {
	w := s.Workload
	p := &Plan{workload: w, id: s.fingerprint()}
	hosts, hostsErr := p.enlist(s.Hosts)
	clients, clientsErr := p.enlist(s.Clients)
	if err := cmp.Or(hostsErr, clientsErr); err != nil {
		return nil, err
	}
	inBlocks := func(i, count, machines int) int { return i * machines / count }
	hostOf, err := p.deal(hosts, w.Network.RegionOf[:w.Network.Validators], inBlocks)
	if err != nil {
		return nil, fmt.Errorf("validators: %w", err)
	}
	if len(s.ObserverHosts) > 0 {
		if hosts, err = p.enlist(s.ObserverHosts); err != nil {
			return nil, err
		}
	}
	observerHostOf, err := p.deal(hosts, w.Network.RegionOf[w.Network.Validators:], inBlocks)
	if err != nil {
		return nil, fmt.Errorf("observers: %w", err)
	}
	hostOf = append(hostOf, observerHostOf...)
	var regions []int
	for _, a := range w.Population {
		regions = append(regions, w.Network.RegionOf[a.Validators[0]])
	}
	// Accounts come busiest first, so they are dealt in turn.
	if p.shardOf, err = p.deal(clients, regions, func(i, _, machines int) int { return i % machines }); err != nil {
		return nil, fmt.Errorf("clients: %w", err)
	}
	_, firstClient := splitEntry(s.Clients[0])
	p.collector = p.add(cmp.Or(s.Collector, firstClient))

	p.layout = network.Layout{FirstPort: s.FirstPort + len(p.machines), Outside: s.Outside}
	if last := p.layout.FirstPort + len(hostOf)*network.PortsPerValidator - 1; s.FirstPort < 1 || last > math.MaxUint16 {
		return nil, fmt.Errorf("there are no ports %d to %d", s.FirstPort, last)
	}
	if err := p.resolve(ctx, s.FirstPort); err != nil {
		return nil, err
	}
	p.assign(hostOf)
	return p, p.layout.Check(w)
}

func (s Spec) fingerprint() string {
	w := s.Workload
	text := fmt.Append(nil, w.Text, w.Seed, w.Scale, w.Network.Validators, s.Hosts, s.Clients, s.Collector, s.Outside)
	text = fmt.Append(text, w.Network.Observers, s.ObserverHosts)
	return unit.Sum(text).String()
}

func splitEntry(entry string) (region, name string) {
	if region, name, ok := strings.Cut(entry, "="); ok {
		return region, name
	}
	return "", entry
}

// enlist adds the machines of a list, and returns them by the name of their region.
func (p *Plan) enlist(entries []string) (map[string][]*machine, error) {
	byRegion := map[string][]*machine{}
	for _, entry := range entries {
		region, name := splitEntry(entry)
		if regions := p.workload.Network.Regions; region != "" && !slices.Contains(regions, region) {
			return nil, fmt.Errorf("%s: the workload's regions are %s", entry, strings.Join(regions, ", "))
		}
		byRegion[region] = append(byRegion[region], p.add(name))
	}
	return byRegion, nil
}

func (p *Plan) find(name string) *machine {
	if i := slices.IndexFunc(p.machines, func(m *machine) bool { return m.name == name }); i >= 0 {
		return p.machines[i]
	}
	return nil
}

func (p *Plan) add(name string) *machine {
	if p.find(name) == nil {
		p.machines = append(p.machines, &machine{name: name})
	}
	return p.find(name)
}

// deal gives a machine to each of some things, whose regions are listed. pick chooses
// one of a number of machines for the i-th of the count things that share them.
func (p *Plan) deal(machines map[string][]*machine, regions []int, pick func(i, count, machines int) int) ([]*machine, error) {
	sharing := map[string][]int{}
	for thing, region := range regions {
		pool := p.workload.Network.Regions[region]
		if machines[pool] == nil {
			if machines[""] == nil {
				return nil, fmt.Errorf("%s has no machine", pool)
			}
			pool = ""
		}
		sharing[pool] = append(sharing[pool], thing)
	}
	dealt := make([]*machine, len(regions))
	for pool, things := range sharing {
		for i, thing := range things {
			dealt[thing] = machines[pool][pick(i, len(things), len(machines[pool]))]
		}
	}
	return dealt, nil
}

func (p *Plan) resolve(ctx context.Context, firstPort int) error {
	var problems []error
	for i, m := range p.machines {
		if addresses, err := net.DefaultResolver.LookupNetIP(ctx, "ip4", m.name); err != nil {
			problems = append(problems, err)
		} else {
			m.board = netip.AddrPortFrom(addresses[0].Unmap(), uint16(firstPort+i))
		}
	}
	return errors.Join(problems...)
}

func (p *Plan) assign(hostOf []*machine) {
	for v, m := range hostOf {
		m.validators = append(m.validators, v)
		p.layout.Addresses = append(p.layout.Addresses, m.board.Addr())
	}
	for _, m := range p.shardOf {
		m.accounts++
	}
	for _, m := range p.machines {
		if len(m.validators) > 0 {
			p.hosts = append(p.hosts, m)
		}
		if m.accounts > 0 {
			p.shards = append(p.shards, m)
		}
	}
}

// String lists each machine's roles, and the faults that are left to the user.
func (p *Plan) String() string {
	var b strings.Builder
	net := p.workload.Network
	for _, m := range p.machines {
		var roles []string
		for _, v := range m.validators {
			role := "validator"
			if net.IsObserver(v) {
				role = "observer"
			}
			roles = append(roles, fmt.Sprintf("%s %d (%s)", role, v, net.Regions[net.RegionOf[v]]))
		}
		if m.accounts > 0 {
			roles = append(roles, fmt.Sprint(m.accounts, " accounts"))
		}
		if m == p.collector {
			roles = append(roles, "collector")
		}
		fmt.Fprintf(&b, "%s: %s\n", m.name, cmp.Or(strings.Join(roles, ", "), "nothing"))
	}
	for _, chore := range p.chores(p.workload.FaultOrder(nil)) {
		fmt.Fprintln(&b, chore)
	}
	return b.String()
}

// chores describes the faults that are to be done from outside.
func (p *Plan) chores(order []int) (chores []string) {
	for _, f := range p.workload.Faults {
		if slices.Contains(p.layout.Outside, f.Kind) && f.From < f.To {
			var names []string
			for _, m := range p.hostsOf(f.Slice(order)) {
				names = append(names, m.name)
			}
			chores = append(chores, fmt.Sprintf("from outside: %s of %s from %v to %v after time 0",
				f.Kind, strings.Join(names, ","), f.At.Round(time.Millisecond), f.End().Round(time.Millisecond)))
		}
	}
	return chores
}

func (p *Plan) hostsOf(validators []int) []*machine {
	return slices.DeleteFunc(slices.Clone(p.hosts), func(m *machine) bool {
		return !slices.ContainsFunc(m.validators, func(v int) bool { return slices.Contains(validators, v) })
	})
}
