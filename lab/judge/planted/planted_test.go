package planted

import (
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
)

// By default one bug is planted. Beside it, sound validators are run through every order type.
var chosen = flag.String("bugs", "^(fee-paid-twice|none-variety)$", "a `pattern` for the names of the bugs to plant")

var brokenPromise = regexp.MustCompile(`(?m)^  (\w+) .* BROKEN (\d+) times$`)

func TestTheCheckerCatches(t *testing.T) {
	if *withStorm {
		t.Skip("the storm is the judge")
	}
	bugs := readBugs(t)
	// Each workload is also run with no bug, or a failure might be the workload's own.
	for _, path := range must(filepath.Glob("testdata/*.toml")) {
		workload := strings.TrimSuffix(filepath.Base(path), ".toml")
		bugs = append(bugs, bug{name: "none-" + workload, workload: workload})
	}
	pattern := regexp.MustCompile(*chosen)
	if bugs = slices.DeleteFunc(bugs, func(b bug) bool { return !pattern.MatchString(b.name) }); len(bugs) == 0 {
		t.Fatalf("no bug is named %s", pattern)
	}
	lab := build(t, "halyard-lab", bug{})
	for _, b := range bugs {
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			lab := lab
			if b.inLiars {
				lab = build(t, "halyard-lab", b)
			}
			output, err := exec.Command(lab, "run", "testdata/"+b.workload+".toml",
				"--out", t.TempDir(), "--halyard", build(t, "halyard", b), "--patience", "1m").CombinedOutput()
			broken := map[string]string{} // how many times
			for _, found := range brokenPromise.FindAllStringSubmatch(string(output), -1) {
				broken[found[1]] = found[2]
			}
			switch {
			case b.breaks == "" && err != nil:
				t.Errorf("a sound validator fails: %v\n%s", err, output)
			case b.breaks != "" && (err == nil || broken[b.breaks] == ""):
				t.Errorf("the bug should have broken %q:\n%s", b.breaks, output)
			default:
				t.Log(b.name, "broke", broken)
			}
		})
	}
}

// build compiles a command with a bug in it, and returns its path.
func build(t *testing.T, command string, b bug) string {
	files, err := b.apply()
	if err != nil {
		t.Fatal(err)
	}
	dir, replace := t.TempDir(), map[string]string{}
	write := func(name string, content []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, content, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for file, lines := range files {
		replace[file] = write(fmt.Sprint(len(replace), ".go"), []byte(strings.Join(lines, "")))
	}
	overlay, binary := write("overlay.json", must(json.Marshal(map[string]any{"Replace": replace}))), filepath.Join(dir, command)
	compile := exec.Command("go", "build", "-buildvcs=false", fmt.Sprint("-race=", racing()), "-overlay", overlay, "-o", binary, "./cmd/"+command)
	compile.Dir = root
	if output, err := compile.CombinedOutput(); err != nil {
		t.Fatalf("building %s: %v\n%s", command, err, output)
	}
	return binary
}

// racing reports whether this test has the race detector. Building likewise
// reuses the libraries that have been compiled for it.
func racing() bool {
	info, _ := debug.ReadBuildInfo()
	return slices.Contains(info.Settings, debug.BuildSetting{Key: "-race", Value: "true"})
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
