package main

import (
	"context"
	"fmt"
	"iter"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/config"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A maker and a taker both use validator 0, which is killed just after it has
// said "received". Every order must still fill, once.
func TestClientsTradeOnWhenTheirValidatorIsKilled(t *testing.T) {
	const validators, portsEach, rounds = 4, 5, 6
	u := newUser(t, validators*portsEach)
	u.run("keys new alice")
	u.run("keys new bob")
	dir := filepath.Join(u.home, "net")
	u.run("init --dir %s --port %d --hosts 127.0.0.1%s --prices http://127.0.0.1:1 --fund %s=10000 --fund %s=10000",
		dir, u.apiPort, strings.Repeat(",127.0.0.1", validators-1), u.run("keys show alice"), u.run("keys show bob"))
	var nodes []*exec.Cmd
	var endpoints []string
	for i := range validators {
		node := u.command("node --home " + config.HomeOf(dir, i))
		must(t, node.Start())
		t.Cleanup(func() { node.Process.Kill(); node.Wait() })
		nodes, endpoints = append(nodes, node), append(endpoints, fmt.Sprint("http://127.0.0.1:", u.apiPort+i*portsEach))
	}
	u.await("every validator", func() bool {
		out, _ := u.command("status --network " + dir).Output()
		return strings.Count(string(out), " ok ") == validators && strings.Contains(string(out), "committed")
	})

	home, err := config.Load(config.HomeOf(dir, 0))
	must(t, err)
	connect := func(name string) *client.Client {
		key, err := config.ReadKey(filepath.Join(u.home, "keys", name+".key"))
		must(t, err)
		c, err := client.New(client.Config{Genesis: home.Genesis, Endpoints: endpoints, Key: key})
		must(t, err)
		t.Cleanup(c.Close)
		return c
	}
	traders := []*client.Client{unit.Buy: connect("alice"), unit.Sell: connect("bob")}
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	defer cancel()
	next, stop := iter.Pull2(traders[0].Fills(ctx, client.Subscription{From: client.Cursor{Height: 1}}))
	defer stop()

	for round := range rounds {
		size := unit.Lots(100 + round)
		var tickets []*client.Ticket
		for side, c := range traders {
			sent, err := c.Send(ctx, client.Place(envelope.Order{Side: unit.Side(side), Price: 65_000, Size: size}))
			must(t, err)
			tickets = append(tickets, sent...)
		}
		if round == rounds/2 {
			must(t, nodes[0].Process.Kill())
		}
		for _, ticket := range tickets {
			if r, err := ticket.Wait(ctx); err != nil || r.Status != block.Filled || r.Filled != size {
				t.Fatalf("round %d: %+v, %v", round, r, err)
			}
		}
		for b := new(client.Fills); len(b.Fills) == 0; {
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
