package api

import (
	"context"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bounds on one submission.
const (
	maxSubmitEnvelopes = gate.MaxEnvelopes
	maxSubmitBytes     = 4 << 20
)

var received = &pb.Receipt{Received: true}

func (x *exchange) Submit(ctx context.Context, request *connect.Request[pb.SubmitRequest]) (*connect.Response[pb.SubmitResponse], error) {
	s, err := newSubmission(request.Msg)
	if err != nil {
		return nil, err
	}
	r := x.admit(ctx, s)()[0]
	if r.isProvisional() {
		x.review(&r, x.confirmRefusals(ctx))
	}
	assure(ctx, r)
	return connect.NewResponse(r.response()), nil
}

func (x *exchange) SubmitStream(ctx context.Context, stream *connect.BidiStream[pb.SubmitRequest, pb.SubmitResponse]) error {
	call := prolong(ctx, x.stallTimeout)
	return x.admitAll(ctx, submitter{
		meter: call.meter, receive: stream.Receive, stopReading: call.stopReading,
		reply: func(responses []*pb.SubmitResponse) error { return sendAll(call, stream, responses) },
	})
}

// submission is one request, within the bounds.
type submission struct {
	envelopes  [][]byte
	tag        uint64
	isBackup   bool
	givesWayAt time.Time // see gate.Arrival
	weight     int64     // toward readAheadBytes
	metered    int64     // toward maxHeldBytes
}

func newSubmission(request *pb.SubmitRequest) (submission, error) {
	count, size := len(request.Envelopes), 0
	for _, raw := range request.Envelopes {
		size += len(raw)
	}
	if count > maxSubmitEnvelopes || size > maxSubmitBytes {
		return submission{}, refusal.Errorf(refusal.TooLarge, "%d envelopes of %d bytes in one request; send at most %d, of %d bytes in all",
			count, size, maxSubmitEnvelopes, maxSubmitBytes)
	}
	weight := int64(size + (1+count)*itemOverhead)
	return submission{envelopes: request.Envelopes, tag: request.Tag, isBackup: request.Backup, weight: weight}, nil
}

// keepsItsPlace reports whether the response must follow those to the stream's earlier requests.
func (s submission) keepsItsPlace() bool { return s.tag == 0 }

func arrivalsOf(submissions []submission) (all []gate.Arrival) {
	for _, s := range submissions {
		for _, raw := range s.envelopes {
			all = append(all, gate.Arrival{Raw: raw, IsBackup: s.isBackup, GivesWayAt: s.givesWayAt})
		}
	}
	return all
}

// A ruling is the gate's verdicts on one submission, and the height that it judged by.
type ruling struct {
	submission
	verdicts   []error
	assurances []gate.Assurance // one for each verdict
	height     unit.Height
	isSlow     bool // the node was, then
}

// admit gives the gate the submissions together. At an observer, await waits for the upstreams. It must be called exactly once.
func (x *exchange) admit(ctx context.Context, submissions ...submission) (await func() []ruling) {
	awaitVerdicts := x.gate.Admit(ctx, arrivalsOf(submissions))
	return func() []ruling {
		all := awaitVerdicts()
		rulings := make([]ruling, len(submissions))
		isSlow := x.isSlow()
		for i, s := range submissions {
			n := len(s.envelopes)
			rulings[i] = ruling{s, all.Errors[:n], all.Assurances[:n], all.Height, isSlow}
			all.Errors, all.Assurances = all.Errors[n:], all.Assurances[n:]
		}
		return rulings
	}
}

func (r ruling) response() *pb.SubmitResponse {
	receipts := make([]*pb.Receipt, len(r.verdicts))
	for i, verdict := range r.verdicts {
		receipts[i] = receipt(verdict)
	}
	return &pb.SubmitResponse{Receipts: receipts, Height: uint64(r.height), Slow: r.isSlow, Tag: r.tag}
}

func receipt(verdict error) *pb.Receipt {
	if verdict == nil {
		return received
	}
	if refusal.CodeOf(verdict) == refusal.None { // our fault, so another validator may do better
		verdict = refusal.Errorf(refusal.Overloaded, "%v", verdict)
	}
	return &pb.Receipt{Refusal: refusalMessage(verdict)}
}
