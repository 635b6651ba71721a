package cputime

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// spare is the processor time so far that this process could have had and did not want: the time for
// which the cores that it may run on were idle, or ran only programs that give way to it.
// It is 0 if the system does not say.
func spare() time.Duration {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return 0
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0
	}
	var seconds float64
	for number, core := range stat.CPU {
		if allowed.IsSet(int(number)) {
			seconds += core.Idle + core.Iowait + core.Nice
		}
	}
	return time.Duration(seconds * float64(time.Second))
}

// waited is the time so far that this process's threads have spent in the kernel's queues for a core.
func waited() (total time.Duration) {
	threads, err := procfs.AllThreads(os.Getpid())
	if err != nil {
		return 0
	}
	for _, thread := range threads {
		if stat, err := thread.Schedstat(); err == nil {
			total += time.Duration(stat.WaitingNanoseconds)
		}
	}
	return total
}
