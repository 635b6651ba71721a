package gate

import (
	"testing"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// observer forwards to an upstream that gives whatever verdict the test sets.
type observer struct {
	*validator
	verdict         error
	forwarded       int
	behind, keepsUp bool
}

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

func TestAnObserverIsToldOfEveryOrderThatItsUpstreamDrops(t *testing.T) {
	if knownbug.Open(t, 4020, "the verdict on an order that was dropped") {
		return
	}
	v := spentLane{&lockingValidator{queuedValidator: newQueuedValidator()}}
	order := v.sign("ana", buy)
	verdict := New(v).AdmitForwarded(trusted(t), arrivals(order.Raw))[0]
	v.queue.Next(lane.MaxBlockWork, clock()+2*admission.MaxPlacementWait)
	if verdict == nil && v.queue.Fate(order.Fingerprint) != nil {
		t.Error("the verdict on an order that was dropped says that it was received")
	}
}

func TestAnObserverForwardsACancelOfAnOpenOrderThoughTheAccountsRateIsSpent(t *testing.T) {
	if knownbug.Open(t, 4021, "rate_limited") {
		return
	}
	o := &observer{validator: newValidator(traders())}
	g, from, order := New(o), trusted(t), o.sign("poor", buy)
	equal(t, "the order", admit(from, g, order.Raw), "received")
	spent, _ := g.limiter.accounts.Peek(testkit.Address("poor"))
	spent.cancels = *rate.NewLimiter(0, 0)
	equal(t, "its cancel", admit(from, g, o.sign("poor", cancelOf(order.Nonce)).Raw), "received")
}
