package cli

import (
	"context"
	"net/http"
	"net/http/httptest"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"connectrpc.com/connect"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestPricesCheckNamesWhatIsWrong(t *testing.T) {
	honest := &genesis.Genesis{Markets: config.DefaultMarkets()}
	wrong := &genesis.Genesis{Markets: config.DefaultMarkets()}
	wrong.Markets[1].Price *= 2
	var urls []string
	for _, source := range []http.Handler{
		feed.StartingPrices(honest), feed.StartingPrices(honest), feed.StartingPrices(wrong), http.NotFoundHandler(),
	} {
		server := httptest.NewServer(source)
		defer server.Close()
		urls = append(urls, server.URL)
	}
	dir := t.TempDir()
	out, ok := operate(t, "enrol", "--home", dir, "--chain-id", "c", "--name", "ana", "--host", "a.example",
		"--prices", strings.Join(urls, ","))
	if !ok {
		t.Fatal(out)
	}
	out, ok = operate(t, "prices", "check", "--home", dir, "--for", "2s")
	for _, want := range []string{
		`BTC +65000 +3 +65000 +65000 +65000 +none`,
		`ETH +none +2 +3200 +3200 +6400 outlier +none`,
		`is failing: it answered 404`,
		`error: stale_prices: too few sources agree on ETH\n`,
	} {
		if ok || !regexp.MustCompile(want).MatchString(out) {
			t.Fatalf("it should fail and say %q, but it says:\n%s", want, out)
		}
	}
}

func TestPricesCheckTakesTheMarketsOfTheNodesDecrees(t *testing.T) {
	g := testkit.WithOperators(testkit.Genesis(4, 1))
	changes := charter.Amendment{Listings: testkit.Listing("KITE"), Settlements: charter.Settlements{{Name: "M0", Price: 1000 * unit.USD}}}
	proof := block.CharterProof{Charters: testkit.Reseated(charter.Founding(g), changes, 1000)}
	node := httptest.NewServer(connect.NewUnaryHandler(halyardv1connect.ExchangeGetChartersProcedure,
		func(context.Context, *connect.Request[halyardv1.GetChartersRequest]) (*connect.Response[halyardv1.GetChartersResponse], error) {
			return connect.NewResponse(&halyardv1.GetChartersResponse{Proof: proof.Append(nil)}), nil
		}))
	defer node.Close()
	source := httptest.NewServer(http.NotFoundHandler())
	defer source.Close()
	dir := t.TempDir()
	out, ok := operate(t, "enrol", "--home", dir, "--chain-id", "c", "--name", "ana", "--host", "a.example", "--prices", source.URL, "--min-sources", "1")
	require.True(t, ok, out)
	c, err := config.ReadConfig(dir)
	require.NoError(t, err)
	c.Listen.API = node.Listener.Addr().String()
	require.NoError(t, config.WriteConfig(dir, c))
	require.NoError(t, config.WriteGenesis(filepath.Join(dir, config.GenesisFile), g))
	out, _ = operate(t, "prices", "check", "--home", dir, "--for", "100ms")
	require.Contains(t, out, "too few sources agree on KITE\n")
}
