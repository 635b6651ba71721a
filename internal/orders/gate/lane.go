package gate

// This file has the gate take the lane's lock once for many envelopes. Blocks and gossip want that lock too, and on a
// busy host each wait for it takes a turn of the scheduler. With a wait for each envelope, a stream passed a few
// thousand a second while its cancels queued in the socket.

import (
	"slices"
	"sync"

	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// heldAtOnce bounds the envelopes that are judged while the lane's other users wait: about half a millisecond's worth.
	heldAtOnce = 256
	// inLineAtOnce bounds the calls that wait for the lane's lock, so that no crowd of connections can keep a block from it for long.
	inLineAtOnce = 16
)

// A HeldLane has a Node's methods of the same names, for a caller that holds its lock.
type HeldLane interface {
	sync.Locker
	publisher
	Keeper
	Appraiser
	Standing(unit.Fingerprint) (admission.Standing, <-chan struct{})
	// Fate is nil once an envelope that Publish took whole is in a lane, and otherwise what to tell its sender.
	Fate(unit.Fingerprint) (changed <-chan struct{}, fate error)
	Bookkeeper
}

// A Bookkeeper is a Node that knows which orders are open.
type Bookkeeper interface {
	// OrdersWouldPay reports whether an envelope cancels an open order that has not lately paid for a cancel.
	OrdersWouldPay(*envelope.Envelope) bool
	// ChargeOrders notes that the orders which an envelope cancels have paid for it.
	ChargeOrders(*envelope.Envelope)
}

// A LaneOwner is a Node that has a lane of its own.
type LaneOwner interface{ Lane() HeldLane }

type publisher interface {
	// Admits returns the refusal that Publish would now give, or nil.
	Admits(*envelope.Envelope) error
	// Publish puts a verified envelope into the validator's lane. If it refuses with
	// refusal.PlacementsShed, it has taken the envelope's cancels.
	Publish(*envelope.Envelope) error
}

// atLane calls use for each candidate, with the gate's lock, and the lane's if there is one.
//
// The lane's comes first. If a stream held the gate's while it waited, then each turn that the
// lane's other users left to the gate would serve one stream, and not all of those that wait.
func (g *Gate) atLane(candidates []candidate, use func(*candidate)) {
	for part := range slices.Chunk(candidates, heldAtOnce) {
		g.partAtLane(part, use)
	}
}

func (g *Gate) partAtLane(candidates []candidate, use func(*candidate)) {
	if g.lane != nil {
		g.lockLane()
		defer g.unlockLane()
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for i := range candidates {
		use(&candidates[i])
	}
}

func (g *Gate) lockLane() {
	g.inLine <- struct{}{}
	g.lane.Lock()
}

func (g *Gate) unlockLane() {
	g.lane.Unlock()
	<-g.inLine
}
