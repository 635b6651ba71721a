package main

import (
	"os/exec"
	"strings"
	"testing"
)

// Under -j, a recipe that two makes both know runs twice at once, and two installs in one folder spoil each other.
func TestMakeInstallsAndBuildsEachNodePackageOnce(t *testing.T) {
	plan := exec.CommandContext(t.Context(), "make", "--dry-run", "--always-make", "build", "contracts", "node-packages")
	plan.Dir, plan.Env = "../..", append(plan.Environ(), "MAKEFLAGS=")
	printed, err := plan.Output()
	must(t, err)
	runs := map[string]int{}
	for line := range strings.Lines(string(printed)) {
		if strings.HasPrefix(line, "cd ") && strings.Contains(line, "npm") {
			runs[strings.TrimSpace(line)]++
		}
	}
	if runs["cd web && npm run build"] == 0 {
		t.Fatalf("the screen is not built:\n%s", printed)
	}
	for line, count := range runs {
		if count > 1 {
			t.Errorf("%q runs %d times", line, count)
		}
	}
}
