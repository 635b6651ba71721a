package cputime

import (
	"testing"
	"time"

	"github.com/prometheus/procfs"
)

func TestNicedProgramsLeaveSpareTimeOnlyToOneThatIsNotNiced(t *testing.T) {
	core := procfs.CPUStat{User: 800, System: 400, Nice: 100, Idle: 20, Iowait: 3}
	for niceness, seconds := range map[int]time.Duration{-5: 123, 0: 123, 1: 23, 19: 23} {
		if got := spareOf(core, niceness); got != seconds*time.Second {
			t.Errorf("at niceness %d, %v is spare", niceness, got)
		}
	}
}
