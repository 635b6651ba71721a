package main

import (
	"fmt"
	"net/http/httptest"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestRunningValidatorsFollowTheirEditedPriceSources(t *testing.T) {
	n := newNetwork(t)
	indexIs := func(price string) func() bool {
		return func() bool {
			markets := n.run("markets --network %s", n.dir)
			return strings.Contains(markets, price) && !strings.Contains(markets, "stale")
		}
	}
	n.await("the first sources' price", indexIs("65000"))

	moved := &genesis.Genesis{Markets: config.DefaultMarkets()}
	moved.Markets[0].Price = 66_123 * unit.USD
	server := httptest.NewServer(feed.StartingPrices(moved))
	defer server.Close()
	sourceURL := regexp.MustCompile(`(?m)^url = .*`)
	for i := range n.nodes {
		path := filepath.Join(config.HomeOf(n.dir, i), config.ConfigFile)
		edited := sourceURL.ReplaceAllStringFunc(read(t, path), func(old string) string {
			return fmt.Sprintf("url = '%s/%x'", server.URL, old) // so that the three still differ
		})
		must(t, os.WriteFile(path, []byte(edited), 0o600))
	}
	n.await("the new sources' price", indexIs("66123"))
}
