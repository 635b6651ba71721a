package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
)

// simulatedFile names the slow tests that run in simulated time though they do not call simtest.Run.
const simulatedFile = "lab/pool/simulated.txt"

var (
	// The tests of these packages, and of those below them, never wait on the real clock.
	computingPackages = []string{"internal/core", "internal/node/recorded", "internal/store/history", "internal/store/kv", "lab/sim/thief"}
	// These packages take minutes, so each of their tests is a job.
	splitPackages = []string{
		"cmd/halyard", "cmd/halyard-lab", "internal/consensus/engine", "internal/core/ledger", "internal/core/match",
		"internal/core/ledger/model", "internal/node", "internal/node/seats", "internal/orders/gossip", "internal/store/history", "lab/sim/thief",
	}
	// These have tests that also run without the race detector, in plainRuns.
	plainPackages = []string{"internal/core/match", "internal/devnet", "lab/crossing"}
)

// A suite is the packages that have tests.
type suite struct {
	root     string
	packages []*testPackage
}

type testPackage struct {
	dir string
	// slow is the tests in files named *_slow_test.go. They run without the race detector, each as a job.
	slow []string
	// simulated is those of them that simulatedFile names.
	simulated []string
	// callingSimtest is the tests that call simtest.Run themselves, and so read no real clock.
	callingSimtest []string
	importsSimtest bool
	// binaries has the path of each variant that was built.
	binaries map[variant]string
}

func findSuite() (*suite, error) {
	root, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	list := exec.Command("go", "list", "-f", "{{if or .TestGoFiles .XTestGoFiles}}{{slice .ImportPath (len .Module.Path)}}{{end}}", "./...")
	list.Stderr = os.Stderr
	listed, err := list.Output()
	if err != nil {
		return nil, err
	}
	s := &suite{root: root}
	for dir := range strings.FieldsSeq(string(listed)) {
		p := &testPackage{dir: strings.TrimPrefix(dir, "/"), binaries: map[variant]string{}}
		if err := p.readTests(); err != nil {
			return nil, err
		}
		s.packages = append(s.packages, p)
	}
	return s, s.readSimulated()
}

// testFunction matches a test and its body, as gofmt lays them out.
var testFunction = regexp.MustCompile(`(?ms)^func (Test\w*)\(\w+ \*testing\.T\) \{(?:[^\n]*\}$|.*?^\})`)

func (p *testPackage) readTests() error {
	files, err := filepath.Glob(filepath.Join(p.dir, "*_test.go"))
	if err != nil {
		return err
	}
	for _, file := range files {
		text, err := os.ReadFile(file)
		if err != nil {
			return err
		}
		p.importsSimtest = p.importsSimtest || strings.Contains(string(text), "/lab/sim/simtest\"\n")
		for _, test := range testFunction.FindAllStringSubmatch(string(text), -1) {
			if strings.HasSuffix(file, "_slow_test.go") {
				p.slow = append(p.slow, test[1])
			}
			if strings.Contains(test[0], "simtest.Run(") {
				p.callingSimtest = append(p.callingSimtest, test[1])
			}
		}
	}
	return nil
}

func (s *suite) readSimulated() error {
	text, err := os.ReadFile(simulatedFile)
	if err != nil {
		return err
	}
	for line := range strings.Lines(string(text)) {
		if line = strings.TrimSpace(line); line == "" || strings.HasPrefix(line, "#") {
			continue
		}
		dir, test, _ := strings.Cut(line, " ")
		p := s.find(dir)
		if p == nil || !slices.Contains(p.slow, test) {
			return fmt.Errorf("%s names %q, which is not a slow test", simulatedFile, line)
		}
		p.simulated = append(p.simulated, test)
	}
	return nil
}

// find returns the package in a folder, or nil.
func (s *suite) find(dir string) *testPackage {
	if i := slices.IndexFunc(s.packages, func(p *testPackage) bool { return p.dir == dir }); i >= 0 {
		return s.packages[i]
	}
	return nil
}

func (p *testPackage) onlyComputes() bool {
	return slices.ContainsFunc(computingPackages, func(dir string) bool { return strings.HasPrefix(p.dir+"/", dir+"/") })
}
