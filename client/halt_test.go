package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// A haltedNode cannot confirm that its block is the newest.
type haltedNode struct {
	*validator
	voting bool
	slow   bool // it goes on trying for longer than a client waits
	paused bool // it answers nothing
}

func (n haltedNode) GetBlock(ctx context.Context, r *connect.Request[pb.GetBlockRequest]) (*connect.Response[pb.GetBlockResponse], error) {
	if r.Msg.Height != 0 {
		return n.validator.GetBlock(ctx, r)
	}
	if n.slow {
		<-ctx.Done()
	}
	err := connect.NewError(connect.CodeUnavailable, nil)
	err.AddDetail(must(connect.NewErrorDetail(&pb.Refusal{Code: "catching_up"})))
	return nil, err
}

func (n haltedNode) GetStatus(ctx context.Context, _ *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	return connect.NewResponse(&pb.GetStatusResponse{Height: n.height(ctx), CatchingUp: true, Voting: n.voting}), nil
}

func (n haltedNode) serve(t *testing.T) string {
	_, handler := halyardv1connect.NewExchangeHandler(n)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case n.paused:
			<-r.Context().Done()
		case r.URL.Path == "/session":
			n.session(w, r)
		default:
			handler.ServeHTTP(w, r)
		}
	}))
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.Protocols.SetHTTP1(true)
	server.Start()
	t.Cleanup(func() { _ = server.Config.Close() })
	return server.URL
}

func TestANewClientCanCancelInAHalt(t *testing.T) {
	const patience = 4 * time.Second
	for name, c := range map[string]struct {
		first  haltedNode
		paused int // validators after it
	}{
		"through a validator that votes":              {first: haltedNode{voting: true}},
		"through an observer":                         {},
		"through a validator that is slow to give up": {first: haltedNode{voting: true, slow: true}},
		"while twenty validators are paused":          {first: haltedNode{voting: true}, paused: 20},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			chain := ordinaryChain()
			chain.commit(contents{ahead: -time.Minute})
			c.first.validator = &validator{chain: chain, received: make(chan *envelope.Envelope, 1024)}
			config := Config{Genesis: chain.genesis, Key: traderKey, Patience: patience, Endpoints: []string{c.first.serve(t)}}
			for range c.paused {
				config.Endpoints = append(config.Endpoints, haltedNode{paused: true}.serve(t))
			}
			client := must(New(config))
			defer client.Close()

			ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second) // as long as the command waits
			defer cancel()
			_, _ = client.Send(ctx, CancelAll()) // what counts is whether it arrives
			if len(c.first.received) == 0 {
				t.Error("the node takes cancels, and has not been sent this one")
			}
		})
	}
}

// An order's expiry is counted from the client's newest block, so it needs a better one than a cancel does.
func TestANewClientSendsNoOrderThroughANodeThatMayBeFarBehind(t *testing.T) {
	chain := ordinaryChain()
	endpoint := haltedNode{validator: &validator{chain: chain}}.serve(t)
	client := must(New(Config{Genesis: chain.genesis, Key: traderKey, Patience: patient, Endpoints: []string{endpoint}}))
	defer client.Close()
	tickets, err := client.Send(deadline(t), Place(envelope.Order{Price: 1, Size: 1}))
	if len(tickets) > 0 || refusal.CodeOf(err) != refusal.CatchingUp {
		t.Errorf("got %d tickets, and %v", len(tickets), err)
	}
}
