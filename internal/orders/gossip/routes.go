package gossip

import (
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// maxGroup is the most validators in one group. It bounds the copies that a relay makes of a batch.
	maxGroup = 15
	// Regions with fewer than minRegion validators are grouped together.
	minRegion = 4
	// maxRelays is the most relays that serve one group. It bounds the origin's upload, whatever liars complain of.
	maxRelays = 3

	// A complaint keeps a relay from serving the complainant for firstGrudge. Each
	// further one makes that four times as long, so liars are tried again less and less often.
	firstGrudge   = 60 * unit.Second
	longestGrudge = 3600 * unit.Second

	// rememberedBatches is how many of the latest relayed batches can be complained of.
	rememberedBatches = 256
)

// A route is a relay, and the validators to which it is to forward a batch.
type route struct {
	relay      unit.Validator
	recipients []unit.Validator
}

// A router chooses the relays for this validator's lane. It reads no clock and does no I/O.
//
// It keeps to the same relays until somebody complains. So liars who drop batches are
// soon replaced for good, and the connections in use stay busy enough for TCP to keep them fast.
type router struct {
	groups  [][]unit.Validator // every peer once; each group is in the order in which relays are preferred
	grudges map[hop]grudge
	recent  [rememberedBatches]routed // by batch number
}

// A hop is the step from a relay to one of its recipients.
type hop struct{ relay, recipient unit.Validator }

// A grudge is the time for which a hop is avoided.
type grudge struct{ until, span unit.Time }

// routed is the way that one batch was sent.
type routed struct {
	place  place
	routes []route
}

// newRouter groups the peers by the regions that the genesis gives. A false region costs only time.
func newRouter(validators genesis.Validators, self unit.Validator) *router {
	byRegion := map[string][]unit.Validator{}
	for v := range unit.Validator(len(validators)) {
		if v != self {
			region := validators[v].Region
			byRegion[region] = append(byRegion[region], v)
		}
	}
	r := &router{grudges: map[hop]grudge{}}
	var scattered []unit.Validator
	for _, region := range slices.Sorted(maps.Keys(byRegion)) {
		if members := byRegion[region]; len(members) < minRegion {
			scattered = append(scattered, members...)
		} else {
			r.addGroups(members, self)
		}
	}
	r.addGroups(scattered, self)
	return r
}

// addGroups divides validators evenly. Each origin prefers another relay, so that busy lanes seldom share one.
func (r *router) addGroups(validators []unit.Validator, self unit.Validator) {
	count := (len(validators) + maxGroup - 1) / maxGroup
	for i := range count {
		group := validators[i*len(validators)/count : (i+1)*len(validators)/count]
		first := (int(self) + len(group)/2) % len(group)
		r.groups = append(r.groups, slices.Concat(group[first:], group[:first]))
	}
}

// route chooses how the batch at tip reaches every peer.
func (r *router) route(tip block.Tip, connected func(peer int) bool, now unit.Time) (routes []route) {
	for _, group := range r.groups {
		routes = append(routes, r.cover(group, connected, now)...)
	}
	r.recent[tip.Number%rememberedBatches] = routed{place{tip.Incarnation, tip.Number}, routes}
	return routes
}

// cover picks relays for one group until every member has one of which it has not complained.
// The last relay that is allowed serves all who are left.
func (r *router) cover(group []unit.Validator, connected func(peer int) bool, now unit.Time) (routes []route) {
	unserved := slices.Clone(group)
	for len(unserved) > 0 && len(routes) < maxRelays {
		best, found := r.widestRoute(unserved, connected, now)
		if !found {
			break
		}
		routes = append(routes, best)
		unserved = slices.DeleteFunc(unserved, func(v unit.Validator) bool {
			return v == best.relay || slices.Contains(best.recipients, v)
		})
	}
	if len(routes) == 0 {
		// No member is known to be connected, but a link may be up and not yet confirmed.
		return []route{{relay: group[0], recipients: group[1:]}}
	}
	last := &routes[len(routes)-1]
	last.recipients = append(last.recipients, unserved...)
	return routes
}

// widestRoute finds the connected member that could serve most of the others.
func (r *router) widestRoute(
	members []unit.Validator, connected func(peer int) bool, now unit.Time,
) (best route, found bool) {
	for _, relay := range members {
		if !connected(int(relay)) {
			continue
		}
		candidate := route{relay: relay}
		for _, v := range members {
			if v != relay && now >= r.grudges[hop{relay, v}].until {
				candidate.recipients = append(candidate.recipients, v)
			}
		}
		if !found || len(candidate.recipients) > len(best.recipients) {
			best = candidate
			found = true
		}
		if len(best.recipients) == len(members)-1 {
			break
		}
	}
	return best, found
}

// complaint notes that a batch did not reach a peer. A peer can so affect only how it is served itself.
func (r *router) complaint(from unit.Validator, missed place, now unit.Time) {
	sent := r.recent[missed.number%rememberedBatches]
	if sent.place != missed {
		return
	}
	for _, route := range sent.routes {
		failed := hop{route.relay, from}
		if last := r.grudges[failed]; slices.Contains(route.recipients, from) && now >= last.until {
			span := min(max(4*last.span, firstGrudge), longestGrudge)
			r.grudges[failed] = grudge{until: now + span, span: span}
		}
	}
}
