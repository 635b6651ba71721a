package main

import (
	"fmt"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// runDoubleVotes has one liar sign many different prevotes at each height, and be honest from then on. Random tactics
// seldom keep that up for long enough to leave a backlog.
func (w *world) runDoubleVotes() {
	const votes, gap = 20_000, 250 * time.Microsecond
	w.corrupt(true)
	w.begin()
	usual := w.measureUsual()
	liar := w.liars()[0]
	for sent := range votes {
		hash := unit.Sum(fmt.Append(nil, sent))
		proposal := &cmtproto.Proposal{
			Height: int64(w.turn.Height), Round: 1,
			BlockID: cmtproto.BlockID{Hash: hash[:], PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash[:]}},
		}
		vote := w.plot.forger.VoteFor(proposal, cmtproto.PrevoteType, liar.id)
		for _, to := range w.honest() {
			deliver(liar, to, *vote)
		}
		time.Sleep(gap)
	}
	w.requireNoTraceOfLies(usual)
}
