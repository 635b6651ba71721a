package engine

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cometbft/cometbft/consensus"
	"github.com/cometbft/cometbft/libs/autofile"
	"github.com/cometbft/cometbft/p2p"
	cmtcons "github.com/cometbft/cometbft/proto/tendermint/consensus"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
)

// tearLastEntry leaves half an entry at the end of a log, as a kill or a power cut does while a block is being logged.
func tearLastEntry(w *network, v int) {
	log, err := os.ReadFile(w.logPath(v))
	w.check(err)
	w.check(os.WriteFile(w.logPath(v), append(log, log[:12]...), 0o600))
}

// A lineWatcher calls a function when a certain line is logged.
type lineWatcher struct {
	slog.Handler
	line string
	seen func()
}

func (l lineWatcher) Enabled(context.Context, slog.Level) bool { return true }
func (l lineWatcher) WithAttrs([]slog.Attr) slog.Handler       { return l }
func (l lineWatcher) Handle(_ context.Context, r slog.Record) error {
	if r.Message == l.line {
		l.seen()
	}
	return nil
}

// crashWhileTheLogIsMended starts a validator whose log has a torn end, and leaves its disk as a second crash would.
// CometBFT mends a log by emptying it and writing it again, with no sync. If it has no cause to, this is a plain restart.
func crashWhileTheLogIsMended(w *network, v int) {
	tearLastEntry(w, v)
	cfg := w.configs[v]
	disk := filepath.Join(w.t.TempDir(), "disk")
	var mended atomic.Bool
	cfg.Logger = slog.New(lineWatcher{slog.DiscardHandler, "the WAL file is corrupted; attempting repair", func() {
		mended.Store(os.CopyFS(disk, os.DirFS(cfg.Dir)) == nil)
	}})
	e, err := Start(cfg, w.apps[v])
	w.check(err)
	await(w.t, "the replay", e.running.Load)
	e.Stop()
	if mended.Load() { // These are CometBFT's next two steps.
		w.configs[v].Dir = disk
		log, err := os.ReadFile(w.logPath(v))
		w.check(err)
		w.check(os.WriteFile(w.logPath(v)+".CORRUPTED", log, 0o600))
		w.check(os.Truncate(w.logPath(v), 0))
	}
}

// outgrowTheLog has CometBFT drop a log's oldest files, as it does at 1 GiB. The limits are scaled down.
func outgrowTheLog(w *network, v int) {
	log, err := consensus.NewWAL(w.logPath(v),
		autofile.GroupHeadSizeLimit(1<<10), autofile.GroupTotalSizeLimit(64<<10), autofile.GroupCheckDuration(5*time.Millisecond))
	w.check(err)
	w.check(log.Start())
	for range 100 {
		for range 100 {
			w.check(log.Write(types.EventDataRoundState{Height: 6, Round: 1, Step: "RoundStepPrevote"}))
		}
		w.check(log.FlushAndSync())
		time.Sleep(5 * time.Millisecond)
	}
	w.check(log.Stop())
	log.Wait()
}

// One validator of four lies, and no disk loses anything that was synced. In round 0 the victim and one other precommit
// a block, and the liar completes the commit for that other alone. The third honest validator has missed the victim's
// votes. The victim prevotes in round 1, so that its record of the last signature no longer shows its lock, and crashes.
func TestACrashDoesNotMakeAValidatorForgetItsLock(t *testing.T) {
	for name, mishap := range map[string]func(*network, int){
		"one crash":                        tearLastEntry,
		"a second crash during the replay": crashWhileTheLogIsMended,
		"one crash after a long height":    outgrowTheLog,
	} {
		t.Run(name, func(t *testing.T) { forkAfterMishap(t, mishap) })
	}
}

func forkAfterMishap(t *testing.T, mishap func(*network, int)) {
	const height = 6
	w := newNetwork(t, 4)
	order := w.rotation() // The height's first two turns are those of order[1] and order[2].
	victim, committer, unaware, liar := order[0], order[1], order[2], order[3]
	w.start(liar) // It is started only so that the test can sign as it.
	w.engines[liar].Stop()
	addresses := w.engines[liar].addresses
	lie := func(to int, round int32, step int, id types.BlockID) {
		vote, err := types.VoteFromProto(w.bothVotes(liar, position{height, round}, id.ToProto())[step].Message.(*cmtcons.Vote).Vote)
		w.check(err)
		_, _ = w.engines[to].state.AddVote(vote, "liar") // This only queues it.
	}
	for _, v := range order[:3] {
		w.configs[v].Absent = func(v int) bool { return v == liar }
		w.sift(v, func(vote *cmtproto.Vote) bool {
			from := func(v int) bool { return bytes.Equal(vote.ValidatorAddress, addresses[v]) }
			return vote.Height == height && (vote.Round > 0 || from(liar) || v == unaware && from(victim))
		})
	}
	w.start(order[:3]...)
	w.awaitLock(victim, height)
	w.awaitLock(committer, height)
	locked := w.engines[committer].state.GetRoundState()
	first := types.BlockID{Hash: locked.LockedBlock.Hash(), PartSetHeader: locked.LockedBlockParts.Header()}
	lie(unaware, 0, 0, types.BlockID{})
	lie(unaware, 0, 1, types.BlockID{})
	await(t, "the victim's prevote in round 1", func() bool { return w.engines[victim].signer.last().round == 1 })
	w.engines[victim].Stop()
	w.engines[unaware].Stop()

	lie(committer, 0, 1, first)
	w.reach(height, committer)
	w.engines[committer].Stop() // It is cut off from now on.

	mishap(w, victim)
	for _, v := range []int{victim, unaware} {
		w.configs[v].Tap = nil
		w.configs[v].Absent = func(v int) bool { return v == liar || v == committer }
	}
	w.start(victim, unaware)
	told := map[[2]int32]bool{}
	giveUp := time.Now().Add(30 * time.Second)
	await(t, "the height to be decided again", func() bool { // The liar now votes as the unaware validator does.
		state := w.engines[unaware].state.GetRoundState()
		for round := int32(1); state.Height == height && round <= state.Round; round++ {
			for step, votes := range []*types.VoteSet{state.Votes.Prevotes(round), state.Votes.Precommits(round)} {
				if vote := votes.GetByAddress(addresses[unaware]); vote != nil && !told[[2]int32{round, int32(step)}] {
					told[[2]int32{round, int32(step)}] = true
					lie(victim, round, step, vote.BlockID)
					lie(unaware, round, step, vote.BlockID)
				}
			}
		}
		return w.apps[unaware].height() >= height || time.Now().After(giveUp)
	})
	if w.apps[unaware].height() < height { // To wait for the block is safe too.
		w.configs[committer].Tap = nil
		w.start(committer)
		w.reach(height, unaware)
	}
	if second := w.engines[unaware].stores.Blocks.LoadBlock(height).Hash(); !bytes.Equal(second, first.Hash) {
		t.Errorf("the chain has forked with one liar of four: at height %d, honest validator %d committed %.6X and honest validator %d committed %.6X",
			height, committer, []byte(first.Hash), unaware, []byte(second))
	}
}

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

// The victim has lost only its data. By the time that it is back, every validator objects to the block on which it is
// locked. Only the prevotes that it has saved can waive that, and the liar whose vote is among them has left.
func TestALockWhosePrevotesWentWithTheLogDoesNotHaltTheChain(t *testing.T) {
	for name, isRemote := range map[string]bool{"own key": false, "remote signer": true} {
		t.Run(name, func(t *testing.T) {
			var helps, objects atomic.Bool
			helps.Store(true)
			l := newLockStage(t, func(s *stage) {
				for _, v := range s.honest {
					s.configs[v].Tap = func(inner p2p.Reactor) p2p.Reactor { return unhelpful{inner, &helps} }
					s.configs[v].Waiver = func(uint64) int64 { return 3 }
					s.configs[v].Fair = func(ctx context.Context, offer Offer) bool {
						if !objects.Load() || string(offer.Txs[0]) != "locked" {
							return true
						}
						<-ctx.Done()
						return false
					}
					if isRemote {
						s.configs[v].Remote = &forgetful{key: testKey(v)}
					}
				}
			})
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
			objects.Store(true)
			l.restartWithEmptyVictim(true)
			l.expectDecided(block.hash)
		})
	}
}
