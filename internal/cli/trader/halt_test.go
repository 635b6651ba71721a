package trader

import (
	"context"
	"log/slog"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/solo"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A haltedChain cannot confirm that its block is the newest.
type haltedChain struct{ servedChain }

func (haltedChain) Confirm(context.Context) (unit.Height, error) { return 0, gate.ErrCatchingUp }

func TestWhatACancelOrAShrinkNeedsIsKnownInAHalt(t *testing.T) {
	g := testkit.WithOperators(testkit.Genesis(1, 1, "ana"))
	g.Rules.NonceBehind = 3600 * unit.Second // however slow the machine
	chain := solo.New(t, g)
	kite := g.Markets[0]
	kite.Name = "KITE"
	chain.Enact(charter.Amendment{Listings: charter.Listings{charter.Listing(kite)}})
	header := chain.Commit().Header
	resting := bid(1, 0)
	resting.Order.Expiry += header.Height
	order := testkit.Sign(testkit.Key("ana"), unit.ID(header.Time), resting)
	chain.Commit(order)
	server := httptest.NewUnstartedServer(nil)
	server.Config = api.NewServer(api.Handler(haltedChain{servedChain{Chain: chain}}, chain.Archive, slog.New(slog.DiscardHandler)))
	server.Start()
	defer server.Close()
	connect := func() *client.Client {
		c, err := client.New(client.Config{Genesis: g, Endpoints: []string{server.URL}, Key: testkit.Key("ana"), Patience: time.Minute})
		require.NoError(t, err)
		t.Cleanup(c.Close)
		return c
	}
	s := &session{cmd: new(cobra.Command), client: connect(), genesis: g, timeout: time.Minute}
	s.cmd.SetContext(t.Context())

	market, _, err := s.market("kite")
	require.NoError(t, err)
	require.EqualValues(t, 1, market)
	market, _, err = connect().Market(t.Context(), "KITE")
	require.NoError(t, err)
	require.EqualValues(t, 1, market)
	_, _, err = s.market("NONE")
	require.Equal(t, refusal.CatchingUp, refusal.CodeOf(err), "old charters cannot prove that there is no such market")

	require.NoError(t, s.checkMarketOf(t.Context(), order.Nonce, g.Markets[0].Name))
	require.Equal(t, refusal.BadRequest, refusal.CodeOf(s.checkMarketOf(t.Context(), order.Nonce, "KITE")))
	require.Equal(t, refusal.CatchingUp, refusal.CodeOf(s.checkMarketOf(t.Context(), order.Nonce+1, "KITE")), "an old book cannot prove that there is no such order")
}
