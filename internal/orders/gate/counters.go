package gate

// A wallet may take its nonces from a counter, which falls minutes behind the clock. Such a nonce says nothing of when its
// request was made, so the request is dated by the node's own clock. Only the wallet's highest nonce tells it from a replay.
// No block depends on either: a wrong guess only charges another allowance, or changes what the lane sheds.

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// overtakenBy is how far below its wallet's highest nonce a request can be, and still be taken for a new one.
const overtakenBy = 64

// counters belong to the gate's lock.
type counters struct {
	highest *simplelru.LRU[unit.Address, uint64] // by signer
}

func newCounters() counters {
	highest, _ := simplelru.NewLRU[unit.Address, uint64](limitedAccounts, nil) // fails only for a size below 1
	return counters{highest}
}

// date returns a candidate that is dated now, if it may be the next request of a counter. It changes nothing.
func (all counters) date(c candidate, state *ledger.State, now unit.Time) candidate {
	if !state.MayBeLate(&c.Seal) {
		return c
	}
	highest, _ := all.highest.Peek(c.Signer)
	if c.isCountersNext = c.Request.Nonce+overtakenBy >= highest; c.isCountersNext {
		dated := *c.Envelope
		dated.Signed = now
		c.Envelope = &dated
	}
	return c
}

// follow dates a candidate whose signature is good, and notes its nonce.
func (all counters) follow(c candidate, state *ledger.State, now unit.Time) candidate {
	if c = all.date(c, state, now); c.Request != nil {
		highest, _ := all.highest.Peek(c.Signer)
		all.highest.Add(c.Signer, max(highest, c.Request.Nonce))
	}
	return c
}
