package hlapi

import (
	"context"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// impatient has every wait that has a limit end at once.
func impatient(s *Server) { s.times.suspect, s.times.answer = time.Millisecond, 50*time.Millisecond }

// stall lets the limit on an answer pass: a cancel that is sent now is called unknown.
func (v *validator) stall() {
	v.t.Helper()
	v.post("/exchange", v.sign(ben, cancel(1)).json).is(http.StatusGatewayTimeout).has("status", "unknown", "response", "Outcome unknown…")
}

func TestTheAnswerToAnOrderOrAPaymentOutlastsAStall(t *testing.T) {
	v := newChain(t).serve(impatient)
	order, onSocket := v.sign(ana, buy(1, 990)), v.sign(ana, buy(1, 991))
	payment := v.sign(ana, envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: ben.Address(), Amount: 20 * unit.USD}})
	placed, paid := v.send(order), v.send(payment)
	socket := v.dial().say(postFormat, 1, "action", onSocket.json)
	eventually(t, "all are gossiped", func() bool { return v.Gossiped() == 3 })
	v.stall()
	socket.say(postFormat, 2, "action", v.sign(ben, cancel(2)).json).next().
		has("data.id", 2, "data.response.payload.status", "err", "data.response.payload.code", "unknown_outcome")

	v.commit()
	(<-placed).has(first+".resting.oid", order.Nonce)
	(<-paid).has("status", "ok")
	socket.next().has("data.response.payload."+first+".resting.oid", onSocket.Nonce)
	v.holdsNothing()
}

func TestAHeldAnswerOutlastsTheServersLimitOnWrites(t *testing.T) {
	v := newChain(t).serve(impatient)
	listener, server := must(net.Listen("tcp", "127.0.0.1:0")), api.NewServer(v.server.Port)
	server.WriteTimeout = time.Nanosecond
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() { _ = server.Close() })
	v.url = "http://" + listener.Addr().String()
	v.trade(v.sign(ana, buy(1, 990))).has(first+".resting.oid", "…")
}

func TestALostOrderIsSaidToHaveFailedOnceNoBlockCanTakeIt(t *testing.T) {
	window := hour + genesis.CounterLag
	for name, shutOut := range map[string]func(v *validator, lost signed){
		"its window passes": func(v *validator, _ signed) { v.Pass(window); v.commit() },
		"its wallet goes on": func(v *validator, lost signed) {
			v.commit(v.signAt(lost.Nonce.Time()+hour/2, ana, buy(1, 980)).Envelope)
			v.Pass(hour + genesis.CounterLag/2)
			v.commit()
		},
	} {
		t.Run(name, func(t *testing.T) {
			v := newChain(t).serve(impatient)
			lost := v.signAt(unit.TimeOf(time.Now()), ana, buy(1, 990))
			answer := v.send(lost)
			v.TakeLane()
			v.commit()
			v.stall()
			require.Empty(t, answer)

			shutOut(v, lost)
			(<-answer).is(http.StatusOK).has("status", "err", "code", "nonce_too_old", "response", "No block has taken this request…")
			v.commit(lost.Envelope)
			open, _, _ := v.OpenOrders(ana.Address())
			for _, o := range open {
				require.NotEqual(t, lost.Nonce, o.ID, "the order that had failed")
			}
		})
	}
}

func TestAnOrderWhoseCancelCameFirstFailsAtOnce(t *testing.T) {
	v := newChain(t).serve(impatient)
	order := v.sign(ana, buy(1, 990))
	v.rest(ana, cancel(order.Nonce))
	v.post("/exchange", order.json).has("status", "err", "code", "order_closed")
}

func TestAnOrderInAMissedBlockIsAnsweredFromTheBook(t *testing.T) {
	v := newChain(t).serve(impatient)
	order := v.sign(ana, buy(1, 990))
	answer := v.send(order)
	v.Decide()
	v.commit()
	(<-answer).has(first+".resting.oid", order.Nonce)
}

// A doubtingObserver has lost its upstream while that had an order.
type doubtingObserver struct{ *chain }

func (o doubtingObserver) Forward(envelopes []*envelope.Envelope) func() []error {
	o.Behind.Store(true)
	return func() []error { return []error{refusal.Errorf(refusal.UnknownOutcome, "the upstream did not answer")} }
}

func TestAnObserverThatLosesItsUpstreamHoldsTheAnswer(t *testing.T) {
	observer := doubtingObserver{newChain(t)}
	v := observer.serveAs(observer, impatient)
	order := v.sign(ana, buy(1, 990))
	answer := v.send(order)
	eventually(t, "the order is forwarded", v.Behind.Load)
	v.stall()
	v.Behind.Store(false)
	v.commit(order.Envelope)
	(<-answer).has(first+".resting.oid", order.Nonce)
}

// A shedObserver's upstream says at first that it has no room.
type shedObserver struct {
	*chain
	offers atomic.Int32
}

func (o *shedObserver) Publish(*envelope.Envelope) error { return nil }

func (o *shedObserver) Forward(envelopes []*envelope.Envelope) func() []error {
	return func() []error {
		if o.offers.Add(1) == 1 {
			return []error{refusal.Errorf(refusal.UnknownOutcome, "the upstream says that it has no room")}
		}
		return []error{o.chain.Publish(envelopes[0])}
	}
}

func TestAnObserverOffersAHeldOrderAgain(t *testing.T) {
	observer := &shedObserver{chain: newChain(t)}
	v := observer.serveAs(observer, impatient)
	order := v.sign(ana, buy(1, 990))
	v.trade(order).has(first+".resting.oid", order.Nonce)
}

// A stalledChain has lost its quorum, and has yet to notice.
type stalledChain struct{ *chain }

func (stalledChain) Confirm(context.Context) (unit.Height, error) { return 0, gate.ErrCatchingUp }

func TestAnOrderIsNotSentIntoAStall(t *testing.T) {
	stalled := stalledChain{newChain(t)}
	v := stalled.serveAs(stalled)
	eventually(t, "the server has seen a block", func() bool { v.commit(); return v.server.pulse.due.Load() != nil })
	eventually(t, "the next is overdue", v.server.pulse.isOverdue)
	v.post("/exchange", v.sign(ana, buy(1, 990)).json).is(http.StatusServiceUnavailable).has("code", "catching_up")
	require.Zero(t, v.Gossiped())
	v.trade(v.sign(ana, cancel(1))).has("status", "ok")
}

// A droppingLane takes orders, and keeps them waiting until it is told to drop them.
type droppingLane struct {
	*chain
	gate.HeldLane // for the methods that an order does not need
	fate          *watch.Value[error]
}

func (l droppingLane) Lane() gate.HeldLane                { return l }
func (l droppingLane) Lock()                              {}
func (l droppingLane) Unlock()                            {}
func (l droppingLane) Admits(*envelope.Envelope) error    { return nil }
func (l droppingLane) Publish(e *envelope.Envelope) error { return l.chain.Publish(e) }

func (l droppingLane) Fate(unit.Fingerprint) (<-chan struct{}, error) {
	fate, changed := l.fate.Watch()
	return changed, fate
}

// Bug 3041. No block comes, so nothing else could end the wait.
func TestAnOrderThatItsValidatorDropsIsAnsweredAtOnce(t *testing.T) {
	c := newChain(t)
	lane := droppingLane{chain: c, fate: watch.New[error](admission.ErrWaiting)}
	v := c.serveAs(lane)
	answer := v.send(v.sign(ana, buy(1, 990)))
	lane.fate.Store(admission.ErrDropped)
	require.Contains(t, (<-answer).has("code", "overloaded").at("response"), "never passed it on")
	v.holdsNothing()
}
