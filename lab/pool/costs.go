package main

import (
	"fmt"
	"os"
	"slices"
	"strings"
	"time"
)

// costsFile has a line for each job: the seconds that it took, its seconds of CPU, and its name.
// The figures only order the jobs and share out the cores, so they need not be fresh.
const costsFile = "lab/pool/costs.txt"

type cost struct{ wall, cpu time.Duration }

// costs holds what each job cost when it was recorded, by its name.
type costs map[string]cost

// unrecorded is what a new job is taken to cost: it starts early, and is given enough cores for a small network.
var unrecorded = cost{wall: 30 * time.Second, cpu: 30 * time.Second}

func (known costs) of(j job) cost {
	if c, found := known[j.name]; found {
		return c
	}
	return unrecorded
}

func readCosts() (costs, error) {
	text, err := os.ReadFile(costsFile)
	if err != nil {
		return nil, err
	}
	known := costs{}
	for line := range strings.Lines(string(text)) {
		var wall, cpu time.Duration
		if _, err := fmt.Sscan(line, &wall, &cpu); err != nil || wall <= 0 {
			return nil, fmt.Errorf("%s has a line that does not begin with two numbers of seconds: %q", costsFile, line)
		}
		known[strings.Join(strings.Fields(line)[2:], " ")] = cost{wall * time.Second, cpu * time.Second}
	}
	return known, nil
}

// write records the costs of the results that passed. It keeps those of other jobs that still exist.
func (known costs) write(all []job, results []result) error {
	for _, r := range results {
		if r.err == nil {
			known[r.name] = r.cost
		}
	}
	var text strings.Builder
	for _, j := range slices.SortedFunc(slices.Values(all), func(a, b job) int { return strings.Compare(a.name, b.name) }) {
		if c, found := known[j.name]; found {
			fmt.Fprintf(&text, "%3.0f %3.0f %s\n", max(c.wall.Seconds(), 1), c.cpu.Seconds(), j.name)
		}
	}
	return os.WriteFile(costsFile, []byte(text.String()), 0o644)
}
