package main

import (
	"os/exec"
	"path/filepath"
	"strconv"
	"testing"
)

// run runs a command from the root of the repository, and requires it to pass.
func run(t *testing.T, name string, arguments ...string) {
	command := exec.CommandContext(t.Context(), name, arguments...)
	command.Dir = "../../.."
	if output, err := command.CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
}

// build returns the path of a new build of the adversary.
func build(t *testing.T) string {
	adversary := filepath.Join(t.TempDir(), "adversary")
	run(t, "go", "run", "./lab/sim/builder", "-command", "./lab/sim/adversary", "-o", adversary)
	return adversary
}

// Any change to the validator changes what a seed does, so the test takes many.
func TestLiarsThatStopVotingAmongLaggardsDoNotStopFills(t *testing.T) {
	const firstSeed, seeds, atOnce = 11, 16, 4
	adversary := build(t)
	for seed := firstSeed; seed < firstSeed+seeds; seed += atOnce {
		count := strconv.Itoa(atOnce)
		run(t, adversary, "-extra=deserted", "-validators", "10", "-first", strconv.Itoa(seed), "-seeds", count, "-jobs", count)
	}
}
