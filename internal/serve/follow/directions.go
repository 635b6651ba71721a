package follow

// This file is how a node directs an observer that is looking for a parent: to itself if it has a place, and otherwise
// to the observers that follow it. So a few known addresses lead to a free place in a tree of any size.

import (
	"math/rand/v2"
	"net/http"
	"net/netip"
	"slices"
	"strconv"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const (
	// portHeader comes with the calls of an observer that may be named to others. It has that observer's follow port.
	// The host is the one that the call came from, so that nobody can have a third party dialled.
	portHeader = "Halyard-Port"

	maxReferrals       = 16
	maxDirectionsBytes = 4 << 10
)

// A referral names an observer's follow port.
type referral struct {
	key     unit.Key
	address netip.AddrPort
}

func (r *referral) Append(b []byte) []byte {
	address, _ := r.address.MarshalBinary() // It never fails.
	return wire.AppendBytes(append(b, r.key[:]...), address)
}

func (r *referral) Read(from *wire.Reader) {
	const ipv6AndPort = 18
	from.Fill(r.key[:])
	if err := r.address.UnmarshalBinary(from.Bytes(ipv6AndPort)); err != nil {
		from.Fail("an address: %v", err)
	}
}

// mayComeFrom reports whether an observer should dial r on the word of the node at that address.
// A node on the Internet must not be able to point it into its own network, or at its cloud's services.
func (r *referral) mayComeFrom(referrer netip.Addr) bool {
	host, referrer := r.address.Addr().Unmap(), referrer.Unmap()
	switch {
	case r.key == unit.Key{} || r.address.Port() == 0:
		return false
	case host.IsLoopback():
		return referrer.IsLoopback()
	case isInternal(host):
		return referrer.IsLoopback() || isInternal(referrer)
	}
	return host.IsGlobalUnicast()
}

var sharedAddresses = netip.MustParsePrefix("100.64.0.0/10") // RFC 6598

func isInternal(host netip.Addr) bool { return host.IsPrivate() || sharedAddresses.Contains(host) }

// directions is the answer to /directions. Like a Status, it is only used to choose among upstreams.
type directions struct {
	hasPlace  bool // for the asker, and the node is current and takes orders
	tier      uint8
	referrals []referral
}

func (m *directions) Append(b []byte) []byte {
	return wire.AppendList(wire.AppendUint(wire.AppendBool(b, m.hasPlace), m.tier), m.referrals)
}

func (m *directions) Read(r *wire.Reader) {
	m.hasPlace, m.tier = r.Bool(), wire.Uint[uint8](r)
	m.referrals = wire.List[referral](r, maxReferrals)
}

// serveDirections answers any observer of the network, since one that has no place is just who needs it.
func (s *Server) serveDirections(w http.ResponseWriter, r *http.Request) {
	key, err := s.keyOfCaller(r)
	if err != nil {
		turnAway(w, err)
		return
	}
	status := s.Source.Status()
	answer := directions{tier: status.Tier}
	answer.hasPlace, answer.referrals = s.downstreams.direct(key)
	answer.hasPlace = answer.hasPlace && status.Current && !status.TakesNoOrders
	encoded := answer.Append(nil)
	w.Header().Set("Connection", "close")
	w.Header().Set("Content-Length", strconv.Itoa(len(encoded)))
	_, _ = w.Write(encoded) // The asker tries another.
}

// direct reports whether an observer would be admitted, and names some of those that have been.
func (all *downstreams) direct(key unit.Key) (hasPlace bool, referrals []referral) {
	admission := all.admission()
	all.mu.Lock()
	defer all.mu.Unlock()
	hasPlace = all.countStrangers() < admission.Strangers || all.byKey[key] != nil || slices.Contains(admission.Keys, key)
	for _, d := range all.byKey {
		if address := d.address.Load(); address != nil && d.key != key {
			referrals = append(referrals, referral{d.key, *address})
		}
	}
	rand.Shuffle(len(referrals), func(i, j int) { referrals[i], referrals[j] = referrals[j], referrals[i] })
	return hasPlace, referrals[:min(len(referrals), maxReferrals)]
}

// noteAddress remembers where a downstream can be followed, if its call says that it may be.
func (d *downstream) noteAddress(r *http.Request) {
	port, badPort := strconv.ParseUint(r.Header.Get(portHeader), 10, 16)
	caller, badCaller := netip.ParseAddrPort(r.RemoteAddr)
	if badPort == nil && badCaller == nil {
		d.address.Store(new(netip.AddrPortFrom(caller.Addr().Unmap().WithZone(""), uint16(port))))
	}
}
