// Command adversary runs whole validators, CometBFT included, against random liars on a simulated clock and
// network. See docs/adversary.md.
//
// Each seed runs in a process of its own, on one processor, with no preemption. A goroutine therefore runs until
// it blocks, and nothing that belongs to a seed needs a lock.
package main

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
	"time"

	"golang.org/x/sync/errgroup"
)

// planted names the fix that the builder undid, if any.
var planted string

// hangAfter is the real time after which a seed is taken to spin. Most take a few seconds.
const hangAfter = 30 * time.Minute

var (
	first    = flag.Uint64("first", 1, "the first seed")
	seeds    = flag.Uint64("seeds", 100, "how many seeds to run")
	jobs     = flag.Int("jobs", runtime.NumCPU(), "how many to run at once; each may need 2 GB of memory")
	failures = flag.Int("failures", 20, "stop after this many")
	// Expecting a failure shows that the checks can find a bug. It is off because sound code must pass. Turn it on
	// with a bug planted or a fix undone. See journal/adversary.md.
	expect = flag.Bool("expect-failure", false, "succeed at the first seed that fails, and only then")
	// Running twice shows whether a seed replays exactly. It is off because it doubles the work. Turn it on after a
	// change that adds a goroutine, a timer or a map. See journal/adversary.md.
	twice   = flag.Bool("twice", false, "run each seed twice, and fail unless both runs commit the same chain")
	verbose = flag.Bool("v", false, "print the tactics, the faults, the blocks and the validators' logs")
	debug   = flag.Bool("debug", false, "with -v, print debug logs too, which may change a seed's course")
	only    = flag.String("only", "", "pass over the seeds of all scenarios but these, as in disaster,blackout")
	// The next three run the worst cases, which the rota leaves out; a seed of -row=60 -spoil takes 7 minutes. Rows
	// measured the longest stall, 14.7 s. Turn them on after a change to turns or deadlines, and -extra after one to
	// the budget or to halts. See journal/bug-44-turns-in-a-row.md, journal/bug-61-stays-slow.md and
	// journal/bug-113-slow-blocks-never-trade.md.
	rowAmong = flag.Int("row", 0, "run only networks of this size, in which f liars waste adjacent turns")
	spoiling = flag.Bool("spoil", false, "with -row, have the liars' lanes spoil the honest turns before and after theirs")
	extra    = flag.String("extra", "", "run only this scenario, which is not in the rota: crawl, halts or relapse")
	size     = flag.Int("validators", 0, "with -extra, the size of the network, if it is not to be drawn")
	child    = flag.Bool("child", false, "run the first seed in this process, with its disks in the current folder")
)

// A result is what a seed that passed did.
type result struct {
	Trace  string // a hash of every block, with the times at which validators applied it
	Counts map[string]int
}

func main() {
	flag.Parse()
	switch {
	case simulate == nil:
		fmt.Fprintln(os.Stderr, `The adversary needs its own build: run "make adversary".`)
		os.Exit(2)
	case slices.ContainsFunc(strings.FieldsFunc(*only, isComma), isNoScenario):
		fmt.Fprintf(os.Stderr, "-only=%s names a scenario that docs/adversary.md does not list.\n", *only)
		os.Exit(2)
	case *extra != "" && extras[*extra] == nil:
		fmt.Fprintf(os.Stderr, "-extra=%s names a scenario that docs/adversary.md does not list.\n", *extra)
		os.Exit(2)
	case *child:
		runChild()
	case runAll() == *expect:
		os.Exit(1)
	}
}

func isComma(r rune) bool { return r == ',' }

func isNoScenario(name string) bool {
	return !slices.ContainsFunc(rota, func(s scenario) bool { return s.name == name })
}

func runChild() {
	simulate(*first, func() {
		_ = json.NewEncoder(os.Stdout).Encode(runSeed(*first)) // the parent notices a failure
		os.Exit(0)
	})
}

// A tally adds up the seeds that have ended.
type tally struct {
	mu             sync.Mutex
	passed, failed int
	counts         map[string]int
}

func (t *tally) add(seed uint64, r result, err error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if err != nil {
		t.failed++
		fmt.Printf("seed %d (%s) FAILED: %v\n  replay: %s\n", seed, scenarioOf(seed).name, err, replayCommand(seed))
		return
	}
	t.passed++
	for what, n := range r.Counts {
		t.counts[what] += n
	}
}

func (t *tally) enough() bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.failed >= *failures || *expect && t.failed > 0
}

func runAll() (ok bool) {
	t := &tally{counts: map[string]int{}}
	var running errgroup.Group
	running.SetLimit(*jobs)
	for seed := *first; seed < *first+*seeds && !t.enough(); seed++ {
		if *only != "" && !slices.Contains(strings.Split(*only, ","), scenarioOf(seed).name) {
			continue
		}
		running.Go(func() error {
			r, err := try(seed)
			t.add(seed, r, err)
			return nil
		})
	}
	_ = running.Wait() // none returns an error
	if !*expect {
		for _, what := range slices.Sorted(maps.Keys(t.counts)) {
			fmt.Printf("%12d %s\n", t.counts[what], what)
		}
	}
	fmt.Printf("%d seeds passed, %d failed\n", t.passed, t.failed)
	return t.failed == 0
}

func replayCommand(seed uint64) string {
	command := fmt.Sprintf("make adversary SEED=%d", seed)
	if planted != "" {
		command += " UNDO=" + planted
	}
	if *rowAmong > 0 {
		command += fmt.Sprintf(" ARGS='-row=%d -spoil=%v'", *rowAmong, *spoiling)
	}
	if *extra != "" {
		command += fmt.Sprintf(" ARGS='-extra=%s -validators=%d'", *extra, *size)
	}
	return command
}

func try(seed uint64) (result, error) {
	r, err := spawn(seed)
	if err != nil || !*twice {
		return r, err
	}
	again, err := spawn(seed)
	if err == nil && again.Trace != r.Trace {
		err = fmt.Errorf("it did not repeat itself: trace %s, then %s", r.Trace, again.Trace)
	}
	return r, err
}

// spawn runs one seed. A panic in any validator ends that process, and so fails it.
func spawn(seed uint64) (r result, err error) {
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
	cmd := exec.CommandContext(ctx, self, "-child",
		fmt.Sprint("-first=", seed), fmt.Sprint("-v=", *verbose), fmt.Sprint("-debug=", *debug), fmt.Sprint("-row=", *rowAmong),
		fmt.Sprint("-spoil=", *spoiling),
		fmt.Sprint("-extra=", *extra), fmt.Sprint("-validators=", *size))
	cmd.Dir = dir
	// The seed collects its own garbage, at moments when that reorders nothing. The limit is for one that runs away.
	cmd.Env = []string{"GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=4GiB"}
	if *rowAmong > 0 || *size > 0 {
		cmd.Env = cmd.Env[:2] // A large network needs more than the limit.
	}
	var complaint strings.Builder
	cmd.Stderr = &complaint
	if *verbose {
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
	if dir, err := os.MkdirTemp("/dev/shm", "halyard-adversary"); err == nil {
		return dir, nil
	}
	return os.MkdirTemp("", "halyard-adversary")
}
