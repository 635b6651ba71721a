package main

import (
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

func rigFile(t *testing.T, text string) string {
	file := filepath.Join(t.TempDir(), "rig.toml")
	if err := os.WriteFile(file, []byte(text), 0o644); err != nil {
		t.Fatal(err)
	}
	return file
}

// The rig speaks the lanes' protocol by itself, so a change to gossip can leave it behind. Whether
// the phase is carried depends on how busy this machine is, and is not asked.
func TestRigGetsOrdersFilled(t *testing.T) {
	dir := t.TempDir()
	var out strings.Builder
	root := rootCommand()
	root.SetOut(&out)
	root.SetArgs([]string{
		"rig", rigFile(t, "scale = 0.01\n[[phase]]\nduration_s = 8\n"), "--preload", "30000", "--out", dir, "--halyard", must(os.Executable()),
	})
	if err := root.ExecuteContext(t.Context()); err != nil && !strings.Contains(err.Error(), "was not carried") {
		t.Fatal(err)
	}
	if !regexp.MustCompile(`(?s) [1-9]\d* outcomes/s, [1-9]\d* fills/s.*\nall +\d`).MatchString(out.String()) {
		t.Fatalf("it printed:\n%s", &out)
	}
	if err := lab(t, "stages", filepath.Join(dir, "phase-1.cpu.pprof")); err != nil {
		t.Error(err)
	}
	if _, err := os.Stat(filepath.Join(dir, "home")); err == nil {
		t.Error("the validator's home is left behind")
	}
}

func TestRigRefusesWhatItCannotPlay(t *testing.T) {
	const phase = "scale = 0.001\n[[phase]]\nduration_s = 5\n"
	for want, args := range map[string][]string{
		"plays no faults":       {"rig", rigFile(t, phase+"[accounts]\neip712_share = 1.0\n"), "--out", t.TempDir()},
		"must not be negative":  {"rig", rigFile(t, phase), "--out", t.TempDir(), "--cores", "-1"},
		"a rate for each":       {"stages", "one", "two", "--messages", "1"},
		"rig.toml: parsing pro": {"stages", rigFile(t, phase)},
	} {
		if err := lab(t, args...); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%v: %v", args, err)
		}
	}
}
