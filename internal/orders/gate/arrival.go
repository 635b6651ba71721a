package gate

import (
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// An Arrival is an envelope as a trader or an observer hands it in.
type Arrival struct {
	Raw         []byte
	CancelsOnly bool // an observer has refused its placements
	IsBackup    bool // another node has been sent it too

	// GivesWayAt is when its orders give way to the cancels that may wait behind it. With the zero time they never do.
	GivesWayAt time.Time
}

func (a Arrival) isBacklog(now time.Time) bool {
	return !a.GivesWayAt.IsZero() && now.After(a.GivesWayAt)
}

func (a Arrival) decode() (*envelope.Envelope, error) {
	e, err := envelope.Decode(a.Raw)
	if err != nil {
		return nil, err
	}
	e.IsBackup = a.IsBackup
	if !a.CancelsOnly {
		return e, nil
	}
	if !e.HasCancel() {
		return nil, refusal.Errorf(refusal.Malformed, "only its cancels are forwarded, but it has none")
	}
	return e.WithoutPlacements(), nil
}
