package floor

// This file weighs the claims that have been found here.

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A figure is the number up to which a saying counts.
type figure func(*voice, *saying) uint64

func claimedNumber(_ *voice, s *saying) uint64 { return s.known.Number }
func flooredNumber(_ *voice, s *saying) uint64 { return s.floor }

// backed is the newest batch of a lane that will do and that so much power stands behind, or zero.
func (t *Tally) backed(origin unit.Validator, powers []int64, enough int64, upTo figure, willDo func(block.Tip) bool) block.Tip {
	// Most validators say one of a few things, and only those are looked up.
	type chorus struct {
		known *lane.Batch
		upTo  uint64
		power int64
	}
	choruses := make([]chorus, 0, 16)
	for i, power := range powers {
		v := &t.voices[i]
		s := v.about(origin)
		if s == nil || s.known == nil {
			continue
		}
		said := chorus{s.known, upTo(v, s), power}
		if at := slices.IndexFunc(choruses, func(c chorus) bool { return c.known == said.known && c.upTo == said.upTo }); at >= 0 {
			choruses[at].power += power
		} else {
			choruses = append(choruses, said)
		}
	}
	scale := make(scale, 0, 16)
	for _, c := range choruses {
		scale = scale.add(t.ancestor(origin, c.known.Tip(), c.upTo), c.power)
	}
	for len(scale) > 0 {
		newest := scale[0]
		if newest.power >= enough && willDo(newest.tip) {
			return newest.tip
		}
		scale = scale[1:].add(t.ancestor(origin, newest.tip, newest.tip.Number-1), newest.power)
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
func (s scale) add(tip block.Tip, power int64) scale {
	if tip == (block.Tip{}) {
		return s
	}
	i, found := slices.BinarySearchFunc(s, tip, func(w weight, tip block.Tip) int {
		return cmp.Or(cmp.Compare(tip.Number, w.tip.Number), bytes.Compare(tip.Hash[:], w.tip.Hash[:]))
	})
	if !found {
		s = slices.Insert(s, i, weight{tip: tip})
	}
	s[i].power += power
	return s
}

// Claimed is that of View.
func (t *Tally) Claimed(power int64) block.Cut {
	return t.cutOf(func(origin unit.Validator) block.Tip { return t.backedHere(origin, power, claimedNumber) })
}

// Floored is Claimed for the floors that validators have said they have saved.
func (t *Tally) Floored(power int64) block.Cut {
	return t.cutOf(func(origin unit.Validator) block.Tip { return t.backedHere(origin, power, flooredNumber) })
}

// backedHere is backed for a batch that a cut could read from the store.
func (t *Tally) backedHere(origin unit.Validator, power int64, upTo figure) block.Tip {
	t.resolve(origin)
	paths := t.pathsIn(origin)
	return t.backed(origin, t.seats.powers, power, upTo, paths.isLinked)
}
