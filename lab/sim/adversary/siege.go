package main

// This file has the seeds in which liars try to take a quote whose cancel has been called received.
//
// The promise assumes nothing of the network. So for a while the liars have the network too: no honest proposal gets
// through, and the cancel's lane is kept from as many honest validators as a receipt can do without, or one more.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/lab/sim/checker"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
)

// A ruse is what else happens in a siege.
type ruse string

const (
	lateWitnesses ruse = "the cancel reaches some witnesses late"
	slicesOnly    ruse = "cuts read nothing, and a TWAP takes the quote"
	holdersForget ruse = "the holders lose power"
	originRestart ruse = "the origin restarts, and cuts skip to its new run"
	pausedRestart ruse = "the origin restarts in a halt, and cancel-only cuts skip to its new run"
)

var ruses = []ruse{lateWitnesses, slicesOnly, holdersForget, originRestart, pausedRestart}

// A siege is under way while it has an origin.
type siege struct {
	origin *machine
	blind  []*machine
	halts  bool // the liars' proposals do not get through either
}

func (s *siege) isOn() bool { return s != nil && s.origin != nil }

// stopsProposal reports whether a message is lost because it would let its sender's turn succeed.
func (s *siege) stopsProposal(from *machine, m forge.Message) bool {
	return s.isOn() && (!from.liar || s.halts) && m.Proposes()
}

// hides reports whether a message on the connection for orders is lost because it has a batch of the besieged lane.
func (s *siege) hides(to *machine, m forge.Message) bool {
	if !s.isOn() || !slices.Contains(s.blind, to) {
		return false
	}
	b, err := lane.Parse(m.Data)
	return m.Kind == forge.Entrust || err == nil && b.Origin == s.origin.id
}

// runSiege lays a few sieges. The seed picks the ruse.
func (w *world) runSiege() {
	trick := ruses[w.seed%uint64(len(ruses))]
	w.siege, w.pardonsLiars = new(siege), true
	if trick == slicesOnly {
		var inARow []*machine
		for _, v := range w.turnsFrom(1, lateCut) {
			inARow = append(inARow, w.machines[v])
		}
		for _, m := range w.machines { // With unequal powers, the row may leave room for more.
			if !slices.Contains(inARow, m) {
				inARow = append(inARow, m)
			}
		}
		w.corruptFirst(inARow, false)
	} else {
		w.corrupt(false)
	}
	w.begin()
	go w.reportOften()
	usual := w.judge.measurePace()
	if trick == slicesOnly {
		w.startTWAP()
	}
	for _, blind := range []int64{w.f(), w.f() + 1, dice.Between(0, w.f())} {
		w.besiege(trick, blind)
		ended := time.Now()
		isBack := func() bool {
			return w.judge.lastOpen.After(ended.Add(2*time.Second)) && len(w.those((*machine).isBack)) == len(w.machines)
		}
		if !poll(2*checker.LongestStall, isBack) {
			w.fail("trading has not resumed after a siege")
		}
	}
	w.judge.requireRecovery(usual)
	w.judge.compareBooks()
}

// besiege has a quote cancelled through one validator, whose lane is kept from so much honest power.
func (w *world) besiege(trick ruse, blindPower int64) {
	honest := dice.Shuffled(w.honest())
	origin, others := honest[0], honest[1:]
	offer := w.traders.Quote()
	w.submit(origin, offer)
	time.Sleep(2 * time.Second)

	var blind []*machine
	for len(others) > 0 && powerOf(blind)+others[0].power <= blindPower && trick != slicesOnly {
		blind, others = append(blind, others[0]), others[1:]
	}
	w.note("a siege of %v, whose lane is kept from %v: %s", origin, blind, trick)
	w.count("sieges in which " + string(trick))
	censors := &censorship{lanes: []*machine{origin}, skipsRuns: trick == originRestart || trick == pausedRestart}
	if trick == slicesOnly {
		// The liars stretch their adjacent turns, with no gap that is long enough to look like a stall.
		censors.lanes, censors.stall = w.machines, 200*time.Millisecond
		liarOpens := func() bool { return w.machines[w.turn.Rota.Opener(0)].liar }
		poll(10*time.Second, func() bool { return !liarOpens() })
		poll(10*time.Second, liarOpens)
	}
	*w.siege = siege{origin: origin, blind: blind, halts: trick == pausedRestart}
	w.plot.act, w.judge.mayHalt = &act{censors: censors}, true
	time.Sleep(300 * time.Millisecond) // for the honest blocks that are on their way
	w.sendCancel(origin, offer.Nonce, w.traders.CancelQuote(offer))
	poll(2*time.Second, func() bool { return w.judge.isReceived(offer.Nonce) })

	switch trick {
	case holdersForget:
		w.restartAfter(cancelWinsAfter, append(others, origin)...)
	case originRestart:
		w.restartAfter(0, origin)
		w.siege.blind = nil // The old run is now everyone's to pull, but no cut reads it.
	case pausedRestart:
		w.restartAfter(0, origin)
		time.Sleep(w.genesis.Rules.HaltGap.Duration())
		w.siege.blind, w.siege.halts = nil, false
	}
	time.Sleep(12 * time.Second)
	*w.siege = siege{}
	w.plot.act, w.judge.mayHalt = nil, false
}

func (w *world) restartAfter(outage time.Duration, machines ...*machine) {
	for _, m := range machines {
		m.cutPower()
		time.AfterFunc(outage, m.start)
	}
}

// startTWAP has the sniper take one lot of the quotes every second.
func (w *world) startTWAP() {
	twap := w.traders.SnipeSlowly()
	w.judge.twaps = append(w.judge.twaps, twap.Nonce)
	w.submit(dice.OneOf(w.honest()...), twap)
}
