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

// A Reading holds counters since the start, and how far apart they were read.
type Reading struct {
	// Used is the processor time of the whole process.
	Used time.Duration
	// Spare is the time that its cores had left over, or 0 if that is not known.
	Spare time.Duration
	// Interrupts is the time that its cores spent on interrupts, which is mostly the kernel's work on packets, or 0 if that
	// is not known. Some kernels count a part of it in Used too.
	Interrupts time.Duration
	// Waited is the time for which its threads were ready to run but had no core, or 0 if that is not known.
	// It can fall, since the wait of a thread that has ended is forgotten.
	Waited time.Duration
	// Lag is the most by which Spare and Interrupts are older than Used.
	Lag time.Duration
}

// Detail says whether a Reading has Waited. That takes a file for each thread, which is slow when the cores are full.
type Detail bool

// The two details.
const (
	WithWaits    Detail = true
	WithoutWaits Detail = false
)

// Read takes a Reading. In a flood that can take seconds, so Used is read last, and agrees with a clock that is read next.
func Read(detail Detail) Reading {
	var r Reading
	if detail == WithWaits {
		r.Waited = waited()
	}
	began := time.Now()
	r.Spare, r.Interrupts = coreTimes()
	r.Used = Used()
	r.Lag = time.Since(began)
	return r
}
