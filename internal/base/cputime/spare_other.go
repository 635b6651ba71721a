//go:build !linux

package cputime

import "time"

// coreTimes are 0, since only Linux is asked what its cores have done.
func coreTimes() (spare, interrupts time.Duration) { return 0, 0 }

// waited is 0 for the same reason.
func waited() time.Duration { return 0 }
