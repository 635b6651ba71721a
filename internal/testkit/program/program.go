// Package program is for tests that need a program which not every machine has.
package program

import (
	"os"
	"os/exec"
	"testing"
)

// Need skips the test if the program is not installed. In CI, where no test may pass unrun, it fails instead.
func Need(t testing.TB, name, purpose string) {
	t.Helper()
	if _, err := exec.LookPath(name); err == nil {
		return
	}
	end := t.Skipf
	if os.Getenv("CI") != "" {
		end = t.Fatalf
	}
	end("NOT RUN: this needs %s, %s", name, purpose)
}
