package main

import (
	"math"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// runDrip has the liars commit blocks whose batches only two honest validators hold. Their links are too slow to pass
// them on, which is more faults than f, so trading may stop. The liars then serve them a batch at a time.
// No book may be given up while they come, and all must recover afterwards.
func (w *world) runDrip() {
	w.count("drips")
	w.corrupt(false)
	w.begin()
	usual := w.judge.measurePace()

	w.judge.mayHalt = true
	w.drip = &drip{
		world: w, every: dice.Between(3*time.Second, 8*time.Second),
		batches: map[unit.Hash]*lane.Batch{}, served: map[dripped]time.Time{},
	}
	time.Sleep(dice.Between(2*time.Second, 5*time.Second)) // for the liars' lanes to grow
	first := dice.OneOf(w.honest()...)
	second := dice.OneOf(w.those(func(m *machine) bool { return !m.liar && m != first })...)
	w.drip.holders = []*machine{first, second}
	w.note("the liars give their lanes to %v alone, and drip them to the others every %v", w.drip.holders, w.drip.every)

	hasNoBook := func(m *machine) bool { return !m.liar && !m.running().Replica.Position.Load().HasBook }
	for end := time.Now().Add(dice.Between(30*time.Second, 40*time.Second)); time.Now().Before(end); {
		// A book that has been replaced by a newer one is gone for a moment.
		before := w.those(hasNoBook)
		time.Sleep(time.Second)
		if i := slices.IndexFunc(before, hasNoBook); i >= 0 {
			w.fail("%v gave up the book while its batches were still coming", before[i])
		}
	}
	w.drip = nil
	w.judge.mayHalt = false
	w.judge.requireRecovery(usual)
	w.judge.compareBooks()
	w.judge.requireWholePast()
}

// A drip decides what becomes of the liars' batches.
type drip struct {
	*world
	holders []*machine // or nil while nobody is given them
	every   time.Duration
	batches map[unit.Hash]*lane.Batch
	served  map[dripped]time.Time
}

// dripped is a gap of one victim's.
type dripped struct {
	victim *machine
	origin unit.Validator
	from   block.Tip
}

// alter returns what is sent in place of a message on a mesh, or nil.
func (d *drip) alter(from, to *machine, m forge.Message, kind mesh.Kind) []byte {
	switch kind {
	case mesh.KindPush, mesh.KindRelay, mesh.KindForward:
		b, err := lane.Parse(m.Data)
		if err != nil || !d.machines[b.Origin].liar {
			break
		}
		d.batches[b.Hash] = b
		if !to.liar && !slices.Contains(d.holders, to) {
			return nil
		}
	case mesh.KindEntrust, mesh.KindOffer:
		if from.liar {
			return nil
		}
	case mesh.KindAdvert:
		if from.liar && !to.liar {
			return claimEveryBlock(m.Data)
		}
	case mesh.KindPull:
		if !from.liar && to.liar {
			d.answer(to, from, m.Wants())
		}
	}
	return m.Data
}

// claimEveryBlock has an advert say that its sender has no book, and has read every block's batches back from its disk.
func claimEveryBlock(advert []byte) []byte {
	r := wire.NewReader(advert)
	var claims []byte
	for _, claim := range []unit.Height{1, 0, math.MaxUint32} {
		wire.Uint[unit.Height](r)
		claims = wire.AppendUint(claims, claim)
	}
	return append(claims, r.Rest()...)
}

// answer sends the next batch of each gap that is due one.
func (d *drip) answer(liar, victim *machine, wants []lane.Want) {
	for _, want := range wants {
		b, gap := d.batches[want.To.Hash], dripped{victim, want.Origin, want.From}
		if b != nil && time.Since(d.served[gap]) >= d.every {
			d.served[gap] = time.Now()
			d.count("batches dripped")
			deliver(liar, victim, forge.Message{Kind: forge.Relay, Data: b.Raw})
		}
	}
}
