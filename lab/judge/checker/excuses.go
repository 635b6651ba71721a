package checker

import (
	"fmt"
	"strings"
)

// An Excuse is a reason for which the checker passes what would otherwise break a promise, or leaves it unjudged.
// Each use is counted, so that a pass shows how much it rests on them. None goes by a node's word about itself.
type Excuse uint8

// The excuses. Those for a stale fill come first, in the order of how near its cancel came to being protected.
const (
	noExcuse Excuse = iota
	CancelNotReceived
	ReceivedTooLate
	ReceiverStayedAway
	CancelOnlyRanOut
	StaleBeyondF

	StallBeyondF
	ComingBack
	FewCrossing
	CancelOnlyAfterHalt
	SlowBlock
	PaceNotJudged
	DiskHarmed
	TriggerHeld
	DropNotJudged
	LiarForged
	excuseCount
)

var excuses = [excuseCount]string{
	CancelNotReceived:   "stale fills whose cancel no honest node had called received",
	ReceivedTooLate:     "stale fills whose cancel was received in no halt, and not long before the taker",
	ReceiverStayedAway:  "stale fills whose cancel was received in a halt, by a node that then stayed away or lost its disk",
	CancelOnlyRanOut:    "stale fills after cancel-only blocks had run into their limit",
	StaleBeyondF:        "stale fills after over f had lied or lost their disks, or had any fault as a halt ended",
	StallBeyondF:        "long waits while over f were faulty",
	ComingBack:          "long waits that had the longer limit, for faults or lags of over f",
	FewCrossing:         "long waits for a fill, with few crossing orders",
	CancelOnlyAfterHalt: "cancel-only blocks just after a halt",
	SlowBlock:           "blocks that traded after a long gap, on a quorum's reports",
	PaceNotJudged:       "periods too short, faulty or busy to judge the pace by",
	DiskHarmed:          "resets and losses of outcomes after a disk was harmed",
	TriggerHeld:         "times that a due trigger may have had a cause to stay armed",
	DropNotJudged:       "orders dropped for a reason that the record cannot confirm",
	LiarForged:          "bad proofs from liars",
}

// excused counts a use of e if it applies, and reports whether it does.
func (v *Verdict) excused(e Excuse, applies bool) bool {
	if applies {
		v.Excuses[e]++
	}
	return applies
}

func (v *Verdict) describeExcuses(b *strings.Builder) {
	b.WriteString("\nexcused:\n")
	if v.Excuses == [excuseCount]int{} {
		b.WriteString("  nothing\n")
	}
	for e, count := range v.Excuses {
		if count > 0 {
			fmt.Fprintf(b, "  %9d %s\n", count, excuses[e])
		}
	}
}
