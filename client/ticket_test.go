package client

import (
	"context"
	"errors"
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
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Wait "waits until the action has ended: an order, until it can never fill again", and of ErrNoOutcome the
// package says "An order that ends so can no longer fill". Here the block that said "resting" is Lost, and
// the book is not reset. So the order is still on the book when its nonce leaves the window, and fills later.
func TestATicketDoesNotEndWhileItsOrderMayRestUnseen(t *testing.T) {
	for name, tamper := range map[string]tampering{"control": nil, "the first outcome is lost": forgetting(2, 3)} {
		t.Run(name, func(t *testing.T) {
			chain := ordinaryChain()
			order := send(t, connectTo(t, patient, &validator{chain: chain, tamper: tamper}), Place(bid))
			chain.commit(contents{statements: among(order.opening(block.Outcome{Status: block.Resting}))})
			chain.commit(contents{ahead: time.Minute}) // the nonce is too old now, and the expiry is an hour off

			select {
			case <-order.Done():
				r, err := order.Wait(deadline(t))
				t.Fatalf("the order rests until height %d, but at height 3 its ticket has ended: %v, %v", order.Action.Order.Expiry, r.Status, err)
			case <-time.After(2 * time.Second):
			}
			chain.commit(contents{ahead: time.Minute, statements: among(block.Outcome{ID: order.ID, Status: block.Filled, Filled: 10})})
			if r, err := order.Wait(deadline(t)); r.Status != block.Filled && !errors.Is(err, ErrNoOutcome) {
				t.Errorf("after its fill: %+v, %v", r, err)
			}
		})
	}
}

// "No outcome is hidden from a Ticket." The honest validator has every outcome, and answers all along.
// It has only nothing to say while the chain is halted, and the client takes that for agreement with the liar.
func TestOneLiarCannotHaveOutcomesMarkedLostInAHalt(t *testing.T) {
	chain := ordinaryChain()
	honest := &validator{chain: chain}
	liar := &validator{chain: chain}
	// The liar is silent too while the chain is halted. If it ends in the liar's turn, the liar says that it keeps no outcomes.
	liar.tamper = func(context.Context, *showing) error { return notKept(1000) }
	c := connectTo(t, 300*time.Millisecond, honest, liar)
	order := send(t, c, Place(bid))

	// The honest validator is left twice for its silence. The halt ends during the liar's second turn.
	for ctx := deadline(t); liar.sessions.Load() < 2 && ctx.Err() == nil; {
		time.Sleep(time.Millisecond)
	}
	chain.commit(contents{statements: among(order.opening(block.Outcome{Status: block.Filled, Filled: 10}))})
	for range 3 {
		time.Sleep(100 * time.Millisecond)
		chain.commit(contents{ahead: time.Minute})
	}
	if r, err := order.Wait(deadline(t)); err != nil || r.Status != block.Filled {
		t.Errorf("an honest validator in reach has the outcome, filled, but the ticket says: %v", err)
	}
}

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

// The order takes 1 lot, rests, and is met for 2 in the same block and for 4 in the next. Then the book is reset.
func TestAResetDoesNotPassOffAPartialFillAsNone(t *testing.T) {
	hideFills := func(update *pb.SessionUpdate) { update.Blocks[0].Fills = nil }
	for want, tamper := range map[unit.Lots]func(*pb.SessionUpdate){7: nil, 1: hideFills} {
		chain := ordinaryChain()
		order := send(t, connectTo(t, patient, &validator{chain: chain, tamperUpdate: tamper}), Place(bid))
		own, other := block.Party{Account: trader, Order: order.ID}, block.Party{Account: low, Order: order.ID}
		chain.commit(contents{
			fills:      []block.Fill{{Size: 1, Maker: other, Taker: own}, {Size: 2, Maker: own, Taker: other}},
			statements: among(order.opening(block.Outcome{Status: block.Resting, Filled: 1})),
		})
		chain.commit(contents{fills: []block.Fill{{Size: 4, Maker: own, Taker: other}}})
		chain.commit(contents{reset: true})
		if r, err := order.Wait(deadline(t)); err != nil || r.Filled != want || !r.MayHaveFilledMore {
			t.Errorf("got %+v, %v; want at least %d filled", r, err, want)
		}
	}
}

// One block can arm a stop, fire it and drop it.
func TestFirstIsHowItsBlockLeftTheOrder(t *testing.T) {
	for _, last := range []block.Outcome{
		{Status: block.Armed},
		{Status: block.Filled, Filled: 1},
		{Status: block.Dropped, Reason: refusal.NoLiquidity},
	} {
		chain := ordinaryChain()
		order := send(t, connectTo(t, patient, &validator{chain: chain}), Place(bid))
		last.ID = order.ID
		chain.commit(contents{statements: among(order.opening(block.Outcome{Status: block.Waiting}), last)})
		chain.commit(contents{reset: true})
		expect(t, order.First, ending{height: 2, status: last.Status, reason: last.Reason})
	}
}

const someID = unit.ID(1_000_000_000)

// A liar can send a deposit's attestations in an envelope of its own, of which this account hears nothing.
// A custodian who was told that the deposit can never take effect would attest the money again.
func TestSilenceDoesNotRefuseADeposit(t *testing.T) {
	rules := testkit.Genesis(1, 1).Rules
	for name, header := range map[string]block.Header{
		"its nonce is too old": {Time: someID.Time() + rules.NonceBehind + 1},
		"the book is reset":    {Time: someID.Time(), Reset: true},
	} {
		k := newTracker(rules)
		ticket := k.issue(testkit.Sign(testkit.Key("ana"), someID, Deposit(7, unit.Address{1}, unit.USD)))[0]
		k.apply(&Outcomes{Block: Block{Height: 1, Header: header}})
		if r, err := ticket.Wait(deadline(t)); !errors.Is(err, ErrNoOutcome) {
			t.Errorf("%s: the deposit ends as %v (%v), with the error %v", name, r.Status, r.Reason, err)
		}
	}
}

// A block refuses a deposit for a reason that can pass, as when its account does not exist yet.
// Every validator has then seen its attestations, and anyone can send them again later.
func TestABlockRefusesADepositOnlyIfItCanNeverBeCredited(t *testing.T) {
	for reason, isFinal := range map[refusal.Code]bool{
		refusal.Replayed: true, refusal.BadDeposit: true,
		refusal.BadAmount: false, refusal.KeyNotAllowed: false, refusal.RateLimited: false,
	} {
		k := newTracker(testkit.Genesis(1, 1).Rules)
		e := testkit.Sign(testkit.Key("ana"), someID, Deposit(7, unit.Address{1}, unit.USD))
		ticket := k.issue(e)[0]
		refused := block.Outcome{ID: someID, Envelope: e.Fingerprint, Status: block.Refused, Reason: reason}
		k.apply(&Outcomes{Block: Block{Height: 1}, Outcomes: []Outcome{{Outcome: refused}}})
		if r, err := ticket.Wait(deadline(t)); errors.Is(err, ErrNoOutcome) == isFinal {
			t.Errorf("after a block's %v, the deposit ends as %v, with the error %v", reason, r.Status, err)
		}
	}
}

// The cancel ends its order in a block whose outcomes are lost. So it is signed again, and that copy comes too late.
func TestACancelIsNotRefusedBecauseItsOwnCopyCameFirst(t *testing.T) {
	for _, lost := range []bool{false, true} {
		k := newTracker(testkit.Genesis(1, 1).Rules)
		ticket := k.issue(testkit.Sign(testkit.Key("ana"), someID, Cancel(5)))[0]
		k.apply(&Outcomes{Block: Block{Height: 1}, Lost: lost})
		again := testkit.Sign(testkit.Key("ana"), someID+1, Cancel(5))
		k.addCopy(ticket, again, again.Nonce)
		tooLate := block.Outcome{ID: again.Nonce, Envelope: again.Fingerprint, Status: block.Refused, Reason: refusal.OrderClosed}
		k.apply(&Outcomes{Block: Block{Height: 2}, Outcomes: []Outcome{{Outcome: tooLate}}})
		if r, err := ticket.Wait(deadline(t)); errors.Is(err, ErrNoOutcome) != lost {
			t.Errorf("with a lost block %v, the cancel ends as %v (%v), with the error %v", lost, r.Status, r.Reason, err)
		}
	}
}

// A cancel that succeeds has no outcome under its own ID, so that ID must be remembered as used in another way.
func TestACancelThatIsPostedAgainIsNotRefusedOnceDone(t *testing.T) {
	k := newTracker(testkit.Genesis(1, 1).Rules)
	e := testkit.Sign(testkit.Key("ana"), someID, Cancel(5))
	k.issueInDoubt(e)
	k.apply(&Outcomes{Block: Block{Height: 1}, Outcomes: []Outcome{{Outcome: block.Outcome{ID: 5, Status: block.Cancelled}}}})

	k.issueInDoubt(e)
	ticket := k.open[e.Nonce]
	again := testkit.Sign(testkit.Key("ana"), someID+1, Cancel(5))
	k.addCopy(ticket, again, again.Nonce)
	tooLate := block.Outcome{ID: again.Nonce, Envelope: again.Fingerprint, Status: block.Refused, Reason: refusal.OrderClosed}
	k.apply(&Outcomes{Block: Block{Height: 2}, Outcomes: []Outcome{{Outcome: tooLate}}})
	if r, err := ticket.Wait(deadline(t)); !errors.Is(err, ErrNoOutcome) {
		t.Errorf("the cancel was done in block 1, but its second ticket ends as %v (%v), with the error %v", r.Status, r.Reason, err)
	}
}

// A copy that has grown too old still cancels, and has no outcome of its own.
func TestAResetDoesNotRefuseAWideCancelThatMayHaveActed(t *testing.T) {
	k := newTracker(testkit.Genesis(1, 1).Rules)
	ticket := k.issue(testkit.Sign(testkit.Key("ana"), someID, CancelAll()))[0]
	late := someID.Time() + k.rules.NonceBehind + 1
	again := testkit.Sign(testkit.Key("ana"), unit.ID(late), CancelAll())
	k.addCopy(ticket, again, again.Nonce)
	k.apply(&Outcomes{Block: Block{Height: 1, Header: block.Header{Time: late}}})
	k.apply(&Outcomes{Block: Block{Height: 2, Header: block.Header{Time: late + 1, Reset: true}}})
	if r, err := ticket.Wait(deadline(t)); !errors.Is(err, ErrNoOutcome) {
		t.Errorf("it ends as %v (%v), with the error %v", r.Status, r.Reason, err)
	}
}

// Once an account is far past its rate, its lower IDs count as used. A cancel under one of those still acts, and has no outcome.
func TestAResetDoesNotRefuseAWideCancelThatActedBeyondTheRate(t *testing.T) {
	g := testkit.Genesis(1, 1, "ana")
	g.Rules.EquityPerMessage = 10_000_000 * unit.USD
	g.Rules.NonceBehind = 600 * unit.Second // however slow the machine
	c := solo.New(t, g)
	ana, now := testkit.Key("ana"), unit.ID(unit.TimeOf(time.Now()))
	c.Commit(testkit.Sign(ana, now, Place(envelope.Order{Price: 99_000, Size: 100, Expiry: 100})))
	cancel := testkit.Sign(ana, now+1, CancelAll())
	var flood []*envelope.Envelope
	withinRate := genesis.MinMessageRate * unit.ID(g.Rules.NonceBehind/unit.Second)
	for i := range withinRate + withinRate/4 { // The book remembers an eighth more, one by one.
		flood = append(flood, testkit.Sign(ana, now+2+i, CancelByClientID(unit.ClientID{1})))
	}
	c.Commit(flood...)

	k := newTracker(g.Rules)
	ticket := k.issue(cancel)[0]
	r := c.Commit(cancel)
	outcomes := r.Statements[0].Outcomes
	if len(outcomes) != 1 || outcomes[0].ID != now || outcomes[0].Status != block.Cancelled {
		t.Fatalf("the cancel should have ended the order in silence, but the outcomes are %+v", outcomes)
	}
	k.apply(&Outcomes{Block: Block{Height: 3}, Outcomes: []Outcome{{Outcome: outcomes[0]}}})
	k.apply(&Outcomes{Block: Block{Height: 4, Header: block.Header{Time: r.Header.Time + 1, Reset: true}}})
	if r, err := ticket.Wait(deadline(t)); !errors.Is(err, ErrNoOutcome) {
		t.Errorf("it ends as %v (%v), with the error %v", r.Status, r.Reason, err)
	}
}

// Each answer of a liar could otherwise add a hundred megabytes of empty pages to the list, and move it on by one height.
func TestAListOfFillsKeepsNoEmptyPages(t *testing.T) {
	list := &fillList{at: Cursor{Height: 1}, to: 1000}
	pages, _, err := list.check(t.Context(), nil, slices.Repeat([]*pb.FillsPage{{}}, maxElements))
	if len(pages) > 0 {
		t.Errorf("%d pages were kept, with the error %v", len(pages), err)
	}
}
