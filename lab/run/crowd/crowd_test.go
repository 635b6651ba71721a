package crowd

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/devnet/ports"
	"github.com/halyard-exchange/halyard/internal/node"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// startValidator runs a network of one, and returns a small load for it.
func startValidator(t *testing.T) Options {
	var pool ports.Pool
	t.Cleanup(pool.Release)
	first := 0
	for consecutive := 0; consecutive < config.PortsEach; consecutive++ {
		address, err := pool.Take()
		if err != nil {
			t.Fatal(err)
		}
		if port := int(address.Port()); port != first+consecutive {
			first, consecutive = port, 0
		}
	}
	o := Options{URL: fmt.Sprint("http://127.0.0.1:", first), Bots: 20, Listeners: 5, Rate: 100, HTTPShare: 0.5, Duration: 3 * time.Second}
	prices, err := pool.Take()
	if err != nil {
		t.Fatal(err)
	}
	o.Prices = prices.String()
	dir := t.TempDir()
	_, err = Found(dir, []string{"127.0.0.1"}, first, o.Bots, o.Prices)
	if err != nil {
		t.Fatal(err)
	}
	home, err := config.Load(config.HomeOf(dir, 0))
	if err != nil {
		t.Fatal(err)
	}
	o.Genesis = home.Genesis
	stopped := make(chan error)
	go func() {
		stopped <- node.Run(t.Context(), node.Config{
			Genesis: home.Genesis, Key: home.Key, ConsensusKey: home.ConsensusKey,
			Settings: home.Settings(), Dir: home.DataDir(), Record: home.Record(), Logger: slog.New(slog.DiscardHandler),
		})
	}()
	t.Cleanup(func() {
		if err := <-stopped; err != nil && !errors.Is(err, context.Canceled) {
			t.Error(err)
		}
	})
	return o
}

func TestACrowdTradesAndCatchesAWrongAnswer(t *testing.T) {
	o := startValidator(t)
	report, err := Run(t.Context(), o)
	if err != nil {
		t.Fatal(err)
	}
	report.Print(t.Output())
	if len(report.Faults) > 0 || len(report.Answered) != report.Sent || report.Answers["resting"] == 0 || report.Answers["filled"] == 0 ||
		len(report.Fills) == 0 || report.Messages["to listeners"] == 0 {
		t.Error("an honest validator should answer every request rightly, and some with fills")
	}

	// The same network again, through a proxy that spoils the ids in answers over HTTP.
	target, _ := url.Parse(o.URL)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.ModifyResponse = func(r *http.Response) error {
		if r.Request.URL.Path != "/exchange" {
			return nil
		}
		defer r.Body.Close()
		text, err := io.ReadAll(r.Body)
		r.Body = io.NopCloser(bytes.NewReader(bytes.ReplaceAll(text, []byte(`"oid":1`), []byte(`"oid":2`))))
		return err
	}
	liar := httptest.NewServer(proxy)
	defer liar.Close()
	o.URL, o.Duration = liar.URL, time.Second
	if report, err = Run(t.Context(), o); err != nil || len(report.Faults) != 1 || report.Faults["wrong answer"] == nil {
		t.Errorf("got %v, and a report of %+v", err, report)
	}
}

func TestAuditHoldsAnswersAgainstTheFeed(t *testing.T) {
	for name, c := range map[string]struct {
		order
		want error
	}{
		"cancelled after a part filled": {order{rested: true, status: "canceled", fedStatus: "canceled", fedFilled: 4}, nil},
		"filled after its cancel":       {order{rested: true, status: "canceled", fedStatus: "filled", fedFilled: 10}, errStatus},
		"never on the feed":             {order{rested: true}, errStatus},
		"a fill missing":                {order{rested: true, fedStatus: "filled", fedFilled: 6}, errSize},
		"a fill twice":                  {order{rested: true, fedStatus: "open", fedFilled: 12}, errSize},
		"less than its answer said":     {order{status: "canceled", filled: 6, fedStatus: "canceled", fedFilled: 5}, errSize},
	} {
		if c.Order = (envelope.Order{Size: 10}); c.audit() != c.want {
			t.Errorf("%s: got %v, want %v", name, c.audit(), c.want)
		}
	}
}
