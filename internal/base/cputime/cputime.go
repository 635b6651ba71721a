// Package cputime reads how much processor time this process has used, and how much more it could have had.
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

// A Reading holds counters since the start.
type Reading struct {
	// Used is the processor time of the whole process.
	Used time.Duration
	// Spare is the time that its cores had left over, or 0 if that is not known.
	Spare time.Duration
}

// Read takes a Reading. In a flood that can take seconds, so Used is read last, and agrees with a clock that is read next.
func Read() Reading {
	spare := spareTime()
	return Reading{Used: Used(), Spare: spare}
}
