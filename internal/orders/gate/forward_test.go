package gate

import (
	"testing"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// observer forwards to an upstream that gives whatever verdict the test sets.
type observer struct {
	*validator
	verdict         error
	forwarded       int
	behind, keepsUp bool
	entry           admission.Standing
}

func (o *observer) Entry(unit.Fingerprint) (admission.Standing, <-chan struct{}) { return o.entry, nil }

func (o *observer) CatchingUp() bool { return o.behind }
func (o *observer) KeepsUp() bool    { return o.keepsUp }

func (o *observer) Forward(envelopes []*envelope.Envelope) func() []error {
	var verdicts []error
	for range envelopes {
		o.forwarded++
		verdicts = append(verdicts, o.verdict)
	}
	return func() []error { return verdicts }
}

func TestAnObserverPassesVerdictsBackAndRemembersOnlyWhatALaneTook(t *testing.T) {
	const inSignature = 60
	o := &observer{validator: newValidator(traders()), verdict: refusal.Errorf(refusal.Overloaded, "no room")}
	g, from := New(o), connection(t)
	cancel := o.sign("ana", cancelAll).Raw
	equal(t, "with no room upstream", admit(from, g, cancel), "overloaded")
	o.verdict = ErrInDoubt
	equal(t, "with no answer from upstream", admit(from, g, cancel), "unknown_outcome")
	o.verdict = nil
	equal(t, "sent again", admit(from, g, cancel), "received")
	equal(t, "and once more", admit(from, g, cancel), "replayed")

	forged := o.sign("ana", cancelAll).Raw
	forged[inSignature]++
	equal(t, "a forgery", admit(from, g, forged), "bad_signature")
	equal(t, "envelopes forwarded", o.forwarded, 3)

	o.behind = true
	equal(t, "a cancel while it is behind", admit(from, g, o.sign("ana", cancelAll).Raw), "unknown_outcome")
	equal(t, "envelopes forwarded", o.forwarded, 4)
	o.keepsUp = true
	equal(t, "while the chain is halted", admit(from, g, o.sign("ana", cancelAll).Raw), "received")
}

// A spentLane has no credit, so what it takes must wait.
type spentLane struct{ *lockingValidator }

func (v spentLane) Lane() HeldLane                     { return v }
func (v spentLane) Publish(e *envelope.Envelope) error { return v.queue.Offer(e, clock()) }

// Bug 4020.
func TestAnObserverIsToldOfEveryOrderThatItsUpstreamDrops(t *testing.T) {
	v := spentLane{&lockingValidator{queuedValidator: newQueuedValidator()}}
	g, order := New(v), v.sign("ana", buy)
	entry := func() admission.Standing { return g.Entries(t.Context(), []unit.Fingerprint{order.Fingerprint}, 0)[0] }
	equal(t, "the verdict", g.AdmitForwarded(trusted(t), arrivals(order.Raw))[0], error(admission.ErrWaiting))
	equal(t, "its entry while it waits", entry(), admission.Pending)
	v.queue.Next(lane.MaxBlockWork, clock()+2*admission.MaxPlacementWait)
	equal(t, "its fate", v.queue.Fate(order.Fingerprint), error(admission.ErrDropped))
	equal(t, "its entry then", entry(), admission.Doubtful)
}

// Bug 4020.
func TestAnObserverCallsAnOrderReceivedOnlyOnceItsUpstreamHasItInALane(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := &observer{validator: newValidator(traders()), entry: admission.Pending}
		g, order := New(o), o.sign("ana", buy)
		equal(t, "an order that waits upstream", receipts(t, g, order.Raw), "unknown_outcome")
		equal(t, "a downstream observer's verdict", g.AdmitForwarded(trusted(t), arrivals(order.Raw))[0], error(admission.ErrWaiting))

		all := g.Admit(trusted(t), arrivals(order.Raw))()
		o.entry = admission.Assured
		equal(t, "one that enters the lane meanwhile", all.Assurances[0].Qualify(t.Context(), all.Errors[0]), nil)
		equal(t, "copies forwarded", o.forwarded, 3)
	})
}

// An assuringObserver has heard that every cancel is assured.
type assuringObserver struct{ *observer }

func (assuringObserver) LaneIsLate() bool { return false }

func (assuringObserver) Standing(unit.Fingerprint) (admission.Standing, <-chan struct{}) {
	return admission.Assured, nil
}

// Bug 4371.
func TestAnObserverDoesNotCallOrdersShedWhileTheyWaitUpstream(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		o := assuringObserver{&observer{validator: newValidator(traders()), entry: admission.Pending}}
		equal(t, "an order and a cancel", receipts(t, New(o), testkit.Sign(testkit.Key("ana"), unit.ID(clock()), buy, cancelOf(7)).Raw), "unknown_outcome")
	})
}

// A bookkeepingObserver hears of the orders that it passes on.
type bookkeepingObserver struct {
	*observer
	*admission.Summary
}

func (o bookkeepingObserver) Publish(e *envelope.Envelope) error {
	o.Hear(e)
	return nil
}

// Bug 4021.
func TestAnObserverForwardsACancelOfAnOpenOrderThoughTheAccountsRateIsSpent(t *testing.T) {
	o := bookkeepingObserver{&observer{validator: newValidator(traders())}, admission.NewSummary()}
	g, from, order := New(o), trusted(t), o.sign("poor", buy)
	const resting, ended unit.ID = 7, 8
	book := admission.NewBook()
	book.Add(order.Account, resting, unit.ClientID{}, 0, false)
	book.Add(order.Account, ended, unit.ClientID{}, 0, false)
	o.Adopt(book, clock())
	o.Followed(clock(), []block.Statement{{Account: order.Account, Outcomes: []block.Outcome{{ID: ended, Status: block.Filled}}}}, nil)
	equal(t, "the order", admit(from, g, order.Raw), "received")
	spent, _ := g.limiter.accounts.Peek(testkit.Address("poor"))
	spent.cancels = *rate.NewLimiter(0, 0)
	cancel := func(id unit.ID) string { return admit(from, g, o.sign("poor", cancelOf(id)).Raw) }
	equal(t, "its cancel", cancel(order.Nonce), "received")
	equal(t, "another", cancel(order.Nonce), "rate_limited")
	equal(t, "that of an order in the book", cancel(resting), "received")
	equal(t, "that of one which has ended", cancel(ended), "rate_limited")
}
