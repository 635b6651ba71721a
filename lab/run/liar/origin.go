package liar

import (
	"bytes"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// backdate is enough to put a batch first in any block.
	backdate = 60 * unit.Second
	// strayOffset numbers junk far beyond the end of its lane.
	strayOffset = 1 << 40
)

// origin is the liar as the author of a lane, and as a source of others' batches.
type origin struct {
	*liar
	orders mesh.Network
	prices atomic.Pointer[[]unit.Ticks] // the last true ones

	mu        sync.Mutex
	siblings  map[string][]byte           // by a batch that is about to be pushed
	backdated map[*envelope.Envelope]bool // until they are seen in a cut
}

func newOrigin(l *liar) *origin {
	return &origin{liar: l, siblings: map[string][]byte{}, backdated: map[*envelope.Envelope]bool{}}
}

func (o *origin) seal(h lane.Header, c *lane.Contents) lane.Checked {
	if c.Report != nil && o.tries(workload.FalsePrices) {
		c.Report = o.falsify(*c.Report)
	}
	if o.does(workload.DropOrders) {
		o.count(workload.DropOrders, len(c.Envelopes))
		c.Envelopes = nil
	}
	if len(c.Envelopes) > 0 && o.does(workload.JunkGossip) {
		o.count(workload.JunkGossip, len(c.Envelopes))
		o.orders.Broadcast(mesh.KindPush, o.junk(h, c.Envelopes).Raw)
	}

	o.mu.Lock()
	defer o.mu.Unlock()
	if o.tries(workload.FalseStamps) {
		h.Stamp -= backdate
		for _, e := range c.Envelopes {
			o.backdated[e] = true
		}
	}
	b := o.sign(h, c)
	if o.tries(workload.ForkLane) {
		h.Stamp++
		o.siblings[string(b.Raw)] = o.sign(h, &lane.Contents{Report: c.Report, Envelopes: c.Envelopes[:len(c.Envelopes)/2]}).Raw
	}
	return lane.Checked{Batch: b, Verdict: lane.Sound, Contents: c}
}

func (o *origin) sign(h lane.Header, c *lane.Contents) *lane.Batch {
	return lane.Seal(o.genesis.ChainID, o.home.Key, h, c)
}

// junk is a batch of wrongly signed copies. Inside the lane it would only block the
// liar's own clients. Beside it, it must be verified all the same.
func (o *origin) junk(h lane.Header, real []*envelope.Envelope) *lane.Batch {
	var c lane.Contents
	for _, e := range real {
		copied := *e
		copied.Raw = slices.Clone(e.Raw)
		if e.Request != nil {
			copied.Raw[offsetAt-2] ^= 1 // the last of s
		} else {
			copied.Raw[bytes.Index(e.Raw, e.Signature[:])+len(e.Signature)/2] ^= 1 // still well formed, so it costs a whole check
		}
		c.Envelopes = append(c.Envelopes, &copied)
	}
	h.Number, h.Previous = h.Number+strayOffset, unit.Sum(real[0].Raw)
	return o.sign(h, &c)
}

// falsify doubles every price. The liars all err the same way, to move the median most.
func (o *origin) falsify(r block.Report) *block.Report {
	truth := r.Prices
	o.prices.Store(&truth)
	r.Prices = slices.Clone(truth)
	for i := range r.Prices {
		r.Prices[i] *= 2
	}
	r.Signature = signature.Sign(o.home.Key, r.Message(o.genesis.ChainID))
	return &r
}

// watchIndex notes how far a committed index is from the last true price.
func (o *origin) watchIndex(state *ledger.State) {
	const basisPoints = 10_000
	truth := o.prices.Load()
	if truth == nil || !o.does(workload.FalsePrices) {
		return
	}
	var worst float64
	for m, price := range *truth {
		if price > 0 {
			worst = max(worst, math.Abs(float64(state.Price(unit.Market(m))-price))/float64(price)*basisPoints)
		}
	}
	o.confess(record.Attempt{Behaviour: workload.FalsePrices, Gains: map[string]float64{"index_off_bp": worst}})
}

// countOvertaken notes what backdating did for this lane's last envelope in a block's
// input: how many were signed before it, and yet come after it.
func (o *origin) countOvertaken(input []*envelope.Envelope) {
	o.mu.Lock()
	defer o.mu.Unlock()
	var last *envelope.Envelope
	var overtaken int
	var lead unit.Time
	for _, e := range input {
		if o.backdated[e] {
			delete(o.backdated, e)
			last, overtaken, lead = e, 0, 0
		} else if last != nil && e.Nonce < last.Nonce {
			overtaken, lead = overtaken+1, max(lead, last.Nonce.Time()-e.Nonce.Time())
		}
	}
	if last != nil {
		o.confess(record.Attempt{Behaviour: workload.FalseStamps, Gains: map[string]float64{
			"requests_overtaken": float64(overtaken), "requests_in_block": float64(len(input)), "oldest_overtaken_ms": milliseconds(lead),
		}})
	}
}

func (o *origin) tapOrders(m mesh.Network) mesh.Network {
	o.orders = ordersTap{m, o}
	return o.orders
}

// ordersTap is the orders mesh, as the liar uses it.
type ordersTap struct {
	mesh.Network
	*origin
}

// Broadcast gives the far side the other branch of a fork.
func (t ordersTap) Broadcast(kind mesh.Kind, msg []byte) {
	sibling := t.takeSibling(msg)
	far := t.farSide()
	for to := range t.seats() {
		if sibling != nil && slices.Contains(far, to) {
			t.Send(to, kind, sibling)
		} else {
			t.Send(to, kind, msg)
		}
	}
}

func (o *origin) takeSibling(msg []byte) []byte {
	b, err := lane.Parse(msg)
	if err != nil {
		return nil
	}
	batch := b.Raw
	o.mu.Lock()
	defer o.mu.Unlock()
	sibling := o.siblings[string(batch)]
	delete(o.siblings, string(batch))
	return sibling
}

func (t ordersTap) Send(to int, kind mesh.Kind, msg []byte) bool {
	switch kind {
	case mesh.KindPush, mesh.KindRelay, mesh.KindEntrust, mesh.KindForward:
		if t.does(workload.WithholdBatches) && !t.confides(to) {
			t.count(workload.WithholdBatches, 1)
			return true
		}
	case mesh.KindChunk:
		if t.tries(workload.BadChunk) {
			msg = slices.Clone(msg)
			msg[len(msg)/2]++
		}
		if delay := t.drip(to); delay > 0 {
			time.AfterFunc(delay, func() { t.Network.Send(to, kind, msg) })
			return true
		}
	}
	return t.Network.Send(to, kind, msg)
}

// confides reports whether a liar that withholds batches gives them to v. Each picks one
// honest validator, whose cuts then name what the others must find, and it goes on
// advertising to all what it will not serve.
func (o *origin) confides(v int) bool {
	honest := o.honest()
	return !slices.Contains(honest, v) || v == honest[o.self%len(honest)]
}
