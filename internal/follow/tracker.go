package follow

import (
	"math/bits"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// For each upstream, one envelope with a cancel and one without are tracked in each trackEvery.
	trackEvery = 100 * time.Millisecond
	// A tracked envelope is lost unless a cut has taken it within trackFor of its verdict.
	trackFor = 2 * unit.Second
	// maxTracked bounds those that wait for a block, as in a halt.
	maxTracked = 4096

	// An upstream that has lost manyLost of the last eight is shunned for loserShunned,
	// if some other has lost at most fewLost.
	manyLost, fewLost = 5, 1
	loserShunned      = 30 * time.Second
)

// A tracker notices an upstream that drops envelopes, whether it calls them received or makes up a refusal.
//
// The observer sees every envelope that a block takes, so it looks for a sample of those that it forwarded. Honest
// validators lose envelopes too, in an overload. So an upstream is shunned only while another does much better.
type tracker struct {
	ups *Upstreams

	mu      sync.Mutex
	tracked map[unit.ID]tracked // by nonce
	records [][2]record         // by upstream, and then by class
}

// Cancels are judged apart, since an upstream that drops only those does the most harm.
func classOf(e *envelope.Envelope) int {
	if e.HasCancel() {
		return 1
	}
	return 0
}

type tracked struct {
	account  unit.Address
	upstream *upstream
	class    int
	sent     unit.Time
}

// A record is what became of the envelopes of one class that went to one upstream.
type record struct {
	lastTracked time.Time
	lost        uint8 // a bit for each of the last eight
}

func newTracker(ups *Upstreams) *tracker {
	return &tracker{ups: ups, tracked: map[unit.ID]tracked{}, records: make([][2]record, len(ups.all))}
}

// sent draws from a lot at random, so that the upstream cannot tell which envelopes are tracked.
func (t *tracker) sent(u *upstream, lot []*parcel, now time.Time) {
	e := lot[rand.IntN(len(lot))].Envelope
	t.mu.Lock()
	defer t.mu.Unlock()
	r := &t.records[u.index][classOf(e)]
	gap := trackEvery/2 + rand.N(trackEvery)
	if now.Sub(r.lastTracked) < gap || len(t.tracked) >= maxTracked {
		return
	}
	r.lastTracked = now
	t.tracked[e.Nonce] = tracked{account: e.Account, upstream: u, class: classOf(e), sent: unit.TimeOf(now)}
}

func (t *tracker) took(cutTime unit.Time, envelopes []*envelope.Envelope) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.tracked) == 0 {
		return
	}
	for _, e := range envelopes {
		if x, ok := t.tracked[e.Nonce]; ok && x.account == e.Account {
			delete(t.tracked, e.Nonce)
			t.records[x.upstream.index][x.class].lost <<= 1
		}
	}
	for nonce, x := range t.tracked {
		if cutTime > x.sent+trackFor {
			delete(t.tracked, nonce)
			t.noteLost(x)
		}
	}
}

func (t *tracker) noteLost(x tracked) {
	r := &t.records[x.upstream.index][x.class]
	r.lost = r.lost<<1 | 1
	if bits.OnesCount8(r.lost) < manyLost || x.upstream.standing() <= shunned {
		return
	}
	for _, other := range t.ups.all {
		doesWell := bits.OnesCount8(t.records[other.index][x.class].lost) <= fewLost
		if doesWell && other.standing() > shunned {
			t.ups.logger.Warn("an upstream loses the orders that it is given", "upstream", x.upstream.HostPort)
			x.upstream.shun(loserShunned)
			return
		}
	}
}

func (t *tracker) forget() {
	t.mu.Lock()
	defer t.mu.Unlock()
	clear(t.tracked)
}
