package main

import (
	"fmt"
	"path"
	"path/filepath"
	"slices"
	"strings"
)

// A variant is a way to compile the tests.
type variant string

const (
	race   variant = "race"
	plain  variant = "plain"
	seeded variant = "seeded" // with the simulator's runtime
)

const binariesDir = "out/tests"

// builds returns a job for each variant. The commands of one run in turn, so that none compiles what another is compiling.
func (s *suite) builds() []job {
	needsPlain := func(p *testPackage) bool { return p.slow != nil || slices.Contains(plainPackages, p.dir) }
	return []job{
		script("build with the race detector", s.compile(race, func(*testPackage) bool { return true })...),
		script("build", append([]string{"make build"}, s.compile(plain, needsPlain)...)...),
		script("build for simulated time", append([]string{"make simulators"}, s.compileSeeded()...)...),
		script("build geth", "make geth"),
	}
}

// compile returns the commands that compile the tests of the wanted packages, and notes where each binary will be.
// The go command names a binary after the last word of its package, so packages that share one need separate commands.
func (s *suite) compile(v variant, isWanted func(*testPackage) bool) (commands []string) {
	namesakes := map[string]int{}
	for _, p := range s.packages {
		if !isWanted(p) {
			continue
		}
		name := path.Base(p.dir)
		turn := namesakes[name]
		namesakes[name]++
		dir := fmt.Sprintf("%s/%s/%d/", binariesDir, v, turn)
		if turn == len(commands) {
			commands = append(commands, fmt.Sprintf("go test -c -vet=off -ldflags=-w -race=%t -o %s", v == race, dir))
		}
		commands[turn] += " ./" + p.dir
		p.binaries[v] = filepath.Join(s.root, dir, name+".test")
	}
	return commands
}

func (s *suite) compileSeeded() (commands []string) {
	for _, p := range s.packages {
		if p.simulated != nil || p.importsSimtest {
			binary := path.Join(binariesDir, string(seeded), p.dir+".test")
			commands = append(commands, fmt.Sprintf("go run ./lab/sim/builder -tests -command ./%s -o %s", p.dir, binary))
			p.binaries[seeded] = filepath.Join(s.root, binary)
		}
	}
	return commands
}

// script is a job of shell commands that ends at the first to fail.
func script(name string, commands ...string) job {
	return job{name: name, command: []string{"sh", "-ec", strings.Join(commands, "\n")}}
}
