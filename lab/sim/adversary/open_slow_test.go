package main

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
)

// These show open bugs on whole validators. Each network is so large that any seed should fail.

func TestUncaughtLiarsAmongLaggardsDoNotStopFills(t *testing.T) {
	if knownbug.Open(t, 742, "trading: .* for 15s") {
		return
	}
	run(t, build(t), "-extra=uncaught", "-validators=22", "-seeds=1")
}

func TestTheOnsetOfALargeFaultCausesNoHalt(t *testing.T) {
	if knownbug.Open(t, 928, "there was a halt of") {
		return
	}
	run(t, build(t), "-extra=struck", "-validators=31", "-seeds=1", "-no-halts")
}

// In this seed the nine liars commit empty blocks at the last moment.
func TestLiarsInARowCauseNoHalt(t *testing.T) {
	if knownbug.Open(t, 934, "there was a halt of") {
		return
	}
	run(t, build(t), "-row=28", "-first=23", "-seeds=1", "-no-halts")
}

// This bug needs only four validators.
func TestAValidatorThatWasAwayAtThePeakSoonHasItsBook(t *testing.T) {
	if knownbug.Open(t, 3944, "has no current book 16s after a restart") {
		return
	}
	run(t, build(t), "-extra=absence", "-validators=4", "-seeds=1")
}
