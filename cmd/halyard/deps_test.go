package main

import (
	"os/exec"
	"strings"
	"testing"
)

const module = "github.com/halyard-exchange/halyard/"

// The lab's liars, and the keys that anyone can derive, must never ship in a validator.
func TestNoTestRigIsLinkedIn(t *testing.T) {
	out, err := exec.CommandContext(t.Context(), "go", "list", "-deps", ".").Output()
	if err != nil {
		t.Fatal(err)
	}
	if !strings.Contains(string(out), module+"internal/node\n") {
		t.Fatalf("these are not the validator's packages:\n%s", out)
	}
	for path := range strings.FieldsSeq(string(out)) {
		if own, ours := strings.CutPrefix(path, module); ours && (strings.HasPrefix(own, "lab/") || strings.HasSuffix(own, "test") || strings.Contains(own, "testkit")) {
			t.Errorf("halyard depends on %s", own)
		}
	}
}
