package client

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// forgetfulRouter relays to a server. After forget, the connections that it has carry no more answers, and are not closed.
func forgetfulRouter(t *testing.T, server string) (endpoint string, forget func(), dials *atomic.Int64) {
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { listener.Close() })
	dials, forgotten := new(atomic.Int64), new(atomic.Int64)
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, number := must(net.Dial("tcp", server)), dials.Add(1)
			context.AfterFunc(t.Context(), func() { near.Close(); far.Close() })
			go io.Copy(far, near)
			go io.Copy(writerFunc(func(b []byte) (int, error) {
				if number <= forgotten.Load() {
					return len(b), nil
				}
				return near.Write(b)
			}), far)
		}
	}()
	return "http://" + listener.Addr().String(), func() { forgotten.Store(dials.Load()) }, dials
}

type writerFunc func([]byte) (int, error)

func (w writerFunc) Write(b []byte) (int, error) { return w(b) }

// Bug 3063.
func TestAConnectionThatHasLeftACallUnansweredIsNotUsedAgain(t *testing.T) {
	chain := ordinaryChain()
	endpoint, forget, dials := forgetfulRouter(t, (&validator{chain: chain}).start(t).server.Listener.Addr().String())
	conn := must(NewConn(endpoint, NewVerifier(chain.genesis)))
	defer conn.Close()
	for range 3 {
		must(conn.Block(deadline(t), 0))
	}
	require.EqualValues(t, 1, dials.Load())

	forget()
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	_, err := conn.Block(ctx, 0)
	require.Error(t, err)
	_, err = conn.Block(deadline(t), 0)
	require.NoError(t, err)
	require.EqualValues(t, 2, dials.Load())
}

// Bug 4123.
func TestAProxyWithOnlyHTTP1WillDo(t *testing.T) {
	chain := ordinaryChain()
	node := (&validator{chain: chain}).start(t).server.Config.Handler
	proxy := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.ProtoMajor != 1 {
			http.Error(w, "no", http.StatusHTTPVersionNotSupported)
			return
		}
		node.ServeHTTP(w, r)
	}))
	defer proxy.Config.Close()
	c := must(New(Config{Genesis: chain.genesis, Endpoints: []string{proxy.URL}, Key: traderKey, Patience: patient}))
	defer c.Close()
	_, err := c.Send(deadline(t), Cancel(7))
	require.NoError(t, err)
	require.True(t, newCircuit(false).Protocols.HTTP1(), "over TLS the handshake must offer it")
}
