package main

import (
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
)

// A change to what the validators send changes what a seed does, so the test takes many.
func TestLiarsThatStopVotingAmongLaggardsDoNotStopFills(t *testing.T) {
	runDeserted(t, 12, 26)
}

// This seed may come to pass by a new draw alone. The bug is then still open, and needs another seed.
func TestLiarsThatCauseAHaltAmongLaggardsDoNotStopFills(t *testing.T) {
	if knownbug.Open(t, 742, "no order could fill for 15s") {
		return
	}
	runDeserted(t, 11, 11)
}

func runDeserted(t *testing.T, firstSeed, lastSeed int) {
	const atOnce = 4
	run := func(name string, arguments ...string) {
		command := exec.CommandContext(t.Context(), name, arguments...)
		command.Dir = "../../.."
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v:\n%s", err, output)
		}
	}
	adversary := filepath.Join(t.TempDir(), "adversary")
	run("go", "run", "./lab/sim/builder", "-command", "./lab/sim/adversary", "-o", adversary)
	for seed := firstSeed; seed <= lastSeed; seed += atOnce {
		count := strconv.Itoa(min(atOnce, lastSeed-seed+1))
		run(adversary, "-extra=deserted", "-validators", "10", "-first", strconv.Itoa(seed), "-seeds", count, "-jobs", count)
	}
}
