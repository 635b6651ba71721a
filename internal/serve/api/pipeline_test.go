package api

import (
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A pipeRig is one stream in simulated time. It is also the node behind it, and notes when each cancel is published.
type pipeRig struct {
	gate.Node
	t        *testing.T
	x        *exchange
	began    time.Time
	nonce    unit.ID
	requests chan *pb.SubmitRequest

	perEnvelope time.Duration      // what it takes to publish an order
	stalls      chan time.Duration // what the next one takes besides
	refusal     error              // of every order
	replyWait   time.Duration      // for the client to read

	mu        sync.Mutex
	published []time.Duration // the cancels
	responses []string
}

// withPipe runs a test with a stream that is not yet served.
func withPipe(t *testing.T, test func(*testing.T, *pipeRig)) {
	_, x := startTrailing(t, func() error {
		time.Sleep(time.Second)
		return nil
	})
	bubble.Test(t, func(t *testing.T) {
		r := &pipeRig{Node: x.node, t: t, x: x, began: time.Now(), requests: make(chan *pb.SubmitRequest, 1<<12)}
		r.stalls = make(chan time.Duration, 1)
		r.nonce = unit.ID(unit.TimeOf(r.began))
		x.gate, x.maxBacklog = gate.New(r), gate.MaxBacklog
		test(t, r)
	})
}

func (r *pipeRig) Admits(e *envelope.Envelope) error {
	if e.HasCancel() {
		return nil
	}
	return r.refusal
}

func (r *pipeRig) Publish(e *envelope.Envelope) error {
	if !e.HasCancel() {
		if len(r.stalls) > 0 {
			time.Sleep(<-r.stalls)
		}
		time.Sleep(r.perEnvelope)
		return nil
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.published = append(r.published, time.Since(r.began))
	return nil
}

func (r *pipeRig) sign(name string, action envelope.Action) []byte {
	r.nonce++
	return testkit.Sign(testkit.Key(name), r.nonce, action).Raw
}

func (r *pipeRig) order() []byte { return r.sign("ana", order(unit.Buy, 100, 100_000)) }

func (r *pipeRig) cancel() []byte { return r.sign("ana", cancelAll) }

func (r *pipeRig) send(tag uint64, envelopes ...[]byte) {
	r.requests <- &pb.SubmitRequest{Envelopes: envelopes, Tag: tag}
}

// serve serves the stream while the client sends what it will, and returns the last receipt of each response, with its tag.
func (r *pipeRig) serve(client func()) string {
	go func() {
		client()
		close(r.requests)
	}()
	err := r.x.admitAll(r.t.Context(), submitter{
		meter: &meter{budget: NewBound(maxHeldBytes).ShareOf(r.t.Context())}, stopReading: func() {},
		receive: func() (*pb.SubmitRequest, error) {
			if request, isOpen := <-r.requests; isOpen {
				return request, nil
			}
			return nil, io.EOF
		},
		reply: func(responses []*pb.SubmitResponse) error {
			time.Sleep(r.replyWait)
			for _, response := range responses {
				last := verdicts(&pb.SubmitResponse{Receipts: response.Receipts[len(response.Receipts)-1:]})
				r.responses = append(r.responses, fmt.Sprint(response.Tag, ":", last))
			}
			return nil
		},
	})
	equal(r.t, "the end of the stream", err, nil)
	return strings.Join(r.responses, " ")
}

func (r *pipeRig) requireCancelWithin(limit time.Duration) {
	r.t.Helper()
	if len(r.published) != 1 || r.published[0] > limit {
		r.t.Errorf("the cancel was published after %v; want at most %v", r.published, limit)
	}
}

func TestATaggedRequestIsAnsweredAheadOfThoseThatWait(t *testing.T) {
	for tagged, want := range map[bool]string{
		true:  "3:received 2:unknown_account 1:unknown_outcome 0:received",
		false: "0:unknown_outcome 0:unknown_account 0:received 0:received",
	} {
		withPipe(t, func(t *testing.T, r *pipeRig) {
			assureAfter(r.x, 0)
			equal(t, "the responses", r.serve(func() {
				for i, raw := range [][]byte{r.cancel(), r.sign("nobody", cancelAll), r.order()} {
					if tagged {
						r.send(uint64(1+i), raw)
					} else {
						r.send(0, raw)
					}
				}
				r.send(0, r.order())
			}), want)
		})
	}
}

func TestACancelDoesNotWaitLongBehindItsSendersOrders(t *testing.T) {
	withPipe(t, func(t *testing.T, r *pipeRig) {
		r.perEnvelope = time.Millisecond
		var orders [][]byte
		for range 3000 {
			orders = append(orders, r.order())
		}
		got := r.serve(func() {
			for some := range slices.Chunk(orders, 100) {
				r.send(0, some...)
			}
			r.send(0, r.cancel())
		})
		equal(t, "the first orders are taken", strings.HasPrefix(got, "0:received"), true)
		equal(t, "the last are shed, and the cancel is not", strings.HasSuffix(got, "0:overloaded 0:received"), true)
		r.requireCancelWithin(gate.MaxBacklog + lotEnvelopes*r.perEnvelope)
	})
}

// Bug 4312. The node stalls over one order, while more come. They take no time once it goes on.
func TestOnlyALongStallOrARepeatedOneShedsOrders(t *testing.T) {
	for _, c := range []struct {
		stalls []time.Duration
		want   string
	}{
		{[]time.Duration{700 * time.Millisecond}, "0:received 0:received"},
		{[]time.Duration{longestStall + time.Millisecond}, "0:received 0:overloaded"},
		{[]time.Duration{2 * longestStall, 700 * time.Millisecond}, "0:received 0:overloaded 0:received 0:overloaded"},
	} {
		withPipe(t, func(t *testing.T, r *pipeRig) {
			equal(t, fmt.Sprint("the responses after stalls of ", c.stalls), r.serve(func() {
				for _, stall := range c.stalls {
					r.stalls <- stall
					r.send(0, r.order())
					time.Sleep(10 * time.Millisecond)
					r.send(0, r.order())
					time.Sleep(stall + 10*time.Millisecond)
				}
			}), c.want)
		})
	}
}

func TestACancelDoesNotWaitForTheClientToReadItsReceipts(t *testing.T) {
	withPipe(t, func(_ *testing.T, r *pipeRig) {
		r.replyWait = 5 * time.Second
		r.serve(func() {
			r.send(0, r.order())
			time.Sleep(10 * time.Millisecond)
			r.send(0, r.cancel())
		})
		r.requireCancelWithin(20 * time.Millisecond)
	})
}

// A slowUpstream makes an observer of a pipeRig.
type slowUpstream struct{ *pipeRig }

func (slowUpstream) Forward(envelopes []*envelope.Envelope) func() []error {
	return func() []error {
		time.Sleep(time.Second)
		return make([]error, len(envelopes))
	}
}

func TestACancelDoesNotWaitForAnUpstreamsVerdictOnEarlierOrders(t *testing.T) {
	withPipe(t, func(t *testing.T, r *pipeRig) {
		r.x.gate = gate.New(slowUpstream{r})
		equal(t, "the responses", r.serve(func() {
			r.send(0, r.order())
			time.Sleep(10 * time.Millisecond)
			r.send(0, r.cancel())
		}), "0:received 0:received")
		r.requireCancelWithin(20 * time.Millisecond)
	})
}

func TestACancelDoesNotPayForItsSendersRefusedOrders(t *testing.T) {
	for _, refused := range []error{admission.ErrNoRoom, refusal.Errorf(refusal.RateLimited, "slow down")} {
		withPipe(t, func(_ *testing.T, r *pipeRig) {
			r.refusal = refused
			r.serve(func() {
				for range 10 {
					r.send(0, slices.Repeat([][]byte{r.order()}, 100)...)
					synctest.Wait()
				}
				r.send(0, r.cancel())
			})
			r.requireCancelWithin(10 * time.Millisecond)
		})
	}
}

func TestAStreamOfNothingButRefusalsIsSlowed(t *testing.T) {
	withPipe(t, func(t *testing.T, r *pipeRig) {
		r.serve(func() {
			for range freeRefusals/maxSubmitEnvelopes + 3 {
				r.send(0, make([][]byte, maxSubmitEnvelopes)...)
				synctest.Wait()
			}
			r.send(0, r.cancel())
		})
		if len(r.published) != 1 || r.published[0] < maxPause {
			t.Errorf("the message after the junk was published after %v", r.published)
		}
	})
}

func TestResendingAfterAFailoverDoesNotSlowAStream(t *testing.T) {
	var credit refusalCredit
	copies := slices.Repeat([]error{errBusy, refusal.Errorf(refusal.Replayed, "a copy")}, freeRefusals/2)
	credit.count(copies)
	equal(t, "the pause after a resend", credit.takePause(), 0)
	if credit.count(append([]error{nil}, copies...)); credit.takePause() == 0 {
		t.Error("an endless replay is not slowed")
	}
	credit.count(append(copies, nil, io.EOF))
	equal(t, "the pause once one is received", credit.takePause(), 0)
}

// A wakingNode has been frozen, and takes a moment to find that it is current.
type wakingNode struct{ *pipeRig }

func (n wakingNode) CatchingUp() bool { return time.Since(n.began) < 2*gate.MaxBacklog }

func TestOrdersThatWaitedForTheNodeToBeCurrentAreNotShed(t *testing.T) {
	withPipe(t, func(t *testing.T, r *pipeRig) {
		r.x.gate = gate.New(wakingNode{r})
		equal(t, "the responses", r.serve(func() { r.send(0, r.order()) }), "0:received")
	})
}
