package admission

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Outcomes from peers come in any order and more than once, and then the book follows the same blocks.
func TestAClientIDIsForgottenWithItsLastOrder(t *testing.T) {
	const orders, names = 300, 7
	outcome := func(i int, status block.Status) []block.Statement {
		name := unit.ClientID{1, byte(i % names)}
		return []block.Statement{{Outcomes: []block.Outcome{{ID: unit.ID(1 + i), ClientID: name, Status: status}}}}
	}
	q := New(0, nonceBehind)
	book := NewBook()
	book.Add(unit.Address{}, 1, unit.ClientID{1, 0}, 0, false)
	q.Adopt(book, unit.Second, unit.Second)

	random := rand.New(rand.NewPCG(1, 2))
	for range 4 * orders {
		status := []block.Status{block.Resting, block.Cancelled}[random.IntN(2)]
		q.Fetched(2*unit.Second, outcome(random.IntN(orders), status), 2*unit.Second)
	}
	for i := range orders {
		q.Followed(outcome(i, block.Resting), oneMarket)
	}
	if got := len(q.orders.named); got != names {
		t.Errorf("%d client IDs are remembered while %d are in use", got, names)
	}
	for i := range orders {
		q.Followed(outcome(i, block.Cancelled), oneMarket)
	}
	if got := len(q.orders.named) + len(q.orders.namesakes); got != 0 {
		t.Errorf("%d client IDs are remembered, though no order is open", got)
	}
}

var cancelAll = envelope.Action{Kind: envelope.CancelAll}

// Orders open out of the order of their IDs, are reported again, and end at random. A plain list of them is the model.
func TestAnOldWideCancelIsUsefulExactlyIfItWouldEndAnOrder(t *testing.T) {
	type order struct {
		id unit.ID
		envelope.Order
	}
	r := newRig(t)
	random := rand.New(rand.NewPCG(3, 4))
	draw := func() envelope.Order {
		return envelope.Order{Market: unit.Market(random.IntN(4)), ClientID: unit.ClientID{1, byte(random.IntN(3))}}
	}
	report := func(o order, status block.Status) {
		outcome := block.Outcome{ID: o.id, ClientID: o.ClientID, Status: status}
		r.Followed([]block.Statement{{Account: account(1), First: 1, Outcomes: []block.Outcome{outcome}}}, []match.Terms{{Market: 9}, {Market: o.Market}})
	}
	const steps, mostOpen = 20_000, 12
	var open []order
	for step, id := range random.Perm(steps) {
		switch i := random.IntN(mostOpen); {
		case i >= len(open):
			open = append(open, order{unit.ID(1 + id), draw()})
			report(open[len(open)-1], block.Armed)
		case random.IntN(3) == 0:
			report(open[i], block.Resting)
		default:
			report(open[i], block.Filled)
			open = slices.Delete(open, i, i+1)
		}
		if step/1_000%2 == 0 {
			continue // Ended orders pile up while no cancel asks for them.
		}
		kind := []envelope.Kind{envelope.CancelAll, envelope.CancelMarket, envelope.CancelByClientID}[random.IntN(3)]
		named := draw()
		e := r.envelope(1, envelope.Action{Kind: envelope.Noop}, envelope.Action{Kind: kind, Order: named})
		e.Nonce = unit.ID(random.IntN(steps))
		want := slices.ContainsFunc(open, func(o order) bool {
			inMarket := kind == envelope.CancelMarket && o.Market == named.Market
			hasName := kind == envelope.CancelByClientID && o.ClientID == named.ClientID
			return o.id < e.ID(1) && (kind == envelope.CancelAll || inMarket || hasName)
		})
		if effect := r.Appraise(e); (effect == EndsAnOrder) != want || r.isUseful(e) != want {
			t.Fatalf("at step %d the cancel ends an order: %t; its effect is %d, and it is useful: %t", step, want, effect, r.isUseful(e))
		}
	}
}

func TestOrdersThatEndBehindOneThatStaysAreForgotten(t *testing.T) {
	r := newRig(t)
	report := func(id unit.ID, status block.Status) {
		outcome := block.Outcome{ID: id, ClientID: unit.ClientID{1}, Status: status}
		r.Followed([]block.Statement{{Account: account(1), Outcomes: []block.Outcome{outcome}}}, oneMarket)
	}
	report(1, block.Armed)
	for id := unit.ID(2); id < 1_000; id++ {
		report(1, block.Armed)
		report(id, block.Resting)
		report(id, block.Cancelled)
	}
	o := r.orders
	owner := accountKey(account(1))
	inMarket, named := len(o.accounts[owner].filed()[0].ids), len(*o.namesakes[o.nameKey(owner, unit.ClientID{1})])
	if max(inMarket, named) > 2*spareIDs {
		t.Errorf("for one open order, %d IDs are kept by market and %d by client ID", inMarket, named)
	}
	report(1, block.Cancelled)
	if len(o.accounts) != 0 {
		t.Error("an account with no orders is remembered")
	}
}

// A validator that has restarted, or has been busy since, does not remember that a block took these envelopes.
func TestReplaysOfWideCancelsAreNoBacklog(t *testing.T) {
	for name, age := range map[string]unit.Time{"from within the nonce window": unit.Second, "from before it": 2 * nonceBehind} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t)
			replay := r.envelope(1, cancelAll)
			r.wait(age)
			r.rest(1, r.envelope(1, place).Nonce)
			r.halted = true
			r.wait(10 * unit.Second)
			fromTheHalt := r.envelope(1, cancelAll)
			r.halted = false
			r.terms.CancelOnly = true
			r.wait(2 * unit.Second)

			if _ = r.offer(replay); r.Load(r.now).BackedUp {
				t.Error("a cancel that ends nothing keeps blocks cancel-only")
			}
			if _ = r.offer(fromTheHalt); !r.Load(r.now).BackedUp {
				t.Error("trading may resume while cancels from the halt are still being read")
			}
		})
	}
}

func TestReplaysDoNotUseUpThePriorityOfAnAccountsWideCancels(t *testing.T) {
	r := newRig(t)
	var replays []*envelope.Envelope
	for range 16 {
		replays = append(replays, r.envelope(1, cancelAll))
		r.wait(unit.Second)
	}
	r.wait(nonceBehind)
	r.rest(1, r.envelope(1, place).Nonce)
	r.fill()
	for _, e := range replays {
		_ = r.offer(e)
	}
	if e := r.envelope(1, cancelAll); r.offer(e) != nil || !r.hasCarried(e) {
		t.Error("the cancel that reaches the order was not carried at once")
	}
}
