package follow

// This file lets an observer find its own upstreams, which are then called its parents, and replace those that fail.
//
// Orders and questions go to every upstream, so the links must form no cycle. A validator is in tier 0, and an observer
// is one below its lowest upstream. It takes a parent only from a higher tier than its own, unless nobody follows it or
// it has no other. If a parent sinks to the observer's tier, the observer leaves it, or with no other sinks too. So the
// members of a cycle that a race has made leave each other, at the latest when they have sunk to maxTier.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http/httptrace"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// Parents is how many an observer finds, so that it has a second the moment that the first fails.
	Parents = 2
	maxTier = 16
	// A search asks searchWidth nodes of each tier at once, and gives them directionsWait.
	searchWidth    = 4
	directionsWait = 2 * time.Second
	// A search that finds nothing is repeated after a pause that doubles, up to longestSearchPause.
	longestSearchPause = 8 * time.Second
)

// A Tree says how an observer joins one.
type Tree struct {
	// Seeds are where a search begins. With none, the observer has only its fixed upstreams.
	Seeds []Address
	// Port is the observer's own follow port, or 0 if it is not to be named to others.
	Port uint16
	// IsFollowed reports whether the observer has any downstream.
	IsFollowed func() bool
}

var (
	errVacant  = errors.New("no parent has been found yet")
	errAdopted = errors.New("it has just been found")
	errSunk    = errors.New("it is no nearer to the validators than this observer")
)

// IsVacant reports whether no parent has been found for a place.
func (ups *Upstreams) IsVacant(place int) bool { return ups.all[place].address.Load().HostPort == "" }

// Join adds the places for parents. It must precede every other use of ups.
func (ups *Upstreams) Join(tree Tree) error {
	ups.tree = tree
	for range Parents {
		u, err := ups.newUpstream(Address{}, errVacant)
		if err != nil {
			return err
		}
		u.isFound, u.port, u.index = true, tree.Port, len(ups.all)
		ups.all = append(ups.all, u)
	}
	ups.source.Store(ups.all[0])
	return nil
}

// Tier is how many links lie between the observer and the validators, by the longest way.
func (ups *Upstreams) Tier() uint8 { return uint8(ups.tier.Load()) }

// leansOn reports whether an upstream counts towards the observer's tier.
func (u *upstream) leansOn() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.trouble == nil || u.trouble == errAdopted
}

func (ups *Upstreams) leansOnOtherThan(u *upstream) bool {
	return slices.ContainsFunc(ups.all, func(other *upstream) bool { return other != u && other.leansOn() && other.standing() != closed })
}

// judgeTier notes the tier that an upstream claims, and returns errSunk if it should be left for that.
func (ups *Upstreams) judgeTier(u *upstream, tier uint8) error {
	u.tier.Store(uint32(tier))
	if u.isFound && (tier >= maxTier || tier >= ups.Tier() && ups.leansOnOtherThan(u)) {
		return errSunk
	}
	return nil
}

func (u *upstream) hasSunk() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	return u.trouble == errSunk
}

// hasLeft reports whether the observer does without a parent that has sunk. It must not call it, or it would keep its place there.
func (ups *Upstreams) hasLeft(u *upstream) bool { return u.hasSunk() && ups.leansOnOtherThan(u) }

// settleTier leaves the tier as it is while no upstream is up.
func (ups *Upstreams) settleTier() {
	ups.adopting.Lock()
	defer ups.adopting.Unlock()
	var tier uint32
	for _, u := range ups.all {
		if u.leansOn() {
			tier = max(tier, min(u.tier.Load()+1, maxTier))
		}
	}
	if tier != 0 {
		ups.tier.Store(tier)
	}
}

// A replacer seeks another parent for one place, whenever the one there is of no use. It belongs to that place's poller.
type replacer struct {
	pause     time.Duration
	notBefore time.Time
	rejected  map[unit.Key]time.Time // until when
}

// tend keeps a parent that is down until another has been found, since in a halt of the chain all seem so.
func (r *replacer) tend(ctx context.Context, ups *Upstreams, u *upstream) {
	standing := u.standing()
	if standing > shunned {
		r.pause = 0
		return
	}
	now := time.Now()
	if now.Before(r.notBefore) {
		return
	}
	maps.DeleteFunc(r.rejected, func(_ unit.Key, until time.Time) bool { return now.After(until) })
	if standing == shunned || u.hasLied() {
		r.rejected[u.address.Load().Key] = now.Add(liarShunned)
	}
	found := ups.search(ctx, u, func(key unit.Key) bool { return !r.rejected[key].IsZero() })
	if found {
		ups.logger.Info("found a parent", "upstream", u.String(), "tier", ups.Tier())
	}
	// The pause grows even then, so that a parent which fails at once costs the tree no more than having none.
	r.notBefore = time.Now().Add(r.pause/2 + rand.N(r.pause/2+1))
	r.pause = min(max(2*r.pause, statusEvery), longestSearchPause)
}

// lowestTierFor is the lowest from which a parent may be taken for a place.
func (ups *Upstreams) lowestTierFor(u *upstream) int {
	if ups.leansOnOtherThan(u) && ups.tree.IsFollowed() {
		return int(ups.Tier()) - 1
	}
	return maxTier - 1
}

// A lead is what one node has answered to a search.
type lead struct {
	*directions         // nil if it has not
	address     Address // with the key that it showed
	host        netip.Addr
}

// search walks down from the seeds by random ways, and puts the first node that will do in u's place.
func (ups *Upstreams) search(ctx context.Context, u *upstream, isRejected func(unit.Key) bool) (found bool) {
	var asking sync.WaitGroup
	defer asking.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()

	leads := make(chan lead)
	// Each answer may bring more questions, but only searchWidth for each step down.
	askedAt, seen := map[int]int{}, map[unit.Key]bool{ups.self: true}
	depths, awaited := map[string]int{}, 0
	ask := func(address Address, depth int) {
		askedAt[depth]++
		depths[address.HostPort] = depth
		awaited++
		asking.Go(func() {
			select {
			case leads <- ups.askDirections(ctx, address):
			case <-ctx.Done():
			}
		})
	}
	for _, i := range rand.Perm(len(ups.tree.Seeds)) {
		if askedAt[0] < searchWidth {
			ask(ups.tree.Seeds[i], 0)
		}
	}
	for awaited > 0 {
		var l lead
		select {
		case l = <-leads:
			awaited--
		case <-ctx.Done():
			return false
		}
		depth := depths[l.address.HostPort]
		if l.directions == nil {
			continue
		}
		if l.hasPlace && !isRejected(l.address.Key) && ups.adopt(u, l) {
			return true
		}
		if int(l.tier) >= ups.lowestTierFor(u) || depth >= maxTier {
			continue
		}
		// One node may lead to half of the next step, so that a liar cannot steer a search alone.
		untried := slices.DeleteFunc(l.referrals, func(r referral) bool { return seen[r.key] || !r.mayComeFrom(l.host) })
		for _, r := range untried[:min(len(untried), searchWidth/2, searchWidth-askedAt[depth+1])] {
			seen[r.key] = true
			ask(Address{HostPort: r.address.String(), Key: r.key}, depth+1)
		}
	}
	return false
}

func (ups *Upstreams) askDirections(ctx context.Context, address Address) lead {
	l := lead{address: address}
	u, err := ups.newUpstream(address, nil)
	if err != nil {
		return l
	}
	defer u.client.CloseIdleConnections()
	ctx, cancel := context.WithTimeout(ctx, directionsWait)
	defer cancel()
	var peer netip.AddrPort
	gotConn := func(info httptrace.GotConnInfo) { peer, _ = netip.ParseAddrPort(info.Conn.RemoteAddr().String()) }
	response, err := u.open(httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: gotConn}), "/directions", nil)
	if err != nil {
		ups.logger.Debug("a node gives no directions", "node", address.HostPort, "why", err)
		if slices.Contains(ups.tree.Seeds, address) && ctx.Err() != context.Canceled {
			ups.seedWarnings.Do(func() { ups.logger.Warn("a seed gives no directions", "seed", address.HostPort, "why", err) })
		}
		return l
	}
	defer response.Body.Close()
	l.host = peer.Addr()
	l.address.Key, _ = keyOf(response.TLS) // The handshake has required one.
	if answer, err := readExactly(response.Body, response.ContentLength, maxDirectionsBytes); err == nil {
		if decoded, err := wire.DecodeMessage[directions](answer); err == nil {
			l.directions = decoded
		}
	}
	return l
}

// adopt puts a node in u's place, unless it is too low, or is an upstream already.
// The place then counts as down until its next poll, so that orders which the last parent had are sent again.
func (ups *Upstreams) adopt(u *upstream, l lead) bool {
	ups.adopting.Lock()
	defer ups.adopting.Unlock()
	isKnown := func(other *upstream) bool {
		known := other.address.Load()
		if other == u && !u.leansOn() { // A parent may have risen again, or have come back with a new key or at a new address.
			return *known == l.address && !u.hasSunk()
		}
		return known.Key == l.address.Key || known.HostPort == l.address.HostPort
	}
	if int(l.tier) > ups.lowestTierFor(u) || l.address.Key == ups.self || slices.ContainsFunc(ups.all, isKnown) {
		return false
	}
	if !ups.leansOnOtherThan(u) || l.tier >= ups.Tier() {
		ups.tier.Store(uint32(l.tier) + 1)
	}
	u.tier.Store(uint32(l.tier))
	u.roundTrip.Store(0)
	u.lastRun = ""
	u.mu.Lock()
	u.trouble, u.grudges = errAdopted, grudges{}
	u.mu.Unlock()
	u.address.Store(&l.address)
	u.client.CloseIdleConnections()
	return true
}

// String is the upstream's address, for logs.
func (u *upstream) String() string {
	if address := u.address.Load().HostPort; address != "" {
		return address
	}
	return fmt.Sprint("place ", u.index+1)
}
