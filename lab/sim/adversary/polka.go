package main

// This file has the seeds in which the only validator that has seen a polka loses its log.

import (
	"os"
	"path/filepath"
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A lonePolka has one height's votes reach only the victim, and its block everyone but the outsider.
type lonePolka struct {
	height           int64
	victim, outsider *machine
	isLocked         bool
}

// drops reports whether a message of consensus is lost.
func (p *lonePolka) drops(from, to *machine, m forge.Message) bool {
	if p == nil {
		return false
	}
	vote := m.Vote()
	if vote == nil || vote.Height != p.height {
		isOpen := from.judge.Height()+1 >= unit.Height(p.height)
		return isOpen && to == p.outsider && m.Proposes()
	}
	if from == p.victim && vote.Type == cmtproto.PrecommitType && len(vote.BlockID.Hash) > 0 {
		p.isLocked = true
	}
	return to != p.victim
}

// runLostPolka needs four equal validators. One locks on a block by a polka that has the liar's prevote, and loses its log.
// The liar then leaves, and newer floors refuse that block. Only the polka can waive them, and no other block can commit.
func (w *world) runLostPolka() {
	w.corrupt(false)
	w.begin()
	go w.reportOften()
	usual := w.judge.measurePace()

	height := w.turn.Height + 2
	opener := w.machines[w.turn.Rota.Opener(2)]
	others := slices.DeleteFunc(dice.Shuffled(w.honest()), func(m *machine) bool { return m == opener })
	p := &lonePolka{height: int64(height), victim: others[0], outsider: others[1]}
	w.polka, w.judge.mayHalt = p, true
	for end := time.Now().Add(5 * time.Second); !p.isLocked; time.Sleep(time.Millisecond) {
		if time.Now().After(end) {
			w.fail("the seed could not be set up: %v has taken no lock", p.victim)
		}
	}
	w.note("%v alone is locked at height %d, and loses its log", p.victim, height)
	p.victim.crash()
	if err := os.RemoveAll(filepath.Join(p.victim.disk, "engine", "wal")); err != nil {
		w.fail("removing %v's log: %v", p.victim, err)
	}
	time.Sleep(3 * time.Second) // while floors rise
	w.liars()[0].crash()
	w.polka, w.judge.mayHalt = nil, false
	p.victim.start()
	restarted := time.Now()
	if !poll(rebuildWithin, func() bool { return w.judge.lastOpen.After(restarted) }) {
		w.fail("trading has not resumed after a polka was lost")
	}
	w.judge.requireRecovery(usual)
}
