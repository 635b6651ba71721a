package floor

// This file notes what validators claim. A claim counts for a batch only if the hashes that are held here lead from
// the one to the other. So an origin that forks its lane gains no floor that lacks its honest holders.

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A voice is what one validator has said.
type voice struct {
	charter charter.Number
	said    []saying  // by lane
	named   []naming  // see names.go
	hashes  hashTerms // see tell.go
}

// A saying is one validator's claims in one lane.
type saying struct {
	// known is the last claimed batch that was found here with all before it, or nil. That claim had floor.
	known *lane.Batch
	floor uint64
	// awaited are the claims since then, oldest first. A validator whose batches come late would never know the newest.
	awaited []Awaited
}

// An Awaited is a claim whose batch has not been found here.
type Awaited struct {
	// Tip has no hash if the claim was brief.
	Tip   block.Tip
	floor uint64
	salt  Salt
	tag   Tag
	since Instant
}

// IsBrief reports whether the batch is known only by its number and its tag.
func (a *Awaited) IsBrief() bool { return a.Tip.Hash == unit.Hash{} }

// Is reports whether b is the batch that was claimed.
func (a *Awaited) Is(b *lane.Batch) bool {
	if a.IsBrief() {
		return b.Number == a.Tip.Number && a.salt.tag(&b.Hash) == a.tag
	}
	return b.Tip() == a.Tip
}

// maxAwaited covers over a second of frames. Beyond it the last place goes to the newest claim.
const maxAwaited = 64

// about may be nil if the validator has claimed nothing in the lane.
func (v *voice) about(origin unit.Validator) *saying {
	if int(origin) >= len(v.said) {
		return nil
	}
	return &v.said[origin]
}

// Hear takes a peer's frame, which may be a lie. It reports whether the peer has begun to want hashes.
func (t *Tally) Hear(from unit.Validator, f *Frame, now Instant) (isOwed bool) {
	if from == t.self {
		return false
	}
	v := &t.voices[from]
	v.charter = f.Charter
	for _, claim := range f.Claims {
		t.note(v, claim.Origin, Awaited{Tip: claim.Tip, floor: claim.Floor, since: now})
	}
	for i := range f.Briefs {
		b := &f.Briefs[i]
		if run := t.chains[b.Origin].committed.Incarnation; uint8(run) == b.Run {
			t.note(v, b.Origin, Awaited{block.Tip{Incarnation: run, Number: b.Number}, b.floor(), f.Salt, b.Tag, now})
		}
	}
	v.noteNames(f.Names, now)
	isOwed = f.WantsHashes && !v.hashes.wants
	v.hashes.wants, v.hashes.isOwedAll = f.WantsHashes, v.hashes.isOwedAll || isOwed
	return isOwed
}

func (t *Tally) note(v *voice, origin unit.Validator, claim Awaited) {
	c := &t.chains[origin]
	if int(origin) >= len(v.said) {
		v.said = append(v.said, make([]saying, int(origin)+1-len(v.said))...)
	}
	s := &v.said[origin]
	if b := c.at(claim.Tip.Number); b != nil && claim.Is(b) {
		s.known, s.floor, s.awaited = b, claim.floor, s.awaited[:0]
		return
	}
	if !c.committed.Before(claim.Tip) {
		s.awaited = s.awaited[:0]
		return
	}
	// A hash takes the place of tags that may never match, and a claim that is made again takes its own.
	isReplaced := func(earlier Awaited) bool {
		isSameNumber := earlier.Tip.Number == claim.Tip.Number && earlier.Tip.Incarnation == claim.Tip.Incarnation
		return isSameNumber || earlier.IsBrief() && !claim.IsBrief()
	}
	for n := len(s.awaited); n > 0 && isReplaced(s.awaited[n-1]); n-- {
		if last := &s.awaited[n-1]; claim.IsBrief() && !last.IsBrief() {
			claim.Tip = last.Tip
		}
		claim.since, s.awaited = s.awaited[n-1].since, s.awaited[:n-1]
	}
	s.awaited, c.isAwaited = append(s.awaited[:min(len(s.awaited), maxAwaited-1)], claim), true
}

// resolve finds which of each validator's awaited claims in a lane can be weighed by now.
func (t *Tally) resolve(origin unit.Validator) {
	c := &t.chains[origin]
	if !c.isAwaited {
		return
	}
	c.isAwaited = false
	paths := t.pathsIn(origin)
	for v := range t.lanes() {
		if s := t.voices[v].about(origin); s != nil && len(s.awaited) > 0 {
			s.resolve(&paths)
			c.isAwaited = c.isAwaited || len(s.awaited) > 0
		}
	}
}

func (s *saying) resolve(paths *paths) {
	isSettled := func(a *Awaited) bool {
		b := paths.find(a)
		if b != nil {
			s.known, s.floor = b, a.floor
		}
		return b != nil || !paths.chain.committed.Before(a.Tip)
	}
	settled := len(s.awaited)
	if !isSettled(&s.awaited[settled-1]) {
		for settled = 0; isSettled(&s.awaited[settled]); {
			settled++
		}
	}
	s.awaited = slices.Delete(s.awaited, 0, settled)
}

// forgetCommitted lets go of the batches that a block has read or left behind.
func (t *Tally) forgetCommitted() {
	for v := range t.lanes() {
		for origin := range t.voices[v].said {
			if s := &t.voices[v].said[origin]; s.known != nil && !t.chains[origin].isBeyond(s.known.Tip()) {
				s.known, s.floor = nil, 0
			}
		}
	}
}
