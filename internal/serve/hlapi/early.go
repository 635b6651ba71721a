package hlapi

// A client that sends one request at a time gets only one into each block. It can ask for answers that do not wait for theirs.

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// earlyAge is how old a nonce may be and still be acknowledged early. An older
// request may well be a resend, whose order could have ended.
const earlyAge = time.Second

// earliness is which requests a client wants acknowledged before their block.
type earliness uint8

const (
	neverEarly  earliness = iota
	earlyOrders           // An order that is called cancelled can still never fill.
	earlyAll              // modifications and cancels too
)

func (e earliness) covers(t eip712.Type) bool {
	if t == eip712.Order {
		return e != neverEarly
	}
	return e == earlyAll && (t.Modifies() || t == eip712.Cancel || t == eip712.CancelByCloid)
}

// mayAcknowledge reports whether the client wants t answered early, and all of t would succeed on the last committed book.
// A request that shares an ID with one that waits is likely to lose it, so only its block can answer it.
func (s *Server) mayAcknowledge(ctx context.Context, t *ticket, wanted earliness, isAssured func(context.Context) bool) bool {
	kind := t.Request.Type
	if !wanted.covers(kind) || t.hasRival || time.Since(t.Nonce.Time().Clock()) > earlyAge {
		return false
	}
	if !isAssured(ctx) {
		return false
	}
	if kind.Places() && !s.wouldRest(t) {
		return false
	}
	return kind == eip712.Order || s.namesOpenOrders(ctx, t.Envelope)
}

// wouldRest reports whether t holds only plain orders that would rest on the
// last committed book. A book that may already show their effect does not count.
func (s *Server) wouldRest(t *ticket) bool {
	p, err := s.now()
	if err != nil {
		return false
	}
	for i := range t.Actions {
		o := &t.Actions[i].Order
		if !o.TimeInForce.Rests() || o.Trigger != envelope.NoTrigger || o.ReduceOnly {
			return false
		}
		if d, err := s.depth(p, o.Market, shownLevels); err != nil || d.height > t.after || d.crossedBy(o.Side, o.Price) {
			return false
		}
	}
	return true
}

// namesOpenOrders reports whether each of e's actions would cancel an order that is open. It costs as much as a query, and waits its turn like one.
func (s *Server) namesOpenOrders(ctx context.Context, e *envelope.Envelope) bool {
	var open []match.OpenOrder
	list := func(context.Context) (err error) {
		open, _, err = s.Node.OpenOrders(e.Account)
		return err
	}
	if s.checkCurrent() != nil || s.Port.Query(ctx, list) != nil {
		return false
	}
	for i := range e.Actions {
		if !reachesOneOf(open, e, i) {
			return false
		}
	}
	return true
}

// reachesOneOf reports whether the cancel in action i of e names one of these orders, which are sorted by ID.
func reachesOneOf(open []match.OpenOrder, e *envelope.Envelope, i int) bool {
	byID := func(o match.OpenOrder, id unit.ID) int { return cmp.Compare(o.ID, id) }
	name, byName := cancelledName(e, i)
	if !byName {
		_, found := slices.BinarySearchFunc(open, max(e.Actions[i].Target, e.Actions[i].Order.Replaces), byID)
		return found
	}
	earlier, _ := slices.BinarySearchFunc(open, e.ID(i), byID)
	for j := range earlier {
		if open[j].Order.ClientID == name {
			return true
		}
	}
	return false
}

// acknowledge is the early answer. The clients know no status for "sent", so a note says that it is only that.
func (s *Server) acknowledge(e *envelope.Envelope) (*success, error) {
	expected := result{Outcome: block.Outcome{Status: block.Resting}, decided: true}
	note := "Acknowledged early: no block has had these orders, which may yet fill, be dropped or be lost."
	switch kind := e.Request.Type; {
	case kind.Cancels():
		expected.Status = block.Done
		note = "Acknowledged early: no block has had these cancels, which may yet be lost. Their orders can still fill."
	case kind.Modifies():
		note += " The orders that they replace can still fill."
	}
	reply, err := s.describeResults(e, slices.Repeat([]result{expected}, len(e.Actions)))
	if err == nil {
		reply.Note = note
	}
	return reply, err
}
