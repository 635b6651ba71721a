package client_test

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log"
	"os"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A bot places a quote, cancels it, and learns how much of it filled first.
func Example() {
	check := func(err error) {
		if err != nil {
			log.Fatal(err)
		}
	}
	var key ed25519.PrivateKey // that of a funded account
	text, err := os.ReadFile("genesis.json")
	check(err)
	g, err := genesis.Parse(text)
	check(err)
	c, err := client.New(client.Config{Genesis: g, Key: key, Endpoints: []string{"http://127.0.0.1:8080", "http://127.0.0.1:8081"}})
	check(err)
	defer c.Close()

	ctx := context.Background()
	btc, _ := g.MarketNamed("BTC")
	price, _ := g.Markets[btc].ParsePrice("64000")
	size, _ := g.Markets[btc].ParseSize("0.01")
	tickets, err := c.SendAsync(ctx, client.Place(envelope.Order{Market: btc, Side: unit.Buy, Price: price, Size: size}))
	check(err)
	quote := tickets[0]
	_, err = c.SendAsync(ctx, client.Cancel(quote.ID))
	check(err)

	end, err := quote.Wait(ctx)
	check(err)
	fmt.Printf("%v at height %d with %s filled\n", end.Status, end.Height, g.Markets[btc].FormatSize(end.Filled))
}
