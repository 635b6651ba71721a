// Package meshtest runs meshes on loopback for tests, each behind a relay that
// can delay or cut the traffic going into it.
package meshtest

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
	"net"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh"
)

// ChainID is the chain that a Network's meshes are on.
const ChainID = "mesh-test"

// patience is how long Eventually waits: long enough for a very busy machine.
const patience = 60 * time.Second

// A Network is a set of validators' keys and addresses. The test's end closes it.
type Network struct {
	Keys   []ed25519.PrivateKey
	Public []ed25519.PublicKey
	Relays []*Relay // by the validator that each stands in front of

	tb        testing.TB
	addresses []string
}

// New makes a network of n validators, none of which is listening yet.
func New(tb testing.TB, n int) *Network {
	network := &Network{tb: tb}
	for i := range n {
		seed := sha256.Sum256(fmt.Appendf(nil, "validator %d", i))
		key := ed25519.NewKeyFromSeed(seed[:])
		relay := newRelay(tb)
		network.Keys = append(network.Keys, key)
		network.Public = append(network.Public, key.Public().(ed25519.PublicKey))
		network.Relays = append(network.Relays, relay)
		network.addresses = append(network.addresses, relay.listener.Addr().String())
	}
	return network
}

// Config binds a new port for validator i and points its relay there.
func (n *Network) Config(i int) mesh.Config {
	listener := listen(n.tb)
	relay := n.Relays[i]
	relay.mu.Lock()
	defer relay.mu.Unlock()
	relay.target = listener.Addr().String()
	return mesh.Config{
		Self: i, Key: n.Keys[i], Keys: n.Public, ChainID: ChainID,
		Listener: listener, Addresses: append([]string(nil), n.addresses...),
	}
}

// Listen returns a mesh for validator i, not yet started. To restart a
// validator, close its mesh and call Listen again.
func (n *Network) Listen(i int) *mesh.Mesh { return Listen(n.tb, n.Config(i)) }

// Listen is mesh.Listen for a mesh that closes when the test ends.
func Listen(tb testing.TB, cfg mesh.Config) *mesh.Mesh {
	tb.Helper()
	m, err := mesh.Listen(cfg)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = m.Close() })
	return m
}

// Eventually waits for a condition, and fails the test if it never holds.
func Eventually(tb testing.TB, what string, holds func() bool) {
	tb.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			tb.Fatalf("gave up waiting until %s", what)
		}
	}
}

func listen(tb testing.TB) net.Listener {
	tb.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = listener.Close() })
	return listener
}
