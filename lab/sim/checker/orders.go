package checker

import (
	"fmt"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An order is what a trader signed, and what has become of it.
type order struct {
	envelope.Order
	account unit.Address

	arrived  unit.Height // the first block whose cut it was below, or 0
	filled   unit.Lots
	lastFill unit.Height
	ended    unit.Height // by a committed outcome
	dead     unit.Height // the first block in which it must not fill, whatever the outcomes say
	killer   string
}

func (o *order) kill(height unit.Height, by string) {
	if o.dead == 0 {
		o.dead, o.killer = height, by
	}
}

// Signed shows the checker an envelope. No two traders may use the same ID.
func (c *Checker) Signed(e *envelope.Envelope) {
	c.envelopes[string(e.Raw)] = true
	for i, a := range e.Actions {
		if a.Kind == envelope.Place {
			a.Order.Expiry = c.lastExpiry(e, &a.Order)
			c.orders[e.ID(i)] = &order{Order: a.Order, account: e.Account}
		}
	}
}

// lastExpiry lets a request's IOC order fill for as long as the request may arrive, since its wallet may count its nonces.
func (c *Checker) lastExpiry(e *envelope.Envelope, o *envelope.Order) unit.Height {
	if e.Request == nil || o.TimeInForce != envelope.IOC || o.Trigger != envelope.NoTrigger {
		return o.Expiry
	}
	rules := &c.genesis.Rules
	end := unit.Time(e.Request.Nonce)*unit.Millisecond + min(rules.NonceBehind+300*unit.Second, rules.RequestLifetime())
	if e.Request.ExpiresAfter != 0 {
		end = min(end, unit.Time(e.Request.ExpiresAfter)*unit.Millisecond)
	}
	return unit.Height(end)
}

func (c *Checker) reset(height unit.Height) {
	c.log.Note("block %d resets the book", height)
	c.log.Count("resets")
	for _, o := range c.orders {
		if o.arrived != 0 {
			o.kill(height, "the reset")
		}
	}
}

func (c *Checker) filled(h *block.Header, f *block.Fill) {
	c.log.Count("fills: " + f.Kind.String())
	c.filledSide(h, f, f.Maker, f.TakerSide.Opposite())
	c.filledSide(h, f, f.Taker, f.TakerSide)
	c.movePosition(h.Height, f, f.Maker.Account, f.TakerSide.Opposite())
	c.movePosition(h.Height, f, f.Taker.Account, f.TakerSide)
}

func (c *Checker) filledSide(h *block.Header, f *block.Fill, p block.Party, side unit.Side) {
	height := h.Height
	if p.Order == 0 && !f.HasBothOrders() {
		return
	}
	o := c.orders[p.Order]
	if o == nil || o.arrived == 0 || o.account != p.Account || o.Market != f.Market || o.Side != side {
		c.log.Fail("block %d fills order %d, which no cut has carried as such", height, p.Order)
	}
	o.filled, o.lastFill = o.filled+f.Size, height
	expired := height > o.Expiry
	if o.Expiry >= envelope.FirstDeadline {
		c.log.Count("fills' sides that were requests")
		expired = h.Time > unit.Time(o.Expiry)
	}
	switch {
	case o.filled > o.Size || !side.Accepts(o.Price, f.Price) || expired:
		c.log.Fail("block %d fills order %d beyond its size, price or expiry: %+v", height, p.Order, *o)
	case o.dead != 0:
		c.log.Fail("block %d fills order %d after %s in block %d", height, p.Order, o.killer, o.dead)
	case o.ended != 0:
		c.log.Fail("block %d fills order %d, which ended in block %d", height, p.Order, o.ended)
	}
}

// told hears a block's outcomes.
func (c *Checker) told(height unit.Height, statements []block.Statement) {
	for _, s := range statements {
		for _, outcome := range s.Outcomes {
			o := c.orders[outcome.ID]
			if o == nil || !outcome.Status.Ends() {
				continue
			}
			c.log.Count("orders " + outcome.Status.String())
			if o.Link != envelope.Unlinked {
				c.log.Count(strings.TrimSpace(fmt.Sprint("orders in brackets ", outcome.Status, " ", outcome.Reason)))
			}
			switch {
			case o.ended != 0:
				c.log.Fail("order %d ended in block %d, and again in %d: %+v", outcome.ID, o.ended, height, outcome)
			case o.lastFill > height || o.filled != outcome.Filled:
				c.log.Fail("order %d ended in block %d as %+v, but filled %d, last in block %d", outcome.ID, height, outcome, o.filled, o.lastFill)
			}
			o.ended = height
		}
	}
}
