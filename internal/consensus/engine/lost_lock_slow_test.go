package engine

import (
	"bytes"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// A lockStage has one liar of four, which keeps a polka from all but one validator, and later leaves.
// The victim comes back on an empty disk. It then prevotes only for that polka's block, which it does not have.
type lockStage struct {
	*stage
	liar, victim int
	others       []int
	liarHasLeft  atomic.Bool
	victimIsDeaf atomic.Bool // to the liar, whom it then takes for down
}

func newLockStage(t *testing.T, prepare func(*stage)) *lockStage {
	l := new(lockStage)
	l.stage = newStage(t, 1, prepare, func(s *stage) {
		for _, v := range s.honest {
			s.configs[v].Absent = func(peer int) bool {
				isDeaf := v == s.honest[2] && l.victimIsDeaf.Load()
				return peer == s.liars[0] && (isDeaf || l.liarHasLeft.Load())
			}
		}
	})
	l.liar, l.others, l.victim = l.liars[0], l.honest[:2], l.honest[2]
	return l
}

// awaitCounted waits until a validator has counted others' prevotes of round 0.
func (l *lockStage) awaitCounted(at int, voters ...int) {
	for _, voter := range voters {
		await(l.t, "a prevote to be counted", func() bool {
			votes := l.engines[at].seen.counted(l.height)
			return votes != nil && votes.Prevotes(0).GetByAddress(l.engines[at].addresses[voter]) != nil
		})
	}
}

// restartWithEmptyVictim restarts the honest validators, which from then on have a propose timeout that can run out.
func (l *lockStage) restartWithEmptyVictim(keepsRecord bool) {
	for _, v := range l.honest {
		l.engines[v].Stop()
		l.configs[v].ProposeTimeout = time.Second
	}
	cfg := &l.configs[l.victim]
	if keepsRecord {
		cfg.Record = filepath.Join(cfg.Dir, lastSignatureFile)
	}
	cfg.Dir = l.t.TempDir()
	l.apps[l.victim] = &chainApp{pace: 50 * time.Millisecond}
	l.start(l.honest...)
}

func (l *lockStage) dismissLiar() {
	l.engines[l.liar].Stop()
	l.liarHasLeft.Store(true)
}

func (l *lockStage) expectDecided(hash []byte) {
	l.decided()
	if got := l.engines[l.victim].stores.Blocks.LoadBlock(l.height).Hash(); !bytes.Equal(got, hash) {
		l.t.Errorf("block %X was decided, and the victim was locked on %X", got, hash)
	}
	for _, lie := range l.lies.list() {
		if int(lie.Validator) != l.liar {
			l.t.Errorf("honest validator %d is accused: %s", lie.Validator, lie.Detail)
		}
	}
}

// Bug 122. The victim has lost only its data. Its record has the lock, and one other validator has the block.
func TestALockWhoseBlockWentWithTheDiskDoesNotHaltTheChain(t *testing.T) {
	var helps atomic.Bool
	helps.Store(true)
	l := newLockStage(t, func(s *stage) {
		for _, v := range s.honest {
			s.configs[v].Tap = func(inner p2p.Reactor) p2p.Reactor { return unhelpful{inner, &helps} }
		}
	})
	// On a slow machine, repair would spread the polka before the disk was lost.
	helps.Store(false)
	time.Sleep(lease)

	shown := l.others[0]
	block := l.draft(l.liar, []byte("locked"))
	l.send(l.liar, []int{shown, l.victim}, l.offer(0, -1, block)...)
	l.prevote(0, block.id(), l.victim)
	await(t, "the victim's precommit", func() bool {
		return l.engines[l.victim].signer.recorded().Lock.GetHeight() == l.height
	})
	for _, v := range l.others {
		l.awaitCounted(v, shown, l.victim)
	}
	l.dismissLiar()
	l.engines[l.victim].Stop()
	helps.Store(true)
	l.restartWithEmptyVictim(true)
	l.expectDecided(block.hash)
}

// Bug 122. The victim has lost its record too, and takes the liar's lock for its own. No honest validator is locked.
func TestALockThatOnlyALiarHoldsDoesNotHaltTheChain(t *testing.T) {
	l := newLockStage(t, func(s *stage) {
		// The liar's engine would give up the round if it heard the victim's prevote for nil.
		isForNil := func(vote *cmtproto.Vote) bool { return vote.Height == s.height && len(vote.BlockID.Hash) == 0 }
		puppet := s.configs[s.liars[0]].Tap
		s.configs[s.liars[0]].Tap = func(inner p2p.Reactor) p2p.Reactor { return sieve{puppet(inner), isForNil} }
	})
	l.victimIsDeaf.Store(true)
	for _, v := range l.others {
		l.awaitCounted(v, l.victim)
	}
	l.engines[l.victim].Stop()
	l.victimIsDeaf.Store(false)

	var made cmtproto.Block
	l.check(made.Unmarshal(l.made))
	decoded, err := types.BlockFromProto(&made)
	l.check(err)
	block := draft{decoded.Hash(), types.NewPartSetFromData(l.made, types.BlockPartSizeBytes)}
	l.send(l.liar, l.others, l.offer(0, -1, block)...)
	await(t, "the liar's own engine to lock", func() bool {
		return l.engines[l.liar].signer.recorded().Lock.GetHeight() == l.height
	})
	for _, v := range l.others {
		l.awaitCounted(v, l.others...)
	}
	l.restartWithEmptyVictim(false)
	await(t, "the victim to learn that lock, and to vote", func() bool {
		record := l.engines[l.victim].signer.recorded()
		return record.LearntLock != nil && record.Prevote.GetHeight() >= l.height
	})
	l.dismissLiar()
	l.expectDecided(block.hash)
}
