package gate

import (
	"errors"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/contain"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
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

func (v *lockingValidator) Fate(f unit.Fingerprint) (<-chan struct{}, error) {
	changed := make(chan struct{})
	time.AfterFunc(50*time.Millisecond, func() { close(changed) })
	return changed, v.held().queue.Fate(f)
}

func (v *lockingValidator) OrdersWouldPay(e *envelope.Envelope) bool {
	return v.held().queue.OrdersWouldPay(e)
}

func (v *lockingValidator) ChargeOrders(e *envelope.Envelope) {
	v.held().queue.ChargeOrders(e, clock())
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
		equal(t, "waits for the lock", v.waits, 3)

		g.AdmitRecovered(from, func() (*envelope.Envelope, error) { return v.sign("ana", buy), nil })
		equal(t, "envelopes in the lane after a wallet's", len(v.lane), 102)
		equal(t, "calls without the lock", v.unlocked, 0)
	})
}

// A shutValidator's lane is busy until it is opened.
type shutValidator struct {
	*lockingValidator
	open    chan struct{}
	waiting atomic.Int64
}

func (v *shutValidator) Lane() HeldLane { return v }
func (v *shutValidator) Unlock()        { v.open <- struct{}{} }

func (v *shutValidator) Lock() {
	v.waiting.Add(1)
	<-v.open
	v.waiting.Add(-1)
}

// Bug 4314. Whoever is in that line is served before the lane's other users get their next turn.
func TestManyStreamsButNoCrowdWaitForTheLaneAtOnce(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := &shutValidator{lockingValidator: &lockingValidator{queuedValidator: newQueuedValidator()}, open: make(chan struct{}, 1)}
		g := New(v)
		var streams sync.WaitGroup
		for range 100 {
			order := v.sign("ana", buy).Raw
			streams.Go(func() { equal(t, "the verdict", admit(trusted(t), g, order), "received") })
			synctest.Wait()
			if !g.mu.TryLock() {
				t.Error("a stream keeps the others out while it waits")
				break
			}
			g.mu.Unlock()
		}
		equal(t, "streams in line", v.waiting.Load(), inLineAtOnce)
		v.open <- struct{}{}
		streams.Wait()
	})
}

// Bug 3041. A quorum is silent, so the lane holds orders back.
func TestAnOrderIsCalledReceivedOnlyOnceItIsInALane(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := &lockingValidator{queuedValidator: newQueuedValidator()}
		v.queue = admission.New(5*unit.Second, v.state.Genesis().Rules.NonceBehind)
		v.queue.Adopt(admission.NewBook(), clock(), clock())
		v.queue.SetTerms(admission.Terms{Rate: 100_000, Total: 100_000, CutTime: clock()})
		v.queue.HeardQuorum(clock(), clock())
		time.Sleep(2 * time.Second)
		v.queue.Tick(clock())
		g, order := New(v), v.sign("ana", buy)
		equal(t, "an order that waits, and its copy", receipts(t, g, order.Raw, order.Raw), "unknown_outcome unknown_outcome")
		equal(t, "an observer's", codesOf(g.AdmitForwarded(trusted(t), arrivals(v.sign("ana", buy).Raw))), "unknown_outcome")

		ruling := g.AdmitRecovered(trusted(t), func() (*envelope.Envelope, error) { return v.sign("ana", buy), nil })
		equal(t, "a wallet's order", ruling.Await(), nil)
		equal(t, "it may be acknowledged", ruling.IsAssured(t.Context()), false)
		time.Sleep(6 * time.Second)
		v.queue.Tick(clock())
		equal(t, "its end", ruling.AwaitEntry(t.Context()), error(admission.ErrDropped))
		equal(t, "a copy of the dropped order", receipts(t, g, order.Raw), "overloaded")
		equal(t, "envelopes in the lane", len(v.lane), 0)
	})
}

// Bug 3031.
func TestAnOpenOrderPaysForOneCancelWhenTheAccountsRateIsSpent(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		v := &lockingValidator{queuedValidator: newQueuedValidator()}
		g, from := New(v), trusted(t)
		resting := []block.Outcome{{ID: 7, Status: block.Resting}}
		v.queue.Followed([]block.Statement{{Account: testkit.Address("poor"), Outcomes: resting}}, []match.Terms{{}})
		admit(from, g, v.sign("poor", cancelOf(8)).Raw)
		spent, _ := g.limiter.accounts.Peek(testkit.Address("poor"))
		spent.cancels = *rate.NewLimiter(0, 0)

		send := func(a envelope.Action) string { return admit(from, g, v.sign("poor", a).Raw) }
		equal(t, "a cancel of no order", send(cancelOf(8)), "rate_limited")
		for _, a := range []envelope.Action{cancelOf(7), cancelAll} {
			equal(t, "a cancel of the open order", send(a), "unknown_outcome") // It is taken, but this lane is late.
			equal(t, "another like it", send(a), "rate_limited")
		}
		equal(t, "cancels in the lane", len(v.lane), 3)
	})
}

// A fussyValidator has a bug that one envelope sets off.
type fussyValidator struct {
	*validator
	fatal unit.ID
}

func (v *fussyValidator) Admits(e *envelope.Envelope) error {
	if e.Nonce == v.fatal {
		panic("a planted bug")
	}
	return nil
}

func TestALotThatIsScreenedInPartsKeepsItsOrderAndItsPanics(t *testing.T) {
	v := &fussyValidator{validator: newValidator(traders())}
	g := New(v)
	g.verifier.batches = make(chan *signature.Batch, 4)
	for range cap(g.verifier.batches) {
		g.verifier.batches <- new(signature.Batch)
	}
	lot := func() (raws [][]byte, codes []string, taken []unit.ID) {
		for i := range 3*heldAtOnce + 1 {
			name, code := "nobody", "unknown_account"
			if i%7 != 0 {
				name, code, taken = "ana", "received", append(taken, v.nonce+1)
			}
			raws, codes = append(raws, v.sign(name, buy).Raw), append(codes, code)
		}
		return raws, codes, taken
	}
	raws, codes, taken := lot()
	equal(t, "the verdicts", admit(trusted(t), g, raws...), strings.Join(codes, " "))
	equal(t, "the lane is in order", slices.Equal(lanetest.Nonces(lane.Span{Envelopes: v.lane}), taken), true)

	raws, _, _ = lot()
	v.fatal = v.nonce
	err := contain.Panics(func() error { return errors.New(admit(trusted(t), g, raws...)) })
	equal(t, "the caller has the panic", errors.Is(err, contain.ErrPanicked), true)
}

// A holdingLane has assured every cancel, and the orders beside them have some fate.
type holdingLane struct {
	*lockingValidator
	fate error
}

func (v holdingLane) Lane() HeldLane   { return v }
func (v holdingLane) LaneIsLate() bool { return false }

func (v holdingLane) Publish(*envelope.Envelope) error { return nil }

func (v holdingLane) Standing(unit.Fingerprint) (admission.Standing, <-chan struct{}) {
	return admission.Assured, nil
}

func (v holdingLane) Fate(unit.Fingerprint) (<-chan struct{}, error) { return nil, v.fate }

// Bug 4373.
func TestOrdersBesideAnAssuredCancelAreCalledShedOnlyOnceTheyAreDropped(t *testing.T) {
	for fate, want := range map[error]string{
		admission.ErrWaiting: "unknown_outcome", admission.ErrHeldBack: "unknown_outcome", admission.ErrPlacementsShed: "placements_shed",
	} {
		bubble.Test(t, func(t *testing.T) {
			v := holdingLane{&lockingValidator{queuedValidator: newQueuedValidator()}, fate}
			mixed := testkit.Sign(testkit.Key("ana"), unit.ID(clock()), buy, cancelOf(7))
			equal(t, fate.Error(), receipts(t, New(v), mixed.Raw), want)
		})
	}
}
