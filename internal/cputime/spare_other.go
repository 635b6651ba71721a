//go:build !linux

package cputime

import "time"

// spare is 0, since only Linux is asked how idle its cores are.
func spare() time.Duration { return 0 }

// waited is 0 for the same reason.
func waited() time.Duration { return 0 }
