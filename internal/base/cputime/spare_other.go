//go:build !linux

package cputime

import "time"

// spareTime is 0, since only Linux is asked what its cores have done.
func spareTime() time.Duration { return 0 }
