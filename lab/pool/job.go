package main

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"
)

const (
	// hung is how long a job may take. Go's tests have a shorter limit of their own, at which they print their stacks.
	hung = 45 * time.Minute
	// grace is how long a job has to stop its own processes, once it is told to end.
	grace = 5 * time.Second
	// noteworthy is how long a job that passes must take to be given a line.
	noteworthy = 10 * time.Second
)

// A job is a command that passes if it exits with 0.
type job struct {
	name    string
	command []string
	dir     string   // relative to the repository's root
	env     []string // beyond the pool's own
	// isTimed says that the job waits on the real clock, so that it may fail if it is kept from a core.
	isTimed bool
}

type result struct {
	name string
	cost
	output []byte
	err    error
}

// run runs the job with a temporary folder of its own, and leaves none of its process group behind.
func (j job) run(ctx context.Context) result {
	r := result{name: j.name}
	scratch, err := os.MkdirTemp("", "job")
	if err != nil {
		r.err = err
		return r
	}
	defer os.RemoveAll(scratch)
	// The output goes to a file, since a process that the job leaves behind would hold a pipe open.
	output, err := os.Create(filepath.Join(scratch, "output"))
	if err != nil {
		r.err = err
		return r
	}
	defer output.Close()

	ctx, cancel := context.WithTimeout(ctx, hung)
	defer cancel()
	words := j.command
	if !j.isTimed {
		words = slices.Concat(atIdlePriority(), words)
	}
	command := exec.CommandContext(ctx, words[0], words[1:]...)
	command.Dir, command.Stdout, command.Stderr = j.dir, output, output
	command.Env = slices.Concat(command.Environ(), j.env, []string{"TMPDIR=" + scratch})
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGINT) }
	command.WaitDelay = grace

	began := time.Now()
	r.err = command.Run()
	if state := command.ProcessState; state != nil {
		r.cost = cost{wall: time.Since(began), cpu: state.UserTime() + state.SystemTime()}
		_ = syscall.Kill(-state.Pid(), syscall.SIGKILL) // The group is usually empty.
	}
	if r.output, err = os.ReadFile(output.Name()); r.err == nil {
		r.err = err
	}
	return r
}

// atIdlePriority is the words that make a command give way to all others.
func atIdlePriority() []string {
	if _, err := exec.LookPath("chrt"); err == nil {
		return []string{"chrt", "--idle", "0"}
	}
	return []string{"nice", "-n", "19"}
}

var (
	// remarkable matches the lines that are worth seeing even of a job that passed.
	remarkable = regexp.MustCompile(`(?m)^.*(expected failure, bug|NOT RUN: this needs).*\n|^--- SKIP.*\n`)
	// routine matches the lines that are not worth seeing even of one that failed.
	routine = regexp.MustCompile(`(?m)^ *(=== (RUN|PAUSE|CONT)|--- PASS).*\n`)
)

func (r result) print(now time.Duration) {
	remarks := remarkable.FindAll(r.output, -1)
	switch {
	case r.err != nil:
		fmt.Printf("%s\n%4.0fs FAIL %s (%v, after %.0f s)\n", routine.ReplaceAll(r.output, nil), now.Seconds(), r.name, r.err, r.wall.Seconds())
	case r.wall >= noteworthy || remarks != nil:
		fmt.Printf("%4.0fs ok   %s (%.0f s, and %.0f of CPU)\n%s", now.Seconds(), r.name, r.wall.Seconds(), r.cpu.Seconds(), slices.Concat(remarks...))
	}
}
