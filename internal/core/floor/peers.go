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
	c, paths := &t.chains[origin], t.pathsIn(origin)
	for v := range t.lanes() {
		s := t.voices[v].about(origin)
		switch {
		case s == nil:
		case s.newest == s.known || !c.isBeyond(s.newest.Tip):
			s.awaited = nil
		case paths.isLinked(s.newest.Tip):
			s.known, s.awaited = s.newest, nil
		default:
			s.resolveAwaited(&paths, now)
		}
	}
}

// resolveAwaited is for a saying whose newest claim is not known.
func (s *saying) resolveAwaited(paths *paths, now Instant) {
	for ; len(s.awaited) > 0; s.awaited = s.awaited[1:] {
		first := s.awaited[0].Claim
		if paths.isLinked(first.Tip) {
			s.known = first
		} else if paths.chain.isBeyond(first.Tip) {
			break
		}
	}
	if n := len(s.awaited); n == 0 || s.awaited[n-1].Claim != s.newest {
		s.awaited = append(s.awaited[:min(n, maxAwaited-1)], awaitedClaim{s.newest, now})
	}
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
	paths := t.pathsIn(origin)
	return t.backed(origin, t.terms.Seats, power, upTo, paths.isLinked)
}
