package engine

import (
	"bytes"
	"sync"
	"testing"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
)

// A prevoteLog is the blocks for which one validator's prevotes were seen, by anyone, in each round.
type prevoteLog struct {
	address []byte

	mu     sync.Mutex
	blocks map[position]map[string]bool
}

func (l *prevoteLog) at(p position) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.blocks[p])
}

type prevoteLogger struct {
	p2p.Reactor
	log *prevoteLog
}

func (r prevoteLogger) Receive(e p2p.Envelope) {
	if m, ok := e.Message.(*cmtcons.Vote); ok && m.Vote.Type == cmtproto.PrevoteType && bytes.Equal(m.Vote.ValidatorAddress, r.log.address) {
		r.log.mu.Lock()
		if r.log.blocks[roundOf(m.Vote)] == nil {
			r.log.blocks[roundOf(m.Vote)] = map[string]bool{}
		}
		r.log.blocks[roundOf(m.Vote)][string(m.Vote.BlockID.Hash)] = true
		r.log.mu.Unlock()
	}
	r.Reactor.Receive(e)
}

// The forgetter prevotes a block while only the proposer is up to see it. The proposer goes down, the two others
// come back, and the forgetter comes back on an empty disk. It may wait for the proposer. It must not sign twice.
func TestAWipedValidatorDoesNotContradictAVoteThatOnlyADownPeerSaw(t *testing.T) {
	const height = 5
	for name, wiped := range map[string]bool{"control: it keeps its disk": false, "wiped": true} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t, 4)
			turn := func(later int) int { return w.configs[0].Turns[(height-1+later)%4] }
			proposer, forgetter, others := turn(0), turn(1), []int{turn(2), turn(3)}
			log := &prevoteLog{blocks: map[position]map[string]bool{}, address: cmted25519.PubKey(w.configs[0].Validators[forgetter].PubKey).Address()}
			for v := range w.configs {
				w.configs[v].Tap = func(r p2p.Reactor) p2p.Reactor { return prevoteLogger{r, log} }
				w.configs[v].ProposeTimeout = 10 * time.Second
			}
			release := make(chan struct{})
			w.apps[proposer].onPropose = func(int32) {
				if w.apps[proposer].height() == height-1 {
					<-release
				}
			}
			w.start(w.all()...)
			w.reach(height-1, w.all()...)
			for _, v := range others {
				w.engines[v].Stop()
			}
			close(release)
			await(t, "the forgetter's prevote", func() bool { return log.at(position{height, 0}) == 1 })
			w.engines[proposer].Stop()
			w.engines[forgetter].Stop()

			if wiped {
				w.configs[forgetter].Dir, w.apps[forgetter] = t.TempDir(), &chainApp{pace: 50 * time.Millisecond}
			}
			for v := range w.configs {
				w.configs[v].ProposeTimeout = time.Second
			}
			w.start(others[0], others[1], forgetter)
			for deadline := time.Now().Add(15 * time.Second); w.apps[others[0]].height() < height && time.Now().Before(deadline); {
				time.Sleep(10 * time.Millisecond)
			}
			w.start(proposer)
			w.reach(height+3, w.all()...)
			if n := log.at(position{height, 0}); n > 1 {
				t.Errorf("an honest validator signed %d different prevotes at height %d, round 0", n, height)
			}
		})
	}
}
