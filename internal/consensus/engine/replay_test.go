package engine

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"path/filepath"
	"runtime"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/internal/consensus/engine/wal"
)

// A poison spoils the log of a validator that has stopped with a height open.
type poison func(w *network, validator int, height int64)

var poisons = map[string]poison{
	"an entry at which CometBFT panics": addFatalTimeout,
	"a block that the rules refuse": func(w *network, v int, height int64) {
		parts := types.NewPartSetFromData([]byte("no block"), types.BlockPartSizeBytes)
		part := partMessage(position{height, 0}, parts.GetPart(0)).Message.(*cmtcons.BlockPart)
		message := cmtcons.Message{Sum: &cmtcons.Message_BlockPart{BlockPart: part}}
		info := &cmtcons.MsgInfo{Msg: message, PeerID: "liar"}
		w.appendToLog(v, &cmtcons.WALMessage{Sum: &cmtcons.WALMessage_MsgInfo{MsgInfo: info}})
	},
	"a wrong byte in the height's first entry": func(w *network, v int, height int64) { w.garble(v, height, 1) },
	"a wrong byte in the height's mark":        func(w *network, v int, height int64) { w.garble(v, height, 0) },
}

// addFatalTimeout adds a timeout for a step that does not exist.
func addFatalTimeout(w *network, v int, height int64) {
	timeout := &cmtcons.TimeoutInfo{Height: height, Round: 1000, Step: 99}
	w.appendToLog(v, &cmtcons.WALMessage{Sum: &cmtcons.WALMessage_TimeoutInfo{TimeoutInfo: timeout}})
}

func (w *network) logPath(v int) string { return filepath.Join(w.configs[v].Dir, "wal", "wal") }

func (w *network) appendToLog(v int, encoded *cmtcons.WALMessage) {
	entry, err := consensus.WALFromProto(encoded)
	w.check(err)
	w.check(comet.WithLog(w.logPath(v), func(log *consensus.BaseWAL) error { return log.WriteSync(entry) }))
}

// garble changes the last byte of the entry that is so many after the mark at which a height begins.
func (w *network) garble(v int, height int64, after int) {
	log, err := os.ReadFile(w.logPath(v))
	w.check(err)
	var entries [][]byte
	mark := -1
	for rest := log; len(rest) > 0; {
		size := 8 + binary.BigEndian.Uint32(rest[4:]) // A checksum and a length come first.
		entry, err := consensus.NewWALDecoder(bytes.NewReader(rest)).Decode()
		w.check(err)
		if end, ok := entry.Msg.(consensus.EndHeightMessage); ok && end.Height == height-1 {
			mark = len(entries)
		}
		entries = append(entries, rest[:size])
		rest = rest[size:]
	}
	entry := entries[mark+after]
	entry[len(entry)-1]++
	w.check(os.WriteFile(w.logPath(v), log, 0o600))
}

// revive starts a validator as package node does, and checks that its log has been set aside.
func (w *network) revive(v int) {
	w.t.Helper()
	w.start(v)
	restarts := 0
	await(w.t, "the replay", func() bool {
		select {
		case err := <-w.engines[v].Failed():
			if !errors.Is(err, ErrLogSetAside) || restarts > 0 {
				w.t.Fatalf("validator %d, after %d restarts: %v", v, restarts, err)
			}
			restarts++
			w.engines[v].Stop()
			w.start(v)
		default:
		}
		return w.engines[v].running.Load()
	})
	_, err := os.Stat(filepath.Join(w.configs[v].Dir, wal.AsideDir, "wal"))
	w.check(err)
}

// A sieve shows a function each vote that a validator receives, and drops it if that returns true.
type sieve struct {
	p2p.Reactor
	drops func(*cmtproto.Vote) bool
}

func (s sieve) Receive(e p2p.Envelope) {
	if m, ok := e.Message.(*cmtcons.Vote); !ok || !s.drops(m.Vote) {
		s.Reactor.Receive(e)
	}
}

func (w *network) sift(v int, drops func(*cmtproto.Vote) bool) {
	w.configs[v].Tap = func(r p2p.Reactor) p2p.Reactor { return sieve{r, drops} }
}

// awaitLock returns the hash of the block that a validator locks on at a height.
func (w *network) awaitLock(v int, height int64) (hash []byte) {
	await(w.t, "a lock", func() bool {
		state := w.engines[v].state.GetRoundState()
		hash = state.LockedBlock.Hash()
		return state.Height == height && hash != nil
	})
	return hash
}

// votesOnly keeps everything but votes from a validator while it is cut off.
type votesOnly struct {
	p2p.Reactor
	cutOff *atomic.Bool
}

func (v votesOnly) Receive(e p2p.Envelope) {
	if e.ChannelID == consensus.VoteChannel || !v.cutOff.Load() {
		v.Reactor.Receive(e)
	}
}

// The victim's CometBFT is handed a second encoding behind the intake's back. It
// panics, and writes the log that stopped a validator at every start.
func TestTheLogOfARealCrashIsSetAside(t *testing.T) {
	// If the others' block reached the victim before their precommits, it would have no cause to panic.
	var cutOff atomic.Bool
	s := newStage(t, 1, func(s *stage) {
		s.configs[s.honest[0]].Tap = func(r p2p.Reactor) p2p.Reactor { return votesOnly{r, &cutOff} }
	})
	cutOff.Store(true)
	liar, victim := s.liars[0], s.honest[0]
	plain := s.draft(liar, []byte("a"))
	for _, m := range s.offer(0, -1, plain.padded()) {
		decoded, err := consensus.MsgFromProto(m.Message)
		s.check(err)
		switch m := decoded.(type) {
		case *consensus.ProposalMessage:
			s.check(s.engines[victim].state.SetProposal(m.Proposal, "liar"))
		case *consensus.BlockPartMessage:
			s.check(s.engines[victim].state.AddProposalBlockPart(m.Height, m.Round, m.Part, "liar"))
		}
	}
	s.send(liar, s.honest[1:], s.offer(0, -1, plain)...)
	s.send(liar, s.honest, s.bothVotes(liar, position{s.height, 0}, plain.id())...)
	t.Log(s.expectFailure(victim))

	cutOff.Store(false)
	s.revive(victim)
	s.reach(int(s.height)+2, s.honest...) // The liar is silent, so this needs the victim's votes.
}

// Everyone has precommitted a block, and nobody has heard of that. Only the logs hold the block.
func TestABlockThatAllAreLockedOnOutlivesAllTheirLogs(t *testing.T) {
	const height = 4
	for name, poison := range poisons {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t, 4)
			for v := range w.configs {
				w.sift(v, func(vote *cmtproto.Vote) bool {
					return vote.Height == height && vote.Type == cmtproto.PrecommitType
				})
			}
			w.start(w.all()...)
			var locked []byte
			for v := range w.configs {
				locked = w.awaitLock(v, height)
			}
			for v := range w.configs {
				w.engines[v].Stop()
				poison(w, v, height)
				w.configs[v].Tap = nil
			}
			for v := range w.configs {
				w.revive(v)
			}
			w.reach(height+2, w.all()...)
			if !w.engines[0].stores.Blocks.LoadBlock(height).HashesTo(locked) {
				t.Error("another block was committed")
			}
		})
	}
}

// Everyone has prevoted, and nobody has heard of that. After the restart those prevotes are
// sent again, and a quorum of them comes while the round still waits for its proposal.
func TestPrevotesThatOutliveTheirLogsEndTheirRound(t *testing.T) {
	const height = 4
	w := newNetwork(t, 4)
	var prevoted [4]atomic.Bool
	for v := range w.configs {
		w.sift(v, func(vote *cmtproto.Vote) bool {
			if vote.Height == height {
				prevoted[vote.ValidatorIndex].Store(true)
			}
			return vote.Height == height
		})
	}
	w.start(w.all()...)
	for i := range prevoted {
		await(t, "a prevote", prevoted[i].Load)
	}
	for v := range w.configs {
		w.engines[v].Stop()
		addFatalTimeout(w, v, height)
		w.configs[v].Tap = nil
	}
	for v := range w.configs {
		w.revive(v)
	}
	w.reach(height+2, w.all()...)
}

// Only the victim sees a quorum's prevotes in round 0, and no peer can hand its precommit
// back. After two logs have been set aside, it must still prevote for that block in round 1.
// The second time CometBFT is not given the block, so the guard alone has to keep the lock.
func TestALockOutlivesItsLog(t *testing.T) {
	const height = 6
	w := newNetwork(t, 4)
	order := w.rotation() // The height's first two turns are those of order[1] and order[2].
	victim, others, gone := order[0], order[1:3], order[3]
	var prevote atomic.Pointer[cmtproto.Vote]
	var address types.Address
	for _, v := range order[:3] {
		w.sift(v, func(vote *cmtproto.Vote) bool {
			if vote.Height != height {
				return false
			}
			isVictims := bytes.Equal(vote.ValidatorAddress, address)
			if isVictims && vote.Round == 1 && vote.Type == cmtproto.PrevoteType {
				prevote.Store(vote)
			}
			return isVictims && vote.Round == 0
		})
	}
	w.start(gone) // It is started only so that the test can sign as it.
	w.engines[gone].Stop()
	address = w.engines[gone].addresses[victim]
	for v := range w.configs {
		w.configs[v].Absent = func(v int) bool { return v == gone }
		w.configs[v].ProposeTimeout = time.Hour // If round 0 failed, the lost votes would let no other begin.
	}
	w.start(order[:3]...)
	locked := w.awaitLock(victim, height)

	for _, v := range order[:3] {
		w.engines[v].Stop()
		w.configs[v].ProposeTimeout = DefaultProposeTimeout
	}
	for range 2 {
		addFatalTimeout(w, victim, height)
		w.revive(victim)
		w.engines[victim].Stop()
	}
	if w.engines[victim].state.GetRoundState().LockedBlock != nil {
		t.Error("the block was restored again, though it may be what the replay panics at")
	}
	w.start(order[:3]...)
	for _, m := range w.bothVotes(gone, position{height, 0}, cmtproto.BlockID{}) {
		vote, err := types.VoteFromProto(m.Message.(*cmtcons.Vote).Vote)
		w.check(err)
		for _, v := range others {
			_, _ = w.engines[v].state.AddVote(vote, "test") // This only queues it.
		}
	}
	await(t, "the victim's prevote in round 1", func() bool { return prevote.Load() != nil })
	if got := prevote.Load().BlockID.Hash; !bytes.Equal(got, locked) {
		t.Errorf("it prevoted for %X while locked on %X", got, locked)
	}
}

// This test is not parallel, so that every goroutine of a log is its own.
func TestAFailedReplayLeavesNoGoroutineOfTheLog(t *testing.T) {
	w := &network{t: t, engines: make([]*Engine, 1), apps: []*chainApp{{}}}
	w.configs = []Config{testConfig(t.TempDir(), 0, freeAddresses(t, 1))}
	w.start(0)
	w.reach(2, 0)
	w.engines[0].Stop()
	height := w.apps[0].height() + 1
	addFatalTimeout(w, 0, int64(height))

	w.revive(0)
	w.reach(height+2, 0)
	w.engines[0].Stop()
	await(t, "the log's goroutines to end", func() bool {
		stacks := make([]byte, 16<<20)
		stacks = stacks[:runtime.Stack(stacks, true)]
		return !bytes.Contains(stacks, []byte("processFlushTicks")) && !bytes.Contains(stacks, []byte("processTicks"))
	})
}
