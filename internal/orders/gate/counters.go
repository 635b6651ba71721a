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
	// lateCountedStep is the same for a wallet whose nonces are late already. Its counter may serve other wallets too.
	lateCountedStep = 1000
)

// A counter is what the gate has seen of one wallet's nonces.
type counter struct {
	highest uint64
	delay   unit.Time // how long its requests seem to take from their signing to this gate
}

// counters belong to the gate's lock.
type counters struct {
	bySigner *simplelru.LRU[unit.Address, counter]
}

func newCounters() counters {
	bySigner, _ := simplelru.NewLRU[unit.Address, counter](limitedAccounts, nil) // fails only for a size below 1
	return counters{bySigner}
}

// follow notes the nonce of a candidate whose signature is good. It returns the candidate with what that shows.
func (all counters) follow(c candidate, state *ledger.State, now unit.Time) candidate {
	if c.Request == nil {
		return c
	}
	last, isKnown := all.bySigner.Get(c.Signer)
	nonce, age, step := c.Request.Nonce, now-c.Nonce.Time(), uint64(countedStep)
	if nonce+overtakenBy < last.highest {
		return c
	}
	if c.late {
		step = lateCountedStep
	}
	delay := age
	if isKnown && nonce <= last.highest+step {
		delay = min(age, last.delay)
	}
	all.bySigner.Add(c.Signer, counter{max(nonce, last.highest), delay})
	c.isCountersNext = state.MayBeLate(&c.Seal)
	if c.isCountersNext && delay < age {
		dated := *c.Envelope
		dated.Signed = now - delay
		c.Envelope = &dated
	}
	return c
}
