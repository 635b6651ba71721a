package bridge

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"connectrpc.com/connect"
	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/trust"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A headNode says that every withdrawal is in one block.
type headNode struct {
	halyardv1connect.UnimplementedExchangeHandler
	head *pb.BlockProof
}

func (n headNode) GetWithdrawal(context.Context, *connect.Request[pb.GetWithdrawalRequest]) (*connect.Response[pb.GetWithdrawalResponse], error) {
	return connect.NewResponse(&pb.GetWithdrawalResponse{Block: &pb.Block{Proof: n.head}, Leaf: new(pb.Leaf)}), nil
}

// serveContractOf gives an EVM node of chain 1, with that network's contract.
func serveContractOf(t *testing.T, g *genesis.Genesis) evm.Node {
	node := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		var request struct {
			Method string
			Params []json.RawMessage
		}
		var call evm.Call
		switch _ = json.NewDecoder(r.Body).Decode(&request); {
		case request.Method == "eth_call" && json.Unmarshal(request.Params[0], &call) == nil:
			answer, network := answerOfOldContract(call.Data), g.Hash()
			if bytes.HasPrefix(call.Data, evm.Calldata("status()")) {
				copy(answer[len(network):], network[:]) // the second word
			}
			fmt.Fprintf(w, `{"result":"%v"}`, answer)
		case request.Method == "eth_getBlockByNumber":
			io.WriteString(w, `{"result":{"hash":"0x01","number":"0x1","timestamp":"0x1"}}`)
		default:
			io.WriteString(w, `{"result":"0x1"}`)
		}
	}))
	t.Cleanup(node.Close)
	return evm.Node(node.URL)
}

// Bug 2503. The restart keeps the first of two handovers.
func TestTheBridgeDropsTheHandoverThatARollbackGaveUp(t *testing.T) {
	founders, second, third := handovertest.Of(0, 1, 2, 3), handovertest.Of(0, 1, 2, 4), handovertest.Of(0, 1, 4, 5)
	g := testkit.Genesis(4, 1)
	for i, member := range founders.Members() {
		g.Validators[i].Key = member.Key
	}
	nothing := unit.Sum(nil)
	head := &pb.BlockProof{SignedHeader: second.Sign(cmt.Header{
		ChainID: g.ChainID, Height: 40, Time: restartedAt15.Last().Began.Clock(), DataHash: nothing[:], AppHash: restartedAt15.Append(make([]byte, 33)),
	}, second)}

	c := Custodian{Folder: t.TempDir(), Genesis: g, Key: testkit.Key("custodian"), HotKey: testkit.Wallet("hot"), Log: slog.New(slog.DiscardHandler)}
	c.Validators, c.Listen, c.Admin = []string{serve(t, headNode{head: head})}, "127.0.0.1:0", "localhost:0"
	c.EVM.Node, c.EVM.ChainID, c.Turn.Duration = serveContractOf(t, g), 1, 100*time.Millisecond
	resume := func() *client.Verifier {
		verifier, err := trust.Resume(g, c.Folder, func(err error) { t.Error(err) })
		require.NoError(t, err)
		return verifier
	}
	require.NoError(t, resume().Learn(founders.HandOver(g.ChainID, 10, second), second.HandOver(g.ChainID, 20, third)))

	require.ErrorIs(t, runUntilRollback(t.Context(), c), client.ErrRolledBack)
	next := resume()
	_, err := next.Block(head)
	require.NoError(t, err, "the program would start afresh for ever")
	require.EqualValues(t, 11, next.Validators(40).First, "the handover that was kept stands")
}
