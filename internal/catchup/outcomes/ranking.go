package outcomes

import (
	"math/rand/v2"
	"time"
)

const (
	// untried is what a peer is expected to take until it has been asked. So an
	// asker keeps to a donor that is faster than this, and looks further otherwise.
	untried = 200 * time.Millisecond
	// The penalties are added to what a peer is expected to take.
	refusalPenalty = 200 * time.Millisecond
	silencePenalty = time.Second
	// The next peer is asked after twice the expected time, within these limits.
	leastPatience = 400 * time.Millisecond
	mostPatience  = time.Second
	// dialFactor is roughly how much longer a first answer takes, on a new connection.
	dialFactor = 3
)

// ranking is what an asker has learnt of its peers, by number.
type ranking []rank

type rank struct {
	expected time.Duration
	served   bool
	lied     bool
}

// newRanking breaks ties at random, which spreads the askers over the donors.
func newRanking(validators int) ranking {
	r := make(ranking, validators)
	for peer := range r {
		r[peer].expected = untried + rand.N(time.Millisecond)
	}
	return r
}

// best is the fastest of the eligible peers that has never lied.
func (r ranking) best(eligible func(peer int) bool) (best int, found bool) {
	for peer := range r {
		if !r[peer].lied && (!found || r[peer].expected < r[best].expected) && eligible(peer) {
			best, found = peer, true
		}
	}
	return best, found
}

func (r *rank) patience() time.Duration { return min(max(2*r.expected, leastPatience), mostPatience) }

func (r *rank) answered(after time.Duration) {
	if !r.served {
		after /= dialFactor
	}
	r.expected, r.served = after, true
}
