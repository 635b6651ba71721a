package main

// This file has the seeds in which operators give blocks up, and the judge's rules for timelines in every seed.

import (
	"slices"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	gogotypes "github.com/cosmos/gogoproto/types"

	"github.com/halyard-exchange/halyard/lab/sim/adversary/forge"
	"github.com/halyard-exchange/halyard/lab/sim/dice"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// relics are what the liars keep of blocks that will be given up.
type relics struct {
	votes       map[int64][]forge.Message // of honest validators, by height
	header      *cmtproto.SignedHeader    // the highest
	areGathered bool
	areShown    bool
}

// runRollback puts every validator back to a backup that was taken at any step of a height, once or twice. Operators restart
// the chain from there, and a timeline must begin. The liars then replay the given-up votes, commits and headers.
func (w *world) runRollback() {
	w.corrupt(false)
	w.begin()
	w.judge.lostBeyondF, w.judge.mayReset = true, true
	time.Sleep(dice.Between(time.Second, 5*time.Second))
	for _, m := range w.machines {
		m.crash()
		m.backup = m.backUp()
	}
	kept := w.judge.Height()
	for _, m := range w.machines {
		m.start()
	}

	for range dice.OneOf(1, 2) {
		w.relics = &relics{votes: map[int64][]forge.Message{}, areGathered: true}
		from := w.judge.Height()
		if !poll(rebuildWithin, func() bool { return w.judge.Height() > from+60 }) {
			w.fail("the chain has not gone on from block %d", from)
		}
		w.relics.areGathered, w.relics.header = false, w.judge.newestHeader
		w.rollBackTo(kept, func() {})
		w.replayRelics()
	}
	w.requireRebuilding(0)
}

func (w *world) rollBackTo(kept unit.Height, beforeGoAheads func()) {
	w.note("all go back to block %d", kept)
	w.count("rollbacks")
	for _, m := range w.machines {
		m.crash()
		m.loseDisk(false, false)
	}
	w.judge.rewind(kept)
	for _, m := range w.machines {
		w.startSoon(m)
	}
	w.faultsToCome.Wait()
	beforeGoAheads()
	hasBegun := func() bool { return w.judge.Height() > kept && w.judge.mayHideRollback == nil }
	go w.giveGoAheads(func() bool {
		return w.judge.mayHideRollback != nil || len(w.those((*machine).isBack)) < len(w.machines)
	})
	isPastIt := func(m *machine) bool { return m.isBack() && m.running().Head.Load().Height > w.judge.opened }
	if !poll(rebuildWithin, func() bool { return hasBegun() && len(w.those(isPastIt)) == len(w.machines) }) {
		w.fail("%v after a rollback, not every validator is on a new timeline", rebuildWithin)
	}
}

// replayRelics lasts until the chain has passed them. An honest validator restarts meanwhile, so that it asks the liars.
func (w *world) replayRelics() {
	w.relics.areShown = true
	victim := dice.OneOf(w.honest()...)
	victim.crash()
	victim.start()
	deadline := time.Now().Add(rebuildWithin)
	for height := int64(0); height < w.relics.header.Header.Height; time.Sleep(10 * time.Millisecond) {
		if !victim.isBack() && time.Since(victim.process.startedAt) > restartWithin {
			w.fail("%v has not come back beside given-up commits", victim)
		}
		if time.Now().After(deadline) {
			w.fail("given-up votes and commits have stalled the chain at block %d", w.judge.Height())
		}
		if open := int64(w.judge.Height()) + 1; open > height {
			height = open
			for _, to := range w.honest() {
				for _, vote := range slices.Concat(w.relics.votes[open], w.relics.votes[open+1]) {
					deliver(dice.OneOf(w.liars()...), to, vote)
					w.count("given-up votes replayed")
				}
			}
		}
	}
	w.relics.areShown = false
}

// pass takes a message that a validator's own code has sent, and returns what goes out. r may be nil.
func (r *relics) pass(from *machine, m forge.Message) forge.Message {
	if r == nil {
		return m
	}
	if vote := m.Vote(); r.areGathered && vote != nil && !from.liar {
		isKept := func(kept forge.Message) bool { return slices.Equal(kept.Data, m.Data) }
		if !slices.ContainsFunc(r.votes[vote.Height], isKept) {
			r.votes[vote.Height] = append(r.votes[vote.Height], m)
		}
	}
	if !r.areShown || !from.liar || m.Kind.Name != "answer" {
		return m
	}
	from.count("given-up commits shown")
	commit, _ := r.header.Commit.Marshal()
	header, _ := r.header.Marshal()
	var answer []byte
	for _, n := range []int64{0, 1, r.header.Header.Height, 0, 0, 0} { // Asked, Base, Height, Open, SignsFrom and Disk
		answer = wire.AppendInt(answer, n)
	}
	answer = append(wire.AppendBytes(answer, commit), 0, 0, 0, 0) // no proposal, votes, lock or go-aheads
	m.Data, _ = (&gogotypes.BytesValue{Value: wire.AppendBytes(answer, header)}).Marshal()
	return m
}

// rewind forgets all that came after a block.
func (j *judge) rewind(kept unit.Height) {
	j.extending.Lock()
	defer j.extending.Unlock()
	lost, _ := types.HeaderFromProto(j.newestHeader.Header)
	j.mayHideRollback, j.opened, j.kept = &lost, kept, kept
	j.Rewind(kept)
	j.blockIDs = j.blockIDs[:kept+1]
	clear(j.signatures)
	clear(j.locks)
	clear(j.cancelled)
	clear(j.receipts)
	clear(j.sentCancels)
}

// checkTimeline takes each new block. Only operators may begin a timeline, a rollback must begin one, and it frames nobody.
func (j *judge) checkTimeline(signed *cmtproto.SignedHeader) {
	header, err := types.HeaderFromProto(signed.Header)
	if err != nil {
		j.fail("the header of block %d: %v", signed.Header.Height, err)
	}
	j.newestHeader = signed
	height := unit.Height(header.Height)
	if timeline.MayOpen(&header) && j.Top().State.ProtocolAt(height) >= genesis.Protocol4 {
		j.count("timelines")
		if j.opened = height; !j.hasHadOperators {
			j.fail("block %d begins a timeline, though no operator has given a go-ahead", height)
		}
		return
	}
	switch nothing := unit.Sum(nil); {
	case j.mayHideRollback != nil && timeline.GivesUp(&header, j.mayHideRollback):
		j.mayHideRollback = nil
	case j.mayHideRollback != nil && height > j.kept+2: // A liar may have had one more block, and another may have been locked.
		j.fail("block %d uses its height again, and does not show that block %d was given up", height, j.mayHideRollback.Height)
	case j.relics != nil && j.relics.areShown && !slices.Equal(header.EvidenceHash, nothing[:]):
		j.fail("block %d has evidence against a validator that voted on two timelines", height)
	}
}
