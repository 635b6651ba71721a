package engine

import (
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signguard"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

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
