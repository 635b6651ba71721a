package api

import (
	"io"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An assuringNode's cancels are pending until it is given the envelope with the nonce last.
type assuringNode struct {
	gate.Node
	last     unit.ID
	standing *watch.Value[admission.Standing]
}

func (n assuringNode) Publish(e *envelope.Envelope) error {
	if e.Nonce == n.last {
		n.standing.Store(admission.Assured)
	}
	return n.Node.Publish(e)
}

func (n assuringNode) Standing(unit.Fingerprint) (admission.Standing, <-chan struct{}) {
	return n.standing.Watch()
}

func (assuringNode) LaneIsLate() bool { return false }

func assureAfter(x *exchange, last unit.ID) {
	x.gate = gate.New(assuringNode{x.node, last, watch.New(admission.Pending)})
}

// streamAll sends requests over one stream, and returns the receipt of each one's last envelope.
func streamAll(t *testing.T, x *exchange, requests ...[][]byte) string {
	var receipts []*pb.Receipt
	err := x.admitAll(t.Context(), submitter{
		meter: new(meter), stopReading: func() {},
		receive: func() (*pb.SubmitRequest, error) {
			if len(requests) == 0 {
				return nil, io.EOF
			}
			next := requests[0]
			requests = requests[1:]
			return &pb.SubmitRequest{Envelopes: next}, nil
		},
		reply: func(responses []*pb.SubmitResponse) error {
			for _, response := range responses {
				receipts = append(receipts, response.Receipts[len(response.Receipts)-1])
			}
			return nil
		},
	})
	equal(t, "the end of the stream", err, nil)
	return verdicts(&pb.SubmitResponse{Receipts: receipts})
}

func TestACancelThatIsNotAssuredIsInDoubtByEveryWayIn(t *testing.T) {
	t.Parallel()
	v, x := startTrailing(t, func() error { return nil })
	assureAfter(x, 0)
	request := &pb.SubmitRequest{Envelopes: [][]byte{v.sign("ana", cancelAll).Raw}}
	equal(t, "by Submit", verdicts(must(x.Submit(t.Context(), connect.NewRequest(request))).Msg), "unknown_outcome")
	got := streamAll(t, x, [][]byte{v.sign("ana", cancelAll).Raw}, [][]byte{v.sign("ana", order(unit.Buy, 100, 100_000)).Raw})
	equal(t, "by a stream, ahead of an order", got, "unknown_outcome received")
	equal(t, "envelopes in the lane", v.Gossiped(), 3)
}

func TestAStreamReadsOnWhileAReceiptWaitsForItsCancel(t *testing.T) {
	_, x := startTrailing(t, func() error { return nil })
	filler := make([]byte, readAheadBytes*2/3) // two do not fit together
	bubble.Test(t, func(t *testing.T) {
		ana, nonce := testkit.Key("ana"), unit.ID(unit.TimeOf(time.Now()))
		first, second := testkit.Sign(ana, nonce, cancelAll), testkit.Sign(ana, nonce+1, cancelAll)
		assureAfter(x, second.Nonce)
		equal(t, "the receipts", streamAll(t, x, [][]byte{filler, first.Raw}, [][]byte{filler, second.Raw}), "received received")
	})
}

func TestAStreamGivesUpItsOldestWaitWhenTooManyReceiptsAreBehindIt(t *testing.T) {
	t.Parallel()
	v, x := startTrailing(t, func() error { return nil })
	assureAfter(x, 0)
	var unassured unassuredReceipts
	cancel := x.admit(t.Context(), submission{envelopes: [][]byte{v.sign("ana", cancelAll).Raw}})()
	equal(t, "responses at first", len(unassured.add(t.Context(), cancel)), 0)
	due := unassured.add(t.Context(), make([]ruling, maxUnassured))
	equal(t, "responses once it is full", len(due), 1)
	equal(t, "the cancel", verdicts(due[0].response()), "unknown_outcome")
}
