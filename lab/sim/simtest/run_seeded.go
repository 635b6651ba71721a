//go:build seeded

package simtest

import (
	"fmt"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"runtime"
	"runtime/debug"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	cmtrand "github.com/cometbft/cometbft/libs/rand"

	"github.com/halyard-exchange/halyard/lab/sim/adversary/simnet"
	"github.com/halyard-exchange/halyard/lab/sim/garbage"
)

const (
	seed = 1
	// distance is half of the time that a byte takes between two validators.
	distance = 250 * time.Microsecond
)

// start is after the genesis of internal/testkit. A bubble begins in 2000.
var start = time.Date(2030, time.January, 1, 0, 0, 0, 0, time.UTC)

func init() {
	if os.Getenv(WholeTestVariable) != "" {
		testing.SimulatedTest = Run
	}
}

// isSimulating is true once the simulation has begun.
var isSimulating bool

// Run runs body in a simulation, and then ends the process, since some of CometBFT's goroutines never return.
func Run(t *testing.T, body func(*testing.T)) {
	if isSimulating {
		body(t)
		return
	}
	isSimulating = true
	loopback := new(simnet.Network).NewHost(netip.AddrFrom4([4]byte{127, 0, 0, 1}), distance)
	lastPort := 1024 // far below those that internal/devnet/ports gives out
	net.SimulatedListen = func(address string) (net.Listener, error) {
		if host, takesAnyPort := strings.CutSuffix(address, ":0"); takesAnyPort {
			lastPort++
			address = fmt.Sprint(host, ":", lastPort)
		}
		return loopback.Listen(address)
	}
	net.SimulatedDial = func(address string) (net.Conn, error) { return loopback.Dial(address, nil) }
	os.SimulatedSync = func(*os.File) {}
	signal.Ignoring = true
	runtime.SteadyClock = true
	runtime.Simulate(seed, func() {}) // This also seeds the bubble that follows.
	synctest.Test(t, func(t *testing.T) {
		t.Cleanup(func() {
			if t.Failed() || t.Skipped() {
				os.Exit(1)
			}
			fmt.Print(passed)
			os.Exit(0)
		})
		time.Sleep(time.Until(start))
		cmtrand.Seed(seed)
		go garbage.Collect(runtime.AwaitIdle)
		defer func() {
			if cause := recover(); cause != nil { // The exit above would hide it.
				t.Errorf("panic: %v\n%s", cause, debug.Stack())
			}
		}()
		body(t)
	})
}
