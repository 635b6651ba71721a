// Package seeds runs a simulator's seeds, each in a process of its own, and adds up what they did.
//
// A seed has one processor and no preemption. A goroutine therefore runs until it blocks, and nothing that belongs to
// a seed needs a lock.
package seeds

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// hangAfter is the real time after which a seed is taken to spin. Most take seconds, and the largest seven minutes.
const hangAfter = 30 * time.Minute

// The flags that both simulators have.
var (
	first    = flag.Uint64("first", 1, "the first seed")
	count    = flag.Uint64("seeds", 100, "how many seeds to run")
	jobs     = flag.Int("jobs", runtime.NumCPU(), "how many to run at once; each may need 2 GB of memory")
	failures = flag.Int("failures", 20, "stop after this many")
	// Expecting a failure shows that the checks can find a bug. It is off because sound code must pass. Turn it on
	// with a bug planted or a fix undone. See journal/decisions/testing/simulator.md.
	expect = flag.Bool("expect-failure", false, "succeed at the first seed that fails, and only then")
	// Running twice shows whether a seed replays exactly. It is off because it doubles the work. Turn it on after a
	// change that adds a goroutine, a timer or a map. See journal/decisions/testing/simulator.md.
	twice = flag.Bool("twice", false, "run each seed twice, and fail unless the traces are equal")
	child = flag.Bool("child", false, "run the first seed in this process, with its disks in the current folder, which must be empty")

	// Verbose says whether a seed should print what happens in it.
	Verbose = flag.Bool("v", false, "print the faults, the lies, the blocks and the validators' logs")
)

// A Result is what a seed that passed did.
type Result struct {
	Trace  string // a hash of its events, with their times
	Counts map[string]int
}

// A Simulator says how to run a seed.
type Simulator struct {
	// Simulate calls f on a simulated clock, with that seed deciding all that would be random.
	Simulate func(seed uint64, f func())
	// Run plays one seed. To fail it, it prints one line to standard error and exits.
	Run func(seed uint64) Result
	// Name says what kind of seed that is, or gives "" for one that is to be passed over.
	Name func(seed uint64) string
	// Replay is the command that runs that seed again.
	Replay func(seed uint64) string
	// Env is added to the environment of a seed's process, which inherits none.
	Env []string
	// IsLarge lifts the limit on a seed's memory.
	IsLarge bool
}

// Main does what the flags say, and exits. They must have been parsed.
func (s Simulator) Main() {
	if *child {
		if found, err := os.ReadDir("."); err != nil || len(found) > 0 {
			fmt.Fprintln(os.Stderr, "-child leaves a folder for each disk where it runs, so run it in an empty one.")
			os.Exit(2)
		}
		if !s.IsLarge {
			limitMemory()
		}
		s.Simulate(*first, func() {
			_ = json.NewEncoder(os.Stdout).Encode(s.Run(*first)) // the parent notices a failure
			os.Exit(0)
		})
	} else if allPassed := s.runAll(); allPassed != *expect {
		os.Exit(0)
	}
	os.Exit(1)
}

// limitMemory makes a seed that runs away fail, before it takes the whole machine with it.
func limitMemory() {
	// This is address space, of which the runtime reserves about 2.5 GiB. Ten validators that all take a copy of the book need 3 GiB.
	const most = 8 << 30
	_ = syscall.Setrlimit(syscall.RLIMIT_AS, &syscall.Rlimit{Cur: most, Max: most}) // it fails if the limit is lower already
}

func (s Simulator) runAll() (allPassed bool) {
	var (
		mu             sync.Mutex
		passed, failed int
		totals         = map[string]int{}
		running        errgroup.Group
	)
	hasSeenEnough := func() bool {
		mu.Lock()
		defer mu.Unlock()
		return failed >= *failures || *expect && failed > 0
	}
	running.SetLimit(*jobs)
	for seed := *first; seed < *first+*count && !hasSeenEnough(); seed++ {
		if s.Name(seed) == "" {
			continue
		}
		running.Go(func() error {
			r, err := s.try(seed)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failed++
				fmt.Printf("seed %d (%s) FAILED: %v\n  replay: %s\n", seed, s.Name(seed), err, s.Replay(seed))
				return nil
			}
			passed++
			if *count == 1 {
				fmt.Println("trace", r.Trace)
			}
			for what, n := range r.Counts {
				totals[what] += n
			}
			return nil
		})
	}
	_ = running.Wait() // none returns an error
	if !*expect {
		for _, what := range slices.Sorted(maps.Keys(totals)) {
			fmt.Printf("%12d %s\n", totals[what], what)
		}
	}
	fmt.Printf("%d seeds passed, %d failed\n", passed, failed)
	return failed == 0
}

func (s Simulator) try(seed uint64) (Result, error) {
	r, err := s.spawn(seed)
	if *twice {
		again, errAgain := s.spawn(seed)
		if again.Trace != r.Trace || fmt.Sprint(err) != fmt.Sprint(errAgain) {
			return r, fmt.Errorf("it did not repeat itself: trace %q (%v), then %q (%v)", r.Trace, err, again.Trace, errAgain)
		}
	}
	return r, err
}

// spawn runs one seed. A panic in any validator ends that process, and so fails it.
func (s Simulator) spawn(seed uint64) (r Result, err error) {
	self, err := os.Executable()
	if err != nil {
		return r, err
	}
	dir, err := makeDisks()
	if err != nil {
		return r, err
	}
	defer os.RemoveAll(dir)
	ctx, cancel := context.WithTimeout(context.Background(), hangAfter)
	defer cancel()
	args := []string{"-child", fmt.Sprint("-first=", seed)}
	flag.Visit(func(f *flag.Flag) {
		if f.Name != "first" {
			args = append(args, fmt.Sprintf("-%s=%s", f.Name, f.Value))
		}
	})
	cmd := exec.CommandContext(ctx, self, args...)
	cmd.Dir = dir
	cmd.Env = append([]string{"GOMAXPROCS=1", "GOGC=off"}, s.Env...)
	var complaint strings.Builder
	cmd.Stderr = &complaint
	if *Verbose {
		cmd.Stderr = os.Stderr
	}
	out, err := cmd.Output()
	if err != nil {
		line, _, _ := strings.Cut(complaint.String(), "\n")
		return r, fmt.Errorf("%s (%w)", line, err)
	}
	if err := json.Unmarshal(out, &r); err != nil {
		return r, err
	}
	used := cmd.ProcessState.UserTime() + cmd.ProcessState.SystemTime()
	r.Counts["processor milliseconds"] = int(used.Milliseconds())
	return r, nil
}

// makeDisks makes a folder for one seed's validators, in memory where the system offers that.
func makeDisks() (string, error) {
	if dir, err := os.MkdirTemp("/dev/shm", "halyard-seed"); err == nil {
		return dir, nil
	}
	return os.MkdirTemp("", "halyard-seed")
}
