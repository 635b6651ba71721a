package bridge

import (
	"context"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A pastNode serves a chain with one withdrawal, and the headers of whichever chain it is given.
type pastNode struct {
	halyardv1connect.UnimplementedExchangeHandler
	receipt *pb.GetWithdrawalResponse
	headers *handovertest.Chain
}

func (n pastNode) GetWithdrawal(context.Context, *connect.Request[pb.GetWithdrawalRequest]) (*connect.Response[pb.GetWithdrawalResponse], error) {
	return connect.NewResponse(n.receipt), nil
}

func (n pastNode) GetAncestry(_ context.Context, r *connect.Request[pb.GetAncestryRequest]) (*connect.Response[pb.GetAncestryResponse], error) {
	return connect.NewResponse(&pb.GetAncestryResponse{Headers: n.headers.Ancestry(unit.Height(r.Msg.FromHeight), unit.Height(r.Msg.Height))}), nil
}

func (n pastNode) start(t *testing.T) (url string) { return serve(t, n) }

func serve(t *testing.T, n halyardv1connect.ExchangeHandler) (url string) {
	_, handler := halyardv1connect.NewExchangeHandler(n)
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(server.Close)
	return server.URL
}

func TestTheBridgeTakesNoWithdrawalThatRetiredKeysForged(t *testing.T) {
	g := testkit.Genesis(4, 1)
	real := &handovertest.Chain{ID: g.ChainID, Upgrade: 1, Sitting: handovertest.Of(0, 1, 2, 3)}
	for i, m := range real.Sitting.Members() {
		g.Validators[i].Key, g.Validators[i].Power = m.Key, 1
	}
	forged := real.Fork()
	withdraw := func(c *handovertest.Chain, amount unit.Micros) *pb.GetWithdrawalResponse {
		list := []block.Withdrawal{{Number: 1, Amount: amount, Destination: "bank"}}
		made := block.Block{Header: block.Header{
			Height: 1, Time: unit.TimeOf(g.Time), Body: unit.Sum(new(block.Body).Append(nil)), Withdrawals: block.ListOf(merkle.Of(list)),
		}}
		txs := cmt.ToTxs(made.Txs())
		proof := &pb.BlockProof{SignedHeader: c.Commit(txs), Header: txs[0], CertificateHash: txs[2].Hash()}
		return &pb.GetWithdrawalResponse{Block: &pb.Block{Proof: proof}, Leaf: &pb.Leaf{Item: list[0].Append(nil)}}
	}
	owed, theft := withdraw(real, unit.USD), withdraw(forged, 900*unit.USD)
	real.HandOver(handovertest.Of(4, 5, 6, 7))
	real.GrowTo(100)
	forged.GrowTo(100)
	honest, forger, splicer := pastNode{receipt: owed, headers: real}, pastNode{receipt: theft, headers: forged}, pastNode{receipt: theft, headers: real}

	provedBy := func(nodes ...pastNode) (amounts []unit.Micros) {
		config := client.Config{Genesis: g, Verifier: client.NewVerifier(g)}
		require.NoError(t, config.Verifier.Learn(real.Handovers...))
		for _, n := range nodes {
			config.Endpoints = append(config.Endpoints, n.start(t))
		}
		return amountsProved(t, config)
	}
	require.Empty(t, provedBy(forger, splicer))
	require.Equal(t, []unit.Micros{unit.USD}, provedBy(forger, splicer, honest))
	require.Equal(t, []unit.Micros{900 * unit.USD}, amountsProved(t, client.Config{Genesis: g, Endpoints: []string{forger.start(t)}}),
		"the forgery must be one that the genesis alone lets through")
}

func amountsProved(t *testing.T, config client.Config) (amounts []unit.Micros) {
	config.Patience = time.Minute
	ledger, err := NewLedger(config)
	require.NoError(t, err)
	defer ledger.Close()
	proved, err := ledger.Withdrawals(t.Context(), 0)
	require.ErrorIs(t, err, client.ErrBadProof) // if only for number 2, as which a pastNode gives number 1
	for _, w := range proved {
		amounts = append(amounts, w.Amount)
	}
	return amounts
}
