package engine

// A validator that completes sketches has no use for the parts of those blocks, which can be megabytes
// a second. So it tells its peers whether it wishes for them. A wish is only about speed: whoever
// is left without a block gets it through repair.

import (
	"maps"
	"sync"
	"time"

	"github.com/cometbft/cometbft/p2p"

	"github.com/halyard-exchange/halyard/protocol/wire"
)

// WishChannel carries wishes. It is exported for a Tap's sake.
const WishChannel = byte(0x2e)

const (
	// sketchPatience is about how much later than a sketch its parts would come through relays.
	// A validator that needs longer to complete one has missed it.
	sketchPatience = 100 * time.Millisecond
	// maxWishBytes has room for a position and a flag.
	maxWishBytes = 64
)

// A wish says whether its sender wants the parts of blocks that are sketched. Until it has sent one, it does.
// One for parts also asks the proposer of that height and round for the block whose sketch was missed.
type wish struct {
	Parts  bool
	Height int64
	Round  int64
}

func (w *wish) Append(b []byte) []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendBool(b, w.Parts), w.Height), w.Round)
}

func (w *wish) Read(r *wire.Reader) {
	w.Parts = r.Bool()
	w.Height = wire.Int[int64](r)
	w.Round = wire.Int[int64](r)
}

// A need is whether this validator wishes for parts. It does from missing a sketch until it completes that one or a later.
type need struct {
	mu       sync.Mutex // held while a wish is sent, so that wishes go out in order
	isMet    bool
	missedAt position
}

func (n *need) wishesForParts() bool {
	n.mu.Lock()
	defer n.mu.Unlock()
	return !n.isMet
}

func (d *direct) sketchCompleted(at position) {
	d.need.mu.Lock()
	defer d.need.mu.Unlock()
	if !d.need.isMet && !d.need.missedAt.after(at) {
		d.need.isMet = true
		d.sendToAll(pack(WishChannel, &wish{Parts: false}))
	}
}

// sketchMissed asks everyone for parts from now on. If it has asked before, it asks only
// this block's proposer, in case that one did not hear.
func (d *direct) sketchMissed(proposer int, at position) {
	d.need.mu.Lock()
	defer d.need.mu.Unlock()
	request := pack(WishChannel, &wish{Parts: true, Height: at.height, Round: int64(at.round)})
	if d.need.isMet {
		d.sendToAll(request)
	} else {
		d.links[proposer].send(request)
	}
	d.need.isMet, d.need.missedAt = false, at
}

// greet starts a new connection's wishes afresh, since the peer may have restarted.
func (d *direct) greet(l *link) {
	l.declinesParts.Store(false)
	d.need.mu.Lock()
	defer d.need.mu.Unlock()
	if d.need.isMet {
		l.send(pack(WishChannel, &wish{Parts: false}))
	}
}

// withheld is our last block, for the peers that were sent only its sketch.
type withheld struct {
	mu    sync.Mutex
	at    position
	parts []p2p.Envelope
	from  map[int]bool // the peers that may still ask for it
	// copies is how many more may be sent. Others who ask must wait for repair, so that
	// liars cannot make a proposer upload much more than it would for relays.
	copies int
}

// withhold keeps a block for the peers that have declined its parts, and returns those peers.
func (d *direct) withhold(at position, parts []p2p.Envelope) (peers map[int]bool) {
	w := &d.withheld
	w.mu.Lock()
	defer w.mu.Unlock()
	w.at = at
	w.parts = parts
	w.copies = d.groupSize()
	w.from = map[int]bool{}
	for v := range d.links {
		if d.links[v].declinesParts.Load() {
			w.from[v] = true
		}
	}
	return maps.Clone(w.from)
}

func (d *direct) onWish(from int, e p2p.Envelope) {
	m := unpack[wish](e)
	if m == nil {
		return
	}
	d.links[from].declinesParts.Store(!m.Parts)
	d.supplyNeighbours()

	w := &d.withheld
	w.mu.Lock()
	defer w.mu.Unlock()
	asksForBlock := m.Parts && m.Height == w.at.height && m.Round == int64(w.at.round)
	if !asksForBlock || !w.from[from] || w.copies == 0 {
		return
	}
	delete(w.from, from)
	w.copies--
	for _, part := range w.parts {
		d.links[from].send(part)
	}
}
