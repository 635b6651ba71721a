package link

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/devnet/ports"
)

const (
	ms       = time.Millisecond
	patience = time.Minute
)

var relayCommand = []string{os.Args[0], "relay"}

func TestMain(m *testing.M) {
	if len(os.Args) != 2 || os.Args[1] != relayCommand[1] {
		os.Setenv("GORACE", "atexit_sleep_ms=0") // or each relay lingers for a second
		m.Run()
	} else if err := Serve(os.Stdin, os.Stdout); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// A rig is a fleet whose routes all lead to one listener.
type rig struct {
	*Fleet
	t      testing.TB
	routes []Route
	target *net.TCPListener
}

func newRig(t testing.TB, routes ...Route) *rig {
	pool := new(ports.Pool)
	t.Cleanup(pool.Release)
	address := must(pool.Take())
	target := must(net.ListenTCP("tcp", net.TCPAddrFromAddrPort(address)))
	t.Cleanup(func() { target.Close() })
	for i := range routes {
		routes[i].Listen, routes[i].Target = must(pool.Take()), address
	}
	fleet := must(Start(relayCommand, routes, 1))
	t.Cleanup(func() { fleet.Close() })
	return &rig{fleet, t, routes, target}
}

func (r *rig) keep(conn net.Conn) net.Conn {
	r.t.Cleanup(func() { conn.Close() })
	conn.SetDeadline(time.Now().Add(patience))
	return conn
}

func (r *rig) dial(route int) net.Conn {
	return r.keep(must(net.Dial("tcp", r.routes[route].Listen.String())))
}

func (r *rig) connect(route int) (dialler, target net.Conn) {
	r.target.SetDeadline(time.Now().Add(patience))
	return r.dial(route), r.keep(must(r.target.Accept()))
}

func (r *rig) set(faults ...Fault) {
	if err := r.SetFaults(faults); err != nil {
		r.t.Fatal(err)
	}
}

// cross sends one byte, and returns how long it took to arrive.
func cross(from, to net.Conn) time.Duration {
	began := time.Now()
	must(from.Write([]byte{1}))
	must(to.Read(make([]byte, 1)))
	return time.Since(began)
}

func wantClosed(t *testing.T, conn net.Conn) {
	t.Helper()
	if n, err := conn.Read(make([]byte, 1)); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes, %v; want a closed connection", n, err)
	}
}

func wantSilence(t *testing.T, conn net.Conn) {
	t.Helper()
	conn.SetReadDeadline(time.Now().Add(100 * ms))
	if n, err := conn.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read %d bytes, %v; want silence", n, err)
	}
	conn.SetReadDeadline(time.Now().Add(patience))
}

func TestEachWayTakesHalfTheRoundTrip(t *testing.T) {
	r := newRig(t, Route{Path: Path{RTT: 80 * ms}})
	began := time.Now()
	a, b := r.connect(0)
	if cross(a, b); time.Since(began) < 120*ms {
		t.Errorf("the handshake and first byte took only %v", time.Since(began))
	}
	for range 3 {
		if out, back := cross(a, b), cross(b, a); min(out, back) < 40*ms-tick {
			t.Errorf("out in %v, back in %v", out, back)
		}
	}
}

func TestBytesArriveOnceAndInOrderBeforeTheClose(t *testing.T) {
	r := newRig(t, Route{Path: Path{RTT: 4 * ms, Jitter: 20 * ms, Loss: 0.01}})
	a, b := r.connect(0)
	sent := make([]byte, 2*window)
	rand.NewChaCha8([32]byte{}).Read(sent)
	go func() {
		defer a.Close()
		for rest, size := sent, 1; len(rest) > 0; size += size/8 + 1 {
			n, err := a.Write(rest[:min(size, len(rest))])
			if rest = rest[n:]; err != nil {
				return
			}
		}
	}()
	if got := must(io.ReadAll(b)); !bytes.Equal(got, sent) {
		t.Fatalf("got %d bytes that differ from the %d sent", len(got), len(sent))
	}
}

func TestASenderFeelsAReceiverThatDoesNotRead(t *testing.T) {
	a, b := newRig(t, Route{}).connect(0)
	block, sent := make([]byte, 1<<20), 0
	for err := error(nil); err == nil; {
		a.SetWriteDeadline(time.Now().Add(300 * ms))
		var n int
		n, err = a.Write(block)
		if sent += n; sent > 16*window {
			t.Fatalf("the relay took %d bytes that nobody read", sent)
		}
	}
	a.Close()
	if got := must(io.Copy(io.Discard, b)); got != int64(sent) {
		t.Fatalf("got %d of %d bytes", got, sent)
	}
}

func TestDelayActsOnlyOnWhatTheDiallerSendsOnItsRoute(t *testing.T) {
	r := newRig(t, Route{Connections: maxShardConnections}, Route{Connections: 1})
	if r.Processes() < 2 {
		t.Fatalf("%d processes for more connections than one should hold", r.Processes())
	}
	a, b := r.connect(0)
	c, d := r.connect(1)
	r.set(Fault{}, Fault{Delay: 200 * ms})
	if took := cross(c, d); took < 200*ms-tick {
		t.Errorf("a delayed byte took %v", took)
	}
	r.set(Fault{}, Fault{Delay: time.Hour})
	cross(a, b)
	cross(d, c)
}

func TestACutIsSilentUntilItIsLifted(t *testing.T) {
	r := newRig(t, Route{})
	a, b := r.connect(0)
	gone, left := r.connect(0)
	r.set(Fault{Cut: true})
	late := r.dial(0)
	for _, conn := range []net.Conn{a, b, late} {
		must(conn.Write([]byte("lost")))
	}
	gone.Close()
	ends := []net.Conn{a, b, left, late}
	for _, conn := range ends {
		wantSilence(t, conn)
	}
	for must(r.Stats()).Connections != 2 { // a and late
		time.Sleep(tick)
	}
	r.set(Fault{})
	for _, conn := range ends {
		wantClosed(t, conn)
	}
	cross(r.connect(0))
}

func TestADeadTargetClosesTheConnection(t *testing.T) {
	r := newRig(t, Route{Path: Path{RTT: 10 * ms}})
	r.target.Close()
	wantClosed(t, r.dial(0))
	if stats := must(r.Stats()); stats.Connections != 0 {
		t.Errorf("%d connections are still held", stats.Connections)
	}
}

func TestAPortInUseIsAnError(t *testing.T) {
	taken := newRig(t, Route{}).routes
	if _, err := Start(relayCommand, taken, 1); err == nil || !strings.Contains(err.Error(), taken[0].Listen.String()) {
		t.Fatalf("got %v, want an error that names the port", err)
	}
}

func TestTransitFollowsThePath(t *testing.T) {
	const draws = 100_000
	path, random := Path{RTT: 100 * ms, Jitter: 10 * ms, Loss: 0.02}, rand.New(rand.NewPCG(1, 1))
	for size, want := range map[int]float64{1: 0.02, 10 * packetSize: 1 - math.Pow(0.98, 10)} {
		var stalled float64
		var sum time.Duration
		for range draws {
			if d := path.transit(size, random); d >= 175*ms {
				stalled++
			} else if sum += d; d < 50*ms || d > 55*ms {
				t.Fatalf("a transit of %v", d)
			}
		}
		if mean := sum / time.Duration(draws-stalled); (mean - 52500*time.Microsecond).Abs() > ms/10 {
			t.Errorf("mean transit %v", mean)
		}
		if got := stalled / draws; math.Abs(got/want-1) > 0.1 {
			t.Errorf("%d bytes stalled with chance %.3f, want %.3f", size, got, want)
		}
	}
}

func TestLatenessQuantiles(t *testing.T) {
	var l Lateness
	for i := range 99 {
		l.note(time.Duration(i) * ms)
	}
	l.note(time.Hour)
	if p50, p100 := l.Quantile(0.5), l.Quantile(1); p50 < 49*ms || p50 > 52*ms || p100 != time.Hour {
		t.Errorf("p50 %v, p100 %v", p50, p100)
	}
}
