package engine

import (
	"bytes"
	"crypto/ed25519"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// lossy is a consensus reactor that does not get the messages that are lost.
type lossy struct {
	p2p.Reactor
	lost func(p2p.Envelope) bool
}

func (s lossy) Receive(e p2p.Envelope) {
	if !s.lost(e) {
		s.Reactor.Receive(e)
	}
}

// Three validators of four precommit a block, which decides it. The power fails before the precommits are logged, and
// two of the three lose their disks. The third still has the block and its lock. It answers the status poll, but its
// votes are slow. Nobody lies, and the other three must not decide another block.
func TestValidatorsThatForgotTheirPrecommitsKeepAPeersLock(t *testing.T) {
	w := newNetwork(t, 4)
	var (
		armed    atomic.Bool
		held     atomic.Int64 // the height whose proposal waits for release
		proposer int
		release  = make(chan struct{})

		mu         sync.Mutex
		precommits = map[int32][]byte{} // the hash that each validator precommitted at that height
	)
	isPrecommit := func(e p2p.Envelope) bool {
		m, isVote := e.Message.(*cmtcons.Vote)
		if !isVote || m.Vote.Height != held.Load() || m.Vote.Type != cmtproto.PrecommitType {
			return false
		}
		mu.Lock()
		defer mu.Unlock()
		precommits[m.Vote.ValidatorIndex] = m.Vote.BlockID.Hash
		return true
	}
	for v, app := range w.apps {
		w.configs[v].Tap = func(r p2p.Reactor) p2p.Reactor { return lossy{r, isPrecommit} }
		w.configs[v].ProposeTimeout = 20 * time.Second
		app.onPropose = func(round int32) {
			if round == 0 && armed.CompareAndSwap(true, false) {
				proposer = v
				held.Store(int64(app.height() + 1))
				<-release
			}
		}
	}
	w.start(w.all()...)
	for _, e := range w.engines {
		await(t, "each to sign beyond its heights in doubt", func() bool {
			e.poll.mu.Lock()
			defer e.poll.mu.Unlock()
			return !e.poll.guard.InDoubt(e.poll.guard.Open())
		})
	}
	armed.Store(true)
	await(t, "a proposal to be held", func() bool { return held.Load() > 0 })
	height := held.Load()
	forgetters, laggard, keeper := []int{proposer, (proposer + 1) % 4}, (proposer+2)%4, (proposer+3)%4
	w.reach(int(height)-1, w.all()...)
	w.engines[laggard].Stop()
	close(release)
	await(t, "three precommits", func() bool {
		mu.Lock()
		defer mu.Unlock()
		return len(precommits) == 3
	})
	for _, e := range w.engines {
		e.Stop()
	}
	decided := w.engines[keeper].signer.recorded().Lock.BlockID.Hash
	for _, hash := range precommits {
		if !bytes.Equal(hash, decided) {
			t.Fatal("the test could not be set up: the precommits differ")
		}
	}

	var slow atomic.Bool
	slow.Store(true)
	indexes := w.engines[laggard].indexes
	fromKeeper := func(e p2p.Envelope) bool { return slow.Load() && indexes[e.Src.ID()] == keeper }
	for v := range w.configs {
		w.configs[v].Tap = func(r p2p.Reactor) p2p.Reactor { return lossy{r, fromKeeper} }
		w.configs[v].ProposeTimeout = time.Second
	}
	for _, v := range forgetters {
		w.configs[v].Dir, w.apps[v] = t.TempDir(), &chainApp{pace: 50 * time.Millisecond}
	}
	w.start(w.all()...)
	await(t, "a block, or the rounds of all but the keeper to fail", func() bool {
		open, round := w.engines[laggard].Round()
		return int64(open) > height || round >= 3
	})
	slow.Store(false)
	w.reach(int(height)+2, w.all()...)
	if got := w.engines[laggard].stores.Blocks.LoadBlock(height).Hash(); !bytes.Equal(got, decided) {
		t.Errorf("a quorum precommitted block %X at height %d, and then block %X was decided there", decided, height, got)
	}
}

func TestALockIsProvenOnlyByAQuorumsPrevotes(t *testing.T) {
	cfg := testConfig("", 0, make([]string, 4))
	commits := NewCommits(cfg.ChainID, cfg.Validators)
	hash := bytes.Repeat([]byte{'a'}, 32)
	id := types.BlockID{Hash: hash, PartSetHeader: types.PartSetHeader{Total: 1, Hash: hash}}
	shownBy := func(voters int) *cmtproto.Commit {
		ballots := cstypes.NewHeightVoteSet(cfg.ChainID, 5, commits.validators)
		for v := range voters {
			address := cmted25519.PubKey(cfg.Validators[v].PubKey).Address()
			index, _ := commits.validators.GetByAddress(address)
			vote := &types.Vote{Type: cmtproto.PrevoteType, Height: 5, BlockID: id, ValidatorAddress: address, ValidatorIndex: index}
			vote.Signature = ed25519.Sign(testKey(v), types.VoteSignBytes(cfg.ChainID, vote.ToProto()))
			if _, err := ballots.AddVote(vote, "", false); err != nil {
				t.Fatal(err)
			}
		}
		seen := newSeenVotes(nil, cfg.peerPowers(0))
		seen.open(5, ballots)
		return seen.showLock(&cmtproto.Vote{Height: 5, BlockID: id.ToProto()}, 5)
	}
	if !commits.isPolka(shownBy(3)) {
		t.Error("three prevotes of four prove nothing")
	}
	laterRound := shownBy(3)
	laterRound.Round++
	for name, shown := range map[string]*cmtproto.Commit{"two prevotes": shownBy(2), "a later round": laterRound, "nothing": {}} {
		if commits.isPolka(shown) {
			t.Errorf("it took %s for a polka", name)
		}
	}
}
