// Package cputime reads how much processor time this process has used.
package cputime

import (
	"syscall"
	"time"
)

// Used is the processor time of the whole process so far, in user code and in the kernel.
func Used() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // fails only for a bad argument
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
