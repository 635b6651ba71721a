package admission

// This file holds the lane to the window on uncommitted work; see budget.Window.

import "github.com/halyard-exchange/halyard/protocol/unit"

const (
	// The lane fills what is left of the window over fillTime, so the accounts that send most are refused before it is full.
	fillTime = 250 * unit.Millisecond
	// One part in leastFree of the lane's own window always counts as free, so that the lightest accounts still get through.
	leastFree = 64
	// noLimit is a rate that no lane reaches.
	noLimit unit.Work = 1 << 26
)

// windowRate is the work a second that the window has room for. The lane gets its share of what all lanes
// together leave free. It may always use its own share of the whole, so liars cannot shut it out by filling theirs.
func (t Terms) windowRate() unit.Work {
	if t.Window == 0 {
		return noLimit
	}
	share := func(whole unit.Work) unit.Work { return whole * t.Rate / max(t.Total, 1) }
	own := share(t.Window)
	free := max(own-t.Backlog, share(t.Window-t.TotalBacklog), own/leastFree, 1)
	return min(free.PerSecond(fillTime), noLimit)
}

// windowIsFull reports whether all lanes together have left less than an eighth of the window.
func (t Terms) windowIsFull() bool { return t.Window > 0 && 8*t.TotalBacklog > 7*t.Window }

// A window is an allowance that earns at the windowRate. It decides only what is admitted, and makes nothing wait.
type window struct{ allowance }

func (w *window) forgive() { w.earned += max(w.debt(), 0) }

// earn brings the window up to date. Its rate can fall a hundredfold within a moment. The debt then falls with
// it, since that work is in the backlog already, and would otherwise shut out even revocations for many seconds.
func (w *window) earn(rate unit.Work, now unit.Time) {
	if owed := w.debt(); owed > 0 && rate < w.rate {
		w.earned += owed - owed*cost(rate)/cost(w.rate)
	}
	w.allowance.earn(rate, now)
}
