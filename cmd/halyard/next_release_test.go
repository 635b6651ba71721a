package main

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
)

// nextRelease is the edits that make a release with one more protocol, in which takers pay twice the fee.
// They are laid over the source as it is built, so the real binary has no trace of them.
var nextRelease = []struct{ file, from, to string }{
	{"protocol/genesis/newest.go", "const Newest = Protocol5", "const Newest = Protocol5 + 1"},
	{"internal/core/ledger/draft.go", "d.body.Cut = d.cut\n", "d.body.Cut = d.cut\n" + doubleFees},
	// A charter's first block gives the markets their terms afresh.
	{"internal/core/ledger/terms.go", "d.rules = &d.genesis.Rules\n", "d.rules = &d.genesis.Rules\n" + doubleFees},
}

const doubleFees = `
	for i := 0; d.Protocol() > genesis.Protocol5 && i < len(d.markets); i++ {
		spec := d.genesis.Markets[i]
		spec.TakerFee *= 2
		d.markets[i].spec = &spec
	}
`

// overlayNextRelease returns a file for the -overlay flag of go build.
func overlayNextRelease(t *testing.T) string {
	dir, replace := t.TempDir(), map[string]string{}
	for _, edit := range nextRelease {
		path, err := filepath.Abs(filepath.Join("../..", edit.file))
		must(t, err)
		source := read(t, path)
		if strings.Count(source, edit.from) != 1 {
			t.Fatalf("%s does not have %q just once", edit.file, edit.from)
		}
		replace[path] = filepath.Join(dir, filepath.Base(path))
		must(t, os.WriteFile(replace[path], []byte(strings.Replace(source, edit.from, edit.to, 1)), 0o600))
	}
	text, err := json.Marshal(map[string]any{"Replace": replace})
	must(t, err)
	overlay := filepath.Join(dir, "overlay.json")
	must(t, os.WriteFile(overlay, text, 0o600))
	return overlay
}

func buildNextRelease(t *testing.T) (binary string) {
	binary = filepath.Join(t.TempDir(), "halyard")
	if out, err := exec.Command("go", "build", "-overlay", overlayNextRelease(t), "-o", binary, ".").CombinedOutput(); err != nil {
		t.Fatalf("building the next release: %v\n%s", err, out)
	}
	return binary
}

func TestTheEditsOfTheNextReleaseApply(t *testing.T) { overlayNextRelease(t) }
