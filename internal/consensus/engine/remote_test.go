package engine

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

// forgetful is the worst remote signer: it signs whatever it is asked to.
type forgetful struct {
	key    ed25519.PrivateKey
	away   atomic.Bool
	missed atomic.Int32
}

func (f *forgetful) Connected() bool { return !f.away.Load() }

func (f *forgetful) SignVote(v *cmtproto.Vote) error {
	if f.away.Load() {
		f.missed.Add(1)
		return errors.New("away")
	}
	v.Signature = ed25519.Sign(f.key, types.VoteSignBytes("test", v))
	return nil
}

func (f *forgetful) SignProposal(p *cmtproto.Proposal) error {
	p.Signature = ed25519.Sign(f.key, types.ProposalSignBytes("test", p))
	return nil
}

func TestTheRecordHoldsARemoteSignerToo(t *testing.T) {
	e := &Engine{cfg: testConfig(t.TempDir(), 0, []string{""}).withDefaults()}
	e.cfg.Remote = &forgetful{key: testKey(0)}
	var err error
	for i, step := range []struct {
		kind   cmtproto.SignedMsgType
		height int64
		block  byte
		signs  bool
	}{
		{cmtproto.PrevoteType, 5, 'a', true}, {cmtproto.PrevoteType, 5, 'a', true}, {cmtproto.PrevoteType, 5, 'b', false},
		{cmtproto.PrecommitType, 5, 'b', true}, {cmtproto.PrevoteType, 5, 'a', false}, {cmtproto.PrecommitType, 4, 'a', false},
	} {
		if e.signer, err = openSigner(e.cfg, 0, signerNeeds{}); err != nil { // a restart
			t.Fatal(err)
		}
		hash := bytes.Repeat([]byte{step.block}, 32)
		err := e.signer.sign(&cmtproto.Vote{Type: step.kind, Height: step.height, Timestamp: time.Unix(1, 0),
			BlockID: cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}})
		if step.signs != (err == nil) {
			t.Errorf("step %d: %v", i, err)
		}
	}
}

func TestVotesMissedWithoutASignerAreMadeUp(t *testing.T) {
	w := newNetwork(t, 2) // so every vote is needed
	remote := &forgetful{key: testKey(0)}
	w.configs[0].Remote = remote
	w.start(0, 1)
	for range 3 {
		w.reach(w.apps[0].height()+4, 0, 1)
		missed := remote.missed.Load()
		remote.away.Store(true)
		await(t, "a vote to be missed", func() bool { return remote.missed.Load() > missed })
		if w.engines[0].Voting() {
			t.Error("it says that it votes")
		}
		remote.away.Store(false)
	}
	w.reach(w.apps[0].height()+2, 0, 1)
}

// blinking is a remote signer that loses one vote, and is connected again before anybody looks.
type blinking struct {
	forgetful
	blinked atomic.Bool
}

func (b *blinking) SignVote(v *cmtproto.Vote) error {
	if v.Height == 3 && !b.blinked.Load() {
		b.blinked.Store(true)
		return errors.New("the connection broke")
	}
	return b.forgetful.SignVote(v)
}

func TestAVoteIsMadeUpEvenIfTheSignerIsBackAtOnce(t *testing.T) {
	w := newNetwork(t, 2) // so every vote is needed
	remote := &blinking{forgetful: forgetful{key: testKey(0)}}
	w.configs[0].Remote = remote
	w.start(0, 1)
	w.reach(5, 0, 1)
	if !remote.blinked.Load() {
		t.Error("no vote was lost")
	}
}

// stubborn is a remote signer that has signed one prevote at some height, which nobody else has heard.
type stubborn struct {
	forgetful
	unheard *cmtproto.Vote
	asked   atomic.Bool
}

func newStubborn(height int64, block []byte) *stubborn {
	s := &stubborn{forgetful: forgetful{key: testKey(0)}}
	s.unheard = &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: height, Timestamp: time.Now().UTC()}
	if block != nil {
		s.unheard.BlockID = cmtproto.BlockID{Hash: block, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: block}}
	}
	_ = s.forgetful.SignVote(s.unheard) // It is not away.
	return s
}

func (s *stubborn) SignVote(v *cmtproto.Vote) error {
	if signrecord.VoteStep(v) == signrecord.VoteStep(s.unheard) && !bytes.Equal(v.BlockID.Hash, s.unheard.BlockID.Hash) {
		s.asked.Store(true)
		return signrecord.ErrRefused
	}
	return s.forgetful.SignVote(v)
}

// candid is a stubborn signer that shows its record, once its height has come.
type candid struct{ *stubborn }

func (c candid) Record() (signrecord.Record, error) {
	if !c.asked.Load() {
		return signrecord.Record{}, nil
	}
	return signrecord.Record{Prevote: c.unheard}, nil
}

func TestAVoteThatTheSignerRefusesIsReplacedByTheOneThatItSigned(t *testing.T) {
	const height = 4
	for name, remote := range map[string]RemoteSigner{
		"nil, from any signer":                 newStubborn(height, nil),
		"a lost block, from one with a record": candid{newStubborn(height, bytes.Repeat([]byte{'a'}, 32))},
	} {
		t.Run(name, func(t *testing.T) {
			w := newNetwork(t, 2) // so every vote is needed
			w.configs[0].Remote = remote
			w.start(0, 1)
			w.reach(height+2, 0, 1)
		})
	}
}

func TestAValidatorWhoseSignerRefusesDoesNotSayThatItVotes(t *testing.T) {
	w := newNetwork(t, 2)
	remote := newStubborn(4, bytes.Repeat([]byte{'a'}, 32))
	w.configs[0].Remote = remote
	w.start(0, 1)
	await(t, "the refusal", func() bool { return w.engines[0].Progress().SignerRefuses })
	if w.engines[0].Voting() {
		t.Error("it says that it votes")
	}
}

// flaky is a remote signer that refuses its first few requests, as one does whose hardware is busy.
type flaky struct {
	forgetful
	refusals int
}

func (f *flaky) SignVote(v *cmtproto.Vote) error {
	if f.refusals > 0 {
		f.refusals--
		return signrecord.ErrRefused
	}
	return f.forgetful.SignVote(v)
}

// A quorum's prevotes for nil release every lock, so a locked validator must not add to them.
func TestARefusalDoesNotTurnAPrevoteForTheLockIntoNil(t *testing.T) {
	cfg := testConfig(t.TempDir(), 0, []string{""}).withDefaults()
	remote := &flaky{forgetful: forgetful{key: testKey(0)}}
	cfg.Remote = remote
	cast := make(chan cmtproto.Vote, 1)
	s, err := openSigner(cfg, 0, signerNeeds{cast: func(vote cmtproto.Vote) { cast <- vote }})
	if err != nil {
		t.Fatal(err)
	}
	hash := bytes.Repeat([]byte{'a'}, 32)
	locked := cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}
	if err := s.sign(&cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 5, BlockID: locked}); err != nil {
		t.Fatal(err)
	}

	remote.refusals = 2
	if err := s.sign(&cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 5, Round: 1, BlockID: locked}); err == nil {
		t.Fatal("the signer did not refuse")
	}
	go s.makeUp(t.Context())
	if vote := <-cast; !bytes.Equal(vote.BlockID.Hash, hash) {
		t.Errorf("it is locked, and prevoted for %q", vote.BlockID.Hash)
	}
}
