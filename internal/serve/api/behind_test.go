package api

import (
	"context"
	"errors"
	"io"
	"net/http"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAnOutsiderChecksTheOrdersBehindAFillAndTheIndexAtItsHeight(t *testing.T) {
	v := start(t, nil)
	v.SetPrices(100_010, 100_020)
	v.Commit(v.sign("ana", order(unit.Sell, 7, 100_000)), v.sign("ben", order(unit.Buy, 3, 100_005)))
	v.SetPrices(100_030, 100_040)
	v.Commit()
	empty := v.Apply(nil)
	traded := empty - 2
	outsider := must(client.New(client.Config{Genesis: v.Genesis, Endpoints: []string{v.url}}))
	defer outsider.Close()

	fill := must(outsider.SignedFill(t.Context(), client.Cursor{Height: traded}))
	equal(t, "the maker", fill.MakerOrder.Account, testkit.Address("ana"))
	equal(t, "the size that it signed", fill.MakerOrder.Action.Order.Size, 7)
	equal(t, "the taker's order", fill.TakerOrder.ID(), fill.Taker.Order)
	equal(t, "its limit", fill.TakerOrder.Action.Order.Price, 100_005)
	var signatures signature.Batch
	fill.MakerOrder.Enlist(&signatures, v.Genesis)
	fill.TakerOrder.Enlist(&signatures, v.Genesis)
	good, _ := signatures.Verify()
	equal(t, "their signatures are good", good, true)

	equal(t, "the index then", must(outsider.Index(t.Context(), traded))[0].Price, 100_010)
	equal(t, "the index a block later", must(outsider.Index(t.Context(), traded+1))[0].Price, 100_030)
	equal(t, "the prices of an empty block", len(must(outsider.Index(t.Context(), empty))), 0)

	// No byte of either can be changed.
	b := must(outsider.Block(t.Context(), traded))
	body := call(t, v.client().GetFill, &pb.GetFillRequest{Height: uint64(traded), WithOrders: true}).Body
	for i := range body {
		if _, err := b.Body(flip(body, i)); !errors.Is(err, client.ErrBadProof) {
			t.Fatalf("a body with byte %d changed: %v", i, err)
		}
	}
	index := call(t, v.client().GetIndex, &pb.GetIndexRequest{Height: uint64(traded)}).Index
	for i := range index {
		if _, err := b.Index(flip(index, i)); !errors.Is(err, client.ErrBadProof) {
			t.Fatalf("an index with byte %d changed: %v", i, err)
		}
	}
}

// A haltedObserver has no upstream that answers, so each lot that it forwards takes long.
type haltedObserver struct {
	*validator
	lots atomic.Int64
}

func (o *haltedObserver) Forward(envelopes []*envelope.Envelope) func() []error {
	o.lots.Add(1)
	return func() []error {
		time.Sleep(300 * time.Millisecond)
		return make([]error, len(envelopes))
	}
}

// Until its stream ends, the client takes it that its cancels are being served, and those behind them wait.
func TestAnObserverThatIsBehindDoesNotForwardAStreamsCancelsOneAtATime(t *testing.T) {
	t.Parallel()
	observer := new(haltedObserver)
	v := start(t, func(x *exchange, _ *http.Server) {
		observer.validator = x.node.(*validator)
		x.gate = gate.New(observer)
	})
	v.Behind.Store(true)
	stream := v.client().SubmitStream(t.Context())
	for range 10 {
		_ = stream.Send(&pb.SubmitRequest{Envelopes: [][]byte{v.sign("ana", cancelAll).Raw}})
	}
	_, err := stream.Receive()
	equal(t, "the stream's end", refusalIn(err).GetCode(), "catching_up")
	if lots := observer.lots.Load(); lots < 1 || lots > 2 {
		t.Errorf("the stream waited for %d lots to be forwarded, one after another", lots)
	}
}

// A recoveringObserver becomes current while it forwards its first lot.
type recoveringObserver struct {
	*validator
	isForwarding, mayGoOn chan struct{}
	tookAnOrder           atomic.Bool
}

func (o *recoveringObserver) Forward(envelopes []*envelope.Envelope) func() []error {
	for _, e := range envelopes {
		if !e.HasCancel() {
			o.tookAnOrder.Store(true)
		}
	}
	if o.Behind.Load() {
		close(o.isForwarding)
		<-o.mayGoOn
		o.Behind.Store(false)
	}
	return func() []error { return make([]error, len(envelopes)) }
}

// A stream that ends with catching_up gives no receipt for what waited in it, so a trader may sign those orders again.
func TestAStreamThatIsTurnedAwayTakesNoOrder(t *testing.T) {
	t.Parallel()
	observer := &recoveringObserver{isForwarding: make(chan struct{}), mayGoOn: make(chan struct{})}
	var x *exchange
	v := start(t, func(started *exchange, _ *http.Server) {
		x = started
		observer.validator = x.node.(*validator)
		x.gate = gate.New(observer)
	})
	v.Behind.Store(true)
	requests := make(chan *pb.SubmitRequest)
	ended := make(chan error)
	go func() {
		ended <- x.admitAll(t.Context(), submitter{
			meter: new(meter), stopReading: func() { close(requests) },
			receive: func() (*pb.SubmitRequest, error) {
				if request, isOpen := <-requests; isOpen {
					return request, nil
				}
				return nil, io.EOF
			},
			reply: func([]*pb.SubmitResponse) error { return errors.New("it gave a receipt") },
		})
	}()

	requests <- &pb.SubmitRequest{Envelopes: [][]byte{v.sign("ana", cancelAll).Raw}}
	<-observer.isForwarding
	requests <- &pb.SubmitRequest{Envelopes: [][]byte{v.sign("ana", order(unit.Buy, 100, 100_000)).Raw}}
	requests <- new(pb.SubmitRequest) // once this is read, the order is in the queue
	close(observer.mayGoOn)
	equal(t, "the stream's end", refusal.CodeOf(<-ended), refusal.CatchingUp)
	if observer.tookAnOrder.Load() {
		t.Error("the stream ended with catching_up, and its order was forwarded")
	}
}

// docs/api/streams.md: the lists give the pages "up to the present", and a client calls again "while more is true".
// A validator that has come back with an old or empty disk knows that it does not have the present.
func TestAValidatorThatIsCatchingUpDoesNotSayThatThereAreNoMoreFills(t *testing.T) {
	v := start(t, nil)
	v.Commit(v.sign("ana", order(unit.Buy, 1, 100_000)))
	v.Behind.Store(true)
	c, accounts := v.client(), []string{testkit.Address("ana").String()}
	control := failure(t, c.GetAccount, &pb.GetAccountRequest{Account: accounts[0]})
	equal(t, "the control, GetAccount", refusalIn(control).GetCode(), "catching_up")

	for name, from := range map[string]*pb.Cursor{"the latest blocks": nil, "a height that it lacks": {Height: 500}} {
		fills, err := c.ListFills(t.Context(), connect.NewRequest(&pb.FillsRequest{Accounts: accounts, From: from}))
		if err == nil && !fills.Msg.More {
			t.Errorf("ListFills of %s says that there are %d pages and no more", name, len(fills.Msg.Pages))
		}
		outcomes, err := c.ListOutcomes(t.Context(), connect.NewRequest(&pb.OutcomesRequest{Accounts: accounts, From: from}))
		if err == nil && !outcomes.Msg.More {
			t.Errorf("ListOutcomes of %s says that there are %d pages and no more", name, len(outcomes.Msg.Pages))
		}
	}
}

// With no cursor the list is of the latest 256 blocks. This validator jumped over most of them, and has yet to fetch their fills.
func TestAListOfTheLatestFillsDoesNotPassOverAJumpInSilence(t *testing.T) {
	v := start(t, nil)
	state, _ := v.Ledger()
	if err := v.Archive.Jump(state, 1000); err != nil {
		t.Fatal(err)
	}
	v.restart()
	v.Commit()
	c := v.client()
	control := failure(t, c.ListFills, &pb.FillsRequest{From: &pb.Cursor{Height: 900}})
	equal(t, "the control, from height 900", refusalIn(control).GetCode(), "not_kept")

	if list, err := c.ListFills(t.Context(), connect.NewRequest(&pb.FillsRequest{})); err == nil && list.Msg.Next.GetHeight() > 1000 {
		t.Errorf("it lacks 255 of the latest 256 blocks, but lists %d pages, with more = %v and the next height %d",
			len(list.Msg.Pages), list.Msg.More, list.Msg.Next.GetHeight())
	}
}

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
	x = newExchange(trailingValidator{v, confirm}, v.Archive)
	x.maxBacklog = time.Hour // however slow the machine
	return v, x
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
	const unfunded = 63
	var confirmations atomic.Int64
	quorum, isConfirming, allAreRuledOn := make(chan struct{}), make(chan struct{}), make(chan struct{})
	v, x := startTrailing(t, func() error {
		if confirmations.Add(1) == 1 {
			close(isConfirming)
		}
		<-quorum
		return nil
	})
	sent := []*envelope.Envelope{v.sign("newcomer", cancelAll)}
	for range unfunded {
		sent = append(sent, v.sign("nobody", order(unit.Buy, 100, 100_000)))
	}
	sent = append(sent, v.sign("ana", cancelAll))

	var receipts []string
	var read int
	ended := make(chan error, 1)
	go func() {
		ended <- x.admitAll(t.Context(), submitter{
			meter: new(meter), stopReading: func() {},
			receive: func() (*pb.SubmitRequest, error) {
				if read++; read > 1 {
					<-isConfirming
				}
				switch {
				case read <= len(sent):
					return &pb.SubmitRequest{Envelopes: [][]byte{sent[read-1].Raw}}, nil
				case read == len(sent)+1:
					return &pb.SubmitRequest{Tag: 1}, nil // whose answer does not wait for theirs
				}
				return nil, io.EOF
			},
			reply: func(responses []*pb.SubmitResponse) error {
				for _, response := range responses {
					if response.Tag != 0 {
						close(allAreRuledOn)
					} else {
						receipts = append(receipts, verdicts(response))
					}
				}
				return nil
			},
		})
	}()
	select {
	case <-allAreRuledOn:
	case <-time.After(time.Minute):
		t.Fatal("the cancel waits behind the refusals")
	}
	equal(t, "cancels in the lane", v.Gossiped(), 1)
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
		return x.admit(t.Context(), must(newSubmission(&pb.SubmitRequest{Envelopes: [][]byte{raw}})))()[0]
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
			meter: new(meter), stopReading: func() {},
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
