package api

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
)

func TestAConnectionBeyondTheLimitIsToldWhy(t *testing.T) {
	for _, protocol := range []string{"HTTP/1", "HTTP/1 with TLS", "HTTP/2 with TLS"} {
		t.Run(protocol, func(t *testing.T) {
			door := NewDoor(Limits{Connections: 1, Calls: 10, RequestsPerSecond: 1000})
			server := httptest.NewUnstartedServer(door.Handler(http.NotFoundHandler()))
			server.Listener = door.HTTPListener(server.Listener)
			server.EnableHTTP2 = strings.HasPrefix(protocol, "HTTP/2")
			if strings.HasSuffix(protocol, "TLS") {
				server.StartTLS()
			} else {
				server.Start()
			}
			defer server.Close()
			post := func() (status int, body string) {
				response, err := server.Client().Post(server.URL, "application/json", strings.NewReader(strings.Repeat(" ", 20_000)))
				require.NoError(t, err, "it gets no answer")
				defer response.Body.Close()
				return response.StatusCode, string(must(io.ReadAll(response.Body)))
			}
			first := must(net.Dial("tcp", server.Listener.Addr().String()))
			defer first.Close()
			status, body := post()
			equal(t, "the status", status, http.StatusTooManyRequests)
			require.Contains(t, body, "overloaded: this address has too many connections")

			first.Close()
			require.Eventually(t, func() bool { return door.Open() == 0 }, time.Minute, time.Millisecond)
			status, _ = post()
			equal(t, "the status once there is room", status, http.StatusNotFound)
		})
	}
}

func TestAFloodOfSurplusConnectionsIsBounded(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		s := newSurplus()
		flood := func(addresses, each int) (kept []net.Conn) {
			for i := range addresses * each {
				conn, _ := net.Pipe()
				if conn = s.keep(conn, netip.AddrFrom4([4]byte{192, 0, 2, byte(i / each)}), errTooOften); conn != nil {
					kept = append(kept, conn)
				}
			}
			return kept
		}
		closeAll := func(kept []net.Conn) int {
			for _, conn := range kept {
				conn.Close()
				conn.Close()
			}
			return len(kept)
		}
		ofOne, began := flood(1, 2000), time.Now()
		equal(t, "kept of one address", len(ofOne), 128)
		time.Sleep(time.Second)
		ofOthers := flood(20, 200)
		equal(t, "kept of all", len(ofOne)+len(ofOthers), 1024)

		_, err := ofOne[0].Read(make([]byte, 1))
		require.ErrorIs(t, err, io.ErrClosedPipe)
		equal(t, "the life of a silent one", time.Since(began), 5*time.Second)
		closeAll(append(ofOne, ofOthers...))

		equal(t, "kept in a burst", closeAll(flood(20, 200)), 1024)
		equal(t, "kept right after it", closeAll(flood(20, 200)), 0)
		time.Sleep(time.Second)
		equal(t, "kept a second later", closeAll(flood(20, 200)), 500)
		equal(t, "places held in the end", s.places.used, 0)
	})
}
