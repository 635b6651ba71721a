package play

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/client/homing"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// serversOf is an account's list: the server that the workload gave it, and then the others, nearest first.
func (p *Player) serversOf(a *account) []int {
	if a.servers != nil {
		return a.servers
	}
	first := a.Validators[0]
	random := rand.New(rand.NewPCG(uint64(p.Workload.Seed), uint64(a.Number)))
	others := slices.DeleteFunc(p.Workload.Network.Servers(), func(v int) bool { return v == first })
	random.Shuffle(len(others), func(i, j int) { others[i], others[j] = others[j], others[i] })
	net := &p.Workload.Network
	trip := func(server int) time.Duration { return net.RTT[a.region][net.RegionOf[server]] }
	slices.SortStableFunc(others, func(x, y int) int { return cmp.Compare(trip(x), trip(y)) })
	a.servers = append([]int{first}, others...)
	return a.servers
}

// placeOf is the place of an account's validator in its list. One that is not listed, as a liar may be, comes after all.
func (p *Player) placeOf(a *account) int {
	if place := slices.Index(p.serversOf(a), int(a.lines[0].validator)); place >= 0 {
		return place
	}
	return len(a.servers)
}

// hasMoved reports whether the account is away from the first of its list.
func (a *account) hasMoved() bool { return int(a.lines[0].validator) != a.Validators[0] }

// validators lists those that the account is connected to.
func (a *account) validators() (all []int) {
	for _, l := range a.lines {
		all = append(all, int(l.validator))
	}
	return all
}

// leave gives the validators that an account moves to. The first is the shipped clients' choice, unless it is restless.
func (p *Player) leave(a *account, fault homing.Fault, now time.Time) []int {
	chosen, place := p.drawValidators(a, now), p.placeOf(a)
	if p.Workload.Clients.Restless {
		return chosen
	}
	next := a.route.Successor(place, len(a.servers), now)
	a.route.Leave(place, fault, now)
	return putFirst(a.servers[next], chosen)
}

// drawValidators draws others than the account's own, if there are enough. They are the nearest that it has not left
// lately, and failing that those that it left longest ago. Restless accounts take any.
func (p *Player) drawValidators(a *account, now time.Time) []int {
	type candidate struct {
		server int
		left   time.Time // zero if long ago
		trip   time.Duration
	}
	net := &p.Workload.Network
	candidates := make([]candidate, 0, net.Nodes())
	for place, server := range p.serversOf(a) {
		c := candidate{server: server}
		if !p.Workload.Clients.Restless {
			c.trip = net.RTT[a.region][net.RegionOf[server]]
			if left := a.route.Left(place); now.Sub(left) < homing.LeftFor {
				c.left = left
			}
		}
		if unit.Validator(server) == a.lines[0].validator {
			c.left = now.Add(1)
		}
		candidates = append(candidates, c)
	}
	p.random.Shuffle(len(candidates), func(i, j int) { candidates[i], candidates[j] = candidates[j], candidates[i] })
	slices.SortFunc(candidates, func(x, y candidate) int { return cmp.Or(x.left.Compare(y.left), cmp.Compare(x.trip, y.trip)) })
	chosen := make([]int, p.Workload.Clients.Copies)
	for i := range chosen {
		chosen[i] = candidates[i].server
	}
	return chosen
}
