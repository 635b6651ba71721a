package link

import (
	"bytes"
	"cmp"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"slices"
	"sync"
	"syscall"
	"time"
)

// maxShardConnections keeps a relay process to about a tenth of a core. That is less than
// one thread's fair share of a full machine, so it is on time even where it has no priority.
const maxShardConnections = 400

// relayNiceness gives a relay about 28 times the weight of a validator's thread.
const relayNiceness = -15

// A Fleet is the relay processes of one network. Any goroutine may call it.
type Fleet struct {
	mu     sync.Mutex
	shards []*shard
}

// A shard is one relay process.
type shard struct {
	routes  []int // indexes into the Fleet's routes
	load    int   // expected connections
	cmd     *exec.Cmd
	stdin   io.Closer
	stderr  bytes.Buffer
	encoder *gob.Encoder
	decoder *gob.Decoder
}

// Start opens every route, in as many processes as they need. argv is a command
// that calls Serve on its standard input and output. seed fixes the draws of
// jitter and loss, though not which bytes meet them.
func Start(argv []string, routes []Route, seed int64) (*Fleet, error) {
	var limit syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit); err != nil {
		return nil, err
	}
	// A connection takes two descriptors, and as many again while it is being replaced.
	perShard := int(min(maxShardConnections, limit.Cur/5))
	f := new(Fleet)
	for i, s := range share(routes, perShard) {
		if err := s.start(argv); err != nil {
			f.Close()
			return nil, fmt.Errorf("start a relay: %w", err)
		}
		f.shards = append(f.shards, s)
		if _, err := s.call(setup{pick(routes, s.routes), uint64(seed) + uint64(i)<<32}); err != nil {
			f.Close()
			return nil, err
		}
		s.favour()
	}
	return f, nil
}

// share deals the routes out evenly, over enough shards for perShard connections each.
func share(routes []Route, perShard int) []*shard {
	if len(routes) == 0 {
		return nil
	}
	total := 0
	for _, r := range routes {
		total += r.Connections
	}
	shards := make([]*shard, 1+total/perShard)
	for i := range shards {
		shards[i] = new(shard)
	}
	for i, r := range routes {
		s := slices.MinFunc(shards, func(a, b *shard) int { return cmp.Compare(a.load, b.load) })
		s.routes, s.load = append(s.routes, i), s.load+r.Connections
	}
	return shards
}

func pick[T any](all []T, indexes []int) []T {
	picked := make([]T, len(indexes))
	for i, index := range indexes {
		picked[i] = all[index]
	}
	return picked
}

// Processes is the number of relay processes.
func (f *Fleet) Processes() int { return len(f.shards) }

// SetFaults takes one Fault for each route given to Start, and returns once
// all are in force.
func (f *Fleet) SetFaults(faults []Fault) error {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range f.shards {
		if _, err := s.call(command{pick(faults, s.routes)}); err != nil {
			return err
		}
	}
	return nil
}

// Stats sums the relays' counters. It fails if any relay has stopped.
func (f *Fleet) Stats() (*Stats, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	total := new(Stats)
	for _, s := range f.shards {
		stats, err := s.call(command{})
		if err != nil {
			return nil, err
		}
		total.add(stats)
	}
	return total, nil
}

// Close ends the relays, and returns the CPU time that they used.
func (f *Fleet) Close() (cpu time.Duration) {
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range f.shards {
		s.stop()
		cpu += s.cmd.ProcessState.UserTime() + s.cmd.ProcessState.SystemTime()
	}
	return cpu
}

func (s *shard) start(argv []string) error {
	s.cmd = exec.Command(argv[0], argv[1:]...)
	s.cmd.Env = append(os.Environ(), "GOMAXPROCS=2") // The loop keeps one even while it pauses, and commands are read on the other.
	s.cmd.Stderr = &s.stderr
	// In a session of its own a relay is spared Ctrl-C. And where Linux shares the CPU
	// among sessions first, it does not queue behind the threads of every validator.
	s.cmd.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	stdin, inErr := s.cmd.StdinPipe()
	stdout, outErr := s.cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr); err != nil {
		return err
	}
	s.stdin, s.encoder, s.decoder = stdin, gob.NewEncoder(stdin), gob.NewDecoder(stdout)
	return s.cmd.Start()
}

// favour has a relay's threads run ahead of the validators', if this user may ask for that. A session of its own does
// the same, but not in a container or another control group. There, on a full machine, every link would be late.
func (s *shard) favour() {
	_ = syscall.Setpriority(syscall.PRIO_PGRP, s.cmd.Process.Pid, relayNiceness) // Stats show the lateness if it is refused.
}

func (s *shard) call(message any) (*Stats, error) {
	stats := new(Stats)
	if s.encoder.Encode(message) != nil || s.decoder.Decode(stats) != nil {
		s.stop()
		return nil, fmt.Errorf("a relay stopped (%v): %s", s.cmd.ProcessState, bytes.TrimSpace(s.stderr.Bytes()))
	}
	return stats, nil
}

func (s *shard) stop() {
	_ = s.stdin.Close()
	_ = s.cmd.Wait() // ProcessState has the result, and a second Wait does nothing
}
