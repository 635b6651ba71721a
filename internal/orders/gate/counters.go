package gate

// A wallet may take its nonces from a counter, which falls minutes behind the clock. Its requests then look like replays,
// or like orders that a halt has held up. This file tells them apart by the last nonce that each wallet has sent here.
// No block depends on it: a wrong guess only charges another allowance, or changes what the lane sheds.

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// These are differences between nonces.
const (
	// overtakenBy is how far below its wallet's highest nonce a request can be, and still be taken for a new one.
	overtakenBy = 64
	// countedStep is the longest step that shows a counter. A wallet that signs by the clock seldom keeps to it.
	countedStep = 2
	// knownCountersStep is the same for a wallet that has shown one, which may serve other wallets too.
	knownCountersStep = 1000
)

// countersLag is how far its nonces must have fallen behind for that.
const countersLag = 5 * unit.Second

// A counter is what the gate has seen of one wallet's nonces.
type counter struct {
	highest uint64
	came    unit.Time // when its last request did
	delay   unit.Time // how long that seems to have taken from its signing to this gate
}

// delayOf guesses how long ago the wallet's next request was signed, given its nonce's age.
// Requests that were held up together come together, so a pause between two steps counts against the delay.
func (last counter) delayOf(nonce uint64, age, now unit.Time) unit.Time {
	step := uint64(countedStep)
	if lag := last.came - last.delay - unit.Time(last.highest)*unit.Millisecond; lag > countersLag {
		step = knownCountersStep
	}
	if nonce > last.highest+step {
		return age
	}
	return min(age, max(last.delay-(now-last.came), 0))
}

// counters belong to the gate's lock.
type counters struct {
	bySigner *simplelru.LRU[unit.Address, counter]
}

func newCounters() counters {
	bySigner, _ := simplelru.NewLRU[unit.Address, counter](limitedAccounts, nil) // fails only for a size below 1
	return counters{bySigner}
}

// date returns a candidate with what its wallet's last request shows of it, and the counter that would follow. It changes nothing.
func (all counters) date(c candidate, state *ledger.State, now unit.Time) (_ candidate, next counter, advances bool) {
	if c.Request == nil {
		return c, counter{}, false
	}
	last, isKnown := all.bySigner.Peek(c.Signer)
	nonce, age := c.Request.Nonce, now-c.Nonce.Time()
	delay := age
	switch {
	case nonce+overtakenBy < last.highest:
		return c, last, false
	case isKnown:
		delay = last.delayOf(nonce, age, now)
	case c.late: // Most likely this node has restarted, or the wallet has come from another.
		delay = 0
	}
	c.isCountersNext = state.MayBeLate(&c.Seal)
	if c.isCountersNext && delay < age {
		dated := *c.Envelope
		dated.Signed = now - delay
		c.Envelope = &dated
	}
	return c, counter{max(nonce, last.highest), now, delay}, true
}

// follow dates a candidate whose signature is good, and notes its nonce.
func (all counters) follow(c candidate, state *ledger.State, now unit.Time) candidate {
	c, next, advances := all.date(c, state, now)
	if advances {
		all.bySigner.Add(c.Signer, next)
	}
	return c
}
