package health

import (
	"fmt"
	"time"
)

// Observer is what only an observer reports.
type Observer struct {
	Upstreams []Upstream `json:"upstreams"`
	// Delay is how long after its votes the newest block was applied.
	Delay time.Duration `json:"delay_ns"`
	// WorstDelay is the longest of the last 32 blocks.
	WorstDelay time.Duration `json:"worst_delay_ns"`
	// Tier is how many links lie between it and the validators.
	Tier int `json:"tier"`
	// TakesNoOrders says that every upstream that is up is closed to orders.
	TakesNoOrders bool `json:"takes_no_orders,omitempty"`
}

// Upstream is one node that an observer may follow.
type Upstream struct {
	Address string `json:"address"`
	Source  bool   `json:"source"`            // blocks come from it
	Trouble string `json:"trouble,omitempty"` // why it is not used
}

// Up counts the upstreams that have no trouble.
func (o *Observer) Up() (count int) {
	for _, u := range o.Upstreams {
		if u.Trouble == "" {
			count++
		}
	}
	return count
}

// whyNotServing is empty if an observer has a current ledger and a book that keeps up.
func (r *Report) whyNotServing() string {
	switch {
	case !r.Started:
		return "it is reading its disk"
	case !r.Ledger.Current && r.Observer.Up() == 0:
		return "none of its upstreams is of use"
	case !r.Ledger.Current:
		return fmt.Sprintf("it is catching up, or the chain has halted: it is at block %d", r.Ledger.Height)
	case r.Observer.TakesNoOrders:
		return "none of its upstreams takes orders"
	case r.bookKeepsUp():
		return ""
	}
	return r.whyBookTrails()
}

// describeObserver is the lines of String that are an observer's.
func (r *Report) describeObserver(line func(label, format string, args ...any)) {
	line("Serving:", "%s", yesOr(r.whyNotServing()))
	if r.Observer.Tier > 1 {
		line("Tier:", "%d links from the validators", r.Observer.Tier)
	}
	for _, u := range r.Observer.Upstreams {
		switch {
		case u.Trouble != "":
			line("Upstream:", "%s is not used: %s", u.Address, u.Trouble)
		case u.Source:
			line("Upstream:", "%s takes orders, and sends blocks %v after their votes",
				u.Address, r.Observer.Delay.Round(time.Millisecond))
		default:
			line("Upstream:", "%s takes orders", u.Address)
		}
	}
}

func (e exporter) observer(o *Observer) {
	e.gauge("observer_upstreams", "Upstreams that this observer is given, and its places for those that it finds.", float64(len(o.Upstreams)))
	e.gauge("observer_upstreams_up", "Those that are up and take orders, and have not lately lied or lost orders.", float64(o.Up()))
	e.gauge("observer_delay_seconds", "How long after its votes the newest block was applied.", o.Delay.Seconds())
	e.gauge("observer_worst_delay_seconds", "The longest such delay of the last 32 blocks.", o.WorstDelay.Seconds())
	e.gauge("observer_tier", "How many links lie between this observer and the validators.", float64(o.Tier))
}
