package api

import (
	"errors"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
)

func knock(handler http.Handler, from string) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "/", nil)
	r.RemoteAddr = from
	handler.ServeHTTP(w, r)
	return w
}

func TestRequestsAreLimitedByAddress(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		door := NewDoor(Limits{Calls: 1, RequestsPerSecond: 10, Exempt: []netip.Prefix{netip.MustParsePrefix("10.0.0.0/8")}})
		handler := door.Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
		passed := func(from string) (n int) {
			for range 100 {
				if knock(handler, from).Code == http.StatusOK {
					n++
				}
			}
			return n
		}
		equal(t, "at first", passed("192.0.2.1:1"), 20)
		equal(t, "from another port", passed("[::ffff:192.0.2.1]:2"), 0)
		equal(t, "from a neighbour", passed("192.0.2.2:1"), 20)
		equal(t, "from IPv6", passed("[2001:db8::1]:1"), 20)
		equal(t, "from the same /64", passed("[2001:db8::2]:1"), 0)
		equal(t, "from the exempt", passed("10.1.2.3:1"), 100)
		if w := knock(handler, "192.0.2.1:1"); w.Code != http.StatusTooManyRequests || !strings.Contains(w.Body.String(), "overloaded: ") {
			t.Errorf("the refusal is %d %s", w.Code, w.Body)
		}
		time.Sleep(time.Second)
		equal(t, "a second later", passed("192.0.2.1:1"), 10)
		equal(t, "addresses remembered with no call open", len(door.calls), 0)
	})
}

func TestOpenCallsAreLimitedByAddress(t *testing.T) {
	var handler http.Handler
	depth := 0
	handler = NewDoor(Limits{Calls: 3, RequestsPerSecond: 1000}).Handler(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {
		depth++
		knock(handler, "192.0.2.1:1") // while this call is open
	}))
	for _, want := range []int{3, 6} {
		knock(handler, "192.0.2.1:1")
		equal(t, "calls served", depth, want)
	}
}

func TestConnectionsAreLimitedByAddress(t *testing.T) {
	door := NewDoor(Limits{Connections: 2, RequestsPerSecond: 1000})
	port := door.Listener(must(net.Listen("tcp", "127.0.0.1:0")))
	defer port.Close()
	accepted := make(chan net.Conn, 4)
	go func() {
		for conn, err := port.Accept(); err == nil; conn, err = port.Accept() {
			accepted <- conn
		}
	}()
	dial := func() net.Conn {
		conn := must(net.Dial("tcp", port.Addr().String()))
		t.Cleanup(func() { conn.Close() })
		return conn
	}
	dial()
	dial()
	third := dial()
	third.SetReadDeadline(time.Now().Add(time.Minute))
	if _, err := third.Read(make([]byte, 1)); !errors.Is(err, io.EOF) {
		t.Fatalf("the third connection: %v", err)
	}
	first := <-accepted
	first.Close()
	first.Close()
	equal(t, "open after one is closed twice", door.Open(), 1)
	dial()
	defer (<-accepted).Close()
	defer (<-accepted).Close()
	equal(t, "open in the end", door.Open(), 2)
}
