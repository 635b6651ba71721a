package follow

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/gate"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// A cancel is sent to a second upstream if a cut that is resendAfter later than its verdict has not taken it.
	resendAfter = 750 * unit.Millisecond
	// An envelope is lost if a cut that is lostAfter later has not.
	lostAfter = 2 * unit.Second
	// While no block comes, or the book does not follow, envelopes are tracked for trackFor and within these bounds.
	trackFor        = 10 * unit.Second
	maxTracked      = 1 << 16
	maxTrackedBytes = 32 << 20

	// Of each class that goes to an upstream, about one envelope in each sampleEvery counts towards its record.
	sampleEvery = 100 * time.Millisecond
	// An upstream that has lost manyLost of the last eight is shunned for loserShunned,
	// if some other has lost at most fewLost.
	manyLost, fewLost = 5, 1
	loserShunned      = 30 * time.Second
)

// A tracker follows each forwarded envelope until a block takes it. The observer sees all that blocks take.
//
// A trader whose validator crashes sees its connection fail, and sends its last requests again. Behind an observer
// it sees nothing, so the tracker does that for it. It also notices an upstream that drops envelopes, whether that
// calls them received or makes up a refusal. Honest validators lose envelopes too, in an overload, so an upstream
// is shunned only while another does much better.
type tracker struct {
	ups *Upstreams

	mu      sync.Mutex
	tracked map[envelopeKey]*tracked
	bytes   int         // of those
	records [][2]record // by upstream, and then by class
}

type envelopeKey struct {
	account unit.Address
	nonce   unit.ID
}

type tracked struct {
	*envelope.Envelope             // as much of it as the upstream took
	tried              []*upstream // ending with that one
	sent               unit.Time
	mayResend          bool // its trader was told that it was received, and it has not been sent again
	sampled            bool
}

func (x *tracked) upstream() *upstream { return x.tried[len(x.tried)-1] }

// Cancels are judged apart, since an upstream that drops only those does the most harm.
func classOf(e *envelope.Envelope) int {
	if e.HasCancel() {
		return 1
	}
	return 0
}

// A record is what became of the envelopes of one class that went to one upstream.
type record struct {
	lastSample time.Time
	lost       uint8 // a bit for each of the last eight samples
}

func newTracker(ups *Upstreams) *tracker {
	return &tracker{ups: ups, tracked: map[envelopeKey]*tracked{}, records: make([][2]record, len(ups.all))}
}

// sent notes an upstream's verdicts on a lot. The sample is drawn at random, so that the upstream cannot tell it.
func (t *tracker) sent(u *upstream, lot []*parcel, all verdicts, now time.Time) {
	t.mu.Lock()
	defer t.mu.Unlock()
	drawn := rand.IntN(len(lot))
	r := &t.records[u.index][classOf(lot[drawn].Envelope)]
	sampleIsDue := now.Sub(r.lastSample) > sampleEvery/2+rand.N(sampleEvery)
	if sampleIsDue {
		r.lastSample = now
	}
	for i, p := range lot {
		x := &tracked{
			Envelope: p.Envelope, tried: append(p.tried, u), sent: unit.TimeOf(now),
			mayResend: gate.TookCancels(all[i]), sampled: sampleIsDue && i == drawn,
		}
		if all[i] != nil && x.mayResend {
			x.Envelope = x.WithoutPlacements()
		}
		if x.mayResend || x.sampled {
			t.add(x)
		}
	}
}

// add needs the lock, as do remove and noteLost.
func (t *tracker) add(x *tracked) {
	key := envelopeKey{x.Account, x.Nonce}
	if earlier := t.tracked[key]; earlier != nil {
		if earlier.sampled { // another lane may now carry it, so it would say nothing more of the first
			t.noteLost(earlier)
		}
		t.remove(key)
	}
	if len(t.tracked) < maxTracked && t.bytes < maxTrackedBytes {
		t.tracked[key] = x
		t.bytes += len(x.Raw)
	}
}

func (t *tracker) remove(key envelopeKey) {
	t.bytes -= len(t.tracked[key].Raw)
	delete(t.tracked, key)
}

// took notes the envelopes of a block, and returns the cancels that it should have had.
func (t *tracker) took(cutTime unit.Time, envelopes []*envelope.Envelope) (overdue []*parcel) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if len(t.tracked) == 0 {
		return nil
	}
	for _, e := range envelopes {
		key := envelopeKey{e.Account, e.Nonce}
		x := t.tracked[key]
		if x == nil {
			continue
		}
		t.remove(key)
		if x.sampled {
			t.records[x.upstream().index][classOf(x.Envelope)].lost <<= 1
		}
	}
	for key, x := range t.tracked {
		waited := cutTime - x.sent
		// Only the first upstream's delay is made up for, so that an overload is at most doubled.
		if waited > resendAfter && x.mayResend && x.HasCancel() && len(x.tried) == 1 {
			x.mayResend = false
			overdue = append(overdue, &parcel{Envelope: x.WithoutPlacements(), tried: x.tried})
		}
		if waited > lostAfter {
			t.remove(key)
			if x.sampled {
				t.noteLost(x)
			}
		}
	}
	return overdue
}

// sweep drops what is too old to matter, and returns all that was received by upstreams which have since gone down.
func (t *tracker) sweep(now time.Time) (orphans []*parcel) {
	isDown := make([]bool, len(t.ups.all))
	for i, u := range t.ups.all {
		isDown[i] = u.standing() == down
	}
	if !slices.Contains(isDown, false) {
		clear(isDown) // there is nowhere to send them yet
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for key, x := range t.tracked {
		switch {
		case unit.TimeOf(now)-x.sent > trackFor:
			t.remove(key)
		case isDown[x.upstream().index]:
			t.remove(key)
			if x.mayResend {
				orphans = append(orphans, &parcel{Envelope: x.Envelope, tried: x.tried})
			}
		}
	}
	return orphans
}

func (t *tracker) noteLost(x *tracked) {
	u, class := x.upstream(), classOf(x.Envelope)
	r := &t.records[u.index][class]
	r.lost = r.lost<<1 | 1
	if bits.OnesCount8(r.lost) < manyLost || u.standing() <= shunned {
		return
	}
	for _, other := range t.ups.all {
		doesWell := bits.OnesCount8(t.records[other.index][class].lost) <= fewLost
		if doesWell && other.standing() > shunned {
			t.ups.logger.Warn("an upstream loses the orders that it is given", "upstream", u.HostPort)
			u.shun(loserShunned)
			return
		}
	}
}

func (t *tracker) forget() {
	t.mu.Lock()
	defer t.mu.Unlock()
	clear(t.tracked)
	t.bytes = 0
}
