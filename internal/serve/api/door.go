package api

import (
	"context"
	"net"
	"net/http"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"github.com/hashicorp/golang-lru/v2/simplelru"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

const (
	// connectionCost is how many requests a new connection counts as: about what
	// its TLS handshake costs.
	connectionCost = 10
	// savedSeconds is how much of its rate of requests an address may save up.
	savedSeconds = 2
	// rememberedAddresses bounds those whose rate is known. The one that has been
	// silent longest is forgotten, and starts afresh.
	rememberedAddresses = 1 << 16
	// ipv6Site is the prefix that one customer of a network is usually given.
	ipv6Site = 64
)

var (
	errTooOften = refusal.Errorf(refusal.Overloaded, "this address sends too many requests; put more envelopes in each, or use SubmitStream")
	errTooMany  = refusal.Errorf(refusal.Overloaded, "this address has too many calls open; one stream can follow many accounts")

	errTooManyConnections = refusal.Errorf(refusal.Overloaded, "this address has too many connections open; one can carry many calls")
)

var (
	turnedAway = promauto.NewCounterVec(prometheus.CounterOpts{
		Name: "halyard_api_turned_away_total", Help: "Connections and requests beyond the limits of their address.",
	}, []string{"kind"})
	connectionsTurnedAway, requestsTurnedAway = turnedAway.WithLabelValues("connection"), turnedAway.WithLabelValues("request")
)

// servedBytes is all that this process has written to its public port.
var servedBytes atomic.Uint64

var _ = promauto.NewCounterFunc(prometheus.CounterOpts{
	Name: "halyard_api_sent_bytes_total", Help: "Bytes sent through the public port.",
}, func() float64 { return float64(servedBytes.Load()) })

// Limits is what one address may take of the server's own bounds. The messages
// of a stream, and the envelopes in a request, are not counted: those are
// limited by account, so that a busy trader is limited only by its equity.
type Limits struct {
	Connections, Calls, RequestsPerSecond int
	Exempt                                []netip.Prefix
}

// A Door holds each address to its Limits, so that one machine cannot take all
// the connections or calls that the server has. It also names the address to each
// Bound behind it. Many machines can still take everything.
type Door struct {
	limits Limits

	mu          sync.Mutex
	connections map[netip.Addr]int // only those with any, so the server's bounds bound these
	calls       map[netip.Addr]int
	rates       *simplelru.LRU[netip.Addr, *rate.Limiter]
	open        int
}

// NewDoor returns one that nobody has passed.
func NewDoor(limits Limits) *Door {
	rates, _ := simplelru.NewLRU[netip.Addr, *rate.Limiter](rememberedAddresses, nil) // fails only for a size below 1
	return &Door{limits: limits, connections: map[netip.Addr]int{}, calls: map[netip.Addr]int{}, rates: rates}
}

// Open is how many connections are open, WebSockets included.
func (d *Door) Open() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.open
}

// visitor is who is charged for a remote host:port. It is zero for the exempt.
func (d *Door) visitor(remote string) netip.Addr {
	hostPort, _ := netip.ParseAddrPort(remote) // zero unless it is TCP
	ip := hostPort.Addr().Unmap().WithZone("")
	if slices.ContainsFunc(d.limits.Exempt, func(p netip.Prefix) bool { return p.Contains(ip) }) {
		return netip.Addr{}
	}
	if ip.Is6() {
		return netip.PrefixFrom(ip, ipv6Site).Masked().Addr()
	}
	return ip
}

// enter takes one of a visitor's places, for the price of some requests. It needs d.mu.
func (d *Door) enter(who netip.Addr, held map[netip.Addr]int, places, price int, whenFull error) error {
	if who.IsValid() {
		if held[who] >= places {
			return whenFull
		}
		allowance, known := d.rates.Get(who)
		if !known {
			allowance = rate.NewLimiter(rate.Limit(d.limits.RequestsPerSecond), savedSeconds*d.limits.RequestsPerSecond)
			d.rates.Add(who, allowance)
		}
		if !allowance.AllowN(time.Now(), price) {
			return errTooOften
		}
	}
	held[who]++
	return nil
}

func leave(who netip.Addr, held map[netip.Addr]int) {
	if held[who]--; held[who] == 0 {
		delete(held, who)
	}
}

func (d *Door) locked(f func()) {
	d.mu.Lock()
	defer d.mu.Unlock()
	f()
}

// Handler refuses a request beyond the limits with status 429. Its code is overloaded,
// on which clients send again or go elsewhere.
func (d *Door) Handler(next http.Handler) http.Handler {
	refuser := connect.NewErrorWriter()
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		who := d.visitor(r.RemoteAddr)
		err := whySurplus(r)
		if err != nil {
			w.Header().Set("Connection", "close") // In HTTP/2 the server makes a GOAWAY of it.
		} else {
			d.locked(func() { err = d.enter(who, d.calls, d.limits.Calls, 1, errTooMany) })
		}
		if err != nil {
			requestsTurnedAway.Inc()
			w.Header().Set("Access-Control-Allow-Origin", "*")
			_ = refuser.Write(w, r, withStatus(connect.CodeResourceExhausted, refusalMessage(err))) // fails only if the caller has gone
			return
		}
		defer d.locked(func() { leave(who, d.calls) })
		next.ServeHTTP(w, r.WithContext(context.WithValue(gate.FromAddress(r.Context(), who), visitorKey{}, who)))
	})
}

// Listener closes a connection beyond the limits before reading from it.
func (d *Door) Listener(port net.Listener) net.Listener { return doorway{port, d, nil} }

// HTTPListener is Listener for a port that Handler serves. Short of a flood, it leaves such a connection for Handler to refuse.
func (d *Door) HTTPListener(port net.Listener) net.Listener { return doorway{port, d, newSurplus()} }

type doorway struct {
	net.Listener
	door    *Door
	surplus *surplus // nil if nothing would refuse their requests
}

func (l doorway) Accept() (net.Conn, error) {
	for {
		conn, err := l.Listener.Accept()
		if err != nil {
			return nil, err
		}
		who := l.door.visitor(conn.RemoteAddr().String())
		release, reason := l.door.connect(who)
		if reason == nil {
			return &countedConn{conn, release}, nil
		}
		connectionsTurnedAway.Inc()
		if l.surplus != nil {
			if kept := l.surplus.keep(conn, who, reason); kept != nil {
				return kept, nil
			}
		}
		conn.Close()
	}
}

func (d *Door) connect(who netip.Addr) (release func(), err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err := d.enter(who, d.connections, d.limits.Connections, connectionCost, errTooManyConnections); err != nil {
		return nil, err
	}
	d.open++
	return sync.OnceFunc(func() {
		d.locked(func() { leave(who, d.connections); d.open-- })
	}), nil
}

type countedConn struct {
	net.Conn
	release func()
}

func (c *countedConn) Write(p []byte) (int, error) {
	n, err := c.Conn.Write(p)
	servedBytes.Add(uint64(n))
	return n, err
}

func (c *countedConn) Close() error {
	c.release()
	return c.Conn.Close()
}

// CloseWrite lets net/http get a refusal through to a client that is still sending.
func (c *countedConn) CloseWrite() error {
	if tcp, ok := c.Conn.(*net.TCPConn); ok {
		return tcp.CloseWrite()
	}
	return nil
}
