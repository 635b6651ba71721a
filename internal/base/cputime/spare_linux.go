package cputime

import (
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// spareTime is the time that this process could have had on its cores and did not want: they were idle, or ran only
// programs that give way to it. It is 0 if the system does not say.
func spareTime() time.Duration {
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
	priority, err := unix.Getpriority(unix.PRIO_PROCESS, unix.Getpid())
	if err != nil {
		return 0
	}
	niceness := 20 - priority // The system call avoids negative results.
	var spare time.Duration
	for number, core := range stat.CPU {
		if allowed.IsSet(int(number)) {
			spare += spareOf(core, niceness)
		}
	}
	return spare
}

// spareOf is one core's spare time for a process of that niceness. Linux counts the time of all niced programs together.
// If this process is one of them, that time includes its own and that of its equals, so none of it is spare.
func spareOf(core procfs.CPUStat, niceness int) time.Duration {
	seconds := core.Idle + core.Iowait
	if niceness <= 0 {
		seconds += core.Nice
	}
	return time.Duration(seconds * float64(time.Second))
}
