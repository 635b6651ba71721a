package floor

// This file weighs what validators claim. A claim counts for a batch only if the hashes that are held here lead from
// the one to the other. So an origin that forks its lane gains no floor that lacks its honest holders.

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A voice is what one validator has said.
type voice struct {
	charter charter.Number
	said    []saying // by lane
	named   []naming // see names.go
}

// A saying is one validator's claims in one lane.
type saying struct {
	newest Claim
	// known is the last whose batches were all found here.
	known Claim
	// awaited are those since then, oldest first. A validator whose batches come late would never know the newest.
	awaited []awaitedClaim
}

type awaitedClaim struct {
	Claim
	since Instant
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

// Hear takes a peer's frame. It may be a lie.
func (t *Tally) Hear(from unit.Validator, f *Frame, now Instant) {
	if from == t.self {
		return
	}
	v := &t.voices[from]
	v.charter = f.Charter
	for _, claim := range f.Claims {
		v.said = append(v.said, make([]saying, max(int(claim.Origin)+1-len(v.said), 0))...)
		v.said[claim.Origin].newest = claim
	}
	v.noteNames(f.Names, now)
}

// resolve finds which of each validator's claims in a lane can be weighed by now.
func (t *Tally) resolve(origin unit.Validator, now Instant) {
	c := &t.chains[origin]
	for v := range t.lanes() {
		s := t.voices[v].about(origin)
		switch {
		case s == nil:
		case s.newest == s.known || !c.isBeyond(s.newest.Tip):
			s.awaited = nil
		case t.isLinked(origin, s.newest.Tip):
			s.known, s.awaited = s.newest, nil
		default:
			t.resolveAwaited(origin, s, now)
		}
	}
}

// resolveAwaited is for a saying whose newest claim is not known.
func (t *Tally) resolveAwaited(origin unit.Validator, s *saying, now Instant) {
	for ; len(s.awaited) > 0; s.awaited = s.awaited[1:] {
		first := s.awaited[0].Claim
		if t.isLinked(origin, first.Tip) {
			s.known = first
		} else if t.chains[origin].isBeyond(first.Tip) {
			break
		}
	}
	if n := len(s.awaited); n == 0 || s.awaited[n-1].Claim != s.newest {
		s.awaited = append(s.awaited[:min(n, maxAwaited-1)], awaitedClaim{s.newest, now})
	}
}

// isLinked reports whether a batch is held, with all between it and the committed cut.
func (t *Tally) isLinked(origin unit.Validator, tip block.Tip) bool {
	c := &t.chains[origin]
	if !c.isBeyond(tip) || tip.Number-c.committed.Number > 2*uint64(maxClaimed) { // The claimant may be a block ahead.
		return false
	}
	for c.isBeyond(tip) && !c.has(tip) {
		tip = t.parentOf(origin, tip)
	}
	return c.isBeyond(tip) || tip == c.committed
}

// parentOf is zero if the batch is not held.
func (t *Tally) parentOf(origin unit.Validator, tip block.Tip) block.Tip {
	if b := t.store.At(origin, tip); b != nil {
		return b.Parent()
	}
	return block.Tip{}
}

// ancestor is the uncommitted batch with that number which leads to tip, or zero if that cannot be told here.
func (t *Tally) ancestor(origin unit.Validator, tip block.Tip, number uint64) block.Tip {
	c := &t.chains[origin]
	if number <= c.committed.Number {
		return block.Tip{}
	}
	for tip.Number > number {
		if c.has(tip) {
			return c.tipAt(int(number - c.committed.Number))
		}
		tip = t.parentOf(origin, tip)
	}
	return tip
}

// A figure is the number up to which a saying counts.
type figure func(*voice, *saying) uint64

func claimedNumber(_ *voice, s *saying) uint64 { return s.known.Tip.Number }
func flooredNumber(_ *voice, s *saying) uint64 { return s.known.Floor }

// backed is the newest batch of a lane that will do and that so much power stands behind, or zero.
func (t *Tally) backed(origin unit.Validator, seats genesis.Validators, power int64, upTo figure, willDo func(block.Tip) bool) block.Tip {
	var scale scale
	for i := range seats {
		v := &t.voices[i]
		if s := v.about(origin); s != nil && t.chains[origin].isBeyond(s.known.Tip) {
			scale.add(t.ancestor(origin, s.known.Tip, upTo(v, s)), seats[i].Power)
		}
	}
	for len(scale) > 0 {
		newest := scale[0]
		if newest.power >= power && willDo(newest.tip) {
			return newest.tip
		}
		scale = scale[1:]
		scale.add(t.ancestor(origin, newest.tip, newest.tip.Number-1), newest.power)
	}
	return block.Tip{}
}

// A scale has the power behind each of some batches of one run, newest first.
type scale []weight

type weight struct {
	tip   block.Tip
	power int64
}

// add passes over a zero tip.
func (s *scale) add(tip block.Tip, power int64) {
	if tip == (block.Tip{}) {
		return
	}
	i, found := slices.BinarySearchFunc(*s, tip, func(w weight, tip block.Tip) int {
		return cmp.Or(cmp.Compare(tip.Number, w.tip.Number), bytes.Compare(tip.Hash[:], w.tip.Hash[:]))
	})
	if !found {
		*s = slices.Insert(*s, i, weight{tip: tip})
	}
	(*s)[i].power += power
}

// Claimed is that of View.
func (t *Tally) Claimed(power int64) block.Cut {
	return t.cutOf(func(origin unit.Validator) block.Tip { return t.backedHere(origin, power, claimedNumber) })
}

// Floored is that of View.
func (t *Tally) Floored(power int64) block.Cut {
	return t.cutOf(func(origin unit.Validator) block.Tip { return t.backedHere(origin, power, flooredNumber) })
}

// backedHere is backed for a batch that a cut could read from the store.
func (t *Tally) backedHere(origin unit.Validator, power int64, upTo figure) block.Tip {
	return t.backed(origin, t.terms.Seats, power, upTo, func(tip block.Tip) bool { return t.isLinked(origin, tip) })
}
