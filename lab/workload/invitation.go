package workload

import (
	"fmt"
	"strings"
)

// Invitation is what an outside client needs to know of a run that has guests. It is empty if the run has none.
// The order is the run's fault order, and endpoint gives the URL of a node's API.
// If the run has observers, guests are told only of those, numbered from 0, and of their faults.
func (w *Workload) Invitation(order []int, endpoint func(validator int) string) string {
	if w.Accounts.Guests == 0 {
		return ""
	}
	var b strings.Builder
	fmt.Fprintf(&b, "guests: %d with seed %d for %v\n", w.Accounts.Guests, w.Seed, w.Duration())
	servers := w.Network.Servers()
	for i, node := range servers {
		fmt.Fprintf(&b, "api: %d %s\n", i, endpoint(node))
	}
	for _, f := range w.Faults {
		if strikesServers := w.Network.IsObserver(f.From) || w.Network.Observers == 0; !strikesServers {
			continue
		}
		struck := f.Slice(order)
		for i := range struck {
			struck[i] -= servers[0]
		}
		fmt.Fprintf(&b, "fault: %s from %v to %v of %v\n", f.Kind, f.At, f.End(), struck)
	}
	return b.String()
}
