package gate

import (
	"testing"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAnAccountOverItsRateCanCloseAPositionButNotFlood(t *testing.T) {
	funded := traders()
	funded.Accounts[0].Positions = []genesis.Position{{Size: -10}}
	funded.Accounts[1].Positions = []genesis.Position{{Size: 10}}
	v := newValidator(funded)
	g := New(v)
	send := func(side unit.Side, tif envelope.TimeInForce, reduceOnly bool, others ...envelope.Action) string {
		order := testkit.Place(envelope.Order{Side: side, Size: 1, Price: 100_000, Expiry: 1000, TimeInForce: tif, ReduceOnly: reduceOnly})
		v.nonce += 2
		return admit(trusted(t), g, testkit.Sign(testkit.Key("poor"), v.nonce, append(others, order)...).Raw)
	}
	equal(t, "within the rate", send(unit.Sell, envelope.IOC, true), "received")
	allowance, _ := g.limiter.accounts.Peek(testkit.Address("poor"))
	allowance.others = *rate.NewLimiter(0, 0)
	allowance.closes.SetLimit(0) // so that the test's own time earns nothing

	equal(t, "not reduce-only", send(unit.Sell, envelope.IOC, false), "rate_limited")
	equal(t, "nothing to reduce", send(unit.Buy, envelope.IOC, true), "rate_limited")
	equal(t, "a reduce-only quote", send(unit.Sell, envelope.PostOnly, true), "rate_limited")
	equal(t, "beside another order", send(unit.Sell, envelope.IOC, true, buy), "rate_limited")
	for range closesBurst {
		equal(t, "a close", send(unit.Sell, envelope.IOC, true), "received")
	}
	equal(t, "one too many", send(unit.Sell, envelope.IOC, true), "rate_limited")
}

// A shelvingValidator keeps every cancel without carrying it.
type shelvingValidator struct{ *validator }

func (shelvingValidator) Publish(*envelope.Envelope) error { return admission.ErrCancelsShelved }

func TestAShelvedCancelIsChargedOnceAndNeverCalledAReplay(t *testing.T) {
	v := shelvingValidator{newValidator(traders())}
	g, from := New(v), connection(t)
	first := v.sign("poor", cancelAll).Raw
	equal(t, "a cancel", admit(from, g, first), "unknown_outcome")
	allowance, _ := g.limiter.accounts.Peek(testkit.Address("poor"))
	allowance.cancels = *rate.NewLimiter(0, 1)
	equal(t, "its copy", admit(from, g, first), "unknown_outcome")
	equal(t, "the last within the rate", admit(from, g, v.sign("poor", cancelAll).Raw), "unknown_outcome")
	equal(t, "one more", admit(from, g, v.sign("poor", cancelAll).Raw), "rate_limited")
}

func TestOnlyADepositsFirstCopyBringsItsAttestationsForNothing(t *testing.T) {
	v := newValidator(traders())
	g := New(v)
	deposit := func(number uint64) envelope.Action {
		return testkit.Deposit(number, testkit.Address("ana"), 100*unit.USD)
	}
	send := func(name string, actions ...envelope.Action) string {
		v.nonce += 2
		return admit(trusted(t), g, testkit.Sign(testkit.Key(name), v.nonce, actions...).Raw)
	}
	const tooFewForAttestations = 4
	g.limiter.strangers.others = *rate.NewLimiter(0, tooFewForAttestations)
	equal(t, "a deposit", send("courier", deposit(1)), "received")
	equal(t, "the same from a new key", send("flooder", deposit(1)), "rate_limited")
	equal(t, "the next deposit", send("courier", deposit(2)), "received")

	v.commit()
	equal(t, "a cancel", send("poor", cancelAll), "received")
	allowance, _ := g.limiter.accounts.Peek(testkit.Address("poor"))
	allowance.others = *rate.NewLimiter(0, tooFewForAttestations)
	equal(t, "a credited deposit behind a cancel", send("poor", cancelAll, deposit(2)), refusal.PlacementsShed.String())
}
