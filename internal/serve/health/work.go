package health

import (
	"fmt"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Work is whether the chain sees a validator at work, and what that has earned it.
type Work struct {
	// MissedVotes counts the blocks since its start that were decided before it voted.
	MissedVotes uint64 `json:"missed_votes"`
	SeenVoting  bool   `json:"seen_voting"`
	SeenPricing bool   `json:"seen_pricing"`

	// These count from when validators first had a share of the fees.
	PaidBlocks   uint64      `json:"paid_blocks"`
	UnpaidBlocks uint64      `json:"unpaid_blocks"`
	Owed         unit.Micros `json:"owed"`
	Paid         unit.Micros `json:"paid"`
	Forgone      unit.Micros `json:"forgone"`
}

func (w *Work) whyNotSeen() string {
	switch {
	case !w.SeenVoting:
		return "most of the others say that they get none of its votes"
	case !w.SeenPricing:
		return "the chain has no recent price from it"
	}
	return ""
}

func (w *Work) describe(line func(label, format string, args ...any)) {
	line("At work:", "%s. Votes missed since it started: %d", yesOr(w.whyNotSeen()), w.MissedVotes)
	line("Pay:", "%s", w.describePay())
}

func (w *Work) describePay() string {
	if w.PaidBlocks+w.UnpaidBlocks == 0 {
		return "none: no decree has given validators a share of the fees"
	}
	return fmt.Sprintf("$%v paid and $%v owed. It has forgone $%v, in %d of %d blocks", w.Paid, w.Owed, w.Forgone, w.UnpaidBlocks, w.PaidBlocks+w.UnpaidBlocks)
}

func (e exporter) work(w *Work) {
	e.send(prometheus.CounterValue, "missed_votes_total", "Blocks that were decided before this validator voted.", float64(w.MissedVotes))
	e.gauge("at_work", "1 if the chain sees this validator vote and report prices, and so would pay it.", oneIf(w.whyNotSeen() == ""))
	e.send(prometheus.CounterValue, "unpaid_blocks_total", "Blocks in which it forwent its share of the fees.", float64(w.UnpaidBlocks))
	e.send(prometheus.CounterValue, "pay_earned_dollars_total", "Its share of the fees, paid or owed.", dollars(w.Paid+w.Owed))
	e.send(prometheus.CounterValue, "pay_forgone_dollars_total", "What it would have earned in the blocks in which it was not at work.", dollars(w.Forgone))
}
