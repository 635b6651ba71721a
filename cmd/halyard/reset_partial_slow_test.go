package main

import (
	"bytes"
	"context"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// Nobody lies. Two orders rest and nine tenths of each fills. Then all validators are killed, and restart without their books.
func TestAnOrderThatPartlyFilledBeforeAResetIsNotReportedUnfilled(t *testing.T) {
	n := newNetwork(t)
	network := " --network " + n.dir
	n.await("the markets to open", func() bool {
		out, err := n.command("markets BTC" + network).Output()
		return err == nil && !strings.Contains(string(out), "stale")
	})
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()

	tickets, err := n.connect("alice").Send(ctx, client.Place(envelope.Order{Price: 65_000 * ticksPerDollar, Size: 10_000}))
	must(t, err)
	_, err = tickets[0].First(ctx)
	must(t, err)
	n.run("order sell 0.09 BTC --price 65000 --key bob%s", network)

	var out bytes.Buffer
	waiting := n.command("order buy 1 ETH --price 3200 --wait --timeout 100s" + network)
	waiting.Stdout, waiting.Stderr = &out, &out
	must(t, waiting.Start())
	n.await("the order to rest", func() bool { return strings.Contains(n.run("orders%s", network), "ETH") })
	n.says("order sell 0.9 ETH --price 3200 --key bob"+network, "is filled")
	time.Sleep(2 * time.Second) // so that every outcome is served

	n.killAll()
	for i := range n.nodes {
		home, err := config.Load(config.HomeOf(n.dir, i))
		must(t, err)
		must(t, os.RemoveAll(filepath.Join(home.DataDir(), "book")))
	}
	n.start()
	_ = waiting.Wait()
	if !strings.Contains(out.String(), "0.9") {
		t.Errorf("0.9 of 1 ETH was bought, but the command says only %q", out.String())
	}
	if r, err := tickets[0].Wait(ctx); err == nil && r.Filled != 9_000 {
		t.Errorf("9,000 of 10,000 lots were bought, but the ticket ends %v (%v) with %d filled", r.Status, r.Reason, r.Filled)
	}
}
