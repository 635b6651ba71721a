package workload

import (
	"fmt"
	"strings"
)

// Invitation is what an outside client needs to know of a run that has guests. It is empty if the run has none.
// The order is the run's fault order, and endpoint gives the URL of a node's API.
// Any observers are the last of the nodes.
func (w *Workload) Invitation(order []int, endpoint func(node int) string) string {
	if w.Accounts.Guests == 0 {
		return ""
	}
	var b strings.Builder
	fmt.Fprintf(&b, "guests: %d with seed %d for %v\n", w.Accounts.Guests, w.Seed, w.Duration())
	if w.Network.Observers > 0 {
		fmt.Fprintf(&b, "observers: %d\n", w.Network.Observers)
	}
	for node := range w.Network.Nodes() {
		fmt.Fprintf(&b, "api: %d %s\n", node, endpoint(node))
	}
	for _, f := range w.Faults {
		fmt.Fprintf(&b, "fault: %s from %v to %v of %v\n", f.Kind, f.At, f.End(), f.Slice(order))
	}
	return b.String()
}
