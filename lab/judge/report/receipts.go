package report

import (
	"fmt"
	"maps"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Receipts are the times from the sending of a message to its first answer, the client's own round trip included.
// An answer of unknown_outcome counts as never. Refusals are left out, and so are orders in an envelope with a cancel.
type Receipts struct {
	OrderMS  Latency `json:"order_ms"`
	CancelMS Latency `json:"cancel_ms"`
	// BusiestLane is the validator that answered the most cancels, and BusiestLaneMS their times.
	BusiestLane   unit.Validator `json:"busiest_lane"`
	BusiestLaneMS Latency        `json:"busiest_lane_cancel_ms"`
}

func (r Receipts) String() string {
	return fmt.Sprintf("orders %v; cancels %v; cancels at validator %d %v", r.OrderMS, r.CancelMS, r.BusiestLane, r.BusiestLaneMS)
}

type receiptTimes struct {
	orders  times
	cancels map[unit.Validator]times
}

func (r *receiptTimes) count(m *message) {
	first, took := m.receipts[0], int32(infinite)
	switch {
	case first.present && first.refusal == refusal.None:
		took = int32(first.after - m.late)
	case first.refusal != refusal.UnknownOutcome:
		return
	}
	if !m.isCancel {
		if !m.hasCancelBeside {
			r.orders.count(took)
		}
		return
	}
	if r.cancels == nil {
		r.cancels = map[unit.Validator]times{}
	}
	ofLane := r.cancels[first.validator]
	ofLane.count(took)
	r.cancels[first.validator] = ofLane
}

func (r *receiptTimes) summary() Receipts {
	summary, all := Receipts{OrderMS: r.orders.summary()}, times{}
	for _, v := range slices.Sorted(maps.Keys(r.cancels)) {
		all.merge(r.cancels[v])
		if ofLane := r.cancels[v].summary(); ofLane.Count > summary.BusiestLaneMS.Count {
			summary.BusiestLane, summary.BusiestLaneMS = v, ofLane
		}
	}
	summary.CancelMS = all.summary()
	return summary
}
