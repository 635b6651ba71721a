package main

import (
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
)

// Any change to the validator changes what a seed does, and about half of them show the stall.
func TestLiarsThatStopVotingAmongLaggardsDoNotStopFills(t *testing.T) {
	if knownbug.Open(t, 742, "no order could fill for 15s") {
		return
	}
	const firstSeed, seeds, atOnce = 11, 16, 4
	run := func(name string, arguments ...string) {
		command := exec.CommandContext(t.Context(), name, arguments...)
		command.Dir = "../../.."
		if output, err := command.CombinedOutput(); err != nil {
			t.Fatalf("%v:\n%s", err, output)
		}
	}
	adversary := filepath.Join(t.TempDir(), "adversary")
	run("go", "run", "./lab/sim/builder", "-command", "./lab/sim/adversary", "-o", adversary)
	for seed := firstSeed; seed < firstSeed+seeds; seed += atOnce {
		count := strconv.Itoa(atOnce)
		run(adversary, "-extra=deserted", "-validators", "10", "-first", strconv.Itoa(seed), "-seeds", count, "-jobs", count)
	}
}
