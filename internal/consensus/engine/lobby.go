package engine

import (
	"net"
	"slices"
	"sync"

	"github.com/cometbft/cometbft/p2p"
)

// lobbySeats is how many newer connections it takes to end a handshake.
const lobbySeats = 256

// A lobby holds the inbound connections that have not proved to be peers. When
// it is full the oldest is closed. CometBFT would stop accepting instead, and
// strangers could then keep a returning peer out just by sitting there.
//
// It also notes who has passed through. CometBFT neither reads nor closes a connection whose handshake ends as its
// switch stops. The peer would take that one for good until a ping failed, and refuse this validator's next engine.
type lobby struct {
	port int // on which they come in

	mu       sync.Mutex
	waiting  []net.Conn
	passed   map[p2p.ID]p2p.Peer // each peer's last connection, whoever dialled
	isClosed bool
}

// enter is a p2p.ConnFilterFunc. CometBFT shows it the connections that we dial too.
func (l *lobby) enter(_ p2p.ConnSet, conn net.Conn, _ []net.IP) error {
	if conn.LocalAddr().(*net.TCPAddr).Port != l.port {
		return nil
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == lobbySeats {
		_ = l.waiting[0].Close() // its handshake may have failed long ago
		l.waiting = slices.Delete(l.waiting, 0, 1)
	}
	l.waiting = append(l.waiting, conn)
	return nil
}

func (l *lobby) leave(peer p2p.Peer) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.isClosed {
		return net.ErrClosed
	}
	if l.passed == nil {
		l.passed = map[p2p.ID]p2p.Peer{}
	}
	l.passed[peer.ID()] = peer
	l.waiting = slices.DeleteFunc(l.waiting, func(c net.Conn) bool { return c.RemoteAddr().String() == peer.RemoteAddr().String() })
	return nil
}

// close ends every connection that the switch has left open.
func (l *lobby) close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.isClosed = true
	for _, conn := range l.waiting {
		_ = conn.Close()
	}
	for _, peer := range l.passed {
		_ = peer.CloseConn()
	}
	return nil
}
