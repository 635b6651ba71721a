// Command sim runs whole networks of real validators on a simulated clock,
// network and disk, under faults that a seed chooses. See docs/simulator.md.
//
// Each seed runs in a process of its own, on one processor, with no preemption.
// A goroutine therefore runs until it blocks, and nothing here needs a lock.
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

// planted names the bug that the builder planted, if any.
var planted string

// hangAfter is the real time after which a seed is taken to spin. Most take under a second.
const hangAfter = 10 * time.Minute

var (
	first = flag.Uint64("first", 1, "the first seed")
	seeds = flag.Uint64("seeds", 100, "how many seeds to run")
	jobs  = flag.Int("jobs", runtime.NumCPU(), "how many to run at once")
	// Running twice shows whether a seed replays exactly. It is off because it doubles the work. Turn it on after a
	// change that adds a goroutine, a timer or a map. See journal/simulator.md.
	twice    = flag.Bool("twice", false, "run each seed twice, and fail unless the traces are equal")
	failures = flag.Int("failures", 20, "stop after this many")
	// Expecting a failure shows that the checks can find a bug. It is off because sound code must pass. Turn it on
	// with a bug planted or a fix undone. See journal/simulator.md.
	expect  = flag.Bool("expect-failure", false, "succeed at the first seed that fails, and only then")
	verbose = flag.Bool("v", false, "print the faults, the blocks and the validators' logs")
	// Wallets add the path of Hyperliquid's bots, a gain in coverage that has no figure. They are off because the
	// native path is the usual one; `make test` runs both. Turn them on after a change to that path. See
	// journal/eip712.md.
	wallets = flag.Bool("eip712", false, "have half of the traders sign EIP-712 requests")
	child   = flag.Bool("child", false, "run the first seed in this process")
)

// A result is what a seed that passed did.
type result struct {
	Trace  string // a hash of every event and message, with its time
	Counts map[string]int
}

func main() {
	flag.Parse()
	switch {
	case simulate == nil:
		fmt.Fprintln(os.Stderr, `The simulator needs its own build: run "make sim".`)
		os.Exit(2)
	case *child:
		simulate(*first, func() {
			_ = json.NewEncoder(os.Stdout).Encode(newWorld().run()) // the parent notices a failure
			os.Exit(0)
		})
	case runAll() == *expect:
		os.Exit(1)
	}
}

func runAll() (ok bool) {
	var (
		mu             sync.Mutex
		passed, failed int
		totals         = map[string]int{}
		running        errgroup.Group
	)
	enough := func() bool { mu.Lock(); defer mu.Unlock(); return failed >= *failures || *expect && failed > 0 }
	running.SetLimit(*jobs)
	for seed := *first; seed < *first+*seeds && !enough(); seed++ {
		running.Go(func() error {
			r, err := try(seed)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				if failed++; failed == 1 || !*expect {
					fmt.Printf("seed %d FAILED: %v\n  replay: %s\n", seed, err, replayCommand(seed))
				}
				return nil
			}
			if passed++; *seeds == 1 {
				fmt.Println("trace", r.Trace)
			}
			for what, n := range r.Counts {
				totals[what] += n
			}
			return nil
		})
	}
	_ = running.Wait() // none returns an error
	if *expect {
		clear(totals)
	}
	for _, what := range slices.Sorted(maps.Keys(totals)) {
		fmt.Printf("%12d %s\n", totals[what], what)
	}
	fmt.Printf("%d seeds passed, %d failed\n", passed, failed)
	return failed == 0
}

func replayCommand(seed uint64) string {
	command := fmt.Sprintf("make sim SEED=%d", seed)
	if planted != "" {
		command += " PLANT=" + planted
	}
	if *wallets {
		command += " ARGS=-eip712"
	}
	return command
}

func try(seed uint64) (result, error) {
	r, err := spawn(seed)
	if *twice {
		again, errAgain := spawn(seed)
		if again.Trace != r.Trace || fmt.Sprint(err) != fmt.Sprint(errAgain) {
			return r, fmt.Errorf("it did not repeat itself: trace %q (%v), then %q (%v)", r.Trace, err, again.Trace, errAgain)
		}
	}
	return r, err
}

// spawn runs one seed. A panic in any validator ends that process, and so fails it.
func spawn(seed uint64) (r result, err error) {
	self, err := os.Executable()
	if err != nil {
		return r, err
	}
	dir, err := os.MkdirTemp("", "halyard-sim")
	if err != nil {
		return r, err
	}
	defer os.RemoveAll(dir)
	ctx, cancel := context.WithTimeout(context.Background(), hangAfter)
	defer cancel()
	cmd := exec.CommandContext(ctx, self, "-child", fmt.Sprint("-first=", seed), fmt.Sprint("-v=", *verbose), fmt.Sprint("-eip712=", *wallets))
	// A collection that the limit starts runs beside the simulation, and may reorder its goroutines. So the limit is only
	// for a seed that runs away. Ten validators that all take a copy of the book reach 3 GiB, half of it untouched.
	cmd.Env, cmd.Dir = []string{"GOMAXPROCS=1", "GOGC=off", "GOMEMLIMIT=12GiB"}, dir
	var complaint strings.Builder
	if cmd.Stderr = &complaint; *verbose {
		cmd.Stderr = os.Stderr
	}
	out, err := cmd.Output()
	if err != nil {
		line, _, _ := strings.Cut(complaint.String(), "\n")
		return r, fmt.Errorf("%s (%w)", line, err)
	}
	return r, json.Unmarshal(out, &r)
}
