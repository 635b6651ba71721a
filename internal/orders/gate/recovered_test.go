package gate

import (
	"context"
	"testing"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

func TestOnlyAConnectionWithCreditCanForceARecovery(t *testing.T) {
	bubble.Test(t, testOnlyAConnectionWithCreditCanForceARecovery)
}

func testOnlyAConnectionWithCreditCanForceARecovery(t *testing.T) {
	v := newValidator(traders())
	gate := New(v)
	gate.doubt = rate.NewLimiter(0, recoveryDoubt)
	recoveries := 0
	send := func(from context.Context, e *envelope.Envelope) refusal.Code {
		return refusal.CodeOf(gate.AdmitRecovered(from, func() (*envelope.Envelope, error) {
			if recoveries++; e == nil {
				return nil, errBadSignature
			}
			return e, nil
		}).Await())
	}
	forger, replayer, honest := connection(t), connection(t), connection(t)
	equal(t, "on its first credit", send(forger, nil), refusal.BadSignature)
	equal(t, "on the gate's doubt", send(forger, nil), refusal.BadSignature)
	equal(t, "on nothing", send(forger, nil), refusal.Overloaded)
	equal(t, "recoveries", recoveries, 2)

	var last *envelope.Envelope
	for range 3 {
		last = v.sign("ana", cancelAll)
		equal(t, "a newcomer", send(honest, last), refusal.None)
	}
	equal(t, "a replay", send(replayer, last), refusal.Replayed)
	equal(t, "which lost its credit", send(replayer, last), refusal.Overloaded)
	equal(t, "published", len(v.lane), 3)
	equal(t, "its cancels have their own credit", send(ForCancels(replayer), v.sign("ana", cancelAll)), refusal.None)
}
