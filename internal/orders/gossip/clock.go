package gossip

// The ledger ignores a report that is dated too far ahead, and an index needs a quorum's reports. So a validator whose
// clock is fast dates its reports by the chain's time, and its prices still count.

import (
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// wrongClockLead is more than a proposer can backdate a cut by, and less than a report may be ahead of one.
const wrongClockLead = 4 * unit.Second

// clockLead is how far this validator's clock is ahead of the chain's, given that a cut has just read a batch with that stamp.
// It is 0 unless the clock is surely wrong.
//
// A batch is sealed before the cut that reads it is taken, so slow links and slow blocks can only make the lead seem less.
// Stamps wait for a clock that has been put back, and so may be later than now.
func clockLead(stamp, cutTime, now unit.Time) unit.Time {
	if lead := min(stamp, now) - cutTime; lead > wrongClockLead {
		return lead
	}
	return 0
}

// ClockLead is how far this validator's clock is ahead of the chain's, if it is surely wrong. Any goroutine may call it.
func (p *Publisher) ClockLead() time.Duration { return time.Duration(p.sharedLead.Load()) }
