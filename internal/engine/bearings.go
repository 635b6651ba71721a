package engine

import "time"

const (
	// currentFor is how long evidence of being current holds. So it bounds how
	// stale a validator's answers can be before it says that it is catching up.
	currentFor = 4 * time.Second
	// freshCommit is how recent a block's votes must be to show, alone, that a
	// validator which was catching up has arrived.
	freshCommit = time.Second
	// A validator has arrived within nearLag blocks of the highest proven, and is
	// catching up again beyond farLag. One block behind is ordinary.
	nearLag, farLag = 1, 4
)

// bearings are what a validator knows of where the chain is.
//
// Being behind needs proof: a commit. So liars cannot put a validator out of
// service. Being current needs recent evidence: a block whose votes were cast
// just now, or answers to a recent question. So one that is paused or cut off
// finds out, though it hears nothing.
//
// They do no I/O and read no clock. Their caller locks them.
type bearings struct {
	council council
	proven  int64 // the highest block known to be decided
	applied int64 // the highest block that the app has
	until   time.Time
	peers   []bearing // by validator
}

// A bearing is a peer's last answer.
type bearing struct {
	asked        time.Time // when we put the question
	base, height int64
}

func (b *bearings) current(now time.Time) bool {
	return now.Before(b.until) && b.proven <= b.applied+farLag
}

// lapsing reports whether it is time to ask for new evidence.
func (b *bearings) lapsing(now time.Time) bool { return !b.current(now.Add(currentFor / 2)) }

// apply notes a block, and the median time of the votes that decided it.
func (b *bearings) apply(height int64, voted, now time.Time) {
	was := b.current(now)
	b.applied, b.proven = height, max(b.proven, height)
	if was || now.Sub(voted).Abs() < freshCommit && b.proven <= height+nearLag {
		b.extend(voted, now)
	} else {
		b.until = time.Time{}
	}
}

// review draws on the peers' answers. To become current takes a quorum that is
// no further on. To stay so takes a third, without which no quorum can have gone
// ahead: so a chain that has merely halted goes on answering.
func (b *bearings) review(now time.Time) {
	since := now.Add(-currentFor / 4)
	level := func(v int) bool { return b.peers[v].asked.After(since) && b.peers[v].height <= b.applied+nearLag }
	if b.proven <= b.applied+nearLag && (b.council.quorum(level) || b.current(now) && b.council.third(level)) {
		b.extend(since, now)
	}
}

func (b *bearings) extend(evidence, now time.Time) {
	if until := now.Add(currentFor - max(now.Sub(evidence), 0)); until.After(b.until) {
		b.until = until
	}
}

// holders lists the peers that say they can serve a block.
func (b *bearings) holders(height int64) (peers []int) {
	for v, p := range b.peers {
		if p.base <= height && height <= p.height {
			peers = append(peers, v)
		}
	}
	return peers
}
