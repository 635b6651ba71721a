package follow

// An upstream gives its verdict at once, since the observer's next cancels wait for it. If the order must first wait for
// its turn in the lane, it may yet be dropped. The verdict then says so, and the observer asks about it as it does about cancels.

import (
	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// isWaiting reports whether an upstream's verdict says that it has taken an envelope, whose orders are in no lane yet.
func isWaiting(verdict error) bool { return verdict == error(admission.ErrWaiting) }

// Entry is that of gate.Inquirer.
func (f *Forwarder) Entry(envelope unit.Fingerprint) (admission.Standing, <-chan struct{}) {
	return f.entries.standing(envelope)
}

// noteEntries takes an upstream's verdicts on a lot.
func (f *Forwarder) noteEntries(u *upstream, lot []*parcel, all verdicts) {
	var waiting, entered fingerprints
	for i, p := range lot {
		switch {
		case p.OnlyCancels():
		case isWaiting(all[i]):
			waiting = append(waiting, p.Fingerprint)
		case hasIt(all[i]):
			entered = append(entered, p.Fingerprint)
		}
	}
	f.entries.await(u, waiting)
	f.entries.decide(entered, admission.Assured) // An earlier copy may have waited.
}

func (s *Server) serveEntries(c *call) error {
	asked, err := wire.DecodeMessage[fingerprints](c.request)
	if err != nil {
		return err
	}
	answer := cancelStandings(s.Source.Entries(c.ctx, *asked, standingsWait))
	return c.reply(answer.Append(nil))
}
