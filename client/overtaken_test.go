package client

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/internal/testkit/solo"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A race is a maker's order with some replacements and cancels, whose tickets are settled by a real book's blocks.
type race struct {
	t       *testing.T
	chain   *solo.Chain
	tracker *tracker
	sent    []*envelope.Envelope
	tickets []*Ticket
	filled  map[unit.ID]unit.Lots
}

func newRace(t *testing.T, dice *rand.Rand) *race {
	g := testkit.Genesis(1, 1, "maker", "taker")
	r := &race{t: t, chain: solo.New(t, g), tracker: newTracker(g.Rules), filled: map[unit.ID]unit.Lots{}}
	r.commit()
	first := unit.ID(unit.TimeOf(time.Now()))
	var orders []unit.ID
	for id := first; id < first+5; id++ {
		order := envelope.Order{Side: unit.Buy, Price: 100_000, Size: 200, Expiry: unit.Height(6 + dice.IntN(20))}
		if dice.IntN(4) == 0 {
			order.Trigger = envelope.Stop
			order.TriggerPrice = 105_000
		}
		if id > first {
			order.Replaces = orders[dice.IntN(len(orders))]
		}
		action := Place(order)
		switch kind := dice.IntN(10); {
		case id > first && kind < 2:
			action = Cancel(order.Replaces)
		case id > first && kind == 2:
			action = CancelAll()
		default:
			orders = append(orders, id)
		}
		e := testkit.Sign(testkit.Key("maker"), id, action)
		r.sent = append(r.sent, e)
		r.tickets = append(r.tickets, r.tracker.issue(e)...)
	}
	return r
}

// commit makes a block, gives it to the tracker, and holds every ticket that has ended to the book.
func (r *race) commit(envelopes ...*envelope.Envelope) {
	maker := testkit.Address("maker")
	result := r.chain.Commit(envelopes...)
	b := &Outcomes{Block: Block{Height: result.Header.Height, Time: result.Header.Time, Header: result.Header}}
	for _, s := range result.Statements {
		for _, o := range s.Outcomes {
			if s.Account == maker {
				b.Outcomes = append(b.Outcomes, Outcome{Cursor{Height: b.Height}, maker, o})
			}
		}
	}
	for _, fill := range result.Fills {
		b.fills = append(b.fills, Fill{Fill: fill})
		r.filled[fill.Maker.Order] += fill.Size
		r.filled[fill.Taker.Order] += fill.Size
	}
	r.tracker.apply(b)
	for _, ticket := range r.tickets {
		if ticket.final.given() {
			r.check(ticket)
		}
	}
}

func (r *race) isOpen(id unit.ID) bool {
	open, _, _ := r.chain.OpenOrders(testkit.Address("maker"))
	for _, o := range open {
		if o.ID == id {
			return true
		}
	}
	return false
}

func (r *race) check(ticket *Ticket) {
	result, err := ticket.Wait(context.Background())
	if err != nil {
		return // It claims nothing.
	}
	if ticket.places() && (r.isOpen(ticket.ID) || r.filled[ticket.ID] != result.Filled) {
		r.t.Fatalf("an order that ended as %+v has filled %d, or is open", result, r.filled[ticket.ID])
	}
	target := max(ticket.Action.Target, ticket.Action.Order.Replaces)
	saysTargetHasEnded := result.Reason == refusal.OrderClosed || (!ticket.places() && result.Status == block.Cancelled)
	if saysTargetHasEnded && r.isOpen(target) {
		r.t.Fatalf("an action ended as %+v, but the order that it names is open", result)
	}
}

// Each envelope comes whole, as its cancel alone, several times or never, and in any order. A taker trades meanwhile.
func TestTicketsAgreeWithTheBookWhateverOvertakesAnOrder(t *testing.T) {
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				time.Sleep(time.Until(testkit.Start.Add(time.Hour)))
				dice := rand.New(rand.NewPCG(seed, 0))
				r := newRace(t, dice)
				for range 10 {
					time.Sleep(250 * time.Millisecond)
					var carried []*envelope.Envelope
					for range dice.IntN(3) {
						e := r.sent[dice.IntN(len(r.sent))]
						if e.HasCancel() && dice.IntN(2) == 0 {
							e = e.WithoutPlacements()
						}
						carried = append(carried, e)
					}
					if dice.IntN(4) == 0 {
						sell := envelope.Order{Side: unit.Sell, Price: 100_000, Size: 100, TimeInForce: envelope.IOC, Expiry: 100}
						carried = append(carried, testkit.Sign(testkit.Key("taker"), unit.ID(unit.TimeOf(time.Now())), Place(sell)))
					}
					r.commit(carried...)
				}
				for range 30 {
					time.Sleep(2 * time.Second)
					r.commit()
				}
				if i := slices.IndexFunc(r.tickets, func(ticket *Ticket) bool { return !ticket.final.given() }); i >= 0 {
					t.Errorf("the ticket of %+v never ends", r.tickets[i].Action)
				}
			})
		})
	}
}
