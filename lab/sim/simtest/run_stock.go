//go:build !seeded

package simtest

import (
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

// Run runs body in a simulation. That needs another runtime, so it compiles the package's tests with
// lab/sim/builder, and runs t again in that binary. It must be all that t does, and body may have no subtests.
func Run(t *testing.T, body func(*testing.T)) {
	t.Helper()
	var levels []string
	for name := range strings.SplitSeq(t.Name(), "/") {
		levels = append(levels, "^"+regexp.QuoteMeta(name)+"$")
	}
	test := exec.CommandContext(t.Context(), build(t), "-test.v", "-test.timeout=15m", "-test.run="+strings.Join(levels, "/"))
	test.Env = []string{"GOMAXPROCS=1", "GOGC=off", "TMPDIR=" + t.TempDir(), signrecord.RuntimeDirVariable + "=runtime"}
	output, err := test.CombinedOutput()
	t.Logf("%s", output)
	if err != nil || !strings.HasSuffix(string(output), passed) {
		t.Fatalf("the test failed in the simulation (%v)", err)
	}
}

// build compiles the tests of the package in the working directory, unless that has been done, and returns the binary's path.
func build(t *testing.T) string {
	if binary := os.Getenv(BinaryVariable); binary != "" {
		return binary
	}
	here, err := os.Getwd()
	if err != nil {
		t.Fatal(err)
	}
	module, err := exec.CommandContext(t.Context(), "go", "env", "GOMOD").Output()
	if err != nil {
		t.Fatal(err)
	}
	binary := filepath.Join(t.TempDir(), "simulated.test")
	builder := exec.CommandContext(t.Context(), "go", "run", "./lab/sim/builder", "-tests", "-command", here, "-o", binary)
	builder.Dir = filepath.Dir(string(module))
	if output, err := builder.CombinedOutput(); err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
	return binary
}

// AtEachWrite works only within Run.
func AtEachWrite(func(path string)) { panic("simtest: AtEachWrite was called outside the simulation") }
