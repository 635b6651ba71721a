package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
)

// testingEdits let lab/sim/simtest put the whole of an ordinary test in a simulation, by setting testing.SimulatedTest.
var testingEdits = []edit{
	{"testing/testing.go", "\tt.resetRaces()\n\tfn(t)\n",
		"\tt.resetRaces()\n\tif SimulatedTest != nil && t.level == 1 { SimulatedTest(t, fn) } else { fn(t) }\n"},
	{"testing/testing.go", parallel, "var SimulatedTest func(*T, func(*T)); " + parallel + "if SimulatedTest != nil { return }; "},
	{"testing/testing.go", deadline, deadline + "if SimulatedTest != nil { return }; "},
	{"testing/testing.go", subtest + "\tif t.isSynctest {", subtest + "\tif t.isSynctest && SimulatedTest == nil {"},
	{"testing/testing.go", "\t\t\tisSynctest: true,\n", "\t\t\tisSynctest: true, w: t.w,\n"}, // Subtests report to it.
}

const (
	parallel = "func (t *T) Parallel() {\n"
	deadline = "func (t *T) Deadline() (deadline time.Time, ok bool) {\n"
	subtest  = "func (t *T) Run(name string, f func(t *T)) bool {\n"
)

// makeTestsSimulated links lab/sim/simtest into the tests of a package, given the toolchain's root.
func (s sources) makeTestsSimulated(root, pkg string) error {
	list := exec.Command("go", "list", "-f", "{{.Name}} {{.Dir}}", pkg)
	list.Stderr = os.Stderr
	listed, err := list.Output()
	if err != nil {
		return err
	}
	name, dir, _ := strings.Cut(strings.TrimSpace(string(listed)), " ")
	s[filepath.Join(dir, "simulated_by_builder_test.go")] = fmt.Sprintf("package %s_test\n\nimport _ %q\n", name, simtestPackage)
	return s.apply(filepath.Join(root, "src"), testingEdits)
}

const simtestPackage = "github.com/halyard-exchange/halyard/lab/sim/simtest"
