package main

import (
	"context"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/lab/run/network"
	"github.com/halyard-exchange/halyard/lab/run/play"
)

const progressInterval = 5 * time.Second

// A console tells the person watching how a run is going. Each line starts with the
// workload's time, once that has begun. It is safe for concurrent use.
type console struct {
	zero   atomic.Pointer[time.Time]
	player atomic.Pointer[play.Player] // while there is one

	mu  sync.Mutex
	out io.Writer
}

func (c *console) say(format string, args ...any) {
	stamp := ""
	if zero := c.zero.Load(); zero != nil {
		stamp = fmt.Sprintf("%.0fs", max(0, time.Since(*zero)).Seconds())
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	fmt.Fprintf(c.out, "%5s  %s\n", stamp, fmt.Sprintf(format, args...))
}

// follow prints a line of progress now and then, until stop is first called.
func (c *console) follow(net *network.Network) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var following sync.WaitGroup
	following.Go(func() {
		for before, since := net.Progress(), time.Now(); ; {
			select {
			case <-time.After(progressInterval):
			case <-ctx.Done():
				return
			}
			p := net.Progress()
			var clients any = fmt.Sprint("height ", p.Height)
			if player := c.player.Load(); player != nil {
				clients = player.Progress()
			}
			c.say("%v | %s", clients, p.Since(before, time.Since(since)))
			before, since = p, time.Now()
		}
	})
	return func() {
		cancel()
		following.Wait()
	}
}
