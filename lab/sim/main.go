// Command sim runs whole networks of real validators on a simulated clock,
// network and disk, under faults that a seed chooses. See lab/sim/README.md.
package main

import (
	"flag"
	"fmt"
	"os"

	"github.com/halyard-exchange/halyard/lab/sim/seeds"
)

// planted names the bug that the builder planted, if any.
var planted string

// Wallets add the path of Hyperliquid's bots, a gain in coverage that has no figure. They are off because the
// native path is the usual one; `make test` runs both. Turn them on after a change to that path. See
// journal/decisions/api/eip712.md.
var wallets = flag.Bool("eip712", false, "have half of the traders sign EIP-712 requests")

func main() {
	flag.Parse()
	if simulate == nil {
		fmt.Fprintln(os.Stderr, `The simulator needs its own build: run "make sim".`)
		os.Exit(2)
	}
	seeds.Simulator{
		Simulate: simulate,
		Run:      func(uint64) seeds.Result { return newWorld().run() },
		Name:     func(uint64) string { return "storm" },
		Replay:   replayCommand,
	}.Main()
}

func replayCommand(seed uint64) string {
	command := fmt.Sprintf("make sim SEED=%d", seed)
	if planted != "" {
		command += " PLANT=" + planted
	}
	if *wallets {
		command += " ARGS=-eip712"
	}
	return command
}
