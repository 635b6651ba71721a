// Command desk quotes 20 levels a side in every market, five times a second, with mass quotes. It is guarded by a limit
// on each position, by protection, and by the switch for quotes. Give it an account with no positions and about
// $1 million, which earns the message rate that it needs. When it stops, it compares its orders with a validator's list.
//
//	go run ./examples/desk -key ~/.halyard/keys/desk.key -genesis ~/.halyard/devnet/genesis.json
package main

import (
	"cmp"
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/client/keyfile"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

var (
	keyFile     = flag.String("key", "", "a key file, as made by halyard keys new")
	genesisFile = flag.String("genesis", "", "the network's genesis.json, from someone you trust")
	endpoints   = flag.String("endpoints", cmp.Or(os.Getenv("HALYARD_URL"), "http://127.0.0.1:8080,http://127.0.0.1:8081"), "validators' URLs")
)

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	defer stop()
	c, err := connect()
	if err == nil {
		defer c.Close()
		err = run(ctx, c)
	}
	if err != nil {
		log.Fatal(err)
	}
}

func connect() (*client.Client, error) {
	text, err := os.ReadFile(*genesisFile)
	if err != nil {
		return nil, fmt.Errorf("-genesis: %w", err)
	}
	g, err := genesis.Parse(text)
	if err != nil {
		return nil, fmt.Errorf("-genesis: %w", err)
	}
	key, err := keyfile.Read(*keyFile)
	if err != nil {
		return nil, fmt.Errorf("-key: %w", err)
	}
	return client.New(client.Config{Genesis: g, Endpoints: strings.Split(*endpoints, ","), Key: key, Lifetime: time.Minute})
}
