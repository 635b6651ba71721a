package main

import (
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/halyard-exchange/halyard/lab/sim/simtest"
)

// jobs returns all that "make test" runs. The builds must have passed.
func (s *suite) jobs() ([]job, error) {
	all := slices.Concat(lints(), simulations(), programs(), s.plainRuns())
	for _, p := range s.packages {
		raced, err := p.racedJobs()
		if err != nil {
			return nil, err
		}
		all = slices.Concat(all, raced, s.slowJobs(p))
	}
	return all, nil
}

// racedJobs runs all but the slow tests under the race detector.
func (p *testPackage) racedJobs() ([]job, error) {
	if !slices.Contains(splitPackages, p.dir) {
		return []job{p.job(race, "race "+p.dir, "-test.skip", anyOf(p.slow...))}, nil
	}
	list := exec.Command(p.binaries[race], "-test.list", "^(Test|Fuzz|Example)")
	list.Dir = p.dir
	listed, err := list.Output()
	if err != nil {
		return nil, fmt.Errorf("listing the tests of %s: %w", p.dir, err)
	}
	var jobs []job
	for test := range strings.FieldsSeq(string(listed)) {
		if !slices.Contains(p.slow, test) {
			jobs = append(jobs, p.oneTest(race, "race", test))
		}
	}
	return jobs, nil
}

func (s *suite) slowJobs(p *testPackage) (jobs []job) {
	for _, test := range p.slow {
		j := p.oneTest(plain, "slow", test)
		if slices.Contains(p.simulated, test) {
			j = p.oneTest(seeded, "slow", test)
			j.env = []string{simtest.WholeTestVariable + "=1", "GOMAXPROCS=1", "GOGC=off"}
		}
		j.isTimed = !slices.Contains(p.simulated, test) && !slices.Contains(p.callingSimtest, test)
		j.env = append(j.env, s.halyard())
		jobs = append(jobs, j)
	}
	return jobs
}

// plainRuns are the tests that the race detector shortens, and those that skip themselves unless they are given programs.
func (s *suite) plainRuns() []job {
	match := s.find("internal/core/match")
	book := match.job(plain, "plain "+match.dir, "-test.skip", anyOf(match.slow...))
	thefts := s.find("internal/devnet").oneTest(plain, "plain", "TestAuditOnFourValidators")
	thefts.env = append(thefts.env, s.halyard())
	crossing := s.find("lab/crossing").job(plain, "bridge lab/crossing")
	crossing.env = append(crossing.env, s.halyard(), "HALYARD_CONTRACTS="+filepath.Join(s.root, "contracts"))
	crossing.env = append(crossing.env, "PATH="+filepath.Join(s.root, "out/geth/bin")+string(filepath.ListSeparator)+os.Getenv("PATH"))
	return []job{book, thefts, crossing}
}

// halyard is the variable by which tests find the real program.
func (s *suite) halyard() string { return "HALYARD=" + filepath.Join(s.root, "bin", "halyard") }

func (p *testPackage) oneTest(v variant, kind, test string) job {
	j := p.job(v, fmt.Sprint(kind, " ", p.dir, " ", test), "-test.run", anyOf(test))
	j.isTimed = j.isTimed && !slices.Contains(p.callingSimtest, test)
	return j
}

func (p *testPackage) job(v variant, name string, flags ...string) job {
	command := slices.Concat([]string{p.binaries[v], "-test.v", "-test.timeout=30m", "-test.parallel=4"}, flags)
	j := job{name: name, command: command, dir: p.dir, isTimed: !p.onlyComputes()}
	j.env = []string{simtest.BinaryVariable + "=" + p.binaries[seeded]}
	if p.onlyComputes() {
		j.env = append(j.env, "GORACE=atexit_sleep_ms=0")
	}
	return j
}

// anyOf matches these tests, and no others.
func anyOf(tests ...string) string {
	var quoted []string
	for _, test := range tests {
		quoted = append(quoted, regexp.QuoteMeta(test))
	}
	return "^(" + strings.Join(quoted, "|") + ")$"
}
