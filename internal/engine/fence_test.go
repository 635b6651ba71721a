package engine

import (
	"bytes"
	"errors"
	"math"
	"os"
	"sync/atomic"
	"testing"
	"time"

	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/conduct"
)

var epoch = time.Unix(1_700_000_000, 0)

// testFence is that of validator 0 of n, which has just started at height 10.
func testFence(n int) *fence {
	f := newFence(testConfig("", 0, make([]string, n)), 0)
	f.reach(10, epoch)
	return f
}

// voteBy is a signed vote at height 10. Block 0 is nil.
func voteBy(signer int, kind cmtproto.SignedMsgType, round int32, block byte) *cmtproto.Vote {
	vote := &cmtproto.Vote{Type: kind, Height: 10, Round: round, Timestamp: epoch}
	if hash := bytes.Repeat([]byte{block}, 32); block != 0 {
		vote.BlockID = cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}
	}
	vote.Signature, _ = cmted25519.PrivKey(testKey(signer)).Sign(types.VoteSignBytes("test", vote))
	return vote
}

func noPolka(int32) ([]byte, bool) { return nil, false }

func TestFenceSitsOutUnlessTheChainNeedsIt(t *testing.T) {
	const never = math.MaxInt64
	for name, c := range map[string]struct {
		signing, doubting int // peers that answer, of 59
		open              int64
		bereft            bool
		doubt             int64
		clearsAfter       time.Duration
	}{
		"healthy, or liars claim to vote": {59, 0, 10, false, 11, stallWait},
		"19 down":                         {40, 0, 10, false, 11, stragglerWait},
		"all have restarted":              {0, 59, 10, false, 11, 0},
		"no quorum answers":               {39, 0, 10, false, never, stallWait},
		"cut off with under a third":      {18, 0, 10, false, never, never},
		"peers are at another height":     {40, 0, 11, false, 11, never},
		"all have lost the chain":         {0, 59, 1, true, 11, never},
	} {
		f := testFence(60)
		if f.bereft = c.bereft; c.bereft {
			f.open = 1
		}
		for v := 1; v <= c.signing+c.doubting; v++ {
			a := &answer{Open: c.open}
			if v > c.signing {
				a.SignsFrom = 12
			}
			f.hear(v, a)
		}
		cleared := time.Duration(never)
		for _, waited := range []time.Duration{0, stragglerWait - 1, stragglerWait, stallWait - 1, stallWait, time.Hour} {
			if f.decide(9, epoch.Add(waited)) {
				cleared = waited
			}
			if waited == 0 && f.doubt != c.doubt {
				t.Errorf("%s: in doubt up to height %d, want %d", name, f.doubt, c.doubt)
			}
		}
		if cleared != c.clearsAfter {
			t.Errorf("%s: cleared after %v, want %v", name, cleared, c.clearsAfter)
		}
	}
}

// On an old disk, it first meets only 18 liars and one laggard, who all say that height 10 is open.
func TestFenceDoubtsAgainWhenAQuorumAnswersLate(t *testing.T) {
	f := testFence(60)
	for v := 1; v <= 19; v++ {
		f.hear(v, &answer{Open: 10})
	}
	if !f.decide(9, epoch.Add(stallWait)) {
		t.Fatal("not cleared")
	}
	for v := 20; v <= 40; v++ {
		f.hear(v, &answer{Open: 501})
	}
	f.decide(500, epoch.Add(2*stallWait))
	f.decide(600, epoch.Add(3*stallWait))
	if f.doubt != 502 {
		t.Errorf("in doubt up to height %d, though it may have signed up to 502", f.doubt)
	}
}

func TestFenceGoesOnFromWhatIsHandedBack(t *testing.T) {
	const prevote, precommit = cmtproto.PrevoteType, cmtproto.PrecommitType
	f := testFence(4)
	f.postpone(*voteBy(0, prevote, 0, 'x'))
	if f.release(noPolka) != nil {
		t.Fatal("released a vote before the height was cleared")
	}
	malformed := voteBy(0, precommit, 9, 'z')
	malformed.BlockID.Hash = []byte{1}
	f.hear(1, &answer{Open: 10, Votes: []*cmtproto.Vote{voteBy(0, precommit, 1, 'a'), voteBy(0, prevote, 2, 'a')}})
	f.hear(2, &answer{Open: 10, Votes: []*cmtproto.Vote{voteBy(0, precommit, 0, 'b'), voteBy(2, precommit, 9, 'z'), malformed}})
	if !f.decide(9, epoch.Add(stragglerWait)) {
		t.Fatal("not cleared")
	}
	if f.mayPropose(position{10, 2}) || !f.mayPropose(position{10, 3}) {
		t.Error("it may propose in a round that it has voted in, or not in the next")
	}
	polka := func(in int32, block byte) func(int32) ([]byte, bool) {
		return func(round int32) ([]byte, bool) { return voteBy(0, prevote, 0, block).BlockID.Hash, round == in }
	}
	for name, c := range map[string]struct {
		asked, want *cmtproto.Vote
		polka       func(int32) ([]byte, bool)
	}{
		"an earlier round":          {voteBy(0, precommit, 1, 'x'), nil, noPolka},
		"a step signed already":     {voteBy(0, prevote, 2, 'x'), nil, noPolka},
		"the next step":             {voteBy(0, precommit, 2, 0), voteBy(0, precommit, 2, 0), noPolka},
		"another block when locked": {voteBy(0, prevote, 3, 'x'), voteBy(0, prevote, 3, 'a'), noPolka},
		"nil when locked":           {voteBy(0, prevote, 3, 0), voteBy(0, prevote, 3, 'a'), noPolka},
		"an older polka":            {voteBy(0, prevote, 3, 'b'), voteBy(0, prevote, 3, 'a'), polka(0, 'b')},
		"a polka for the lock":      {voteBy(0, prevote, 3, 'x'), voteBy(0, prevote, 3, 'a'), polka(2, 'a')},
		"a newer polka unlocks":     {voteBy(0, prevote, 3, 'x'), voteBy(0, prevote, 3, 'x'), polka(2, 0)},
	} {
		f.postpone(*c.asked)
		got := f.release(c.polka)
		if (len(got) == 1) != (c.want != nil) || c.want != nil && !bytes.Equal(got[0].BlockID.Hash, c.want.BlockID.Hash) {
			t.Errorf("%s: released %v, want %v", name, got, c.want)
		}
	}
}

// doubleVotes counts the proofs of double signing that reach a block.
type doubleVotes struct {
	trusting
	count atomic.Int32
}

func (d *doubleVotes) Caught(lie conduct.Lie) {
	if lie.Kind == conduct.DoubleVote {
		d.count.Add(1)
	}
}

// Validator 1 is down, so every vote counts. While 0 is held up, 3 prevotes the
// block, loses its disk, and comes back of a mind to prevote nil.
func TestLostDiskInMidHeightSignsNothingTwice(t *testing.T) {
	for _, disk := range []string{"empty", "old"} {
		t.Run(disk, func(t *testing.T) {
			w, caught := newNetwork(t, 4), new(doubleVotes)
			for i := range w.configs {
				w.configs[i].Absent, w.configs[i].Monitor = func(v int) bool { return v == 1 }, caught
			}
			var armed atomic.Bool
			var held atomic.Int64
			resume := make(chan struct{})
			w.apps[0].onCheck = func(height uint64) error {
				if armed.CompareAndSwap(true, false) {
					held.Store(int64(height))
					<-resume
				}
				return nil
			}
			w.start(0, 2, 3)
			w.reach(3, 0, 2, 3)
			backup, kept := t.TempDir(), 0
			if disk == "old" {
				w.engines[3].Stop()
				if err := os.CopyFS(backup, os.DirFS(w.configs[3].Dir)); err != nil {
					t.Fatal(err)
				}
				kept = w.apps[3].height()
				w.start(3)
				w.reach(kept+4, 0, 2, 3)
			}

			armed.Store(true)
			await(t, "validator 3 to prevote the held block", func() bool {
				var a answer
				w.engines[2].roll.seen.handBack(3, w.engines[2].addresses[3], &a)
				return len(a.Votes) > 0 && a.Votes[0].Height == held.Load() && len(a.Votes[0].BlockID.Hash) > 0
			})
			w.engines[3].Stop()
			var objected atomic.Bool
			w.configs[3].Dir, w.apps[3].durable = backup, kept
			w.configs[3].ProposeTimeout = 200 * time.Millisecond
			w.apps[3].onCheck = func(height uint64) error {
				if int64(height) == held.Load() && !objected.Swap(true) {
					return errors.New("no")
				}
				return nil
			}
			w.start(3)
			await(t, "validator 3 to be asked for that vote again", func() bool {
				return w.engines[3].Voting() && w.engines[3].signer.votedAt(position{height: held.Load()})
			})
			close(resume)
			w.reach(int(held.Load())+6, 0, 2, 3)
			if n := caught.count.Load(); n > 0 {
				t.Errorf("%d reports of a double vote", n)
			}
		})
	}
}

func TestValidatorsThatLostTheChainDoNotBeginAnother(t *testing.T) {
	w := newNetwork(t, 4)
	w.start(w.all()...)
	w.reach(3, w.all()...)
	for i, e := range w.engines {
		if e.Stop(); i > 0 {
			w.configs[i].Dir, w.configs[i].LostChain, w.apps[i].durable = t.TempDir(), true, 0
			w.configs[i].ProposeTimeout = 500 * time.Millisecond
		}
	}
	w.start(1, 2, 3)
	time.Sleep(3 * stragglerWait) // ample for a quorum to begin, were it willing
	w.start(0)
	w.reach(w.apps[0].height()+3, w.all()...)
}
