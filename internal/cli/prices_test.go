package cli

import (
	"net/http"
	"net/http/httptest"
	"regexp"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/orders/feed"
	"github.com/halyard-exchange/halyard/protocol/genesis"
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
