package workload

import (
	"fmt"
	"strings"
)

// Invitation is what an outside client needs to know of a run that has guests. It is empty if the run has none.
// The order is the run's fault order, and endpoint gives the URL of a validator's API.
func (w *Workload) Invitation(order []int, endpoint func(validator int) string) string {
	if w.Accounts.Guests == 0 {
		return ""
	}
	var b strings.Builder
	fmt.Fprintf(&b, "guests: %d with seed %d for %v\n", w.Accounts.Guests, w.Seed, w.Duration())
	for v := range w.Network.Validators {
		fmt.Fprintf(&b, "api: %d %s\n", v, endpoint(v))
	}
	for _, f := range w.Faults {
		fmt.Fprintf(&b, "fault: %s from %v to %v of %v\n", f.Kind, f.At, f.End(), f.Slice(order))
	}
	return b.String()
}
