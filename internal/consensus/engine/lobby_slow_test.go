package engine

import (
	"context"
	"io"
	"net"
	"sync"
	"testing"
	"time"
)

// The strangers fill the lobby three times a second, and the peer's handshake must end in between. So this test
// needs cores to itself.
func TestStrangersCannotKeepAPeerOut(t *testing.T) {
	const squatters = 3 * lobbySeats
	w := newNetwork(t, 2)
	w.start(1) // which waits to be dialled
	ctx, stop := context.WithCancel(t.Context())
	var seated, squatting sync.WaitGroup
	defer squatting.Wait()
	defer stop()
	for range squatters {
		seated.Add(1)
		sit := sync.OnceFunc(seated.Done)
		squatting.Go(func() {
			for ctx.Err() == nil {
				began := time.Now()
				conn, err := new(net.Dialer).DialContext(ctx, "tcp", w.configs[1].Listen)
				if sit(); err == nil {
					keep := context.AfterFunc(ctx, func() { conn.Close() })
					_, _ = io.Copy(io.Discard, conn) // until it is thrown out
					keep()
					conn.Close()
				}
				time.Sleep(time.Second - time.Since(began))
			}
		})
	}
	seated.Wait()
	w.start(0)
	w.reach(3, 0, 1)
}
