package engine

import (
	"bytes"
	"crypto/ed25519"
	"testing"
	"time"

	dbm "github.com/cometbft/cometbft-db"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/store"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signguard"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

// A relearner is the status poll and the signer of validator 0 of four, at height 10. It began with no record.
type relearner struct {
	t      *testing.T
	cfg    Config
	signer *signer
	poll   *statusPoll
	signed []cmtproto.Vote
}

func newRelearner(t *testing.T) *relearner {
	r := &relearner{t: t, cfg: testConfig(t.TempDir(), 0, make([]string, 4)).withDefaults()}
	r.restart()
	return r
}

func (r *relearner) restart() {
	signer, err := openSigner(r.cfg, 0, signerNeeds{
		cast: func(vote cmtproto.Vote) { r.signed = append(r.signed, vote) },
		fail: func(err error) { r.t.Fatal(err) },

		remember: func(record signrecord.Record) { r.poll.remember(record) },
	})
	if err != nil {
		r.t.Fatal(err)
	}
	r.signer = signer
	r.poll = newStatusPoll(r.cfg, 0, 8, signer.recorded(), pollNeeds{
		blocks:      store.NewBlockStore(dbm.NewMemDB()),
		seen:        newSeenVotes(nil, signguard.PeerPowers{}),
		isPolka:     func(*cmtproto.Commit) bool { return true },
		forward:     func(*cmtproto.Commit) {},
		reachable:   func(int) bool { return true },
		cast:        func(cmtproto.Vote) {},
		signAndCast: signer.signAndCast,
		learn:       signer.learn,
	})
	// It has waited as long as it ever does for peers who do not answer.
	r.poll.began = time.Now().Add(-signguard.StallWait)
	r.poll.guard.Enter(10, r.poll.began)
}

// hear has a peer answer from height 10.
func (r *relearner) hear(peer int, a answer) {
	a.Open = 10
	r.poll.hear(peer, &a)
	r.poll.review()
}

func (r *relearner) goAhead() {
	if err := r.poll.goAhead(9, 0); err != nil {
		r.t.Fatal(err)
	}
	r.poll.review()
}

// prevote asks for a prevote, and returns the hash of the block for which one was signed, if any was.
func (r *relearner) prevote(round int32, block byte) (hash []byte, signed bool) {
	r.signed = nil
	r.poll.admitVote(&cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 10, Round: round, BlockID: blockNamed(block)})
	r.poll.review()
	if len(r.signed) == 0 {
		return nil, false
	}
	return r.signed[0].BlockID.Hash, true
}

func (r *relearner) ownVote(kind cmtproto.SignedMsgType, height int64, block byte) []*cmtproto.Vote {
	vote := &cmtproto.Vote{Type: kind, Height: height, BlockID: blockNamed(block)}
	vote.Signature = ed25519.Sign(r.cfg.Key, types.VoteSignBytes(r.cfg.ChainID, vote))
	return []*cmtproto.Vote{vote}
}

func blockNamed(block byte) cmtproto.BlockID {
	hash := bytes.Repeat([]byte{block}, 32)
	return cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}
}

// In each case peer 1 shows a lock on block a, and cannot show it again after the validator has restarted.
func TestALockThatWasLearntFromAPeerIsKept(t *testing.T) {
	peersLock := answer{Lock: &cmtproto.Commit{Height: 10, BlockID: blockNamed('a')}}
	for name, story := range map[string]func(*relearner){
		"control: no restart": func(r *relearner) {
			r.hear(1, peersLock)
			r.goAhead()
		},
		"the peer answers just after the go-ahead": func(r *relearner) {
			r.goAhead()
			r.hear(1, peersLock)
		},
		"a restart after a go-ahead": func(r *relearner) {
			r.hear(1, peersLock)
			r.goAhead()
			r.restart()
		},
		"its own precommit, and a restart after a go-ahead": func(r *relearner) {
			r.hear(1, answer{Votes: r.ownVote(cmtproto.PrecommitType, 10, 'a')})
			r.goAhead()
			r.restart()
		},
		"a restart, and the peer loses its disk": func(r *relearner) {
			r.hear(1, peersLock)
			r.hear(2, answer{})
			r.hear(3, answer{})
			r.restart()
			r.hear(1, answer{Disk: signguard.Doubted})
			r.hear(3, answer{})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRelearner(t)
			story(r)
			r.hear(2, answer{})
			r.hear(3, answer{})
			if hash, _ := r.prevote(1, 'b'); !bytes.Equal(hash, blockNamed('a').Hash) {
				t.Errorf("it prevoted for %q, and not for the locked block", hash)
			}
		})
	}
}

func TestAVoteThatWasHandedBackOutlivesAGoAheadAndARestart(t *testing.T) {
	r := newRelearner(t)
	r.hear(1, answer{Votes: r.ownVote(cmtproto.PrevoteType, 10, 'a')})
	r.goAhead()
	r.restart()
	r.hear(2, answer{})
	r.hear(3, answer{})
	if _, signed := r.prevote(0, 'b'); signed {
		t.Error("it signed a second prevote in round 0")
	}
	if _, signed := r.prevote(1, 'b'); !signed {
		t.Error("it signs nothing in round 1")
	}
}

func TestARestartNeedsNoSecondGoAhead(t *testing.T) {
	r := newRelearner(t)
	ofTheBlockBefore := answer{Votes: r.ownVote(cmtproto.PrecommitType, 9, 'z')}
	r.hear(1, ofTheBlockBefore)
	r.goAhead()
	r.restart()
	r.hear(1, ofTheBlockBefore)
	r.hear(2, ofTheBlockBefore)
	if _, signed := r.prevote(0, 'a'); !signed {
		t.Errorf("it signs nothing, and waits for %v", r.poll.guard.Unheard())
	}
}

// recording is a remote signer that shows a record.
type recording struct {
	forgetful
	record signrecord.Record
}

func (r *recording) Record() (signrecord.Record, error) { return r.record, nil }

// No honest peer has kept the validator's precommit, and its signer, which has, connects late.
func TestNoVoteIsChosenBeforeTheRemoteSignerHasShownItsLock(t *testing.T) {
	r := newRelearner(t)
	lock := r.ownVote(cmtproto.PrecommitType, 10, 'a')[0]
	remote := &recording{forgetful{key: r.cfg.Key}, signrecord.Record{Precommit: lock, Lock: lock}}
	remote.away.Store(true)
	r.cfg.Remote = remote
	r.restart()
	for peer := 1; peer < 4; peer++ {
		r.hear(peer, answer{})
	}
	r.prevote(1, 'b')

	remote.away.Store(false)
	r.signer.consultRemote()
	for _, vote := range r.signer.missed { // as makeUp does
		r.signer.signAndCast(vote)
	}
	r.poll.review()
	if prevote := r.signer.recorded().Prevote; prevote == nil || !bytes.Equal(prevote.BlockID.Hash, lock.BlockID.Hash) {
		t.Errorf("it prevoted %v, and not for the locked block", prevote)
	}
}
