package checker

import (
	"cmp"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Sealed shows the checker a batch. It must see each before a block reads it, whoever made it.
func (c *Checker) Sealed(b *lane.Batch) { c.batches[b.Hash] = b }

// LastCarried is when a validator sealed the newest of its batches that a block has read, or 0.
func (c *Checker) LastCarried(v unit.Validator) unit.Time {
	if b := c.batches[c.Top().State.Cut()[v].Hash]; b != nil {
		return b.Stamp
	}
	return 0
}

// readCut finds the cancels that a block committed, from the wire and not from any book.
func (c *Checker) readCut(h *block.Header, from, to block.Cut) {
	var batches []*lane.Checked
	for origin, tip := range to {
		for hash := tip.Hash; hash != from[origin].Hash && hash != (unit.Hash{}); hash = c.batches[hash].Previous {
			if c.batches[hash] == nil {
				c.log.Fail("block %d names a batch that v%d never sealed", h.Height, origin)
			}
			batches = append(batches, &lane.Checked{Batch: c.batches[hash]})
		}
	}
	lane.Verify(c.Top().State.Charters(), nil, batches)
	inForce := c.Top().State.Charters().At(h.Height)
	for _, b := range batches {
		if b.Verdict == lane.Sound && b.Charter() <= inForce {
			for _, e := range b.Contents.Envelopes {
				c.readEnvelope(h, e)
			}
		}
	}
}

func (c *Checker) readEnvelope(h *block.Header, e *envelope.Envelope) {
	if e.Request != nil && !c.envelopes[string(e.Raw)] {
		c.log.Fail("block %d reads a request that nobody signed", h.Height)
	}
	if lapsed(e, h.Time) {
		c.log.Count("requests that lapsed")
		return // so its orders have not arrived, and its cancels bind nobody
	}
	for i, a := range e.Actions {
		if e.ID(i).Time() > h.Time+c.genesis.Rules.NonceAhead {
			return
		}
		switch a.Kind {
		case envelope.Place:
			o := c.orders[e.ID(i)]
			o.arrived = cmp.Or(o.arrived, h.Height)
		case envelope.Cancel:
			if o := c.orders[a.Target]; o != nil {
				o.kill(h.Height, "its cancel")
			}
		case envelope.CancelAll, envelope.CancelMarket:
			for id, o := range c.orders {
				if o.account == e.Account && id < e.ID(i) && (a.Kind == envelope.CancelAll || o.Market == a.Order.Market) {
					o.kill(h.Height, "a mass cancel")
				}
			}
		}
	}
}

// lapsed reports whether e may no longer arrive in a block of that time.
func lapsed(e *envelope.Envelope, t unit.Time) bool {
	return e.Request != nil && e.Request.ExpiresAfter != 0 && t > unit.Time(e.Request.ExpiresAfter)*unit.Millisecond
}
