package gossip

import (
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// holdings is what the parts of a Gossip share: the batches that are here, and what is known of each peer's.
type holdings struct {
	*Publisher

	cfg       Config
	started   time.Time
	stopwatch stopwatch
	claimWake signal // there may be more to claim, or a floor to raise

	// mu also guards the parts' own state, since one batch's arrival changes several of them.
	mu        sync.Mutex
	store     *lane.Store
	hasNoBook bool // since Forgotten said so or Rebuilding was called, and until Followed is
	tally     *floor.Tally
	peers     []peer
	readers   []*reader
	stats     Stats

	claimsHurryUntil unit.Time // see claims.go
}

// A reader is a call of Read that is waiting.
type reader struct {
	walk   *lane.Walk
	to     block.Cut
	source unit.Validator
	done   signal
}

// A namedCut is a cut and the time at which it first came here.
type namedCut struct {
	cut block.Cut
	at  unit.Time
}

// firstNamed is when a Read of a cut began that was given up, or else now. The cut names its batches by their hashes, so
// none is fresher than that. A laggard that dated them by a second Read would object to a cut that is level.
func (g *holdings) firstNamed(cut block.Cut) unit.Time {
	at := g.now()
	for i := range g.peers {
		if earlier := &g.peers[i].abandoned; earlier.cut != nil && slices.Equal(earlier.cut, cut) {
			at = min(at, earlier.at)
		}
	}
	return at
}

// wakeReaders must follow every addition to the store.
func (g *holdings) wakeReaders() {
	g.wakeClaims()
	for _, r := range g.readers {
		if r.walk.Done() {
			r.done.raise()
		}
	}
}

// now is a monotonic clock, for every time that is not signed.
func (g *holdings) now() unit.Time { return unit.TimeOf(g.started) + span(time.Since(g.started)) }

func span(d time.Duration) unit.Time { return unit.Time(d.Microseconds()) }
