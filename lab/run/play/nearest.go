package play

import (
	"cmp"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// leave draws the validators that an account moves to.
func (p *Player) leave(a *account, now time.Time) []int {
	if a.left == nil {
		a.left = map[unit.Validator]time.Time{}
	}
	a.left[a.lines[0].validator] = now
	return p.drawValidators(a, now)
}

// drawValidators draws others than the account's own, if there are enough. As in the shipped clients, they are the
// nearest that it has not left lately, and failing that those that it left longest ago. Restless accounts take any.
func (p *Player) drawValidators(a *account, now time.Time) []int {
	type candidate struct {
		server int
		left   time.Time // zero if long ago
		trip   time.Duration
	}
	net := &p.Workload.Network
	candidates := make([]candidate, 0, net.Nodes())
	for _, server := range net.Servers() {
		c := candidate{server: server}
		if !p.Workload.Clients.Restless {
			c.trip = net.RTT[a.region][net.RegionOf[server]]
			if left, hasLeft := a.left[unit.Validator(server)]; hasLeft && now.Sub(left) < client.LeftFor {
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
