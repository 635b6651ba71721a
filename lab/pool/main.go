// Command pool runs the lint and every test, as "make test" does. Run it from the root of the repository.
//
// It compiles each variant of the tests once, and then runs all jobs side by side, longest first, in two lanes.
// A job that reads the real clock starts only when the cores that it needs are free. All others run at idle priority,
// so they use what the first kind leaves and cannot make it late.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"regexp"
	"runtime"
	"slices"
	"syscall"
	"time"
)

type options struct {
	cores       int
	selection   *regexp.Regexp
	recordCosts bool
}

func main() {
	o := options{selection: regexp.MustCompile("")}
	flag.IntVar(&o.cores, "cores", runtime.NumCPU(), "how many cores to fill")
	flag.Func("run", "run only the jobs whose names match this regular expression", func(text string) (err error) {
		o.selection, err = regexp.Compile(text)
		return err
	})
	flag.BoolVar(&o.recordCosts, "record", false, "write what the jobs that passed have cost to "+costsFile)
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM, syscall.SIGHUP)
	defer stop()
	if err := run(ctx, o); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}

func run(ctx context.Context, o options) error {
	known, err := readCosts()
	if err != nil {
		return err
	}
	s, err := findSuite()
	if err != nil {
		return err
	}
	if _, err := stage(ctx, "build", s.builds(), known, o.cores); err != nil {
		return err
	}
	all, err := s.jobs()
	if err != nil {
		return err
	}
	selected := slices.DeleteFunc(slices.Clone(all), func(j job) bool { return !o.selection.MatchString(j.name) })
	if len(selected) == 0 {
		return fmt.Errorf("no job's name matches %q. %s lists them", o.selection, costsFile)
	}
	results, err := stage(ctx, "tests", selected, known, o.cores)
	if o.recordCosts {
		err = errors.Join(err, known.write(all, results))
	}
	return err
}

// stage runs jobs, and prints how each ended and how long all took.
func stage(ctx context.Context, name string, jobs []job, known costs, cores int) ([]result, error) {
	began := time.Now()
	var results []result
	var failures []error
	var cpu time.Duration
	schedule(ctx, jobs, known, cores, func(r result) {
		results, cpu = append(results, r), cpu+r.cpu
		r.print(time.Since(began))
		if r.err != nil {
			failures = append(failures, fmt.Errorf("FAIL %s", r.name))
		}
	})
	fmt.Printf("== %s: %d jobs took %v, and %v of CPU\n", name, len(results), time.Since(began).Round(time.Second), cpu.Round(time.Second))
	if failures != nil {
		failures = append(failures, errors.New("to run a job again: make test RUN='its name'"))
	}
	return results, errors.Join(append(failures, ctx.Err())...)
}
