package hlapi

import (
	"context"
	"net"
	"net/http"
	"strconv"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// These are of the native API, which this package's harness serves too.

func TestAValidatorThatIsBehindDoesNotCallItsLastBlockThePresent(t *testing.T) {
	v := newChain(t).serve()
	native, ctx := halyardv1connect.NewExchangeClient(http.DefaultClient, v.url), t.Context()
	for _, behind := range []bool{false, true} { // the first is the control
		v.Behind.Store(behind)
		fills, err := native.ListFills(ctx, connect.NewRequest(&pb.FillsRequest{From: &pb.Cursor{Height: 1}}))
		if done := err == nil && !fills.Msg.More; done == behind {
			t.Errorf("catching up: %v, and ListFills says that no committed block remains: %v", behind, done)
		}
		outcomes, err := native.ListOutcomes(ctx, connect.NewRequest(&pb.OutcomesRequest{From: &pb.Cursor{Height: 1}}))
		if done := err == nil && !outcomes.Msg.More; done == behind {
			t.Errorf("catching up: %v, and ListOutcomes says that no committed block remains: %v", behind, done)
		}
	}
}

func TestAStreamWithNoCursorDoesNotReplayWhatAValidatorCatchesUpOn(t *testing.T) {
	v := newChain(t).serve()
	v.Behind.Store(true)
	ctx, stop := context.WithTimeout(t.Context(), 3*time.Second)
	defer stop()
	replayed := make(chan struct{})
	go func() { // old blocks, which the validator applies while it is still behind
		defer close(replayed)
		time.Sleep(500 * time.Millisecond)
		v.rest(ana, sell(1, 1001))
		v.rest(ben, buy(1, 1001))
	}()
	stream, err := halyardv1connect.NewExchangeClient(http.DefaultClient, v.url).StreamFills(ctx, connect.NewRequest(&pb.FillsRequest{}))
	for err == nil && stream.Receive() {
		if page := stream.Msg(); len(page.Fills) > 0 {
			t.Errorf("a stream that was to start with the next block was sent the old fill of block %d", page.Height)
		}
	}
	<-replayed
}

func TestAPageThatEndsAfterTheValidatorsNewestBlockIsNotCalledWhole(t *testing.T) {
	v := newChain(t).serve()
	native := halyardv1connect.NewExchangeClient(http.DefaultClient, v.url)
	v.rest(ana, sell(1, 1001))
	state, _ := v.Ledger()
	// The chain has a block within this range already, but the validator was frozen or cut off a moment ago.
	request := &pb.AccountHistoryRequest{Account: ben.Address().String(), Range: &pb.Range{From: int64(state.Time()), To: int64(state.Time()) + 3_600_000_000}}
	first, err := native.ListAccountFills(t.Context(), connect.NewRequest(request))
	v.rest(ben, buy(1, 1001))
	second := must(native.ListAccountFills(t.Context(), connect.NewRequest(request)))
	if err == nil && len(first.Msg.Coverage.Gaps) == 0 && len(first.Msg.Fills) != len(second.Msg.Fills) {
		t.Errorf("one closed range was whole with %d fills, and then had %d", len(first.Msg.Fills), len(second.Msg.Fills))
	}
}

// trailingBook is a validator whose depth is of the last block that its book has followed.
type trailingBook struct{ *chain }

func (n trailingBook) Depth(m unit.Market, levels int) (bids, asks []block.Level, height unit.Height, err error) {
	bids, asks, _, err = n.chain.Depth(m, levels)
	return bids, asks, n.Archive.BookHeight(), err
}

// A node is cut off for five seconds, and then gets the blocks that it missed all at once. The newest is fresh, so
// the node is current again, and its book has only just begun to trail. An open socket may be closed, or told nothing yet.
func TestASocketIsNotShownTheBookOfABlockThatTheChainLeftLongAgo(t *testing.T) {
	t.Parallel()
	const away = 5 * time.Second
	c := newChain(t)
	v := c.serve(func(s *Server) { s.Node = trailingBook{c} })
	socket := v.dial().subscribe(`{"type":"l2Book","coin":"M0"}`)
	socket.next().has("channel", "l2Book", "data.height", 1)

	v.Pass(unit.Second)
	old := v.Decide(v.sign(ana, sell(1, 1001)).Envelope)
	left := v.Decide(v.sign(ana, sell(1, 1002)).Envelope).Header.Time.Clock()
	time.Sleep(time.Until(left.Add(away)))
	v.Pass(unit.Time(time.Since(left).Microseconds()))
	v.Decide(v.sign(ana, sell(1, 1003)).Envelope)
	v.Archive.PublishBook(old.Header.Height, old.Statements, old.Terms, old.Depth)

	ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
	defer stop()
	if _, text, err := socket.conn.Read(ctx); err == nil {
		t.Errorf("the socket was shown a book which the chain had left %v before: %s", time.Since(left), text)
	}
}

// A hookedListener lets a test act as the server begins a write.
type hookedListener struct {
	net.Listener
	onWrite hook
}

func (l *hookedListener) Accept() (net.Conn, error) {
	conn, err := l.Listener.Accept()
	return hookedConn{conn, l}, err
}

type hookedConn struct {
	net.Conn
	listener *hookedListener
}

func (c hookedConn) Write(p []byte) (int, error) {
	c.listener.onWrite.pass()
	return c.Conn.Write(p)
}

// pauseWriter holds a socket's writer in the middle of a pong, until resume is called.
func (l *hookedListener) pauseWriter(socket *client) (resume func()) {
	isPaused := make(chan struct{})
	paused, resume := context.WithCancel(socket.t.Context())
	l.onWrite.set(func() {
		close(isPaused)
		<-paused.Done()
	})
	socket.say(`{"method":"ping"}`)
	<-isPaused
	return resume
}

// dialHooked opens a socket through a listener of its own.
func (v *validator) dialHooked() (*client, *hookedListener) {
	listener := &hookedListener{Listener: must(net.Listen("tcp", "127.0.0.1:0"))}
	server := api.NewServer(v.server.Port)
	go func() { _ = server.Serve(listener) }()
	v.t.Cleanup(func() { _ = server.Close() })
	hooked := *v
	hooked.url = "http://" + listener.Addr().String()
	return hooked.dial(), listener
}

// commitLater makes a block whose time in milliseconds is not that of the last.
func (v *validator) commitLater() {
	v.Pass(unit.Millisecond)
	v.commit()
}

// A price is fresh when it is queued, and the socket's writer then does not run for over four seconds.
func TestAStateThatGrowsOldInASocketsQueueIsNotWritten(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		meanwhile   func(*validator)
		wantWritten bool
	}{
		"the chain goes on":            {(*validator).commitLater, false},
		"the node loses touch":         {func(v *validator) { v.Behind.Store(true) }, false},
		"it is still the newest state": {func(*validator) {}, true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			v := newChain(t).serve()
			socket, listener := v.dialHooked()
			socket.subscribe(`{"type":"bbo","coin":"M0"}`).next().has("channel", "bbo")
			socket.subscribe(`{"type":"orderUpdates","user":"%v"}`, ana.Address())
			bystander := v.dial().subscribe(`{"type":"orderUpdates","user":"%v"}`, ana.Address())
			resume := listener.pauseWriter(socket)

			quoted := v.Commit(v.sign(ana, sell(1, 1001)).Envelope).Header.Time
			bystander.next().has("channel", "orderUpdates")
			c.meanwhile(v)
			time.Sleep(oldestState + 100*time.Millisecond)
			resume()

			socket.next().has("channel", "pong")
			heard := map[string]bool{}
			for socket.say(ping); !heard["pong"]; {
				message := socket.next()
				heard[message.at("channel")] = true
				heard["the quote"] = heard["the quote"] || message.at("data.time") == strconv.FormatInt(millis(quoted), 10)
			}
			if heard["the quote"] != c.wantWritten {
				t.Fatalf("that the quote of %v ago was written is %v", time.Since(quoted.Clock()), heard["the quote"])
			}
			if !heard["orderUpdates"] {
				t.Error("the order's update was left out")
			}
			if heard["bbo"] {
				return
			}

			// The best prices are sent only when they change, so what was left out must be made up for.
			v.Behind.Store(false)
			v.commit()
			socket.next().has("channel", "bbo", "data.bbo.1.px", 1001)
		})
	}
}

// A trailingNode believes that it is current. Confirming its height takes what the test says.
type trailingNode struct {
	*chain
	confirm func() error
}

func (n trailingNode) Confirm(context.Context) (unit.Height, error) {
	err := n.confirm()
	_, height := n.Ledger()
	return height, err
}

func payment(to unit.Address, amount unit.Micros) envelope.Action {
	return envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: to, Amount: amount}}
}

func TestANodeThatIsABlockBehindDoesNotRefuseWhatThatBlockAllows(t *testing.T) {
	c := newChain(t)
	missed := make(chan unit.Micros, 2)
	v := c.serveAs(trailingNode{c, func() error {
		select {
		case amount := <-missed:
			c.rest(ana, payment(nobody.Address(), amount))
		default:
		}
		return nil
	}})
	large := v.sign(nobody, buy(10, 999))
	v.post("/exchange", large.json).is(http.StatusOK).has("code", "unknown_account")
	missed <- 10 * unit.USD
	v.post("/exchange", large.json).is(http.StatusServiceUnavailable).has("code", "catching_up")
	v.post("/exchange", large.json).has("response.data.statuses.0.code", "insufficient_margin")
	missed <- 5000 * unit.USD
	v.post("/exchange", large.json).is(http.StatusServiceUnavailable).has("code", "catching_up")
	v.trade(large).has("response.data.statuses.0.resting.oid", large.Nonce)
}

func TestASocketTakesACancelWhileARefusalWaitsToBeConfirmed(t *testing.T) {
	c := newChain(t)
	cutOff := make(chan struct{})
	v := c.serveAs(trailingNode{c, func() error {
		select {
		case <-cutOff:
		case <-t.Context().Done():
		}
		return gate.ErrCatchingUp
	}})
	const post = `{"method":"post","id":%d,"request":{"type":"action","payload":%s}}`
	socket := v.dial().say(post, 1, v.sign(nobody, buy(1, 999)).json).say(post, 2, v.sign(ana, cancelNamed).json)
	eventually(t, "the cancel is gossiped", func() bool { return v.Gossiped() > 0 })
	close(cutOff)
	socket.next().has("data.id", 1, "data.response.payload.code", "catching_up")
}

// Once enough validators' clocks have been an hour ahead, so is the time of every empty block for that hour.
func TestAnEmptyBlockThatIsPostdatedDoesNotDateTheAnswers(t *testing.T) {
	v := newChain(t).serve()
	state, _ := v.Ledger()
	height := v.ApplyEmpty(state.Time() + 2*hour)
	want := int64(state.Time() / unit.Millisecond)
	v.about(ana, "clearinghouseState").is(http.StatusOK).has("time", want, "height", height)
}
