package api

import (
	"context"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A trailingValidator believes that it is current. Confirming its height takes what the test says.
type trailingValidator struct {
	*validator
	confirm func() error
}

func (v trailingValidator) Confirm(context.Context) (unit.Height, error) {
	err := v.confirm()
	_, height := v.Ledger()
	return height, err
}

func startTrailing(t *testing.T, confirm func() error) (v *validator, x *exchange) {
	v = start(t, func(started *exchange, _ *http.Server) { x = started })
	return v, newExchange(trailingValidator{v, confirm}, v.Archive)
}

func submitTo(x *exchange, e *envelope.Envelope) string {
	request := connect.NewRequest(&pb.SubmitRequest{Envelopes: [][]byte{e.Raw}})
	return verdicts(must(x.Submit(context.Background(), request)).Msg)
}

func (v *validator) pay(name string, amount unit.Micros) *envelope.Envelope {
	to := &envelope.AccountAction{Address: testkit.Address(name), Amount: amount}
	return v.sign("ana", envelope.Action{Kind: envelope.Transfer, Account: to})
}

func TestAValidatorThatIsABlockBehindDoesNotRefuseWhatThatBlockAllows(t *testing.T) {
	t.Parallel()
	var v *validator
	var missed []*envelope.Envelope
	v, x := startTrailing(t, func() error {
		v.Commit(missed...)
		missed = nil
		return nil
	})
	large := v.sign("newcomer", order(unit.Buy, 1000, 100_000))
	equal(t, "what no block allows", submitTo(x, large), "unknown_account")

	missed = append(missed, v.pay("newcomer", 10*unit.USD))
	equal(t, "a cancel of an account just opened", submitTo(x, v.sign("newcomer", cancelAll)), "catching_up")
	equal(t, "what no block allows yet", submitTo(x, large), "insufficient_margin")

	missed = append(missed, v.pay("newcomer", 5000*unit.USD))
	equal(t, "an order after a top-up", submitTo(x, large), "catching_up")
	equal(t, "the same bytes again", submitTo(x, large), "received")
}

func TestAValidatorThatCannotConfirmItsHeightRefusesNothingByItsLedger(t *testing.T) {
	t.Parallel()
	v, x := startTrailing(t, func() error { return gate.ErrCatchingUp })
	equal(t, "a stranger", submitTo(x, v.sign("newcomer", cancelAll)), "catching_up")
	equal(t, "a trader", submitTo(x, v.sign("ana", cancelAll)), "received")
}

func TestAStreamTakesCancelsWhileItsRefusalsAreConfirmedTogether(t *testing.T) {
	t.Parallel()
	const unfunded = maxStreak - 1
	var confirmations atomic.Int64
	quorum := make(chan struct{})
	v, x := startTrailing(t, func() error {
		confirmations.Add(1)
		<-quorum
		return nil
	})
	sent := []*envelope.Envelope{v.sign("newcomer", cancelAll)}
	for range unfunded {
		sent = append(sent, v.sign("nobody", order(unit.Buy, 100, 100_000)))
	}
	sent = append(sent, v.sign("ana", cancelAll))

	var receipts []string
	ended := make(chan error, 1)
	go func() {
		ended <- x.admitAll(t.Context(), submitter{
			meter: new(meter), readAhead: 1, stopReading: func() {},
			receive: func() (*pb.SubmitRequest, error) {
				if len(sent) == 0 {
					return nil, io.EOF
				}
				next := sent[0]
				sent = sent[1:]
				return &pb.SubmitRequest{Envelopes: [][]byte{next.Raw}}, nil
			},
			reply: func(responses []*pb.SubmitResponse) error {
				for _, response := range responses {
					receipts = append(receipts, verdicts(response))
				}
				return nil
			},
		})
	}()
	for deadline := time.Now().Add(time.Minute); v.Gossiped() == 0; time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatal("the cancel waits behind the refusals")
		}
	}
	v.Commit(v.pay("newcomer", 10*unit.USD))
	close(quorum)

	if err := <-ended; err != nil || len(receipts) != unfunded+2 {
		t.Fatalf("the stream ended with %v after %d receipts", err, len(receipts))
	}
	equal(t, "the account just opened", receipts[0], "catching_up")
	for _, receipt := range receipts[1 : 1+unfunded] {
		equal(t, "an account that nobody opened", receipt, "unknown_account")
	}
	equal(t, "the cancel", receipts[1+unfunded], "received")
	equal(t, "confirmations, of the first and of all that came meanwhile", confirmations.Load(), 2)
}

func TestAStreamDoesNotFillUpBehindARefusal(t *testing.T) {
	t.Parallel()
	v, x := startTrailing(t, func() error {
		<-t.Context().Done()
		return gate.ErrCatchingUp
	})
	ruleOn := func(raw []byte) ruling {
		return x.answer(t.Context(), must(newSubmission(&pb.SubmitRequest{Envelopes: [][]byte{raw}})))[0]
	}
	owed := owedReceipts{exchange: x}
	owed.add(ruleOn(v.sign("newcomer", cancelAll).Raw))
	equal(t, "receipts before it is confirmed", len(owed.takeFinal(t.Context())), 0)

	owed.add(ruleOn(make([]byte, maxOwedWeight)))
	final := owed.takeFinal(t.Context())
	if len(final) != 2 {
		t.Fatalf("%d receipts once the stream is half full", len(final))
	}
	equal(t, "the first", verdicts(final[0].response()), "catching_up")
}

func TestAStreamTakesACancelBehindALargeRequestWithARefusal(t *testing.T) {
	t.Parallel()
	v, x := startTrailing(t, func() error {
		<-t.Context().Done()
		return gate.ErrCatchingUp
	})
	filler := make([]byte, readAheadBytes*2/3) // two do not fit together
	sent := [][][]byte{
		{filler, v.sign("newcomer", cancelAll).Raw},
		{filler, v.sign("ana", cancelAll).Raw},
	}
	var receipts []string
	ended := make(chan error, 1)
	go func() {
		ended <- x.admitAll(t.Context(), submitter{
			meter: new(meter), readAhead: 1, stopReading: func() {},
			receive: func() (*pb.SubmitRequest, error) {
				if len(sent) == 0 {
					return nil, io.EOF
				}
				next := sent[0]
				sent = sent[1:]
				return &pb.SubmitRequest{Envelopes: next}, nil
			},
			reply: func(responses []*pb.SubmitResponse) error {
				for _, response := range responses {
					receipts = append(receipts, verdicts(&pb.SubmitResponse{Receipts: response.Receipts[1:]}))
				}
				return nil
			},
		})
	}()
	select {
	case err := <-ended:
		if err != nil || len(receipts) != 2 {
			t.Fatalf("the stream ended with %v after %d receipts", err, len(receipts))
		}
	case <-time.After(time.Minute):
		t.Fatal("the cancel waits for the confirmation")
	}
	equal(t, "the refusal", receipts[0], "catching_up")
	equal(t, "the cancel", receipts[1], "received")
}

func TestAReceiptsHeightIsBelowTheOutcomeOfWhatItReceived(t *testing.T) {
	t.Parallel()
	var v *validator
	v, x := startTrailing(t, func() error {
		v.Commit() // which has the outcome of the cancel
		return nil
	})
	_, before := v.Ledger()
	request := &pb.SubmitRequest{Envelopes: [][]byte{v.sign("ana", cancelAll).Raw, v.sign("nobody", cancelAll).Raw}}
	response := must(x.Submit(t.Context(), connect.NewRequest(request))).Msg
	equal(t, "the cancel is received", response.Receipts[0].Received, true)
	equal(t, "the height", unit.Height(response.Height), before)
}

func TestATWAPIsNotCalledTooSmallByAnOldIndex(t *testing.T) {
	t.Parallel()
	g := testkit.Genesis(1, 1, "ana")
	g.Rules.NonceBehind = 3600 * unit.Second // however slow the machine
	g.Rules.MinOrderValue = 1010 * unit.USD
	var x *exchange
	v := startFrom(t, g, func(started *exchange, _ *http.Server) { x = started })
	x = newExchange(trailingValidator{v, func() error {
		v.Commit()
		return nil
	}}, v.Archive)

	action := order(unit.Buy, 1100, envelope.NoLimit(unit.Buy)) // eleven slices of $1,000
	action.Order.TimeInForce = envelope.IOC
	action.Order.SetSchedule(envelope.ScheduleOf(&eip712.Message{Minutes: 5}))
	twap := v.sign("ana", action)
	equal(t, "at the first index", submitTo(x, twap), "below_minimum")
	v.SetPrices(102_000)
	equal(t, "after a rise that the validator has missed", submitTo(x, twap), "catching_up")
	equal(t, "the same bytes again", submitTo(x, twap), "received")
}
