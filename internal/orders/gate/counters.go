package gate

// A wallet may take its nonces from a counter, which falls minutes behind the clock. Such a nonce says nothing of when its
// request was made, so the request is dated by when this node first read it. Only the wallet's highest nonce tells it from a replay.
// Before protocol 5 no wallet says that it counts. So one that was on time, and is suddenly far behind, is taken for a while to have been held up.
// No block depends on any of this: a wrong guess only charges another allowance, or changes what the lane sheds.

import (
	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// overtakenBy is how far below its wallet's highest nonce a request can be, and still be taken for a new one.
const overtakenBy = 64

const (
	// A request is on time if its nonce is at most onTimeWithin old when it comes, and far behind if it is over farBehind old.
	// A counter in use passes through the gap between them.
	onTimeWithin = 2 * unit.Second
	farBehind    = 4 * unit.Second
	// countedStep is the longest step between nonces that shows a counter at once. A wallet that signs by the clock seldom keeps to it.
	countedStep = 2
	// longestDoubt bounds how long a counter with longer steps is mistaken for a wallet that was held up.
	longestDoubt = 30 * unit.Second
)

// A counter is a wallet's highest nonce, and when that first came. No request up to it was signed any later.
type counter struct {
	highest uint64
	came    unit.Time
	// wasOnTime says that the highest nonce agreed with the clock.
	wasOnTime bool
	// doubtEnds is when requests that were held up together should all have come. Until then, each keeps the date of its nonce.
	doubtEnds unit.Time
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
	last, isKnown := all.bySigner.Peek(c.Signer)
	nonce, age := c.Request.Nonce, now-c.Nonce.Time()
	if isKnown && nonce <= last.highest {
		return last
	}
	next := counter{highest: nonce, came: now, wasOnTime: age <= onTimeWithin, doubtEnds: last.doubtEnds}
	// Only a counter is likely to begin here with a nonce from before the window.
	seemsClock := !isKnown && !c.late || last.wasOnTime && nonce > last.highest+countedStep
	if seemsClock && age > farBehind {
		next.doubtEnds = now + min(age, longestDoubt)
	}
	return next
}

// date returns a candidate with its date, if it may be a counter's next request. It changes nothing.
func (all counters) date(c candidate, state *ledger.State, now unit.Time) candidate {
	if !state.MayBeLate(&c.Seal) {
		return c
	}
	next := all.after(c, now)
	c.isCountersNext = c.Request.Nonce+overtakenBy >= next.highest
	seemsHeldUp := next.came < next.doubtEnds && state.Protocol() < genesis.Protocol5
	if c.isCountersNext && !seemsHeldUp {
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
