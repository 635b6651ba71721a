package node

import (
	"context"
	"slices"
	"testing"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/testkit"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The validator is back on an empty disk and has reached no peer yet. It knows that it is catching up.
func TestAWipedValidatorDoesNotSayThatThereWereNoFills(t *testing.T) {
	const wiped = 0 // which dials the others
	n := newComebackNetwork(t)
	n.start(0, 1, 2, 3)
	n.ready(0, 1, 2, 3)
	height := n.fill(1).Block.Height
	n.stop(wiped)
	n.wipe(wiped)
	peers := slices.Clone(n.configs[wiped].Settings.Peers)
	for v := range peers {
		peers[v].Consensus = "127.0.0.1:1"
	}
	n.configs[wiped].Settings.Peers = peers
	n.start(wiped)
	n.setUp("it to listen", func() bool { return n.status(wiped).GetCatchingUp() })
	api, ana := n.apis[wiped], testkit.Address("ana")

	t.Run("control: GetAccount", func(t *testing.T) {
		if _, err := comebackAsk(api.GetAccount, &pb.GetAccountRequest{Account: ana.String()}); connect.CodeOf(err) != connect.CodeUnavailable {
			t.Errorf("it does not say catching_up: %v", err)
		}
	})
	t.Run("ListFills", func(t *testing.T) {
		for _, from := range []*pb.Cursor{nil, {Height: height}} {
			if list, err := comebackAsk(api.ListFills, &pb.FillsRequest{From: from}); err == nil && len(list.Pages) == 0 && !list.More {
				t.Errorf("from %v it lists no fill and says that there are no more, but block %d has one", from, height)
			}
		}
	})
	t.Run("ListOutcomes", func(t *testing.T) {
		if list, err := comebackAsk(api.ListOutcomes, &pb.OutcomesRequest{}); err == nil && len(list.Pages) == 0 && !list.More {
			t.Errorf("it lists no outcome and says that there are no more, but block %d has some", height)
		}
	})
	t.Run("the Go client, which also knows three current validators", func(t *testing.T) {
		c, err := client.New(client.Config{Genesis: n.configs[0].Genesis, Endpoints: []string{n.url(wiped), n.url(1), n.url(2), n.url(3)}})
		if err != nil {
			t.Fatal(err)
		}
		defer c.Close()
		ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
		defer cancel()
		if blocks, err := c.PastFills(ctx, 1, unit.Height(height), ana); err == nil && len(blocks) == 0 {
			t.Errorf("PastFills(1, %d) gives no fill and no error, but block %d has one", height, height)
		}
	})
}
