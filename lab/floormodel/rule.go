// Package floormodel attacks the rule of floors in small models, which use the product's own thresholds, quota and
// voter's rule. Each flaw leaves one clause out, and the tests require it to be caught. docs/internals/ordering.md has the rule.
//
// The models have no locks, seats or lost disks. The adversary has those.
package floormodel

// This file has a random scheduler for one honest lane and one liar's. Liars claim everything, vote for anything, choose
// every cut, make blocks cancel-only at will and fork their lane. Time passes in ticks of one Grace.

import (
	"math/rand/v2"
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/floor"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// A flaw is a clause that is left out or weakened.
type flaw string

const (
	none               flaw = "none"
	fewerReceipts      flaw = "a receipt needs one floor fewer"
	fewerWaive         flaw = "one prevote fewer waives the floors"
	receiptByClaims    flaw = "a receipt goes by claims"
	floorsUnsaved      flaw = "floors are not saved"
	exemptLeavesRun    flaw = "a cancel-only block may leave a run"
	eagerRestart       flaw = "a new run seals at once"
	floorsInAnyRun     flaw = "a run has floors before a block has entered it"
	claimsWithoutHash  flaw = "claims have no hashes"
	lostBranchKeeps    flaw = "a lost branch keeps its floor"
	noOverdraft        flaw = "no cut may overdraw a lane"
	noNames            flaw = "claims do not name cuts"
	waiverIsQuorum     flaw = "only a quorum waives the floors"
	floorOfFewerClaims flaw = "a floor needs only 2f+1 claims"
	equalQuota         flaw = "every lane has the same quota"
	noSpells           flaw = "there are no cancel-only spells"
)

func equalSeats(n int) genesis.Validators {
	return slices.Repeat(genesis.Validators{{Power: 1}}, n)
}

// A batch with no parent is the start of a run.
type batch struct {
	run, number uint64
	parent      *batch
}

func (b *batch) tip() block.Tip { return block.Tip{Incarnation: b.run, Number: b.number} }

// follows reports whether b is a, or comes after it on one branch.
func (b *batch) follows(a *batch) bool {
	for b.number > a.number {
		b = b.parent
	}
	return b == a
}

const honestLane, liarsLane = 0, 1

type tips [2]*batch

func (t tips) cut() block.Cut { return block.Cut{t[0].tip(), t[1].tip()} }

// aged is a value now, at the last tick, and at the one before. So the last is over a Grace old.
type aged [3]tips

func (a *aged) tick() { a[1], a[2] = a[0], a[1] }

type voter struct {
	claim  tips
	floors aged
	heard  []tips // each honest validator's claim
}

type network struct {
	*rand.Rand
	flaw
	floor.Thresholds
	liars int

	voters   []voter
	words    []tips // what each voter has told the origins of its floors
	sealed   [2][]*batch
	cut      tips
	received aged
	claimers map[*batch]map[int]bool

	idleTicks int // for which the honest origin, having restarted, seals nothing
}

// attack plays one run among n validators. It returns what was broken, or "".
func attack(n int, weak flaw, seed uint64) string {
	w := newNetwork(n, weak, seed)
	lane, audience := 0, len(w.voters)
	for step := range 200 * n {
		if step%(5*n) == 0 { // The scheduler dwells on one lane, and hides it from some.
			lane, audience = w.IntN(2), w.liars+w.IntN(len(w.voters)-w.liars+1)
			w.seal(lane)
		}
		if step%(11*n) == 0 {
			w.tick()
		}
		var broken string
		switch v, dice := w.IntN(audience), w.IntN(20*n); {
		case dice < 8*n:
			w.claim(v, lane)
		case dice < 19*n-8:
			broken = w.raiseFloor(v, lane)
		case dice < 20*n-8:
			w.restart(v)
		default:
			broken = w.propose()
		}
		if broken == "" && step%n == 0 && !w.someCutPasses() {
			broken = "no cut could pass"
		}
		if broken != "" {
			return broken
		}
	}
	return ""
}

func newNetwork(n int, weak flaw, seed uint64) *network {
	seats := equalSeats(n)
	w := &network{
		Rand: rand.New(rand.NewPCG(seed, 3)), flaw: weak, Thresholds: floor.ThresholdsOf(seats),
		liars: int(seats.OneHonest() - 1), claimers: map[*batch]map[int]bool{},
	}
	switch weak {
	case fewerReceipts:
		w.Receipt--
	case fewerWaive:
		w.Waiver--
	}
	w.cut = tips{{}, {}}
	w.sealed = [2][]*batch{{w.cut[0]}, {w.cut[1]}}
	w.received = aged{w.cut, w.cut, w.cut}
	w.words = slices.Repeat([]tips{w.cut}, n-w.liars)
	for range n - w.liars {
		w.voters = append(w.voters, voter{w.cut, w.received, slices.Clone(w.words)})
	}
	return w
}

func (w *network) tick() {
	w.received.tick()
	for v := range w.voters {
		w.voters[v].floors.tick()
	}
	w.idleTicks--
}

// recent is one of a lane's last few batches.
func (w *network) recent(lane, few int) *batch {
	return w.sealed[lane][max(len(w.sealed[lane])-1-w.IntN(few), 0)]
}

func (w *network) seal(lane int) {
	parent := w.recent(lane, 1)
	switch {
	case lane == liarsLane:
		parent = w.recent(lane, 3)
	case w.idleTicks > 0:
		return
	case parent.number > 0 && w.IntN(5) == 0:
		w.sealed[lane] = append(w.sealed[lane], &batch{run: parent.run + 1})
		if w.flaw != eagerRestart {
			w.idleTicks = 2
		}
		return
	}
	w.sealed[lane] = append(w.sealed[lane], &batch{parent.run, parent.number + 1, parent})
}

func (w *network) claim(v, lane int) {
	b, own := w.recent(lane, 2), &w.voters[v].claim[lane]
	entersRun := w.flaw == floorsInAnyRun && b.run > (*own).run && b.number > 0
	if !b.follows(*own) && !entersRun {
		return
	}
	for *own = b; b != nil; b = b.parent {
		if w.claimers[b] == nil {
			w.claimers[b] = map[int]bool{}
		}
		w.claimers[b][v] = true
	}
}

// reaching counts the liars, and those of a list who have come to a batch.
func (w *network) reaching(list []tips, lane int, b *batch) int64 {
	count := int64(w.liars)
	for _, t := range list {
		if t[lane].follows(b) || w.flaw == claimsWithoutHash && !t[lane].tip().Before(b.tip()) {
			count++
		}
	}
	return count
}

// raiseFloor has a voter hear some claims, raise its floor, and tell the origin.
func (w *network) raiseFloor(self, lane int) (broken string) {
	v := &w.voters[self]
	for peer := range w.voters {
		if peer == self || w.IntN(4) > 0 {
			v.heard[peer][lane] = w.voters[peer].claim[lane]
		}
	}
	own := &v.floors[0][lane]
	for b := v.claim[lane]; b.number > 0 && (*own).tip().Before(b.tip()); b = b.parent {
		if w.reaching(v.heard, lane, b) >= w.Floor {
			if *own = b; len(w.claimers[b]) <= w.liars {
				return "a floor has too few honest holders"
			}
		}
	}
	w.words[self][lane] = *own
	if w.flaw == receiptByClaims {
		w.words[self][lane] = v.claim[lane]
	}
	received, b := &w.received[0][honestLane], w.words[self][honestLane]
	isOriginsRun := b.run == w.recent(honestLane, 1).run
	for ; isOriginsRun && b.number > 0 && (*received).tip().Before(b.tip()); b = b.parent {
		if w.reaching(w.words, honestLane, b) >= w.Receipt {
			*received = b
		}
	}
	return ""
}

func (w *network) restart(v int) {
	w.voters[v].heard = slices.Repeat([]tips{w.cut}, len(w.voters))
	if w.flaw == floorsUnsaved {
		w.voters[v].floors = aged{w.cut, w.cut, w.cut}
	}
}

func (w *network) accepts(floors, to tips, isCancelOnly bool) bool {
	_, isShort := floor.Missed(floors.cut(), w.cut.cut(), to.cut(), isCancelOnly)
	return !isShort || isCancelOnly && w.flaw == exemptLeavesRun
}

// propose has the liars offer any cut, and commits it if enough vote for it.
func (w *network) propose() (broken string) {
	to, isCancelOnly := w.cut, w.IntN(3) == 0
	for lane := range to {
		if b := w.recent(lane, 4); w.IntN(2) == 0 && b.number > 0 && (b.follows(to[lane]) || b.run > to[lane].run) {
			to[lane] = b
		}
	}
	votes := int64(w.liars)
	for _, v := range w.voters {
		if w.accepts(v.floors[2], to, isCancelOnly) {
			votes++
		}
	}
	if votes < w.Waiver {
		return ""
	}
	from, tip := w.cut[honestLane], to[honestLane]
	for _, receipts := range w.received {
		if b := receipts[honestLane]; from.tip().Before(b.tip()) && b.run < tip.run {
			return "a block lost a received cancel"
		}
	}
	if !isCancelOnly && tip.tip().Before(w.received[2][honestLane].tip()) {
		return "a taker passed a received cancel"
	}
	w.commit(to)
	return ""
}

func (w *network) commit(to tips) {
	w.cut = to
	for lane, tip := range to {
		survives := func(b *batch) bool { return b.follows(tip) || b.run > tip.run }
		for i := range w.voters {
			v := &w.voters[i]
			for age := range v.floors {
				if !survives(v.floors[age][lane]) && w.flaw != lostBranchKeeps {
					v.floors[age][lane] = tip
				}
			}
			if !survives(v.claim[lane]) {
				v.claim[lane] = tip
			}
		}
	}
}

// someCutPasses reports whether all would vote for the highest floors, if the liars fell silent now.
func (w *network) someCutPasses() bool {
	to := w.cut
	for _, v := range w.voters {
		for lane, b := range v.floors[0] {
			if to[lane].tip().Before(b.tip()) && (b.follows(w.cut[lane]) || b.run > w.cut[lane].run) {
				to[lane] = b
			}
		}
	}
	return !slices.ContainsFunc(w.voters, func(v voter) bool { return !w.accepts(v.floors[0], to, false) })
}
