package hlapi

import (
	"context"
	"net"
	"strconv"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A hookedListener lets a test act as the server begins a write.
type hookedListener struct {
	net.Listener
	onWrite hook
}

func (l *hookedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return hookedConn{conn, l}, err
}

type hookedConn struct {
	net.Conn
	listener *hookedListener
}

func (c hookedConn) Write(p []byte) (int, error) {
	c.listener.onWrite.pass()
	return c.Conn.Write(p)
}

// pauseWriter holds a socket's writer in the middle of a pong, until resume is called.
func (l *hookedListener) pauseWriter(socket *client) (resume func()) {
	isPaused := make(chan struct{})
	paused, resume := context.WithCancel(socket.t.Context())
	l.onWrite.set(func() {
		close(isPaused)
		<-paused.Done()
	})
	socket.say(`{"method":"ping"}`)
	<-isPaused
	return resume
}

// dialHooked opens a socket through a listener of its own.
func (v *validator) dialHooked() (*client, *hookedListener) {
	listener := &hookedListener{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	server := api.NewServer(v.server.Port)
	go func() { _ = server.Serve(listener) }()
	v.t.Cleanup(func() { _ = server.Close() })
	hooked := *v
	hooked.url = "http://" + listener.Addr().String()
	return hooked.dial(), listener
}

// commitLater makes a block whose time in milliseconds is not that of the last.
func (v *validator) commitLater() {
	v.Pass(unit.Millisecond)
	v.commit()
}

// A price is fresh when it is queued, and the socket's writer then does not run for over four seconds.
func TestAStateThatGrowsOldInASocketsQueueIsNotWritten(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		meanwhile   func(*validator)
		wantWritten bool
	}{
		"the chain goes on":            {(*validator).commitLater, false},
		"the node loses touch":         {func(v *validator) { v.Behind.Store(true) }, false},
		"it is still the newest state": {func(*validator) {}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := newChain(t).serve()
			socket, listener := v.dialHooked()
			socket.subscribe(`{"type":"bbo","coin":"M0"}`).next().has("channel", "bbo")
			socket.subscribe(`{"type":"orderUpdates","user":"%v"}`, ana.Address())
			bystander := v.dial().subscribe(`{"type":"orderUpdates","user":"%v"}`, ana.Address())
			resume := listener.pauseWriter(socket)

			quoted := v.Commit(v.sign(ana, sell(1, 1001)).Envelope).Header.Time
			bystander.next().has("channel", "orderUpdates")
			c.meanwhile(v)
			time.Sleep(oldestState + 100*time.Millisecond)
			resume()

			socket.next().has("channel", "pong")
			heard := map[string]bool{}
			for socket.say(ping); !heard["pong"]; {
				message := socket.next()
				heard[message.at("channel")] = true
				heard["the quote"] = heard["the quote"] || message.at("data.time") == strconv.FormatInt(millis(quoted), 10)
			}
			if heard["the quote"] != c.wantWritten {
				t.Fatalf("that the quote of %v ago was written is %v", time.Since(quoted.Clock()), heard["the quote"])
			}
			if !heard["orderUpdates"] {
				t.Error("the order's update was left out")
			}
			if heard["bbo"] {
				return
			}

			// The best prices are sent only when they change, so what was left out must be made up for.
			v.Behind.Store(false)
			v.commit()
			socket.next().has("channel", "bbo", "data.bbo.1.px", 1001)
		})
	}
}
