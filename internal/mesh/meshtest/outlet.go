package meshtest

import (
	"github.com/halyard-exchange/halyard/internal/mesh"
)

// Outlet counts the messages sent to each peer.
type Outlet struct {
	mesh.Network
	Sent map[int]int
}

// Queued is always 0.
func (Outlet) Queued(int) int { return 0 }

// Send counts all but the signatures that go with an offer.
func (o Outlet) Send(to int, kind mesh.Kind, _ []byte) bool {
	if kind != mesh.KindAttestation {
		o.Sent[to]++
	}
	return true
}
