package engine

import (
	"bytes"
	"context"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	"github.com/cometbft/cometbft/p2p"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/remotesigner"
	"github.com/halyard-exchange/halyard/internal/consensus/signguard"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

func TestSignerRemembersAcrossRestarts(t *testing.T) {
	e := &Engine{cfg: testConfig(t.TempDir(), 0, []string{""}).withDefaults()}
	var err error
	restartAndVote := func(height int64, block byte) ([]byte, error) {
		if e.signer, err = openSigner(e.cfg, 0, signerNeeds{}); err != nil {
			t.Fatal(err)
		}
		hash := bytes.Repeat([]byte{block}, 32)
		vote := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: height, Timestamp: time.Now(),
			BlockID: cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}}
		err := e.signer.sign(vote)
		return vote.Signature, err
	}
	first, err := restartAndVote(5, 'a')
	if err != nil {
		t.Fatal(err)
	}
	if again, err := restartAndVote(5, 'a'); err != nil || !bytes.Equal(again, first) {
		t.Errorf("the same vote got another signature, or %v", err)
	}
	if _, err := restartAndVote(5, 'b'); err == nil {
		t.Error("signed a second block at one step")
	}
	if _, err := restartAndVote(4, 'a'); err == nil {
		t.Error("signed at an earlier height")
	}
	e.seen = newSeenVotes(make([]types.Address, 1), e.cfg.peerPowers(0))
	if !e.tooLateToPropose(position{5, 0}) || e.tooLateToPropose(position{5, 1}) {
		t.Error("a proposal is wanted in a round already signed, or is not in the next")
	}
}

// One bit turns the first digit of the recorded height from 1 into 9. The validator may be called damaged, or may say
// that it does not vote. If it says that it votes, the others must be able to count on that.
func TestAFlippedBitInTheLastSignatureDoesNotSilenceAValidator(t *testing.T) {
	const victim = 3
	for name, bit := range map[string]byte{"control": 0, "flipped": '1' ^ '9'} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t, 4)
			for v := range w.apps {
				w.apps[v].pace = 150 * time.Millisecond
			}
			w.start(w.all()...)
			w.reach(10, victim)
			w.engines[victim].Stop()
			path := filepath.Join(w.configs[victim].Dir, lastSignatureFile)
			record, err := os.ReadFile(path)
			field := []byte(`"height": "1`)
			at := bytes.Index(record, field)
			if err != nil || at < 0 {
				t.Fatalf("the record is %s: %v", record, err)
			}
			record[at+len(field)-1] ^= bit
			if err := os.WriteFile(path, record, 0o600); err != nil {
				t.Fatal(err)
			}

			e, err := Start(w.configs[victim], w.apps[victim])
			if errors.Is(err, ErrDamaged) {
				return
			} else if err != nil {
				t.Fatal(err)
			}
			defer e.Stop()
			for deadline := time.Now().Add(20 * time.Second); !e.Voting(); time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					return
				}
			}
			w.engines[0].Stop()
			from := w.apps[1].height()
			for deadline := time.Now().Add(20 * time.Second); w.apps[1].height() < from+3; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					t.Fatalf("one validator of four is down and the chain has halted at height %d. The victim says that it votes (%v), but signs nothing below height %d",
						w.apps[1].height(), e.Voting(), e.signer.last().height)
				}
			}
		})
	}
}

// An operator who has kept only the keys enrols again, and puts them in the place of the new ones.
func TestANewRecordVouchesOnlyForTheKeyThatItWasMadeFor(t *testing.T) {
	for madeFor, wantLost := range []bool{false, true} {
		cfg := testConfig(t.TempDir(), 0, []string{""})
		cfg.Record = filepath.Join(cfg.Dir, lastSignatureFile)
		cfg.Logger = slog.New(slog.DiscardHandler)
		if err := signrecord.CreateFor(cfg.Record, testKey(madeFor).Public().(ed25519.PublicKey)); err != nil {
			t.Fatal(err)
		}
		s, err := openSigner(cfg, 0, signerNeeds{})
		if err != nil {
			t.Fatal(err)
		}
		lost, forgot := s.record.Loss != nil, s.record.Record().ForgotTo == signrecord.Unknown
		if lost != wantLost || forgot != wantLost {
			t.Errorf("validator 0 with a record made for validator %d: the loss is %v, and the record %+v", madeFor, s.record.Loss, s.record.Record())
		}
	}
}

// linkThatDies is the link of a validator whose prevote at some height is signed, and reaches no peer.
type linkThatDies struct {
	*remotesigner.Link
	height int64
	dead   atomic.Bool
}

func (l *linkThatDies) SignVote(v *cmtproto.Vote) error {
	if v.Height < l.height {
		return l.Link.SignVote(v)
	}
	if unheard := *v; !l.dead.Load() && l.Link.SignVote(&unheard) == nil {
		l.dead.Store(true)
	}
	return errors.New("the machine has died")
}

// deafFrom is the consensus reactor of a validator whose network fails once its app has reached some height.
type deafFrom struct {
	p2p.Reactor
	deaf func() bool
}

func (r deafFrom) Receive(e p2p.Envelope) {
	if !r.deaf() {
		r.Reactor.Receive(e)
	}
}

// One validator of four is down. Another's network fails, so it prevotes nil, and nobody hears that but its signer.
// It is then started on another machine. "Losing either disk, or both, is no worse than losing the one."
func TestASignatureThatNeverLeftTheSignerDoesNotHaltTheChain(t *testing.T) {
	const height = 6
	for name, lost := range map[string]struct{ disk, record bool }{
		"control: no disk is lost":     {},
		"control: both disks are lost": {disk: true, record: true},
		"the validator's disk is lost": {disk: true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t, 4)
			turn := func(later int) int { return w.configs[0].Turns[(height-1+later)%4] }
			victim, up := turn(2), []int{turn(0), turn(1), turn(2)}
			key, quiet := signature.KeyOf(testKey(victim)), slog.New(slog.DiscardHandler)
			address, record := "tcp://"+freeAddresses(t, 1)[0], filepath.Join(t.TempDir(), "last-signature.json")
			link, err := remotesigner.Listen(remotesigner.LinkConfig{Address: address, ChainID: "test", ConsensusKey: key, NodeKey: testKey(victim), Identity: key, Logger: quiet})
			if err != nil {
				t.Fatal(err)
			}
			t.Cleanup(func() { link.Close() })
			serve := func() (stop func()) {
				ctx, cancel := context.WithCancel(t.Context())
				var serving sync.WaitGroup
				serving.Go(func() {
					_ = remotesigner.Serve(ctx, remotesigner.ServeConfig{Address: address, ChainID: "test", Key: testKey(victim), NodeKey: key, Record: record, Logger: quiet})
				})
				t.Cleanup(serving.Wait)
				return func() { cancel(); serving.Wait() }
			}
			stopSigner := serve()
			await(t, "the signer", link.Connected)

			dying := &linkThatDies{Link: link, height: height}
			w.configs[victim].Remote = dying
			firstApp := w.apps[victim]
			isCutOff := func() bool { return firstApp.height() >= height-1 }
			w.configs[victim].Tap = func(r p2p.Reactor) p2p.Reactor { return deafFrom{r, isCutOff} }
			w.configs[victim].Absent = func(int) bool { return isCutOff() }
			w.start(w.all()...)
			w.reach(2, w.all()...)
			w.engines[turn(3)].Stop()
			await(t, "the prevote that nobody hears", dying.dead.Load)
			w.reach(height-1, turn(1)) // The victim can be the first to save that block.
			w.engines[victim].Stop()
			if w.apps[turn(1)].height() != height-1 {
				t.Fatal("the test could not be set up: the chain did not wait for the victim")
			}

			if lost.record {
				stopSigner()
				if err := os.Remove(record); err != nil {
					t.Fatal(err)
				}
				serve()
			}
			if lost.disk {
				w.configs[victim].Dir, w.apps[victim] = t.TempDir(), &chainApp{pace: 50 * time.Millisecond}
			}
			w.configs[victim].Remote, w.configs[victim].Tap = link, nil
			w.configs[victim].Absent = nil
			w.start(victim)
			if lost.record { // Nothing is left to show what it signed, and the validator that is down may have seen it.
				w.goAhead(victim, height-1)
			}
			for deadline := time.Now().Add(30 * time.Second); w.apps[victim].height() < height; time.Sleep(10 * time.Millisecond) {
				if time.Now().After(deadline) {
					open, round := w.engines[victim].Round()
					t.Fatalf("no block in 30s, with three validators of four up. The victim is at height %d, round %d, and says that it votes (%v)",
						open, round, w.engines[victim].Voting())
				}
			}
			w.reach(height+2, up...)
		})
	}
}

// In these tests validator 0 of four has lost its record, and starts at height 10. It hears the real answers of
// validator 1. Validator 2 has been cut off since height 10 opened, and validator 3 is a liar who says the same.
const answeringPeer, cutOffPeer, lyingPeer = 1, 2, 3

var lostRecord = signrecord.Record{ForgotTo: signrecord.Unknown}

// pollAtTen returns the status poll of the answering peer, at height 10. Its record's lock is whatever lock returns.
func pollAtTen(remote RemoteSigner, record signrecord.Record, lock func() *cmtproto.Vote) *statusPoll {
	cfg := testConfig("", answeringPeer, make([]string, 4))
	cfg.Remote = remote
	seen := newSeenVotes([]types.Address{{0}, {1}, {2}, {3}}, cfg.peerPowers(answeringPeer))
	seen.open(10, nil)
	needs := pollNeeds{
		blocks:   store.NewBlockStore(dbm.NewMemDB()),
		seen:     seen,
		lock:     lock,
		replayed: func() bool { return true },
	}
	return newStatusPoll(cfg, answeringPeer, 9, record, needs)
}

func guardWithLostRecord() *signguard.Guard {
	return newStatusPoll(testConfig("", 0, make([]string, 4)), 0, 9, lostRecord, pollNeeds{}).guard
}

// hearEveryPeer has the guard ask all three peers. The other two say that they sign, and show no lock.
func hearEveryPeer(guard *signguard.Guard, peer *statusPoll) {
	guard.Hear(answeringPeer, peer.answer(0, &question{SignsFrom: guard.SignsFrom()}).forGuard())
	guard.Hear(cutOffPeer, signguard.Answer{Open: guard.Open()})
	guard.Hear(lyingPeer, signguard.Answer{Open: guard.Open()})
}

func precommitAt(height int64) *cmtproto.Vote {
	return &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: height, BlockID: blockNamed('a')}
}

// The peer notes its open height first and reads its lock afterwards, so the lock can be of the next height.
func TestAPeerThatMovesOnWhileItAnswersDoesNotSeemToHaveHadNoLock(t *testing.T) {
	for name, c := range map[string]struct {
		lock     *cmtproto.Vote
		forgotTo int64
	}{
		"control: its lock is of the height before": {precommitAt(9), 10},
		"control: its lock is of that height":       {precommitAt(10), 11},
		"its lock is of the next height":            {precommitAt(11), 11},
	} {
		guard := guardWithLostRecord()
		hearEveryPeer(guard, pollAtTen(nil, signrecord.Record{}, func() *cmtproto.Vote { return c.lock }))
		guard.Review(time.Now())
		if guard.ForgotTo() != c.forgotTo {
			t.Errorf("%s: the asker may have forgotten up to height %d, want %d", name, guard.ForgotTo(), c.forgotTo)
		}
	}
}

// Validators 0, 1 and 3 have decided heights 10 and 11. The first two then lose their machines, but the remote signer
// of validator 1 has kept its record. That validator answers once before its signer has connected.
func TestAPeerIsNotHeardBeforeItsRemoteSignerHasShownItsRecord(t *testing.T) {
	var record signrecord.Record
	start := func() (*signguard.Guard, *statusPoll) {
		record = lostRecord
		guard := guardWithLostRecord()
		peer := pollAtTen(&recording{}, record, func() *cmtproto.Vote { return record.Lock })
		hearEveryPeer(guard, peer)
		guard.Review(time.Now())
		return guard, peer
	}
	connectSigner := func(peer *statusPoll, signers signrecord.Record) {
		record = signers
		peer.remember(signers)
	}
	signsOnceStalled := func(guard *signguard.Guard) bool {
		guard.Review(time.Now().Add(time.Hour))
		return !guard.SittingOut()
	}

	t.Run("control: the signer has signed nothing", func(t *testing.T) {
		guard, peer := start()
		connectSigner(peer, signrecord.Record{})
		hearEveryPeer(guard, peer)
		if !signsOnceStalled(guard) {
			t.Errorf("it still waits for %v", guard.Unheard())
		}
	})
	t.Run("the first height", func(t *testing.T) {
		guard, _ := start()
		if signsOnceStalled(guard) {
			t.Error("it helps to decide height 10 again")
		}
	})
	t.Run("the second height", func(t *testing.T) {
		guard, peer := start()
		connectSigner(peer, signrecord.Record{Precommit: precommitAt(11), Lock: precommitAt(11)})
		guard.Enter(11, time.Now()) // The liar has served block 10.
		peer.reach(11)
		peer.seen.open(11, nil)
		hearEveryPeer(guard, peer)
		if signsOnceStalled(guard) && !guard.Locked() {
			t.Error("it would vote for another block at height 11 than the one on which its peer is locked")
		}
	})
}

func (w *network) halt(indexes ...int) {
	for _, v := range indexes {
		w.engines[v].Stop()
	}
}

// clearMemory does to stopped validators what a reboot does.
func (w *network) clearMemory(indexes ...int) {
	for _, v := range indexes {
		if err := signrecord.Unmark(w.engines[v].cfg.Record); err != nil {
			w.t.Fatal(err)
		}
	}
}

// snapshotVolume returns how to roll a stopped validator back, with its record's own inode.
func (w *network) snapshotVolume(v int) (restore func()) {
	data, link := w.t.TempDir(), filepath.Join(w.t.TempDir(), "record")
	record, height := w.engines[v].cfg.Record, w.apps[v].height()
	if err := errors.Join(os.CopyFS(data, os.DirFS(w.configs[v].Dir)), os.Link(record, link)); err != nil {
		w.t.Fatal(err)
	}
	return func() {
		if err := os.Rename(link, record); err != nil {
			w.t.Fatal(err)
		}
		w.configs[v].Dir, w.configs[v].Record, w.apps[v].durable = data, record, height
	}
}

// Validators 0, 1 and 2 decide blocks while 3 is down. Then 0 and 1 are rolled back, and make a quorum with 3.
func TestRolledBackVolumesDoNotForkTheChain(t *testing.T) {
	for name, rebooted := range map[string][]int{"on running machines": nil, "with reboots": {0, 1}} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t, 4)
			w.start(w.all()...)
			w.reach(3, w.all()...)
			w.halt(w.all()...)
			restores := []func(){w.snapshotVolume(0), w.snapshotVolume(1)}
			decided := w.apps[3].height() + 5
			w.start(0, 1, 2)
			w.reach(decided, 0, 1, 2)
			w.halt(0, 1, 2)
			for _, restore := range restores {
				restore()
			}
			w.clearMemory(rebooted...)

			w.start(0, 1, 3)
			for _, v := range []int{0, 1} {
				await(t, "it to wait for validator 2", func() bool {
					if w.apps[3].height() >= decided {
						t.Fatalf("block %d has been decided a second time", decided)
					}
					return slices.Equal(w.engines[v].Progress().Unheard, []int{2})
				})
			}
			w.start(2)
			w.reach(decided+3, w.all()...)
			w.reach(decided, w.all()...)
		})
	}
}

func TestTheChainResumesWhenEveryValidatorHasRebooted(t *testing.T) {
	for name, n := range map[string]int{"one": 1, "four": 4} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t, n)
			for range 4 {
				w.start(w.all()...)
				w.reach(w.apps[0].height()+3, w.all()...)
				w.halt(w.all()...)
				w.clearMemory(w.all()...)
			}
		})
	}
}

// Five validators have slack in their quorums, as sixty do.
func TestOneRebootResumesBesideValidatorsThatStayDown(t *testing.T) {
	w := newNetwork(t, 5)
	for i := range w.configs {
		w.configs[i].Absent = func(v int) bool { return v == 4 }
	}
	w.start(0, 1, 2, 3)
	w.reach(3, 0, 1, 2, 3)
	w.halt(3)
	w.clearMemory(3)
	w.start(3)
	w.reach(w.apps[0].height()+5, 0, 1, 2, 3)
}
