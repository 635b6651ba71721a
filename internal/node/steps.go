package node

// This file times the steps of a start, so that the log shows why one was slow.

import (
	"cmp"
	"fmt"
	"time"

	"github.com/prometheus/procfs"
)

// startSteps belongs to the goroutine that starts the node.
type startSteps struct {
	began, last time.Time
	attrs       []any
}

// begin is given when the process began, or the zero time.
func (s *startSteps) begin(processBegan time.Time) {
	s.began = cmp.Or(processBegan, time.Now())
	s.last = s.began
}

// done notes the time since the last step, and how much the process has read from its disks so far.
func (s *startSteps) done(step string) {
	now := time.Now()
	s.attrs = append(s.attrs, step, fmt.Sprintf("%v/%dMiB", now.Sub(s.last).Round(time.Millisecond), processIO().ReadBytes>>20))
	s.last = now
}

// summary is for the log.
func (s *startSteps) summary() []any {
	return append([]any{"took", s.last.Sub(s.began).Round(time.Millisecond)}, s.attrs...)
}

// processIO is zero where the kernel keeps no counts.
func processIO() (counts procfs.ProcIO) {
	if self, err := procfs.Self(); err == nil {
		counts, _ = self.IO()
	}
	return counts
}
