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
	return a.flag(e)
}

// decodeAll is decode for each, with their hashes taken side by side. It leaves nil in place of those that it refuses.
func decodeAll(arrivals []Arrival, verdicts []error) []*envelope.Envelope {
	var decoder envelope.Decoder // It has no room, so an envelope that is kept for long holds no other's memory.
	envelopes := make([]*envelope.Envelope, len(arrivals))
	for i, a := range arrivals {
		envelopes[i], verdicts[i] = decoder.Read(a.Raw)
	}
	allAreWellFormed := decoder.Finish() == nil
	for i, a := range arrivals {
		switch {
		case !allAreWellFormed:
			envelopes[i], verdicts[i] = a.decode()
		case verdicts[i] == nil:
			envelopes[i], verdicts[i] = a.flag(envelopes[i])
		}
	}
	return envelopes
}

// flag gives a's decoded envelope what its sender has said of it.
func (a Arrival) flag(e *envelope.Envelope) (*envelope.Envelope, error) {
	e.IsBackup = a.IsBackup
	if !a.CancelsOnly {
		return e, nil
	}
	if !e.HasCancel() {
		return nil, refusal.Errorf(refusal.Malformed, "only its cancels are forwarded, but it has none")
	}
	return e.WithoutPlacements(), nil
}
