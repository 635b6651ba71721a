package cputime

import (
	"os"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// coreTimes sums two counters over the cores that this process may run on. Spare is the time that it could have had and
// did not want: they were idle, or ran only programs that give way to it. Interrupts is the time that they spent on interrupts.
// Both are 0 if the system does not say.
func coreTimes() (spare, interrupts time.Duration) {
	var allowed unix.CPUSet
	if err := unix.SchedGetaffinity(0, &allowed); err != nil {
		return 0, 0
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, 0
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0, 0
	}
	var spareSeconds, interruptSeconds float64
	for number, core := range stat.CPU {
		if allowed.IsSet(int(number)) {
			spareSeconds += core.Idle + core.Iowait + core.Nice
			interruptSeconds += core.IRQ + core.SoftIRQ
		}
	}
	return time.Duration(spareSeconds * float64(time.Second)), time.Duration(interruptSeconds * float64(time.Second))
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
