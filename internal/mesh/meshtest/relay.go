package meshtest

import (
	"io"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"
)

// relayBacklog bounds the reads that one delayed connection holds.
const relayBacklog = 4096

// A Relay stands in front of one port and spoils the traffic that goes into it.
type Relay struct {
	listener net.Listener
	target   string
	delay    atomic.Int64

	mu        sync.Mutex
	blackhole bool
	paths     map[*path]struct{}
}

// A path is one relayed connection.
type path struct {
	client, server net.Conn
	dead           atomic.Bool
}

func newRelay(tb testing.TB) *Relay {
	r := &Relay{listener: listen(tb), paths: map[*path]struct{}{}}
	go r.accept()
	tb.Cleanup(func() {
		_ = r.listener.Close()
		r.Reset()
	})
	return r
}

// Delay holds back what enters the port from now on.
func (r *Relay) Delay(d time.Duration) { r.delay.Store(int64(d)) }

// Blackhole switches the worst kind of outage on or off. A connection that meets
// it passes nothing ever again, in either direction, and neither end is told.
func (r *Relay) Blackhole(on bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.blackhole = on
	for p := range r.paths {
		if on {
			p.dead.Store(true)
		}
	}
}

// Reset closes every connection, and loses what they held.
func (r *Relay) Reset() {
	r.mu.Lock()
	defer r.mu.Unlock()
	for p := range r.paths {
		p.close()
	}
	clear(r.paths)
}

func (r *Relay) accept() {
	for {
		client, err := r.listener.Accept()
		if err != nil {
			return
		}
		r.mu.Lock()
		server, err := net.Dial("tcp", r.target)
		if err != nil {
			r.mu.Unlock()
			_ = client.Close()
			continue
		}
		p := &path{client: client, server: server}
		p.dead.Store(r.blackhole)
		r.paths[p] = struct{}{}
		r.mu.Unlock()
		go p.pump(server, client, func() time.Duration { return time.Duration(r.delay.Load()) })
		go p.pump(client, server, func() time.Duration { return 0 })
	}
}

func (p *path) close() {
	_ = p.client.Close()
	_ = p.server.Close()
}

func (p *path) pump(to io.Writer, from io.Reader, delay func() time.Duration) {
	type chunk struct {
		due  time.Time
		data []byte
	}
	chunks := make(chan chunk, relayBacklog)
	defer close(chunks)
	go func() {
		for c := range chunks {
			time.Sleep(time.Until(c.due))
			if !p.dead.Load() {
				_, _ = to.Write(c.data) // the other pump sees a broken connection too
			}
		}
		if !p.dead.Load() {
			p.close()
		}
	}()
	buffer := make([]byte, 32<<10)
	for {
		n, err := from.Read(buffer)
		if err != nil {
			return
		}
		chunks <- chunk{time.Now().Add(delay()), append([]byte(nil), buffer[:n]...)}
	}
}
