package main

import (
	"os/exec"
	"strings"
	"testing"
)

func TestTheAuditSharesNoCodeWithHalyard(t *testing.T) {
	const module = "github.com/halyard-exchange/halyard/"
	out, err := exec.Command("go", "list", "-deps", "./...").Output()
	if err != nil {
		t.Fatal(err)
	}
	for name := range strings.Lines(string(out)) {
		if strings.HasPrefix(name, module) && !strings.HasPrefix(name, module+"audit") || strings.Contains(name, "cometbft") {
			t.Errorf("it imports %s", name)
		}
	}
}
