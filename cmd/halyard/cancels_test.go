package main

import (
	"context"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os/exec"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// swallower stands in front of a validator. It says "received" to every envelope, and passes none on.
func swallower(t *testing.T, validator string, swallowed *atomic.Int64) string {
	target, err := url.Parse(validator)
	must(t, err)
	submit := func(_ context.Context, r *connect.Request[halyardv1.SubmitRequest]) (*connect.Response[halyardv1.SubmitResponse], error) {
		swallowed.Add(1)
		receipts := slices.Repeat([]*halyardv1.Receipt{{Received: true}}, len(r.Msg.Envelopes))
		return connect.NewResponse(&halyardv1.SubmitResponse{Receipts: receipts}), nil
	}
	routes := http.NewServeMux()
	routes.Handle("/", httputil.NewSingleHostReverseProxy(target))
	routes.Handle(halyardv1connect.ExchangeSubmitProcedure, connect.NewUnaryHandler(halyardv1connect.ExchangeSubmitProcedure, submit))
	routes.HandleFunc("/session", func(w http.ResponseWriter, r *http.Request) {
		swallowSession(w, r, validator, func(request *halyardv1.SubmitRequest) *halyardv1.SubmitResponse {
			response, _ := submit(r.Context(), connect.NewRequest(request))
			return response.Msg
		})
	})
	server := httptest.NewUnstartedServer(routes)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.Protocols.SetHTTP1(true)
	server.Start()
	t.Cleanup(func() { _ = server.Config.Close() })
	return server.URL
}

// swallowSession passes on all that the validator says in a session, and gives the client's requests to answer instead.
func swallowSession(
	w http.ResponseWriter, r *http.Request, validator string, answer func(*halyardv1.SubmitRequest) *halyardv1.SubmitResponse,
) {
	ctx := r.Context()
	behind, _, err := websocket.Dial(ctx, validator+r.URL.RequestURI(), nil)
	if err != nil {
		return
	}
	defer behind.CloseNow()
	behind.SetReadLimit(-1)
	front, err := websocket.Accept(w, r, nil)
	if err != nil {
		return
	}
	go func() {
		defer front.CloseNow()
		for {
			kind, update, err := behind.Read(ctx)
			if err != nil || front.Write(ctx, kind, update) != nil {
				return
			}
		}
	}()
	for {
		request := new(halyardv1.SubmitRequest)
		kind, data, err := front.Read(ctx)
		if err != nil || proto.Unmarshal(data, request) != nil {
			return
		}
		data, _ = proto.Marshal(&halyardv1.SessionUpdate{Receipts: []*halyardv1.SubmitResponse{answer(request)}})
		_ = front.Write(ctx, kind, data) // the next read reports a failure
	}
}

func signalAll(t *testing.T, signal syscall.Signal, nodes []*exec.Cmd) {
	for _, node := range nodes {
		must(t, node.Process.Signal(signal))
	}
}

func TestAClientsCancelsGetThrough(t *testing.T) {
	n := newNetwork(t)
	n.await("the markets to open", func() bool {
		out, err := n.command("markets BTC --network " + n.dir).Output()
		return err == nil && !strings.Contains(string(out), "stale")
	})
	ctx, stop := context.WithTimeout(t.Context(), 2*patience)
	defer stop()
	bid := envelope.Order{Price: 64_000 * ticksPerDollar, Size: 100}
	alice := n.connect("alice")
	send := func(t *testing.T, c *client.Client, actions ...envelope.Action) []*client.Ticket {
		t.Helper()
		tickets, err := c.Send(ctx, actions...)
		must(t, err)
		return tickets
	}
	expect := func(t *testing.T, ticket *client.Ticket, want block.Status) {
		t.Helper()
		if r, err := ticket.First(ctx); err != nil || r.Status != want {
			t.Fatalf("got %+v, %v; want %v", r, err, want)
		}
	}
	orders := send(t, alice, slices.Repeat([]envelope.Action{client.Place(bid)}, 5)...)
	expect(t, orders[3], block.Resting)

	t.Run("past a validator that swallows them", func(t *testing.T) {
		var swallowed atomic.Int64
		settings := n.settings("alice")
		settings.Endpoints[0] = swallower(t, settings.Endpoints[0], &swallowed)
		c, err := client.New(settings)
		must(t, err)
		defer c.Close()
		start := time.Now()
		expect(t, send(t, c, client.Cancel(orders[0].ID))[0], block.Cancelled)
		t.Logf("cancelled after %v", time.Since(start))
		if swallowed.Load() == 0 {
			t.Error("nothing was swallowed")
		}
	})

	t.Run("while their validator sheds placements", func(t *testing.T) {
		settings := n.settings("alice")
		settings.Endpoints = settings.Endpoints[:1]
		settings.StaleAfter = 8 * time.Second
		c, err := client.New(settings)
		must(t, err)
		defer c.Close()
		signalAll(t, syscall.SIGSTOP, n.nodes[2:])
		time.Sleep(time.Second) // for the block that was on its way
		send(t, c, client.Place(bid))
		time.Sleep(6 * time.Second) // the validator takes no more orders once that one has waited for 5 s

		replacement := bid
		replacement.Replaces = orders[4].ID
		moved := send(t, c, client.Place(replacement))[0]
		heldBack := send(t, c, client.Place(bid))[0]
		time.Sleep(2 * time.Second) // after which an order from a halt is too old to be taken
		signalAll(t, syscall.SIGCONT, n.nodes[2:])
		// Its cancel goes first. The new order follows if there is room before it is stale, and its ticket must say which.
		r, err := moved.First(ctx)
		found, lookup := c.FindOrder(ctx, &halyardv1.GetOrderRequest{Account: c.Account().String(), Id: uint64(moved.ID)})
		rests := r.Status == block.Resting && found != nil
		wasShed := r.Status == block.Dropped && r.Reason == refusal.PlacementsShed && found == nil
		if err != nil || lookup != nil || !(rests || wasShed) {
			t.Errorf("the replacement: %+v, %v; the validator has %v, %v", r, err, found, lookup)
		}
		if r, err := orders[4].Wait(ctx); err != nil || r.Status != block.Cancelled {
			t.Errorf("the old order: %+v, %v", r, err)
		}
		// The client goes on offering this order after the halt, but its owner might have cancelled it elsewhere by then.
		if err := heldBack.Received(ctx); refusal.CodeOf(err) != refusal.Overloaded {
			t.Errorf("the order from the halt: %v", err)
		}
		expect(t, send(t, c, client.Place(bid))[0], block.Resting)
	})

	t.Run("while the account sends far more than its rate", func(t *testing.T) {
		settings := n.settings("alice")
		settings.Patience = patience // An offer that was given up might have arrived, and its refusal would then prove nothing.
		alice, err := client.New(settings)
		must(t, err)
		defer alice.Close()
		doomed := bid
		doomed.TimeInForce = envelope.IOC
		flood := send(t, alice, slices.Repeat([]envelope.Action{client.Place(doomed)}, client.MaxSend)...)
		start := time.Now()
		mixed := send(t, alice, append(slices.Repeat([]envelope.Action{client.Place(doomed)}, 127), client.Cancel(orders[1].ID))...)
		expect(t, mixed[127], block.Cancelled)
		t.Logf("cancelled after %v", time.Since(start))
		if err := flood[len(flood)-1].Received(ctx); refusal.CodeOf(err) != refusal.RateLimited {
			t.Errorf("the last of the flood: %v", err)
		}
	})

	// The validator that takes the cancel is killed before any block can hold it.
	t.Run("through a halt and a crash", func(t *testing.T) {
		c := n.connect("alice")
		expect(t, send(t, c, client.Cancel(orders[2].ID))[0], block.Cancelled)
		signalAll(t, syscall.SIGSTOP, n.nodes[1:])
		cancel := send(t, c, client.Cancel(orders[3].ID))[0]
		must(t, n.nodes[0].Process.Kill())
		time.Sleep(6 * time.Second)
		signalAll(t, syscall.SIGCONT, n.nodes[1:])
		start := time.Now()
		expect(t, cancel, block.Cancelled)
		t.Logf("cancelled %v after the halt", time.Since(start))
	})
}
