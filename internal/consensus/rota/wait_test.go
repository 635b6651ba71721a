package rota

import (
	"testing"
	"time"
)

func TestAValidatorsOwnWorkDoesNotCountAgainstTheProposer(t *testing.T) {
	w := Wait{Least: 350 * time.Millisecond, Most: 3 * time.Second, MaxUnable: 3 * time.Second}
	w.Pass(100*time.Millisecond, Idle)
	w.Pass(time.Minute, Matching)
	if w.Left(false) != 250*time.Millisecond || w.Left(true) != 250*time.Millisecond {
		t.Errorf("a match left %v on the clock", w.Left(true))
	}
	w.Pass(3*time.Second, Unable)
	if w.Left(false) != 250*time.Millisecond {
		t.Errorf("catching up left %v on the clock", w.Left(false))
	}
	if w.Left(true) != 0 {
		t.Error("a laggard goes on waiting after an honest witness is done")
	}
	if w.Pass(250*time.Millisecond, Unable); w.Left(false) != 0 {
		t.Error("it would wait for ever if nobody could witness")
	}
}

func TestOnlyTheTimeForAMatchMayExceedTheOperatorsLimit(t *testing.T) {
	w := Wait{Least: 350 * time.Millisecond, Most: 3 * time.Second, Measures: Measures{Signing: time.Minute}}
	if w.Pass(3*time.Second, Idle); w.Left(false) != 0 {
		t.Errorf("a slow disk leaves %v on the clock", w.Left(false))
	}
	if w.Match = 5 * time.Second; w.Left(false) != 5*time.Second {
		t.Errorf("a late cut that took 5 s to match leaves %v on the clock", w.Left(false))
	}
}
