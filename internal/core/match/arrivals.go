package match

// A block runs its cancels before its orders use their IDs. So a cancel that names an order of its own block finds it
// neither in the book nor among the used IDs, and must look among the block's envelopes.

import (
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// arrivals is an index of the orders in the letters of the account at hand.
type arrivals struct {
	byID map[subject]inboxOrder
	// byName has the highest ID under each client ID, of the orders that replace none and are in no bracket.
	byName map[naming]inboxOrder
	// waiting has the replacements that wait for each of those orders: see replaceInTurn.
	waiting map[subject][]placement
}

// An inboxOrder is one order of an envelope.
type inboxOrder struct {
	in    *envelope.Envelope
	id    unit.ID
	order *envelope.Order
	index int // among the envelope's actions
}

// standsAlone reports whether the order replaces none and is in no bracket.
func (a inboxOrder) standsAlone() bool {
	modifies := a.in.Request != nil && a.in.Request.Type.Modifies()
	return !modifies && a.order.Replaces == 0 && a.order.Link == envelope.Unlinked
}

// arrivalsAt returns a desk's index. Few accounts need it, so it is built at the first question.
func (r *canceller) arrivalsAt(d *desk) *arrivals {
	if d.arrivals == nil {
		d.arrivals = &arrivals{byID: map[subject]inboxOrder{}, byName: map[naming]inboxOrder{}, waiting: map[subject][]placement{}}
		for _, e := range d.letters {
			if sender := e.sender(); sender != nil && !e.CancelsOnly {
				d.arrivals.add(sender, e.Envelope)
			}
		}
	}
	return d.arrivals
}

func (a *arrivals) add(sender *trader, e *envelope.Envelope) {
	for i := range e.Actions {
		if e.Actions[i].Kind != envelope.Place {
			continue
		}
		id, o := e.ID(i), &e.Actions[i].Order
		arrival := inboxOrder{e, id, o, i}
		a.byID[subject{sender, id}] = arrival
		name := naming{sender, o.ClientID}
		if arrival.standsAlone() && o.ClientID != (unit.ClientID{}) && id > a.byName[name].id {
			a.byName[name] = arrival
		}
	}
}

// isInBlock reports whether the block has an order of t's with that ID, before or after the cancel that asks.
func (r *canceller) isInBlock(t *trader, id unit.ID) bool {
	return r.arrivalsAt(t.desk).byID[subject{t, id}].order != nil
}

// endsArrivingOrder reports whether a cancel of the orders with that client ID, below limit, is what will end one of this block.
// It is not if the order is a replay, is void or has met another cancel. A modification must not bring such an order back.
func (r *canceller) endsArrivingOrder(t *trader, name unit.ClientID, limit unit.ID) bool {
	if r.isProtocol1() {
		return false
	}
	a, found := r.arrivalsAt(t.desk).byName[naming{t, name}]
	if !found || a.id >= limit || r.ids.pastClaim(t, a.id) != granted {
		return false
	}
	_, isCancelled := r.overtaken(t, a.id, a.order)
	return !isCancelled && !a.in.Lapsed(r.time) && !r.ids.voided(t, a.in)
}
