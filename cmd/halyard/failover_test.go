package main

import (
	"context"
	"fmt"
	"iter"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// network is four validators, as `halyard init` and `halyard node` run them,
// with steady prices and two funded accounts.
type network struct {
	*user
	dir   string
	nodes [4]*exec.Cmd
}

const (
	portsEach      = 5
	ticksPerDollar = 10 // of BTC
)

// newNetwork passes any flags on to `halyard init`.
func newNetwork(t *testing.T, flags ...string) *network {
	return newNetworkWith(t, steadyPrices(t), flags...)
}

// newNetworkWith takes its prices from the given sources.
func newNetworkWith(t *testing.T, prices string, flags ...string) *network {
	n := new(network)
	n.user = newUser(t, len(n.nodes)*portsEach)
	n.dir = filepath.Join(n.home, "net")
	n.run("keys new alice")
	n.run("keys new bob")
	n.run("init --dir %s --port %d --hosts 127.0.0.1%s --prices %s --fund %s=10000 --fund %s=10000 %s",
		n.dir, n.apiPort, strings.Repeat(",127.0.0.1", len(n.nodes)-1), prices, n.run("keys show alice"), n.run("keys show bob"),
		strings.Join(flags, " "))
	t.Cleanup(n.killAll)
	n.start()
	return n
}

func (n *network) start() {
	for i := range n.nodes {
		node := n.command("node --home " + config.HomeOf(n.dir, i))
		must(n.t, node.Start())
		n.nodes[i] = node
	}
	n.await("every validator", func() bool {
		out, _ := n.command("status --network " + n.dir).Output()
		return strings.Count(string(out), " ok ") == len(n.nodes) && strings.Contains(string(out), "committed")
	})
}

func (n *network) killAll() {
	for _, node := range n.nodes {
		if node != nil {
			node.Process.Kill()
			defer node.Wait()
		}
	}
}

// settings are those of a client that prefers validator 0.
func (n *network) settings(name string) client.Config {
	home, err := config.Load(config.HomeOf(n.dir, 0))
	must(n.t, err)
	settings := client.Config{Genesis: home.Genesis}
	settings.Key, err = config.ReadKey(filepath.Join(n.home, "keys", name+".key"))
	must(n.t, err)
	for i := range n.nodes {
		settings.Endpoints = append(settings.Endpoints, fmt.Sprint("http://127.0.0.1:", n.apiPort+i*portsEach))
	}
	return settings
}

func (n *network) connect(name string) *client.Client {
	c, err := client.New(n.settings(name))
	must(n.t, err)
	n.t.Cleanup(c.Close)
	return c
}

func TestAClientLearnsThatTheBookWasLost(t *testing.T) {
	n := newNetwork(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	tickets, err := n.connect("alice").Send(ctx, client.Place(envelope.Order{Price: 64_000 * ticksPerDollar, Size: 100}))
	must(t, err)
	if r, err := tickets[0].First(ctx); err != nil || r.Status != block.Resting {
		t.Fatalf("before the crash: %+v, %v", r, err)
	}
	n.killAll()
	for i := range n.nodes {
		must(t, os.RemoveAll(filepath.Join(config.HomeOf(n.dir, i), "data", "book")))
	}
	n.start()
	if r, err := tickets[0].Wait(ctx); err != nil || r.Status != block.Dropped || r.Reason != refusal.BookReset {
		t.Errorf("after the crash: %+v, %v", r, err)
	}
}

func TestAnOrderFillsAfterEveryValidatorWasKilled(t *testing.T) {
	n := newNetwork(t)
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	bid := envelope.Order{Side: unit.Buy, Price: 64_000 * ticksPerDollar, Size: 100}
	tickets, err := n.connect("alice").Send(ctx, client.Place(bid))
	must(t, err)
	if r, err := tickets[0].First(ctx); err != nil || r.Status != block.Resting {
		t.Fatalf("before the crash: %+v, %v", r, err)
	}
	n.killAll()
	n.start()

	// Nothing may take liquidity in the first blocks after a halt, so the seller may have to try again.
	bob := n.connect("bob")
	offer := envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: bid.Price, Size: bid.Size}
	n.await("a fill", func() bool {
		sent, err := bob.Send(ctx, client.Place(offer))
		if err != nil {
			return false
		}
		r, err := sent[0].Wait(ctx)
		return err == nil && r.Status == block.Filled
	})
	if r, err := tickets[0].Wait(ctx); err != nil || r.Status != block.Filled {
		t.Errorf("after the crash: %+v, %v", r, err)
	}
}

// A maker and a taker both use validator 0, which is killed just after it has
// said "received". Every order must still fill, once.
func TestClientsTradeOnWhenTheirValidatorIsKilled(t *testing.T) {
	const rounds = 6
	n := newNetwork(t)
	n.await("the markets to open", func() bool {
		out, err := n.command("markets BTC --network " + n.dir).Output()
		return err == nil && !strings.Contains(string(out), "stale")
	})
	traders := []*client.Client{unit.Buy: n.connect("alice"), unit.Sell: n.connect("bob")}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	next, stop := iter.Pull2(traders[0].Fills(ctx, client.Subscription{From: client.Cursor{Height: 1}}))
	defer stop()

	for round := range rounds {
		size := unit.Lots(100 + round)
		var tickets []*client.Ticket
		for side, c := range traders {
			sent, err := c.Send(ctx, client.Place(envelope.Order{Side: unit.Side(side), Price: 65_000 * ticksPerDollar, Size: size}))
			must(t, err)
			tickets = append(tickets, sent...)
		}
		if round == rounds/2 {
			must(t, n.nodes[0].Process.Kill())
		}
		for _, ticket := range tickets {
			if r, err := ticket.Wait(ctx); err != nil || r.Status != block.Filled || r.Filled != size {
				t.Fatalf("round %d: %+v, %v", round, r, err)
			}
		}
		for b := new(client.Fills); len(b.Fills) == 0; {
			var err error
			b, err, _ = next()
			if must(t, err); len(b.Fills) > 1 || len(b.Fills) == 1 && b.Fills[0].Size != size {
				t.Fatalf("round %d: the stream gave %+v", round, b.Fills)
			}
		}
	}
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
