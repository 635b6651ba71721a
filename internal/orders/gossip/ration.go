package gossip

import (
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// catchUpRate bounds the committed batches that are served to all peers together, in bytes
	// a second. It is about four times what all lanes carry at the design peak.
	catchUpRate = 32 << 20
	// A peer counts as catching up for askerLife after it last asked for a committed batch.
	askerLife = 2 * time.Second
)

// A ration shares catchUpRate equally among the peers that are catching up. So liars
// who ask without end cannot starve an honest laggard, as they could with one common pool.
//
// Batches that have not committed, or whose block is scarce, are not rationed in this way, because the next block may wait for them.
type ration []asker // by validator

type asker struct {
	allowance *rate.Limiter
	asked     time.Time
}

func newRation(validators int) ration {
	r := make(ration, validators)
	for i := range r {
		r[i].allowance = rate.NewLimiter(catchUpRate, maxAnswerBytes)
	}
	return r
}

// ask notes that a peer wants committed batches, and gives every such peer its equal share.
func (r ration) ask(peer unit.Validator, now time.Time) {
	r[peer].asked = now
	var active []*rate.Limiter
	for _, a := range r {
		if now.Sub(a.asked) < askerLife {
			active = append(active, a.allowance)
		}
	}
	for _, allowance := range active {
		allowance.SetLimitAt(now, catchUpRate/rate.Limit(len(active)))
	}
}

// take reports whether a peer's share covers so many bytes, and if so spends them.
func (r ration) take(peer unit.Validator, bytes int, now time.Time) bool {
	if r[peer].asked != now {
		r.ask(peer, now)
	}
	return r[peer].allowance.AllowN(now, bytes)
}

// charge spends so many bytes of a peer's share, and leaves it in debt if that does not cover them.
func (r ration) charge(peer unit.Validator, bytes int, now time.Time) {
	r.ask(peer, now)
	r[peer].allowance.ReserveN(now, bytes)
}

func (r ration) hasCredit(peer unit.Validator, now time.Time) bool {
	return r[peer].allowance.TokensAt(now) > 0
}
