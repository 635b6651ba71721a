package client

// This file keeps a Conn's connection, and replaces one that has died unannounced.

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// pingAfter is the silence after which a connection is tested, for the sake of calls that nobody gives up.
	pingAfter = 10 * time.Second
	// idleTimeout is how long a connection without calls keeps its place at the validator.
	idleTimeout = 8 * time.Second
	// deadAfter is the silence after which a call that is given up condemns its connection.
	deadAfter = time.Second
)

// A link carries calls to one validator. Over HTTP/2, giving a call up ends only its stream, so the next would wait on
// the same dead connection. A link dials anew instead. The old connection stays for the calls that it has, as it may only be slow.
type link struct {
	current atomic.Pointer[circuit]
	// lacksHTTP2 is set once the other end has answered in HTTP/1, as many proxies do. Over TLS the handshake settles that.
	lacksHTTP2 atomic.Bool
}

// A circuit is one connection, which is dialled when first needed.
type circuit struct {
	*http.Transport
	heard atomic.Pointer[time.Time] // when it was dialled, or last brought a byte

	assumesHTTP2 bool
	metHTTP1     atomic.Bool // a connection has begun with an answer in HTTP/1
}

func newCircuit(assumesHTTP2 bool) *circuit {
	l := &circuit{assumesHTTP2: assumesHTTP2, Transport: &http.Transport{
		Protocols: new(http.Protocols), DisableCompression: true, IdleConnTimeout: idleTimeout,
		HTTP2: &http.HTTP2Config{SendPingTimeout: pingAfter},
	}}
	l.Protocols.SetHTTP2(true)
	l.Protocols.SetHTTP1(!l.assumesHTTP2)
	l.Protocols.SetUnencryptedHTTP2(l.assumesHTTP2)
	l.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		l.hear()
		conn, err := new(net.Dialer).DialContext(ctx, network, address)
		if err != nil {
			return nil, err
		}
		return &heardConn{Conn: conn, circuit: l}, nil
	}
	l.hear()
	return l
}

func (l *circuit) hear() { l.heard.Store(new(time.Now())) }

type heardConn struct {
	net.Conn
	circuit *circuit
	hasRead bool
}

func (c *heardConn) Read(into []byte) (int, error) {
	n, err := c.Conn.Read(into)
	if n > 0 {
		c.circuit.hear()
		if !c.hasRead && bytes.HasPrefix(into[:n], []byte("HTTP/1.")) {
			c.circuit.metHTTP1.Store(true)
		}
		c.hasRead = true
	}
	return n, err
}

func (k *link) RoundTrip(request *http.Request) (*http.Response, error) {
	l := k.current.Load()
	for ; l == nil; l = k.current.Load() {
		k.current.CompareAndSwap(nil, newCircuit(request.URL.Scheme == "http" && !k.lacksHTTP2.Load()))
	}
	response, err := l.RoundTrip(request)
	if err != nil && l.assumesHTTP2 && l.metHTTP1.Load() {
		k.lacksHTTP2.Store(true)
		k.current.CompareAndSwap(l, nil)
		if again, canRepeat := repeated(request); canRepeat {
			return k.RoundTrip(again)
		}
	}
	if err != nil {
		k.leaveIfSilent(l)
		return nil, err
	}
	response.Body = watchedBody{response.Body, k, l}
	return response, nil
}

// repeated gives a request its body again. That of a stream in both directions cannot be had.
func repeated(request *http.Request) (again *http.Request, ok bool) {
	if request.GetBody == nil {
		return nil, false
	}
	again = request.Clone(request.Context())
	body, err := request.GetBody()
	again.Body = body
	return again, err == nil
}

// leaveIfSilent follows a call on l that has failed or was given up.
func (k *link) leaveIfSilent(l *circuit) {
	if time.Since(*l.heard.Load()) >= deadAfter {
		k.current.CompareAndSwap(l, nil)
		l.CloseIdleConnections()
	}
}

func (k *link) closeIfIdle() {
	if l := k.current.Load(); l != nil {
		l.CloseIdleConnections()
	}
}

type watchedBody struct {
	io.ReadCloser
	link    *link
	circuit *circuit
}

func (b watchedBody) Read(into []byte) (int, error) {
	n, err := b.ReadCloser.Read(into)
	if err != nil && err != io.EOF {
		b.link.leaveIfSilent(b.circuit)
	}
	return n, err
}
