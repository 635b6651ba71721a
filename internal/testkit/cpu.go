package testkit

import (
	"syscall"
	"time"
)

// CPU is the processor time that the whole process has used, a benchmark's own clients included.
func CPU() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
