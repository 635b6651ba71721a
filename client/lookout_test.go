package client

import (
	"context"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
)

// A restartedNode answers as of the last block of whichever line it has been given.
type restartedNode struct {
	halyardv1connect.UnimplementedExchangeHandler
	line atomic.Pointer[line]
}

func (n *restartedNode) account() *pb.GetAccountResponse {
	return &pb.GetAccountResponse{Height: uint64(len(n.line.Load().signed))}
}

func (n *restartedNode) GetBlock(context.Context, *connect.Request[pb.GetBlockRequest]) (*connect.Response[pb.GetBlockResponse], error) {
	signed := n.line.Load().signed
	return connect.NewResponse(&pb.GetBlockResponse{Block: &pb.Block{Proof: &pb.BlockProof{SignedHeader: signed[len(signed)-1]}}}), nil
}

func (n *restartedNode) GetStatus(context.Context, *connect.Request[pb.GetStatusRequest]) (*connect.Response[pb.GetStatusResponse], error) {
	return connect.NewResponse(&pb.GetStatusResponse{Height: n.account().Height}), nil
}

func (n *restartedNode) GetAccount(context.Context, *connect.Request[pb.GetAccountRequest]) (*connect.Response[pb.GetAccountResponse], error) {
	return connect.NewResponse(n.account()), nil
}

func (n *restartedNode) StreamAccount(_ context.Context, _ *connect.Request[pb.GetAccountRequest], stream *connect.ServerStream[pb.AccountUpdate]) error {
	return stream.Send(&pb.AccountUpdate{Account: n.account()})
}

// Bug 3007.
func TestAClientThatOnlyAsksOrWatchesIsToldOfARollback(t *testing.T) {
	first := line{clock: new(int64)}.grow(10)
	readers := map[string]func(context.Context, *Client) error{
		"it asks": func(ctx context.Context, c *Client) error {
			_, err := c.Holdings(ctx, trader)
			return err
		},
		"it watches": func(ctx context.Context, c *Client) error {
			for _, err := range c.WatchAccount(ctx, trader) {
				return err
			}
			return nil
		},
	}
	for reader, read := range readers {
		for chain, second := range map[string]line{"is lower": first.restartFrom(3), "has passed it": first.restartFrom(3).grow(20)} {
			t.Run(reader+", and the new chain "+chain, func(t *testing.T) {
				node := new(restartedNode)
				_, handler := halyardv1connect.NewExchangeHandler(node)
				server := httptest.NewUnstartedServer(handler)
				server.Config.Protocols = new(http.Protocols)
				server.Config.Protocols.SetUnencryptedHTTP2(true)
				server.Start()
				defer server.Close()
				member := timelineCouncil.Members()[0]
				g := &genesis.Genesis{ChainID: "test", Validators: genesis.Validators{{Key: member.Key, Power: member.Power}}}
				c := must(New(Config{Genesis: g, Verifier: NewVerifier(g), Endpoints: []string{server.URL}, Patience: patient}))
				defer c.Close()

				node.line.Store(&first)
				require.NoError(t, read(deadline(t), c))
				node.line.Store(&second)
				c.provedAt.Store(new(time.Now().Add(-patient))) // as a restart takes time
				require.ErrorIs(t, read(deadline(t), c), ErrRolledBack)
				require.ErrorIs(t, read(deadline(t), c), ErrRolledBack)
			})
		}
	}
}

// Bug 3918. The first endpoint that is asked has been cut off since before the rollback. The other four have the new timeline.
func TestANewClientRefusesAGivenUpBlockFromOneStaleNode(t *testing.T) {
	givenUp := line{clock: new(int64)}.grow(10)
	present := givenUp.restartFrom(3).grow(4)
	var chooseStale sync.Once
	var endpoints []string
	for range 5 {
		node := new(restartedNode)
		node.line.Store(&present)
		_, handler := halyardv1connect.NewExchangeHandler(node)
		server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Path == halyardv1connect.ExchangeGetBlockProcedure {
				chooseStale.Do(func() { node.line.Store(&givenUp) })
			}
			handler.ServeHTTP(w, r)
		}))
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		defer server.Close()
		endpoints = append(endpoints, server.URL)
	}
	member := timelineCouncil.Members()[0]
	g := &genesis.Genesis{ChainID: "test", Validators: genesis.Validators{{Key: member.Key, Power: member.Power}}}
	c := must(New(Config{Genesis: g, Verifier: NewVerifier(g), Endpoints: endpoints, Patience: patient}))
	defer c.Close()

	b, err := c.Block(deadline(t), 10)
	require.NoError(t, err)
	if b.Time.Clock().Equal(givenUp.headers[9].Time) {
		t.Error("it proves a given-up block")
	}
}

// A pastServingNode gives the block that is asked for.
type pastServingNode struct{ restartedNode }

func (n *pastServingNode) GetBlock(_ context.Context, r *connect.Request[pb.GetBlockRequest]) (*connect.Response[pb.GetBlockResponse], error) {
	signed := n.line.Load().signed
	if r.Msg.Height == 0 || r.Msg.Height > uint64(len(signed)) {
		return nil, connect.NewError(connect.CodeUnavailable, nil)
	}
	return connect.NewResponse(&pb.GetBlockResponse{Block: &pb.Block{Proof: &pb.BlockProof{SignedHeader: signed[r.Msg.Height-1]}}}), nil
}

// Bug 4372. The only node that knows of the rollback is the one that gives the first block, which was kept.
func TestANewClientLearnsOfARollbackFromTheNodeThatGivesItsFirstBlock(t *testing.T) {
	givenUp := line{clock: new(int64)}.grow(10)
	var endpoints []string
	for _, held := range []line{givenUp.restartFrom(3), givenUp} {
		node := new(pastServingNode)
		node.line.Store(&held)
		_, handler := halyardv1connect.NewExchangeHandler(node)
		server := httptest.NewUnstartedServer(handler)
		server.Config.Protocols = new(http.Protocols)
		server.Config.Protocols.SetUnencryptedHTTP2(true)
		server.Start()
		defer server.Close()
		endpoints = append(endpoints, server.URL)
	}
	member := timelineCouncil.Members()[0]
	g := &genesis.Genesis{ChainID: "test", Validators: genesis.Validators{{Key: member.Key, Power: member.Power}}}
	c := must(New(Config{Genesis: g, Verifier: NewVerifier(g), Endpoints: endpoints, Patience: patient}))
	defer c.Close()

	_, err := c.Block(deadline(t), 2)
	require.NoError(t, err)
	_, err = c.Block(deadline(t), 10)
	require.ErrorIs(t, err, ErrBadProof)
}
