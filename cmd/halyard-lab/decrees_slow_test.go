package main

import (
	"os"
	"testing"
)

// The checker fails the run unless the listed market trades, the margins rise and the settled market is emptied.
func TestANetworkChangesItsMarketsThroughFaults(t *testing.T) {
	if err := lab(t, "run", "testdata/changing-network.toml", "--out", t.TempDir(), "--halyard", must(os.Executable())); err != nil {
		t.Fatal(err)
	}
}

// The checker fails the run unless every heir has its seat, and serves the whole chain.
func TestEveryFounderIsReplacedThroughFaults(t *testing.T) {
	if err := lab(t, "run", "testdata/changing-seats.toml", "--out", t.TempDir(), "--halyard", must(os.Executable())); err != nil {
		t.Fatal(err)
	}
}
