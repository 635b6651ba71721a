package gate

// A wallet may take its nonces from a counter, which falls minutes behind the clock. Such a nonce says nothing of when its
// request was made, so the request is dated by when this node first read it. Only the wallet's highest nonce tells it from a replay.
// No block depends on either: a wrong guess only charges another allowance, or changes what the lane sheds.

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// overtakenBy is how far below its wallet's highest nonce a request can be, and still be taken for a new one.
const overtakenBy = 64

// A counter is a wallet's highest nonce, and when that first came. No request up to it was signed any later.
type counter struct {
	highest uint64
	came    unit.Time
}

// counters belong to the gate's lock.
type counters struct {
	bySigner *simplelru.LRU[unit.Address, counter]
}

func newCounters() counters {
	bySigner, _ := simplelru.NewLRU[unit.Address, counter](limitedAccounts, nil) // fails only for a size below 1
	return counters{bySigner}
}

// after is the counter of c's wallet once c has come.
func (all counters) after(c candidate, now unit.Time) counter {
	if last, isKnown := all.bySigner.Peek(c.Signer); isKnown && c.Request.Nonce <= last.highest {
		return last
	}
	return counter{c.Request.Nonce, now}
}

// date returns a candidate with its date, if it may be a counter's next request. It changes nothing.
func (all counters) date(c candidate, state *ledger.State, now unit.Time) candidate {
	if !state.MayBeLate(&c.Seal) {
		return c
	}
	next := all.after(c, now)
	if c.isCountersNext = c.Request.Nonce+overtakenBy >= next.highest; c.isCountersNext {
		dated := *c.Envelope
		dated.Signed = next.came
		c.Envelope = &dated
	}
	return c
}

// note follows the coming of a candidate whose signature is good, whatever becomes of it.
func (all counters) note(c candidate, now unit.Time) {
	if c.Request != nil {
		all.bySigner.Add(c.Signer, all.after(c, now))
	}
}
