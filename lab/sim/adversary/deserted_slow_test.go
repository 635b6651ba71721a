package main

import (
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
)

// Any change to the validator changes what a seed does, so the test takes many.
func TestLiarsThatStopVotingAmongLaggardsDoNotStopFills(t *testing.T) {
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
