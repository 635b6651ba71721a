package hlapi

import (
	"fmt"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Each question waits for a block that does not come, and there is one more than the socket has room for.
func TestACancelDoesNotWaitBehindManyQuestionsOnItsSocket(t *testing.T) {
	t.Parallel()
	const questions, questionWait = 33, 4 * time.Second
	const post = `{"method":"post","id":%d,"request":{"type":%q,"payload":%s}}`
	v := newChain(t).serve(func(s *Server) { s.times.trail = questionWait })
	ask := v.rest(ana, sell(1, 1001))
	state, _ := v.Ledger()
	question := fmt.Sprintf(`{"type":"userFillsByTime","user":"%v","startTime":1,"endTime":%d}`, ana.Address(), millis(state.Time())+1)
	socket := v.dial()
	began := time.Now()
	for id := range questions {
		socket.say(post, id, "info", question)
	}
	socket.say(post, questions, "action", v.sign(ana, cancel(ask.ID(0))).json)
	eventually(t, "the cancel is gossiped", func() bool { return v.Gossiped() == 1 })
	if waited := time.Since(began); waited > questionWait/2 {
		t.Errorf("the cancel waited %v behind the questions", waited)
	}
}

const (
	postFormat      = `{"method":"post","id":%d,"request":{"type":%q,"payload":%s}}`
	subscribeFormat = `{"method":%q,"subscription":{"type":%q,"user":"%v"}}`
)

// loseQuorum has every question about the present wait, until the function returned is called.
func (v *validator) loseQuorum() (regain func()) {
	quorum := make(chan struct{})
	v.Quorum.Store(&quorum)
	return func() { close(quorum) }
}

func TestACancelWaitsBehindNothingThatNeedsAQuorum(t *testing.T) {
	question := fmt.Sprintf(`{"type":"openOrders","user":"%v"}`, ana.Address())
	for name, ahead := range map[string]struct {
		message string
		times   int
	}{
		"a subscription to events":  {fmt.Sprintf(subscribeFormat, "subscribe", "userFills", ana.Address()), 1},
		"a subscription to a state": {fmt.Sprintf(subscribeFormat, "subscribe", "openOrders", ana.Address()), 1},
		"a long question":           {fmt.Sprintf(postFormat, 1, "info", "{"+strings.Repeat(" ", 600)+question[1:]), 1},
		"more than may wait":        {fmt.Sprintf(postFormat, 1, "info", question), maxSocketBytes/questionBytes + 1},
	} {
		t.Run(name, func(t *testing.T) {
			v := newChain(t).serve(func(s *Server) { s.times.answer = time.Hour })
			ask := v.rest(ana, sell(1, 1001))
			v.loseQuorum()
			socket := v.dial()
			for range ahead.times {
				socket.say("%s", ahead.message)
			}
			socket.say(postFormat, 2, "action", v.sign(ana, cancel(ask.ID(0))).json)
			eventually(t, "the cancel is gossiped", func() bool { return v.Gossiped() == 1 })
			if ahead.times > 1 {
				socket.next().has("data.response.type", "error")
			}
		})
	}
}

// The trade is committed, and the feed goes past it, before the subscriptions are confirmed.
func TestASubscriptionHearsOfATradeThatOvertookIt(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ben, sell(1, 1001))
	bystander := v.dial().subscribe(`{"type":"orderUpdates","user":"%v"}`, ben.Address())
	regainQuorum := v.loseQuorum()
	socket := v.dial()
	socket.say(subscribeFormat, "subscribe", "userFills", ana.Address())
	socket.say(subscribeFormat, "unsubscribe", "orderUpdates", ana.Address())
	socket.say(subscribeFormat, "subscribe", "orderUpdates", ana.Address())
	order := v.sign(ana, buy(1, 1001))
	socket.say(postFormat, 1, "action", order.json)
	eventually(t, "the order is gossiped", func() bool { return v.Gossiped() == 1 })
	v.commit()
	socket.next().has("channel", "post")
	for bystander.next().at("data.0.status") != "filled" {
	}

	regainQuorum()
	socket.next().has("channel", "subscriptionResponse", "data.subscription.type", "userFills")
	socket.next().has("data.isSnapshot", true, "data.fills", "[]")
	socket.next().has("channel", "userFills", "data.fills.0.oid", order.ID(0))
	socket.next().has("channel", "subscriptionResponse", "data.method", "unsubscribe")
	socket.next().has("channel", "subscriptionResponse", "data.subscription.type", "orderUpdates")
	socket.next().has("channel", "orderUpdates", "data.0.order.oid", order.ID(0))
}

func TestASubscriptionThatIsOvertakenAndThenRefusedHoldsNothing(t *testing.T) {
	v := newChain(t).serve()
	regainQuorum := v.loseQuorum()
	socket := v.dial().say(subscribeFormat, "subscribe", "orderUpdates", ana.Address())
	socket.say(postFormat, 1, "action", v.sign(ana, buy(1, 990)).json)
	eventually(t, "the order is gossiped", func() bool { return v.Gossiped() == 1 })
	v.commit()
	socket.next().has("channel", "post")

	v.Behind.Store(true)
	regainQuorum()
	socket.next().has("channel", "error")
	v.holdsNothing()
}

// An address may have 512 connections by default. With fewer it takes every topic, and nobody else can follow an account.
func TestOneAddressCannotTakeAllSubscriptions(t *testing.T) {
	c := newChain(t)
	logger := slog.New(slog.DiscardHandler)
	port := api.Handler(c, c.Archive, logger)
	s := New(Config{Node: c, Port: port, Archive: c.Archive, History: c.History(), Logger: logger})
	s.times.silence = 10 * patience
	c.run(s.Run)
	door := api.NewDoor(api.Limits{Connections: 512, Calls: 4096, RequestsPerSecond: 5000})
	listener, server := must(net.Listen("tcp", "127.0.0.1:0")), api.NewServer(door.Handler(port))
	go func() { _ = server.Serve(door.Listener(listener)) }()
	t.Cleanup(func() { _ = server.Close() })
	dialFrom := func(ip string) *client {
		dialer := &net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(ip)}}
		options := &websocket.DialOptions{HTTPClient: &http.Client{Transport: &http.Transport{DialContext: dialer.DialContext}}}
		conn, _, err := websocket.Dial(t.Context(), "http://"+listener.Addr().String()+"/ws", options)
		if err != nil {
			return nil
		}
		t.Cleanup(func() { _ = conn.CloseNow() })
		return &client{t, conn}
	}
	subscribes := func(k *client, kind string, user unit.Address) bool {
		return k.say(`{"method":"subscribe","subscription":{"type":%q,"user":"%v"}}`, kind, user).next().at("channel") == "subscriptionResponse"
	}
	honest := dialFrom("127.0.0.3")
	if !subscribes(honest, "orderUpdates", ana.Address()) {
		t.Fatal("the control failed")
	}

	sockets, taken := 0, 0
	for full := false; !full && sockets < 512; sockets++ {
		k := dialFrom("127.0.0.2")
		for user := 0; k != nil && user < maxSocketUsers && !full; user++ {
			address := unit.Address{1, byte(sockets >> 8), byte(sockets), byte(user)}
			for _, kind := range []string{"orderUpdates", "userEvents", "notification"} {
				full = full || !subscribes(k, kind, address)
				taken++
			}
			if full = full || !subscribes(k, "webData3", address); !full {
				k.next() // its state
				taken++
			}
		}
		full = full || k == nil
	}
	if !subscribes(honest, "orderUpdates", ben.Address()) {
		t.Errorf("one address holds %d subscriptions on %d sockets, and a trader at another cannot follow its orders", taken, sockets)
	}
}
