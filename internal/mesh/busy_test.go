package mesh

import (
	"crypto/ed25519"
	"net"
	"testing"
	"time"
)

// linkToASilentPeer leads to a port that takes connections and never answers, so its dials stay under way.
// Its mesh is not started, so that the test decides when it is tended.
func linkToASilentPeer(t *testing.T) *link {
	silent, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = silent.Close() })
	public, key, _ := ed25519.GenerateKey(nil)
	peer, _, _ := ed25519.GenerateKey(nil)
	m, err := Listen(Config{
		Key: key, Keys: []ed25519.PublicKey{public, peer}, ChainID: "test",
		Listen: "127.0.0.1:0", Addresses: []string{"", silent.Addr().String()},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = m.Close() })
	return m.link(1)
}

// Bug 256.
func TestABusyHostHasOneDialUnderWayForEachPeer(t *testing.T) {
	l := linkToASilentPeer(t)
	now := time.Now()
	tendForTenSeconds := func(lateness time.Duration) {
		for range 10 {
			now = now.Add(time.Second)
			l.mesh.noteTick(now.Add(-lateness), now)
			l.tend(now)
		}
	}
	tendForTenSeconds(2 * tendInterval)
	if dials := l.pending.Load(); dials != 1 {
		t.Errorf("a busy host has %d dials under way", dials)
	}
	tendForTenSeconds(0)
	if dials := l.pending.Load(); dials < 9 {
		t.Errorf("a host that is no longer busy has only %d dials under way", dials)
	}
}
