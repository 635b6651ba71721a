package gossip

import (
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// holdings is what the parts of a Gossip share: the batches that are here, and what is known of each peer's.
type holdings struct {
	*Publisher

	cfg     Config
	started time.Time

	// mu also guards the parts' own state, since one batch's arrival changes several of them.
	mu      sync.Mutex
	store   *lane.Store
	peers   []peer
	readers []*reader
	stats   Stats
}

// A reader is a call of Read that is waiting.
type reader struct {
	walk   *lane.Walk
	source unit.Validator
	done   signal
}

// wakeReaders must follow every addition to the store.
func (g *holdings) wakeReaders() {
	for _, r := range g.readers {
		if r.walk.Done() {
			r.done.raise()
		}
	}
}

// now is a monotonic clock, for every time that is not signed.
func (g *holdings) now() unit.Time { return unit.TimeOf(g.started) + span(time.Since(g.started)) }

func span(d time.Duration) unit.Time { return unit.Time(d.Microseconds()) }
