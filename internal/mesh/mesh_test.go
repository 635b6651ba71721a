package mesh_test

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"encoding/binary"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
)

const testKind mesh.Kind = 7

type message struct {
	from int
	body []byte
}

type node struct {
	*mesh.Mesh
	inbox chan message
}

func start(m *mesh.Mesh) node {
	n := node{m, make(chan message, 4096)}
	m.Handle(testKind, func(from int, msg []byte) { n.inbox <- message{from, msg} })
	m.Start()
	return n
}

func (n node) receive(tb testing.TB) message {
	tb.Helper()
	meshtest.Eventually(tb, "a message arrives", func() bool { return len(n.inbox) > 0 })
	return <-n.inbox
}

func pair(tb testing.TB) (network *meshtest.Network, a, b node) {
	network = meshtest.New(tb, 2)
	ma, mb := network.Listen(0), network.Listen(1)
	a, b = start(ma), start(mb)
	meshtest.Eventually(tb, "both are connected", func() bool { return a.Connected(1) && b.Connected(0) })
	return network, a, b
}

// untilDelivered sends from validator 0 to validator 1 until something gets through.
func untilDelivered(t *testing.T, a, b node) {
	t.Helper()
	began := time.Now()
	meshtest.Eventually(t, "a message gets through", func() bool {
		a.Send(1, testKind, nil)
		return len(b.inbox) > 0
	})
	t.Logf("delivered after %v", time.Since(began).Round(time.Millisecond))
}

func TestMessagesArriveWholeAndInOrder(t *testing.T) {
	t.Parallel()
	_, a, b := pair(t)
	var sent [][]byte
	for _, size := range []int{0, 1, 16379, 16384, 128<<10 + 1, 3, mesh.MaxMessage} {
		body := make([]byte, size)
		rand.Read(body)
		a.Send(1, testKind+1, body[:min(size, 9)]) // no handler: ignored
		if !a.Send(1, testKind, body) {
			t.Fatalf("a message of %d bytes was refused", size)
		}
		sent = append(sent, body)
	}
	for _, want := range sent {
		if got := b.receive(t); got.from != 0 || !bytes.Equal(got.body, want) {
			t.Fatalf("got %d bytes from %d, want %d from 0", len(got.body), got.from, len(want))
		}
	}
	if a.Stats().BytesSent < mesh.MaxMessage/2 || b.Stats().BytesReceived < mesh.MaxMessage {
		t.Errorf("counters missed traffic: %+v, %+v", a.Stats(), b.Stats())
	}
	if a.Send(1, testKind, make([]byte, mesh.MaxMessage+1)) || a.Send(0, testKind, nil) || a.Send(2, testKind, nil) {
		t.Error("an oversized or misaddressed message was taken")
	}
}

func TestBroadcastNamesItsSender(t *testing.T) {
	t.Parallel()
	network := meshtest.New(t, 4)
	var nodes []node
	for i := range 4 {
		nodes = append(nodes, start(network.Listen(i)))
	}
	meshtest.Eventually(t, "3 is connected", func() bool {
		return nodes[3].Connected(0) && nodes[3].Connected(1) && nodes[3].Connected(2)
	})
	nodes[3].Broadcast(testKind, []byte("hello"))
	for _, n := range nodes[:3] {
		if got := n.receive(t); got.from != 3 || string(got.body) != "hello" {
			t.Errorf("got %q from %d", got.body, got.from)
		}
	}
}

func TestImpostorsAreRefused(t *testing.T) {
	t.Parallel()
	stranger := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	for name, disguise := range map[string]func(*meshtest.Network, *mesh.Config){
		"another chain": func(_ *meshtest.Network, c *mesh.Config) { c.ChainID = "other" },
		"a stranger's key": func(_ *meshtest.Network, c *mesh.Config) {
			c.Key = stranger
			c.Keys = []ed25519.PublicKey{c.Keys[0], stranger.Public().(ed25519.PublicKey), c.Keys[2]}
		},
		"validator 2 at validator 1's address": func(n *meshtest.Network, c *mesh.Config) {
			c.Self, c.Key, c.Addresses = 2, n.Keys[2], make([]string, 3)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := meshtest.New(t, 3)
			cfg := network.Config(1)
			disguise(network, &cfg)
			honest := start(network.Listen(0))
			impostor := start(meshtest.Listen(t, cfg))
			for end := time.Now().Add(1500 * time.Millisecond); time.Now().Before(end); time.Sleep(time.Millisecond) {
				honest.Broadcast(testKind, nil)
				impostor.Broadcast(testKind, nil)
			}
			if len(honest.inbox)+len(impostor.inbox) > 0 || honest.Connected(1) || !honest.LastHeard(1).IsZero() {
				t.Error("the impostor was let in")
			}
		})
	}
}

func TestBadConfigIsAnError(t *testing.T) {
	t.Parallel()
	network := meshtest.New(t, 2)
	for name, spoil := range map[string]func(*mesh.Config){
		"number":    func(c *mesh.Config) { c.Self = 2 },
		"key":       func(c *mesh.Config) { c.Key = network.Keys[1] },
		"addresses": func(c *mesh.Config) { c.Addresses = nil },
		"twins":     func(c *mesh.Config) { c.Keys = []ed25519.PublicKey{c.Keys[0], c.Keys[0]} },
		"port":      func(c *mesh.Config) { c.Listen, c.Listener = c.Listener.Addr().String(), nil },
	} {
		cfg := network.Config(0)
		spoil(&cfg)
		if _, err := mesh.Listen(cfg); err == nil {
			t.Errorf("%s: no error", name)
		}
	}
}

func TestHandshakeSurvivesThreeSecondsOfDelay(t *testing.T) {
	t.Parallel()
	network := meshtest.New(t, 2)
	network.Relays[1].Delay(3 * time.Second)
	b := start(network.Listen(1))
	untilDelivered(t, start(network.Listen(0)), b)
}

func TestSuddenDelayLosesNothing(t *testing.T) {
	t.Parallel()
	network, a, b := pair(t)
	network.Relays[1].Delay(3 * time.Second)
	const count = 100
	for i := range uint32(count) {
		a.Send(1, testKind, binary.BigEndian.AppendUint32(nil, i))
		time.Sleep(40 * time.Millisecond)
	}
	for want := range uint32(count) {
		if got := binary.BigEndian.Uint32(b.receive(t).body); got != want {
			t.Fatalf("got message %d, want %d", got, want)
		}
	}
}

func TestBlackholeIsNoticedAndRedialled(t *testing.T) {
	t.Parallel()
	network, a, b := pair(t)
	network.Relays[1].Blackhole(true)
	meshtest.Eventually(t, "both ends notice", func() bool {
		return !a.Connected(1) && time.Since(b.LastHeard(0)) > 3*time.Second
	})
	meshtest.Eventually(t, "the other direction works", func() bool {
		return b.Connected(0) && time.Since(a.LastHeard(1)) < time.Second
	})
	network.Relays[1].Blackhole(false)
	healed := time.Now()
	untilDelivered(t, a, b)
	if waited := time.Since(healed); waited > 8*time.Second {
		t.Errorf("took %v: the link waited for a doomed dial to time out", waited)
	}
}

func TestResetAndRestartAreRedialled(t *testing.T) {
	t.Parallel()
	network, a, b := pair(t)
	network.Relays[1].Reset()
	untilDelivered(t, a, b)
	if err := b.Close(); err != nil {
		t.Fatal(err)
	}
	meshtest.Eventually(t, "sends are refused", func() bool { return !a.Send(1, testKind, nil) })
	untilDelivered(t, a, start(network.Listen(1)))
}

func TestStuckPeerFillsOnlyABoundedQueue(t *testing.T) {
	t.Parallel()
	network := meshtest.New(t, 2)
	stuck, release := network.Listen(1), make(chan struct{})
	defer close(release)
	stuck.Handle(testKind, func(int, []byte) { <-release })
	stuck.Start()
	cfg := network.Config(0)
	cfg.Addresses[1] = stuck.Addr().String()
	a := start(meshtest.Listen(t, cfg))
	meshtest.Eventually(t, "0 is connected", func() bool { return a.Connected(1) })
	body := make([]byte, 1<<20)
	for range 1000 {
		a.Send(1, testKind, body)
	}
	if queued, dropped := a.Queued(1), a.Stats().Dropped; queued > 18<<20 || dropped < 900 {
		t.Errorf("%d bytes are queued and %d messages were dropped", queued, dropped)
	}
}

func TestIdleStrangersCannotLockPeersOut(t *testing.T) {
	t.Parallel()
	network := meshtest.New(t, 2)
	b := start(network.Listen(1))
	for range 100 {
		conn, err := net.Dial("tcp", b.Addr().String())
		if err != nil {
			t.Fatal(err)
		}
		defer conn.Close()
	}
	untilDelivered(t, start(network.Listen(0)), b)
}

// direct connects n meshes with no relay between them.
func direct(b *testing.B, n int, handler func(int, []byte)) []*mesh.Mesh {
	network := meshtest.New(b, n)
	configs, addresses := make([]mesh.Config, n), make([]string, n)
	for i := range n {
		configs[i] = network.Config(i)
		configs[i].Addresses = addresses
		addresses[i] = configs[i].Listener.Addr().String()
	}
	var meshes []*mesh.Mesh
	for _, cfg := range configs {
		m := meshtest.Listen(b, cfg)
		m.Handle(testKind, handler)
		m.Start()
		meshes = append(meshes, m)
	}
	for i, m := range meshes {
		for peer := range n {
			meshtest.Eventually(b, "all are connected", func() bool { return peer == i || m.Connected(peer) })
		}
	}
	return meshes
}

// BenchmarkBroadcast sends 1 KiB to 12 peers, and reports what a connection's two ends hold.
func BenchmarkBroadcast(b *testing.B) {
	const n = 13
	var before, after runtime.MemStats
	var received atomic.Int64
	runtime.GC()
	runtime.ReadMemStats(&before)
	sender := direct(b, n, func(int, []byte) { received.Add(1) })[0]
	runtime.GC()
	runtime.ReadMemStats(&after)
	body := make([]byte, 1<<10)
	b.SetBytes((n - 1) << 10)
	var sent int64
	for b.Loop() {
		sender.Broadcast(testKind, body)
		for sent += n - 1; sent-received.Load() > 4096; {
			time.Sleep(50 * time.Microsecond)
		}
	}
	held := int64(after.HeapAlloc+after.StackInuse) - int64(before.HeapAlloc+before.StackInuse)
	b.ReportMetric(float64(held)/(n*(n-1))/1024, "KiB/connection")
}
