package api

import (
	"context"
	"errors"
	"io"
	"time"

	"connectrpc.com/connect"
	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/halyard-exchange/halyard/internal/base/contain"
	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/orders/admission"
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

// A stream reads ahead of its receipts by at most readAheadBytes, counting
// itemOverhead for each message and envelope. Then it stops reading, and the
// sender feels HTTP/2's flow control.
const (
	itemOverhead      = 256
	readAheadBytes    = maxSubmitBytes + (1+maxSubmitEnvelopes)*itemOverhead
	readAheadMessages = 1024
)

var received = &pb.Receipt{Received: true}

func (x *exchange) Submit(ctx context.Context, request *connect.Request[pb.SubmitRequest]) (*connect.Response[pb.SubmitResponse], error) {
	s, err := newSubmission(request.Msg)
	if err != nil {
		return nil, err
	}
	r := x.answer(ctx, s)[0]
	if r.isProvisional() {
		x.review(&r, x.confirmLedger(ctx))
	}
	r.assure(ctx)
	return connect.NewResponse(r.response()), nil
}

func (x *exchange) SubmitStream(ctx context.Context, stream *connect.BidiStream[pb.SubmitRequest, pb.SubmitResponse]) error {
	call := prolong(ctx, x.stallTimeout)
	return x.admitAll(ctx, submitter{
		meter: call.meter, readAhead: readAheadMessages, receive: stream.Receive, stopReading: call.stopReading,
		reply: func(responses []*pb.SubmitResponse) error {
			for _, response := range responses {
				if err := send(call, stream, response); err != nil {
					return err
				}
			}
			return nil
		},
	})
}

// A submitter is a client that sends requests without waiting for their receipts, over a stream or a session.
type submitter struct {
	*meter
	readAhead   int // messages
	receive     func() (*pb.SubmitRequest, error)
	reply       func([]*pb.SubmitResponse) error
	stopReading func() // makes receive fail
}

// admitAll reads on one goroutine and answers on another. Whatever arrives
// while one lot of signatures is being checked makes the next lot, so small
// messages batch as well as large ones, and reach the lane in the order sent.
func (x *exchange) admitAll(ctx context.Context, from submitter) error {
	queue, room := make(chan submission, from.readAhead), semaphore.NewWeighted(readAheadBytes)
	lacksRoom := make(chan struct{}, 1)
	group, ctx := errgroup.WithContext(ctx)
	// A panic on these goroutines ends only the call, as net/http sees to for the call's own.
	start := func(work func() error) {
		group.Go(func() error {
			err := contain.Panics(work)
			if errors.Is(err, contain.ErrPanicked) {
				from.stopReading()
			}
			return err
		})
	}
	start(func() error {
		defer close(queue)
		from.limitMessages(x.messageTimeout, from.stopReading)
		defer from.claim()
		return readSubmissions(ctx, from, queue, room, lacksRoom)
	})
	var turnedAway bool
	start(func() error {
		var refused streak
		owed := owedReceipts{exchange: x}
		var unassured unassuredReceipts
		sendFinal := func() error {
			final := owed.takeFinal(ctx)
			defer from.free(final, room)
			return from.sendReceipts(unassured.add(ctx, final))
		}
		for arrivals := queue; arrivals != nil || owed.confirmed != nil || unassured.ready != nil; {
			var first submission
			var isOpen bool
			var readerIsHeldUp <-chan struct{} // by nothing but the confirmation
			if owed.confirmed != nil && len(queue) == 0 {
				readerIsHeldUp = lacksRoom
			}
			select {
			case <-readerIsHeldUp:
				owed.giveUp()
				if err := sendFinal(); err != nil {
					return err
				}
				continue
			case unconfirmed := <-owed.confirmed:
				owed.review(unconfirmed)
				if err := sendFinal(); err != nil {
					return err
				}
				continue
			case <-unassured.ready:
				if err := from.sendReceipts(unassured.takeFirst(ctx)); err != nil {
					return err
				}
				continue
			case first, isOpen = <-arrivals:
			}
			if !isOpen {
				arrivals = nil
				continue
			}
			isCurrent := x.awaitCurrent(ctx)
			mayHaveBacklog := x.patience.mayHaveBacklog(time.Now())
			if !isCurrent && !mayHaveBacklog || x.isLeaving() {
				// The client should move, and send all that is unanswered again. The cancels are taken all the same.
				// An observer can take seconds to pass a lot on, so they go together, and so do those that come meanwhile.
				x.gate.AdmitCancels(ctx, envelopesOf(append([]submission{first}, takeAll(queue)...)))
				x.gate.AdmitCancels(ctx, envelopesOf(takeAll(queue)))
				owed.giveUp()
				_ = sendFinal() // the stream ends with catching_up either way
				_ = from.sendReceipts(unassured.giveUp(ctx))
				turnedAway = true
				from.stopReading()
				return gate.ErrCatchingUp
			}
			lot := []submission{first}
			for more := len(queue); more > 0 && refused.pause() == 0; more-- {
				lot = append(lot, <-queue)
			}
			for _, a := range x.answer(ctx, lot...) {
				owed.add(a)
				// A pause would hold up the cancels in a backlog, whose orders are all refused.
				if !mayHaveBacklog {
					refused.count(a.verdicts)
				}
			}
			if err := sendFinal(); err != nil {
				return err
			}
			if pause := min(refused.pause(), x.maxPause); pause > 0 {
				_ = watch.Sleep(ctx, pause) // if the reader has failed, what it read is still answered
			}
		}
		return nil
	})
	err := group.Wait()
	if turnedAway { // the reader that was stopped may have failed first
		return gate.ErrCatchingUp
	}
	return err
}

func (from submitter) sendReceipts(rulings []ruling) error {
	if len(rulings) == 0 {
		return nil
	}
	responses := make([]*pb.SubmitResponse, len(rulings))
	for i, r := range rulings {
		responses[i] = r.response()
	}
	return from.reply(responses)
}

// free gives back the room that submissions took.
func (from submitter) free(rulings []ruling, room *semaphore.Weighted) {
	for _, r := range rulings {
		room.Release(r.weight)
		from.release(r.metered)
	}
}

// takeAll takes what is in the queue now.
func takeAll(queue <-chan submission) (lot []submission) {
	for more := len(queue); more > 0; more-- {
		lot = append(lot, <-queue)
	}
	return lot
}

// Even a refusal costs CPU. So after maxStreak in a row a stream is answered one
// message at a time, with a pause for each refusal, and flow control holds the
// rest at the sender. One envelope received ends that.
//
// A client that fails over resends all its recent requests, and most are refused
// because another lane has them. So that its new ones do not wait behind a pause,
// a stream is excused maxResent refusals that are no fault of its own. Each
// envelope received earns back resentEach, which a mere replayer cannot live on.
// That is many, because a gateway whose accounts keep failing over sends each
// request dozens of times, and its cancels are among them.
// Having used up its accounts' share of the lane is no excuse: that is what a flood does.
const (
	maxStreak    = 64
	maxResent    = 1 << 16 // 2 s of a gateway that carries half of the peak
	resentEach   = 128
	refusalPause = 5 * time.Millisecond
	maxPause     = time.Second
)

// streak is a stream's refusals in a row: all of them, and those of its last message.
// The excused count as neither.
type streak struct{ all, last, excused int }

func (s *streak) count(verdicts []error) {
	s.last = 0
	for _, verdict := range verdicts {
		switch {
		case gate.TookCancels(verdict):
			*s = streak{excused: max(s.excused-resentEach, 0)}
		case s.excused < maxResent && excusable(verdict):
			s.excused++
		default:
			s.all, s.last = s.all+1, s.last+1
		}
	}
}

func excusable(verdict error) bool {
	code := refusal.CodeOf(verdict)
	busy := code == refusal.Overloaded && !errors.Is(verdict, admission.ErrNoRoom)
	return busy || code == refusal.Replayed || code == refusal.UnknownOutcome
}

func (s streak) pause() time.Duration {
	if s.all <= maxStreak {
		return 0
	}
	return time.Duration(s.last) * refusalPause
}

func readSubmissions(ctx context.Context, from submitter, queue chan<- submission, room *semaphore.Weighted, lacksRoom chan struct{}) error {
	for {
		request, err := from.receive()
		if errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		s, err := newSubmission(request)
		if err != nil {
			return err
		}
		s.metered = from.claim()
		if err := awaitRoom(ctx, room, s.weight, lacksRoom); err != nil {
			return err
		}
		select {
		case queue <- s:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// awaitRoom keeps a token in lacksRoom for as long as it waits. The other side may take it.
func awaitRoom(ctx context.Context, room *semaphore.Weighted, weight int64, lacksRoom chan struct{}) error {
	if room.TryAcquire(weight) {
		return nil
	}
	lacksRoom <- struct{}{}
	err := room.Acquire(ctx, weight)
	select {
	case <-lacksRoom:
	default:
	}
	return err
}

// submission is one request's envelopes, within the bounds.
type submission struct {
	envelopes [][]byte
	weight    int64 // toward readAheadBytes
	metered   int64 // toward maxHeldBytes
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
	return submission{envelopes: request.Envelopes, weight: int64(size + (1+count)*itemOverhead)}, nil
}

// A ruling is the gate's verdicts on one submission, and the height that it judged by.
type ruling struct {
	submission
	verdicts   []error
	assurances []gate.Assurance // one for each verdict
	height     unit.Height
	isSlow     bool // the node was, then
}

func envelopesOf(submissions []submission) (all [][]byte) {
	for _, s := range submissions {
		all = append(all, s.envelopes...)
	}
	return all
}

// answer admits the submissions together.
func (x *exchange) answer(ctx context.Context, submissions ...submission) []ruling {
	verdicts, assurances, height := x.gate.Admit(ctx, envelopesOf(submissions))
	rulings := make([]ruling, len(submissions))
	isSlow := x.isSlow()
	for i, s := range submissions {
		n := len(s.envelopes)
		rulings[i] = ruling{s, verdicts[:n], assurances[:n], height, isSlow}
		verdicts, assurances = verdicts[n:], assurances[n:]
	}
	return rulings
}

func (a ruling) response() *pb.SubmitResponse {
	receipts := make([]*pb.Receipt, len(a.verdicts))
	for i, verdict := range a.verdicts {
		receipts[i] = receipt(verdict)
	}
	return &pb.SubmitResponse{Receipts: receipts, Height: uint64(a.height), Slow: a.isSlow}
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
