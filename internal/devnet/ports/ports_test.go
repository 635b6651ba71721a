package ports

import (
	"context"
	"net"
	"net/netip"
	"os/exec"
	"sync"
	"testing"
)

func take(t *testing.T, p *Pool) netip.AddrPort {
	t.Helper()
	address, err := p.Take()
	if err != nil {
		t.Fatal(err)
	}
	return address
}

func listen(t *testing.T, address netip.AddrPort) {
	t.Helper()
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
}

func TestPoolsNeverShareAPort(t *testing.T) {
	seen := map[netip.AddrPort]bool{}
	for range 20 {
		pool := new(Pool)
		t.Cleanup(pool.Release)
		for range 2 * blockPorts {
			address := take(t, pool)
			if seen[address] {
				t.Fatalf("%v was given out twice", address)
			}
			seen[address] = true
		}
	}
}

func TestPortsForOutgoingConnectionsAreTakenLast(t *testing.T) {
	outgoing := span{16000, 60999}
	const safeBlocks = 90 + 69 // below and above
	for i, first := range blocksAvoiding(outgoing) {
		overlaps := first+blockPorts-1 >= outgoing.low && first <= outgoing.high
		if overlaps != (i >= safeBlocks) {
			t.Fatalf("choice %d is the block from port %d", i, first)
		}
	}
}

func TestAPortInUseIsPassedOver(t *testing.T) {
	var pool Pool
	t.Cleanup(pool.Release)
	busy := take(t, &pool)
	listen(t, busy)
	pool.next = busy.Port()
	if take(t, &pool) == busy {
		t.Fatalf("%v was given out while in use", busy)
	}
}

func TestAPortIsFreeEvenWhileProcessesStart(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var starters sync.WaitGroup
	defer starters.Wait()
	defer stop()
	for range 4 {
		starters.Go(func() {
			for ctx.Err() == nil {
				_ = exec.Command("/bin/sh", "-c", ":").Run()
			}
		})
	}
	var pool Pool
	t.Cleanup(pool.Release)
	for range 500 {
		listen(t, take(t, &pool))
	}
}
