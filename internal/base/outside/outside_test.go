package outside

import (
	"context"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// A middlebox is a listener whose connections carry no answers once its epoch has passed theirs.
type middlebox struct {
	conns chan net.Conn
	epoch atomic.Int32
}

func (m *middlebox) Addr() net.Addr { return new(net.TCPAddr) }
func (m *middlebox) Close() error   { close(m.conns); return nil }

func (m *middlebox) Accept() (net.Conn, error) {
	if conn, ok := <-m.conns; ok {
		return conn, nil
	}
	return nil, net.ErrClosed
}

func (m *middlebox) dial(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	m.conns <- forgettable{far, m, m.epoch.Load()}
	return near, nil
}

type forgettable struct {
	net.Conn
	box   *middlebox
	epoch int32
}

func (f forgettable) Write(b []byte) (int, error) {
	if f.epoch != f.box.epoch.Load() {
		return len(b), nil
	}
	return f.Conn.Write(b)
}

func TestConnectionsThatAreLostInSilenceCostOneCall(t *testing.T) {
	for name, isHTTP2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				box, protocols := &middlebox{conns: make(chan net.Conn)}, new(http.Protocols)
				protocols.SetHTTP1(!isHTTP2)
				protocols.SetUnencryptedHTTP2(isHTTP2)
				server := &http.Server{Protocols: protocols, Handler: http.HandlerFunc(func(http.ResponseWriter, *http.Request) { time.Sleep(time.Second) })}
				go server.Serve(box)
				defer server.Close()
				client := &http.Client{Transport: Watch(&http.Transport{Protocols: protocols, DialContext: box.dial})}
				call := func() error {
					ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
					defer cancel()
					request, _ := http.NewRequestWithContext(ctx, http.MethodGet, "http://127.0.0.1/", nil)
					response, err := client.Do(request)
					if err != nil {
						return err
					}
					return response.Body.Close()
				}
				var calls sync.WaitGroup
				for range 2 {
					calls.Go(func() { assert.NoError(t, call()) })
				}
				calls.Wait()
				box.epoch.Add(1)
				require.Error(t, call())
				require.NoError(t, call())
			})
		})
	}
}
