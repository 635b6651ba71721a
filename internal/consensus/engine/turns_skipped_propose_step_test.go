package engine

import (
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

// CometBFT skips the propose step if a height's block is whole before the height's first timeout has been handled. The
// engine then has no exit for the round, so it cannot leave the prevote step for a prevote from before a restart.
//
// That order of events is too rare to bring about, so the test writes it into the log, from which CometBFT repeats it.
// One validator of four is gone, and the prevotes of the other three disagree.
func TestASkippedProposeStepDoesNotStallARestartedValidator(t *testing.T) {
	t.Run("control: the first timeout comes first", func(t *testing.T) { replayWithoutProposeStep(t, false) })
	t.Run("the block comes first", func(t *testing.T) { replayWithoutProposeStep(t, true) })
}

func replayWithoutProposeStep(t *testing.T, skipped bool) {
	s := newStage(t, 1)
	victim, at := s.honest[0], position{s.height, 0}
	block := s.draft(s.liars[0], []byte("a block"))
	prevotes := []p2p.Envelope{
		s.bothVotes(victim, at, block.id())[0],
		s.bothVotes(s.honest[1], at, cmtproto.BlockID{})[0],
		s.bothVotes(s.honest[2], at, cmtproto.BlockID{})[0],
	}
	for _, e := range s.engines {
		e.Stop()
	}
	for _, v := range s.honest {
		s.check(os.RemoveAll(filepath.Dir(s.logPath(v))))
		s.check(comet.MarkLog(s.logPath(v), s.height-1))
		if v != victim || !skipped {
			timeout := &cmtcons.TimeoutInfo{Height: s.height, Step: uint32(cstypes.RoundStepNewHeight)}
			s.appendToLog(v, &cmtcons.WALMessage{Sum: &cmtcons.WALMessage_TimeoutInfo{TimeoutInfo: timeout}})
		}
		heard := prevotes
		if v == victim {
			heard = slices.Concat(prevotes, s.offer(0, -1, block))
		}
		for _, e := range heard {
			message := e.Message.(p2p.Wrapper).Wrap().(*cmtcons.Message)
			info := &cmtcons.MsgInfo{Msg: *message, PeerID: "a peer"}
			s.appendToLog(v, &cmtcons.WALMessage{Sum: &cmtcons.WALMessage_MsgInfo{MsgInfo: info}})
		}
		s.configs[v].ProposeTimeout = time.Second
	}
	s.start(s.honest...)

	const limit = 30 * time.Second
	for began := time.Now(); int64(s.apps[victim].height()) < s.height; time.Sleep(20 * time.Millisecond) {
		if time.Since(began) > limit {
			state := s.engines[victim].state.GetRoundState()
			t.Fatalf("after %v no block has committed, and the validator is still at %v of round %d", limit, state.Step, state.Round)
		}
	}
}
