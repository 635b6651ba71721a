package trader

import (
	"log/slog"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/spf13/cobra"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/solo"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAListOfFillsThatStopsShortSaysSo(t *testing.T) {
	c, g := serveTwoTrades(t, 30, 0)
	for name, test := range map[string]struct {
		depth   unit.Height
		limit   int
		isShort bool
	}{
		"an older fill is beyond the search":  {depth: 16, limit: 2, isShort: true},
		"control: the limit is reached":       {depth: 16, limit: 1},
		"control: the search reaches block 1": {depth: 128, limit: 3},
	} {
		for asJSON, warning := range map[bool]string{true: `"more_may_exist": true`, false: "--from looks further back"} {
			var out strings.Builder
			f := fillsFlags{all: true, limit: test.limit, depth: test.depth}
			if err := f.run(t.Context(), &session{cmd: &cobra.Command{}, out: &out, client: c, genesis: g, json: asJSON}, nil); err != nil {
				t.Fatal(err)
			}
			if strings.Contains(out.String(), warning) != test.isShort {
				t.Errorf("%s: the command said: %s", name, &out)
			}
		}
	}
}

func TestAListOfFillsStopsAtPrunedBlocks(t *testing.T) {
	c, g := serveTwoTrades(t, 200, 40)
	var out strings.Builder
	f := fillsFlags{all: true, limit: 2, depth: 1024}
	if err := f.run(t.Context(), &session{cmd: &cobra.Command{}, out: &out, client: c, genesis: g, json: true}, nil); err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(out.String(), `"more_may_exist": true`) || strings.Count(out.String(), `"price"`) != 1 {
		t.Errorf("the command said: %s", &out)
	}
}

func serveTwoTrades(t *testing.T, blocksBetween int, keepBlocks uint64) (*client.Client, *genesis.Genesis) {
	g := testkit.Genesis(1, 1, "ana", "ben")
	g.Rules.NonceBehind = 600 * unit.Second // however slow the machine
	chain := solo.New(t, g)
	chain.KeepBlocks = keepBlocks
	chain.Restart()
	trade := func() {
		id := unit.ID(unit.TimeOf(time.Now()))
		order := func(who string, side unit.Side) *envelope.Envelope {
			return testkit.Sign(testkit.Key(who), id, client.Place(envelope.Order{Side: side, Price: 100_000, Size: 200, Expiry: 1000}))
		}
		chain.Commit(order("ana", unit.Buy))
		chain.Commit(order("ben", unit.Sell))
	}
	trade()
	for range blocksBetween {
		chain.Commit()
	}
	trade()

	server := httptest.NewUnstartedServer(nil)
	server.Config = api.NewServer(api.Handler(servedChain{Chain: chain}, chain.Archive, slog.New(slog.DiscardHandler)))
	server.Start()
	t.Cleanup(server.Close)
	c, err := client.New(client.Config{Genesis: g, Endpoints: []string{server.URL}, Patience: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { c.Close() })
	return c, g
}
