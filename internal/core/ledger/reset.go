package ledger

// A reset loses the book's memory of cancels, so it must void every ID that one has named. Nobody can trade until the clock
// has passed those IDs. A cancel may name one up to TargetAhead, but hardly any does. So a block says whether it has
// such a far target, and only a reset that follows one closely voids more than NonceAhead.

import (
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// farTargetBit is where a body says so, among its Closed bits: older clients would refuse a new field, and make nothing of those.
const farTargetBit = 0

// firstSpanBit is the place among those bits of the first of the Spans.
func (d *Draft) firstSpanBit() int {
	if d.protocol < genesis.Protocol3 {
		return 0
	}
	if d.protocol >= genesis.Protocol4 {
		return max(d.votesBits, hasVotesBit+1)
	}
	if d.holdsBookHash {
		return firstHashBit + hashBits
	}
	return farTargetBit + 1
}

// NoteFarTarget records that a cancel, a shrink or a replacement names an ID that is more than NonceAhead
// after the block's time. Call it before BeginShadow. As for a cancel, the witnesses vouch for it.
func (d *Draft) NoteFarTarget() {
	if d.protocol >= genesis.Protocol3 {
		d.body.Closed.Set(farTargetBit)
		d.noteFarTarget()
	}
}

func (h *head) noteFarTarget() { h.farTarget = unit.ID(h.time + h.genesis.Rules.TargetAhead()) }

// ReplayClosed takes the steps that a body's Closed bits stand for: HashBook, CountVotes, Fold and NoteFarTarget.
func (d *Draft) ReplayClosed(bits block.Bits) {
	d.replayBookHash(bits)
	d.replayVotes(bits)
	d.fold(func(span int) bool { return bits.Has(d.firstSpanBit() + span) })
	if bits.Has(farTargetBit) {
		d.NoteFarTarget()
	}
}

// Reset is the block that declares the book lost. It voids every ID that could
// have been admitted or cancelled so far, so that no order comes back without its cancel.
func (s *State) Reset(height unit.Height) *Result {
	next := *s
	next.enterCharter(height, s.time)
	next.floor = max(unit.ID(s.time+s.genesis.Rules.NonceAhead), next.farTarget)
	if next.protocol >= genesis.Protocol3 { // Earlier records lack it, so only a node that had not restarted would have it.
		next.resetAt = s.time
	}
	next.resets++ // changes the root, so that a reset's certificate works once
	r := &Result{State: &next, Header: block.Header{Reset: true}}
	next.notesHash = r.encodeNotes(s, nil, noDigests)
	next.seal()
	r.hashBody(noDigests)
	r.hashLists(new(transcript))
	return r.after(height, s)
}

// FollowsReset reports whether the last block that changed s was a reset.
func (s *State) FollowsReset() bool {
	if s.protocol < genesis.Protocol3 { // whose records lack resetAt
		return s.floor.Time() == s.time+s.genesis.Rules.NonceAhead
	}
	return s.resetAt == s.time
}
