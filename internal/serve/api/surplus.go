package api

// This file tells a connection beyond its address's limits why it is not served. That takes a place and a TLS handshake,
// which are what those limits protect. So such connections have bounds of their own, beyond which they are closed unread.

import (
	"net"
	"net/http"
	"net/netip"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	// surplusPlaces is how many may be open at once. It is a Bound, so one address has an eighth.
	surplusPlaces = 1024
	// surplusPerSecond is for all addresses together. It is as many handshakes as one more address may cause by default.
	surplusPerSecond = 500
	// surplusLife is how long one has to send its request and read the refusal.
	surplusLife = 5 * time.Second
)

// surplus bounds the connections that are kept only to be refused.
type surplus struct {
	places *Bound
	rate   *rate.Limiter
}

func newSurplus() *surplus {
	return &surplus{places: NewBound(surplusPlaces), rate: rate.NewLimiter(surplusPerSecond, surplusPlaces)}
}

// keep returns a connection on which the Door's Handler refuses every request for a reason, or nil if there is no room.
func (s *surplus) keep(conn net.Conn, who netip.Addr, reason error) net.Conn {
	place := Share{s.places, who}
	if !place.TryAcquire(1) {
		return nil
	}
	if !s.rate.Allow() {
		place.Release(1)
		return nil
	}
	expiry := time.AfterFunc(surplusLife, func() { conn.Close() }) // The server notices, and closes the wrapper.
	release := sync.OnceFunc(func() {
		expiry.Stop()
		place.Release(1)
	})
	return surplusConn{&countedConn{conn, release}, reason}
}

// A surplusConn carries its reason in its local address, which net/http gives to each request, through TLS and HTTP/2 too.
type surplusConn struct {
	net.Conn
	reason error
}

type surplusAddr struct {
	net.Addr
	reason error
}

func (c surplusConn) LocalAddr() net.Addr { return surplusAddr{c.Conn.LocalAddr(), c.reason} }

// whySurplus is nil unless a request came on a surplusConn.
func whySurplus(r *http.Request) error {
	addr, _ := r.Context().Value(http.LocalAddrContextKey).(surplusAddr)
	return addr.reason
}
