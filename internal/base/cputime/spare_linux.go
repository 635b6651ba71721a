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
	var spareSeconds float64
	for number, core := range stat.CPU {
		if allowed.IsSet(int(number)) {
			spareSeconds += core.Idle + core.Iowait + core.Nice
		}
	}
	return time.Duration(spareSeconds * float64(time.Second))
}
