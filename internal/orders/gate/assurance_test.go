package gate

import (
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An assuringValidator gives all its cancels one standing.
type assuringValidator struct {
	*validator
	standing *watch.Value[admission.Standing]
	isLate   bool
}

func newAssuringValidator(standing admission.Standing) *assuringValidator {
	return &assuringValidator{validator: newValidator(traders()), standing: watch.New(standing)}
}

func (v *assuringValidator) Standing(unit.Fingerprint) (admission.Standing, <-chan struct{}) {
	return v.standing.Watch()
}

func (v *assuringValidator) LaneIsLate() bool { return v.isLate }

// receipts is admit, once each verdict has waited for its assurance.
func receipts(t *testing.T, g *Gate, raws ...[]byte) string {
	all := g.Admit(trusted(t), arrivals(raws...))()
	verdicts, assurances := all.Errors, all.Assurances
	codes := make([]string, len(verdicts))
	for i, verdict := range verdicts {
		codes[i] = "received"
		if err := assurances[i].Qualify(t.Context(), verdict); err != nil {
			codes[i] = refusal.CodeOf(err).String()
		}
	}
	return strings.Join(codes, " ")
}

func TestCancelsThatAreNotAssuredAreCarriedButNotCalledReceived(t *testing.T) {
	for name, c := range map[string]struct {
		standing admission.Standing
		isLate   bool
		wait     time.Duration
	}{
		"no peer says that it holds them":  {admission.Pending, false, admission.AssuranceWait},
		"earlier ones have waited in vain": {admission.Pending, true, 0},
		"they are only kept":               {admission.Doubtful, false, 0},
	} {
		t.Run(name, func(t *testing.T) {
			bubble.Test(t, func(t *testing.T) {
				v := newAssuringValidator(c.standing)
				v.isLate = c.isLate
				g, began := New(v), time.Now()
				cancel := v.sign("ana", cancelAll).Raw
				mixed := signManyFor(v.validator, "ana", []envelope.Action{cancelAll, buy}).Raw
				got := receipts(t, g, cancel, cancel, mixed, v.sign("ana", buy).Raw)
				equal(t, "a cancel, a copy, one with an order, and an order", got, "unknown_outcome unknown_outcome unknown_outcome received")
				equal(t, "the wait", time.Since(began), poolLinger+c.wait)
				equal(t, "envelopes in the lane", len(v.lane), 3)

				v.standing.Store(admission.Assured)
				equal(t, "the copy and a new one, once assured", receipts(t, g, cancel, v.sign("ana", cancelAll).Raw), "replayed received")
			})
		})
	}
}

func TestACancelIsReceivedAsSoonAsItIsAssured(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v, began := newAssuringValidator(admission.Pending), time.Now()
		time.AfterFunc(time.Second, func() { v.standing.Store(admission.Assured) })
		equal(t, "a cancel", receipts(t, New(v), v.sign("ana", cancelAll).Raw), "received")
		equal(t, "the wait", time.Since(began), time.Second)
	})
}

func TestARecoveredCancelIsAssuredLikeAnyOther(t *testing.T) {
	for _, standing := range []admission.Standing{admission.Doubtful, admission.Assured} {
		v := newAssuringValidator(standing)
		ruling := New(v).AdmitRecovered(connection(t), func() (*envelope.Envelope, error) { return v.sign("ana", cancelAll), nil })
		equal(t, "its verdict", ruling.Await(), nil)
		equal(t, "it is assured", ruling.IsAssured(t.Context()), standing == admission.Assured)
	}
}

func TestAReplacementThatCannotBeSplitIsAssuredLikeACancel(t *testing.T) {
	replacement := buy
	replacement.Order.Replaces, replacement.Order.ReduceOnly = 7, true
	for standing, want := range map[admission.Standing]string{admission.Doubtful: "unknown_outcome", admission.Assured: "received"} {
		v := newAssuringValidator(standing)
		equal(t, "its receipt", receipts(t, New(v), v.sign("ana", replacement).Raw), want)
	}
}

func TestACancelIsNotCalledReceivedIfItsKeyIsEnding(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := newAssuringValidator(admission.Assured)
		g := New(v)
		setKey := func(kind envelope.Kind, lifetime time.Duration) {
			key := &envelope.AccountAction{Address: testkit.Address("bot"), Until: unit.TimeOf(time.Now().Add(lifetime))}
			v.lane = []*envelope.Envelope{v.sign("ana", envelope.Action{Kind: kind, Account: key})}
			v.commit()
		}
		cancel := func() []byte {
			v.nonce++
			return testkit.SignFor(testkit.Key("bot"), testkit.Address("ana"), v.nonce, cancelAll).Raw
		}
		setKey(envelope.GrantKey, time.Second)
		equal(t, "just before it expires", receipts(t, g, cancel()), "unknown_outcome")
		setKey(envelope.GrantKey, time.Hour)
		equal(t, "long before", receipts(t, g, cancel()), "received")

		all := g.Admit(trusted(t), arrivals(cancel()))()
		verdicts, assurances := all.Errors, all.Assurances
		setKey(envelope.RevokeKey, 0)
		equal(t, "revoked while its receipt waited", assurances[0].Qualify(t.Context(), verdicts[0]), error(errKeyIsEnding))
	})
}

func TestASettingThatNoBlockWouldHeedIsRefused(t *testing.T) {
	v := newAssuringValidator(admission.Assured)
	v.nonce -= unit.ID(2 * v.state.Genesis().Rules.NonceBehind)
	setting, cancel := v.sign("ana", envelope.Action{Kind: envelope.CancelAfter}), v.sign("ana", cancelAll)
	equal(t, "an old setting, and a cancel as old", receipts(t, New(v), setting.Raw, cancel.Raw), "nonce_too_old received")
}

// Bug 3908. A crash would lose it.
func TestAPaymentIsNotCalledReceivedUntilItIsAssured(t *testing.T) {
	payment := envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: testkit.Address("poor"), Amount: unit.USD}}
	for standing, want := range map[admission.Standing]string{admission.Pending: "unknown_outcome", admission.Assured: "received"} {
		bubble.Test(t, func(t *testing.T) {
			v := newAssuringValidator(standing)
			equal(t, "its receipt", receipts(t, New(v), v.sign("ana", payment).Raw), want)
		})
	}
}

// Bug 4160. Custodians learn from this answer that a number is credited.
func TestACreditedDepositIsCalledReplayedThoughNoBlockWillTakeItAgain(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v, deposit := newAssuringValidator(admission.Doubtful), testkit.Deposit(1, testkit.Address("ana"), 100*unit.USD)
		_ = v.Publish(v.sign("ana", deposit))
		v.commit()
		equal(t, "its receipt", receipts(t, New(v), v.sign("courier", deposit).Raw), "replayed")
	})
}
