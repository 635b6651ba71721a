package health

import (
	"fmt"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/service"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// stuckBlocks is how far the chain must go on while a validator stands still.
const stuckBlocks = 64

// stuckBookTime is longer than a book waits for its checkpoint on a starved host.
const stuckBookTime = 5 * time.Minute

// Probe is a node's probe for systemd. A node is stuck if it gives no report, or if the chain goes on while it neither
// applies a block nor fetches a part of a ledger. So is one whose book stands still beside a quorum of current books. In a halt
// the chain does not go on, so no halt restarts anybody.
func Probe(report func() Report) service.Probe {
	type place struct {
		height  unit.Height
		fetched Progress
	}
	var at place
	var provenThen unit.Height // when it was first seen to be behind there, or 0
	var book bookWatch
	return func() (status string, isStuck bool) {
		r := report()
		l := r.Ledger
		if now := (place{l.Height, l.Fetched}); now != at {
			at, provenThen = now, 0
		}
		if isBehind := l.Proven > l.Height+1 && !l.Retired; !isBehind {
			provenThen = 0
		} else if provenThen == 0 {
			provenThen = l.Proven
		}
		switch {
		case book.isStuck(&r):
			return fmt.Sprintf("its book is stuck at block %d, while the ledger has gone on to %d", r.Book.Height, l.Height), true
		case provenThen != 0 && l.Proven >= provenThen+stuckBlocks:
			return fmt.Sprintf("stuck at block %d, while the chain has gone on to %d", l.Height, l.Proven), true
		case r.WhyNotReady() != "":
			return "not ready: " + r.WhyNotReady(), false
		}
		return fmt.Sprint("ready, at block ", l.Height), false
	}
}

// A bookWatch follows a book from one probe to the next.
type bookWatch struct {
	at    Book
	since time.Time
	from  unit.Height // of the ledger then
}

// isStuck excuses a book that may be waiting for batches which no peer has. A restart would not bring those.
func (w *bookWatch) isStuck(r *Report) bool {
	canBeFed := r.Network.QuorumPower > 0 && r.Network.OthersPower >= r.Network.QuorumPower
	if !r.Book.Held || !canBeFed || r.Book.Height != w.at.Height || r.Book.Fetched != w.at.Fetched || w.since.IsZero() {
		w.at, w.since, w.from = r.Book, time.Now(), r.Ledger.Height
	}
	return r.Ledger.Height >= w.from+stuckBlocks && time.Since(w.since) >= stuckBookTime
}
