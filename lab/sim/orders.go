package main

import (
	"cmp"
	"fmt"
	"strings"

	"github.com/halyard-exchange/halyard/internal/core/lane"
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

func (j *judge) signed(e *envelope.Envelope) {
	j.envelopes[string(e.Raw)] = true
	for i, a := range e.Actions {
		if a.Kind == envelope.Place {
			j.orders[e.ID(i)] = &order{Order: a.Order, account: e.Account}
		}
	}
}

func (j *judge) sealed(raw []byte) {
	if b, err := lane.Parse(raw); err == nil {
		j.batches[b.Hash] = b
	}
}

// readCut finds the cancels that a block committed, from the wire and not from any book.
func (j *judge) readCut(h *block.Header, from, to block.Cut) {
	var batches []*lane.Checked
	for origin, tip := range to {
		for hash := tip.Hash; hash != from[origin].Hash && hash != (unit.Hash{}); hash = j.batches[hash].Previous {
			if j.batches[hash] == nil {
				j.fail("block %d names a batch that v%d never sealed", h.Height, origin)
			}
			batches = append(batches, &lane.Checked{Batch: j.batches[hash]})
			j.lastCarried[origin] = max(j.lastCarried[origin], j.batches[hash].Stamp)
		}
	}
	lane.Verify(j.genesis, nil, batches)
	for _, b := range batches {
		if b.Verdict == lane.Sound {
			for _, e := range b.Contents.Envelopes {
				j.readEnvelope(h, e)
			}
		}
	}
}

func (j *judge) readEnvelope(h *block.Header, e *envelope.Envelope) {
	if e.Request != nil && !j.envelopes[string(e.Raw)] {
		j.fail("block %d reads a request that nobody signed", h.Height)
	}
	if lapsed(e, h.Time) {
		j.count("requests that lapsed")
		return // so its orders have not arrived, and its cancels bind nobody
	}
	for i, a := range e.Actions {
		if e.ID(i).Time() > h.Time+j.genesis.Rules.NonceAhead {
			return
		}
		switch a.Kind {
		case envelope.Place:
			o := j.orders[e.ID(i)]
			o.arrived = cmp.Or(o.arrived, h.Height)
		case envelope.Cancel:
			if o := j.orders[a.Target]; o != nil {
				o.kill(h.Height, "its cancel")
			}
		case envelope.CancelAll, envelope.CancelMarket:
			for id, o := range j.orders {
				if o.account == e.Account && id < e.ID(i) && (a.Kind == envelope.CancelAll || o.Market == a.Order.Market) {
					o.kill(h.Height, "a mass cancel")
				}
			}
		}
	}
}

func (j *judge) filled(h *block.Header, f *block.Fill) {
	j.count("fills: " + f.Kind.String())
	j.lastTraded = max(j.lastTraded, f.Maker.Order)
	j.filledSide(h, f, f.Maker, f.TakerSide.Opposite())
	j.filledSide(h, f, f.Taker, f.TakerSide)
	j.movePosition(h.Height, f, f.Maker.Account, f.TakerSide.Opposite())
	j.movePosition(h.Height, f, f.Taker.Account, f.TakerSide)
}

func (j *judge) filledSide(h *block.Header, f *block.Fill, p block.Party, side unit.Side) {
	height := h.Height
	if p.Order == 0 && f.Kind != block.Trade {
		return
	}
	o := j.orders[p.Order]
	if o == nil || o.arrived == 0 || o.account != p.Account || o.Market != f.Market || o.Side != side {
		j.fail("block %d fills order %d, which no cut has carried as such", height, p.Order)
	}
	o.filled, o.lastFill = o.filled+f.Size, height
	expired := height > o.Expiry
	if o.Expiry >= envelope.FirstDeadline {
		j.count("fills' sides that were requests")
		expired = h.Time > unit.Time(o.Expiry)
	}
	switch {
	case o.filled > o.Size || !side.Accepts(o.Price, f.Price) || expired:
		j.fail("block %d fills order %d beyond its size, price or expiry: %+v", height, p.Order, *o)
	case o.dead != 0:
		j.fail("block %d fills order %d after %s in block %d", height, p.Order, o.killer, o.dead)
	case o.ended != 0:
		j.fail("block %d fills order %d, which ended in block %d", height, p.Order, o.ended)
	}
}

// told hears a block's outcomes. Blocks may be told late, out of order or never.
func (j *judge) told(height unit.Height, statements []block.Statement) {
	for _, s := range statements {
		for _, outcome := range s.Outcomes {
			o := j.orders[outcome.ID]
			if o == nil || !outcome.Status.Ends() {
				continue
			}
			j.count("orders " + outcome.Status.String())
			if o.Link != envelope.Unlinked {
				j.count(strings.TrimSpace(fmt.Sprint("orders in brackets ", outcome.Status, " ", outcome.Reason)))
			}
			switch {
			case o.ended != 0:
				j.fail("order %d ended in block %d, and again in %d: %+v", outcome.ID, o.ended, height, outcome)
			case o.lastFill > height || o.filled != outcome.Filled:
				j.fail("order %d ended in block %d as %+v, but filled %d, last in block %d", outcome.ID, height, outcome, o.filled, o.lastFill)
			}
			o.ended = height
		}
	}
}
