package follow

import (
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A member is a node's two ends of the link, with no chain behind them.
type member struct {
	Source
	ups     *Upstreams // nil in a validator
	address Address
	server  *Server
	kill    func()

	isLeaving   atomic.Bool
	claimedTier atomic.Uint32 // if it has no upstreams
}

func (m *member) Status() Status {
	if m.ups == nil {
		return Status{Current: true, Tier: uint8(m.claimedTier.Load()), TakesNoOrders: m.isLeaving.Load()}
	}
	return Status{Current: m.ups.LevelWith(0), Tier: m.ups.Tier(), TakesNoOrders: m.ups.TakeNoOrders()}
}

func startMember(t *testing.T, name string, places int, seeds ...Address) *member {
	g, key, logger := testkit.Genesis(1, 1), testkit.Key(name), slog.New(slog.DiscardHandler)
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	m := &member{address: Address{HostPort: port.Addr().String()}}
	server := NewServer(ServerConfig{Genesis: g, Key: key, Source: m, Logger: logger, Admission: func() Admission { return Admission{Strangers: places} }})
	m.server = server
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	if len(seeds) > 0 {
		m.ups, _ = NewUpstreams(g, key, nil, logger)
		tree := Tree{Seeds: seeds, Port: uint16(port.Addr().(*net.TCPAddr).Port), IsFollowed: func() bool { return server.Downstreams() > 0 }}
		if err := m.ups.Join(tree); err != nil {
			t.Fatal(err)
		}
		running.Go(func() { _ = m.ups.Watch(ctx, func(*Status) {}) })
	}
	running.Go(func() { _ = server.Serve(ctx, port) })
	m.kill = func() { cancel(); running.Wait() }
	t.Cleanup(m.kill)
	return m
}

// whyNoTree is empty if every observer has a parent that is up, and every such parent is alive and in a higher tier.
// Each then has a way to a validator, and there is no cycle.
func whyNoTree(members []*member) string {
	for _, m := range members {
		if m.ups != nil && !m.ups.LevelWith(0) {
			return fmt.Sprintf("%s has no parent: %v", m.address.HostPort, m.ups.States())
		} else if m.ups == nil {
			continue
		}
		for _, state := range m.ups.States() {
			i := slices.IndexFunc(members, func(parent *member) bool { return parent.address.HostPort == state.Address })
			if state.Trouble == "" && (i < 0 || members[i].Status().Tier >= m.ups.Tier()) {
				return fmt.Sprintf("%s in tier %d has the parent %s", m.address.HostPort, m.ups.Tier(), state.Address)
			}
		}
	}
	return ""
}

func awaitTree(t *testing.T, members []*member) {
	t.Helper()
	for deadline := time.Now().Add(2 * time.Minute); whyNoTree(members) != ""; time.Sleep(20 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal(whyNoTree(members))
		}
	}
}

func TestObserversFormATreeAndMendItWhenItsTopDies(t *testing.T) {
	t.Parallel()
	members := []*member{startMember(t, "first", 2), startMember(t, "second", 2)}
	for i := range 24 {
		members = append(members, startMember(t, fmt.Sprint(i), 6, members[0].address, members[1].address))
	}
	awaitTree(t, members)
	if !slices.ContainsFunc(members, func(m *member) bool { return m.Status().Tier >= 3 }) {
		t.Error("nobody is below the second tier, although there are too few places above")
	}
	isAtTop := func(m *member) bool {
		return m.ups != nil && slices.ContainsFunc(m.ups.States(), func(s UpstreamState) bool {
			return s.Address == members[0].address.HostPort || s.Address == members[1].address.HostPort
		})
	}
	var left []*member
	for _, m := range members {
		if isAtTop(m) {
			m.kill()
		} else {
			left = append(left, m)
		}
	}
	awaitTree(t, left)
}

func TestAParentThatLiesIsReplaced(t *testing.T) {
	t.Parallel()
	var seeds []Address
	for i := range Parents + 1 {
		seeds = append(seeds, startMember(t, fmt.Sprint(i), 1).address)
	}
	ups := startMember(t, "observer", 0, seeds...).ups
	await := func(what string, done func() bool) {
		for deadline := time.Now().Add(time.Minute); !done(); time.Sleep(20 * time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("gave up waiting for %s: %v", what, ups.States())
			}
		}
	}
	hasBoth := func() bool { return ups.all[0].standing() > shunned && ups.all[1].standing() > shunned }
	await("two parents", hasBoth)
	liar := ups.all[0].String()
	ups.leave(ups.all[0], errFalse)
	await("another", func() bool { return ups.all[0].String() != liar && hasBoth() })
}

func TestAReferralCannotPointIntoAnotherNetwork(t *testing.T) {
	const public, private, loopback = "203.0.113.5", "10.1.2.3", "127.0.0.1"
	for host, referrers := range map[string][]string{
		public: {public, private, loopback}, private: {private, loopback}, "100.64.0.9": {private, loopback}, "fd00::1": {private, loopback},
		loopback: {loopback}, "::ffff:127.0.0.1": {loopback}, "169.254.0.1": nil, "fe80::1": nil, "0.0.0.0": nil, "224.0.0.1": nil,
	} {
		r := referral{unit.Key{1}, netip.AddrPortFrom(netip.MustParseAddr(host), 8085)}
		for _, referrer := range []string{public, private, loopback} {
			if got := r.mayComeFrom(netip.MustParseAddr(referrer)); got != slices.Contains(referrers, referrer) {
				t.Errorf("a referral to %s from %s: %v", host, referrer, got)
			}
		}
	}
}

func awaitParents(t *testing.T, ups *Upstreams, wanted ...*member) {
	t.Helper()
	lacks := func(m *member) bool {
		return !slices.ContainsFunc(ups.States(), func(s UpstreamState) bool { return s.Address == m.address.HostPort && s.Trouble == "" })
	}
	require.Eventually(t, func() bool { return !slices.ContainsFunc(wanted, lacks) }, 40*time.Second, 20*time.Millisecond)
}

func TestAParentThatTakesNoOrdersIsReplaced(t *testing.T) {
	t.Parallel()
	first, second, third := startMember(t, "first", 1), startMember(t, "second", 1), startMember(t, "third", 1)
	third.isLeaving.Store(true) // so that it offers no place yet
	hub := startMember(t, "hub", 1, first.address, second.address, third.address)
	awaitParents(t, hub.ups, first, second)
	edge := startMember(t, "edge", 0, hub.address)
	awaitParents(t, edge.ups, hub)

	first.isLeaving.Store(true)
	second.isLeaving.Store(true)
	require.Eventually(t, edge.ups.TakeNoOrders, 40*time.Second, 20*time.Millisecond)
	third.isLeaving.Store(false)
	awaitParents(t, hub.ups, third)
	awaitParents(t, edge.ups, hub)
}

func TestAnUpstreamThatKeepsRefusingIsClosedUnlessTheChainHasHalted(t *testing.T) {
	for blocksBetween, want := range map[uint64]standing{0: good, 2: closed} {
		ups, err := NewUpstreams(testkit.Genesis(1, 1), testkit.Key("observer"), []Address{{}}, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		u := ups.all[0]
		ups.note(u, nil)
		for range maxRefusals {
			u.height.Add(blocksBetween)
			u.noteOrdersAnswer(errBehind)
		}
		require.Equal(t, want, u.standing())
		u.noteOrdersAnswer(nil)
		require.Equal(t, good, u.standing())
	}
}

func TestAParentThatReturnsWithANewKeyIsFollowedAgain(t *testing.T) {
	t.Parallel()
	first, second := startMember(t, "first", 1), startMember(t, "second", 1)
	ups := startMember(t, "observer", 0, first.address, second.address).ups
	awaitParents(t, ups, first, second)

	// To the observer, it is the same if the key that it remembers changes. That needs no port to be bound twice.
	u := ups.all[0]
	shown := *u.address.Load()
	u.address.Store(&Address{HostPort: shown.HostPort, Key: unit.Key{1}})
	require.Eventually(t, func() bool {
		u.client.CloseIdleConnections()
		return *u.address.Load() == shown
	}, 40*time.Second, 20*time.Millisecond)
	awaitParents(t, ups, first, second)
}

func TestAnObserverGivesUpItsPlaceAtAParentThatHasSunk(t *testing.T) {
	t.Parallel()
	for name, needItAgain := range map[string]func(kept, sunk *member){
		"that rises again": func(_, sunk *member) { sunk.claimedTier.Store(0) },
		"the other dies":   func(kept, _ *member) { kept.kill() },
	} {
		t.Run("until "+name, func(t *testing.T) {
			t.Parallel()
			kept, sunk := startMember(t, "kept", 1), startMember(t, "sunk", 1)
			hub := startMember(t, "hub", 1, kept.address, sunk.address)
			awaitParents(t, hub.ups, kept, sunk)
			awaitParents(t, startMember(t, "edge", 0, hub.address).ups, hub)
			sunk.claimedTier.Store(1)
			require.Eventually(t, func() bool { return sunk.server.Downstreams() == 0 }, time.Minute, 20*time.Millisecond)
			needItAgain(kept, sunk)
			awaitParents(t, hub.ups, sunk)
		})
	}
}
