package gate

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A lockingValidator counts the waits for its lane's lock, and the calls that were made without that lock.
type lockingValidator struct {
	*queuedValidator
	isHeld          bool
	waits, unlocked int
}

func (v *lockingValidator) Lane() HeldLane   { return v }
func (v *lockingValidator) Lock()            { v.isHeld, v.waits = true, v.waits+1 }
func (v *lockingValidator) Unlock()          { v.isHeld = false }
func (v *lockingValidator) LaneIsLate() bool { return true }

func (v *lockingValidator) held() *queuedValidator {
	if !v.isHeld {
		v.unlocked++
	}
	return v.queuedValidator
}

func (v *lockingValidator) Admits(e *envelope.Envelope) error  { return v.held().Admits(e) }
func (v *lockingValidator) Publish(e *envelope.Envelope) error { return v.held().Publish(e) }

func (v *lockingValidator) Keep(e *envelope.Envelope, isBacklog bool) (bool, error) {
	return v.held().Keep(e, isBacklog)
}

func (v *lockingValidator) Appraise(e *envelope.Envelope) admission.Effect {
	return v.held().queue.Appraise(e)
}

func (v *lockingValidator) Standing(f unit.Fingerprint) (admission.Standing, <-chan struct{}) {
	return v.held().queue.Standing(f), nil
}

func TestManyEnvelopesWaitForTheLanesLockTogether(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := &lockingValidator{queuedValidator: newQueuedValidator()}
		g, from := New(v), trusted(t)
		callerOf(from).good.Store(trustedAfter)
		admit(from, g, v.sign("ana", buy).Raw)
		v.waits = 0
		var cancels [][]byte
		for i := range unit.ID(100) {
			cancels = append(cancels, v.sign("ana", cancelOf(1+i)).Raw)
		}
		verdicts := g.Admit(from, arrivals(cancels...))()
		equal(t, "envelopes in the lane", len(v.lane), 101)
		equal(t, "the last verdict", codesOf(verdicts.Errors[99:]), "unknown_outcome")
		equal(t, "waits for the lock", v.waits, 5)

		g.AdmitRecovered(from, func() (*envelope.Envelope, error) { return v.sign("ana", buy), nil })
		equal(t, "envelopes in the lane after a wallet's", len(v.lane), 102)
		equal(t, "calls without the lock", v.unlocked, 0)
	})
}
