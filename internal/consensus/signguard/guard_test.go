package signguard

import (
	"bytes"
	"crypto/ed25519"
	"math"
	"slices"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

var epoch = time.Unix(1_700_000_000, 0)

// testGuard is that of validator 0 of n, which has just started at height 10.
func testGuard(n int) *Guard {
	key := testKey(0).Public().(ed25519.PublicKey)
	return New(Config{ChainID: "test", Key: key, Powers: equalPowers(n)}, 10, epoch)
}

func equalPowers(n int) PeerPowers { return NewPeerPowers(slices.Repeat([]int64{1}, n), 0) }

func testKey(validator int) ed25519.PrivateKey {
	return ed25519.NewKeyFromSeed(bytes.Repeat([]byte{byte(validator)}, ed25519.SeedSize))
}

// voteBy is a signed vote at height 10. Block 0 is nil.
func voteBy(signer int, kind cmtproto.SignedMsgType, round int32, block byte) *cmtproto.Vote {
	vote := &cmtproto.Vote{Type: kind, Height: 10, Round: round, Timestamp: epoch}
	if hash := bytes.Repeat([]byte{block}, 32); block != 0 {
		vote.BlockID = cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: 1, Hash: hash}}
	}
	vote.Signature = ed25519.Sign(testKey(signer), types.VoteSignBytes("test", vote))
	return vote
}

func noPolka(int32) ([]byte, bool) { return nil, false }

func TestGuardSitsOutUnlessTheChainNeedsIt(t *testing.T) {
	const never = math.MaxInt64
	for name, c := range map[string]struct {
		signing, doubting int // peers that answer, of 59
		open              int64
		lostChain         bool
		doubt             int64
		clearsAfter       time.Duration
	}{
		"healthy, or liars claim to vote": {59, 0, 10, false, 11, StallWait},
		"19 down":                         {40, 0, 10, false, 11, StragglerWait},
		"all have restarted":              {0, 59, 10, false, 11, 0},
		"no quorum answers":               {39, 0, 10, false, never, StallWait},
		"cut off with under a third":      {18, 0, 10, false, never, never},
		"peers are at another height":     {40, 0, 11, false, 11, never},
		"all have lost the chain":         {0, 59, 1, true, 11, never},
	} {
		g := testGuard(60)
		if c.lostChain {
			g.cfg.LostChain = true
			g.open.height = 1
		}
		for v := 1; v <= c.signing+c.doubting; v++ {
			a := Answer{Open: c.open}
			if v > c.signing {
				a.SignsFrom = 12
			}
			g.Hear(v, a)
		}
		cleared := time.Duration(never)
		waits := []time.Duration{0, StragglerWait - 1, StragglerWait, StallWait - 1, StallWait, time.Hour}
		for _, waited := range waits {
			if g.Review(epoch.Add(waited)) {
				cleared = waited
			}
			if waited == 0 && g.lastInDoubt != c.doubt {
				t.Errorf("%s: in doubt up to height %d, want %d", name, g.lastInDoubt, c.doubt)
			}
		}
		if cleared != c.clearsAfter {
			t.Errorf("%s: cleared after %v, want %v", name, cleared, c.clearsAfter)
		}
	}
}

// On an old disk, it first meets only 18 liars and one laggard, who all say that height 10 is open.
func TestAPeerThatHasGoneNoLongerCountsAsSigning(t *testing.T) {
	g := testGuard(4)
	for peer := 1; peer < 4; peer++ {
		g.Hear(peer, Answer{Open: 10})
	}
	if g.Review(epoch.Add(StragglerWait)) {
		t.Fatal("the height was cleared, though three others sign")
	}
	g.Lose(3)
	if !g.Review(epoch.Add(StragglerWait)) {
		t.Error("the height was not cleared, though only two others are left")
	}
}

func TestGuardDoubtsAgainWhenAQuorumAnswersLate(t *testing.T) {
	g := testGuard(60)
	for v := 1; v <= 19; v++ {
		g.Hear(v, Answer{Open: 10})
	}
	if !g.Review(epoch.Add(StallWait)) {
		t.Fatal("not cleared")
	}
	for v := 20; v <= 40; v++ {
		g.Hear(v, Answer{Open: 501})
	}
	g.Prove(500, nil)
	g.Review(epoch.Add(2 * StallWait))
	g.Prove(600, nil)
	g.Review(epoch.Add(3 * StallWait))
	if g.lastInDoubt != 502 {
		t.Errorf("in doubt up to height %d, though it may have signed up to 502", g.lastInDoubt)
	}
}

func TestGuardGoesOnFromWhatIsHandedBack(t *testing.T) {
	const prevote, precommit = cmtproto.PrevoteType, cmtproto.PrecommitType
	g := testGuard(4)
	g.Postpone(*voteBy(0, prevote, 0, 'x'))
	if g.Release(noPolka) != nil {
		t.Fatal("released a vote before the height was cleared")
	}
	malformed := voteBy(0, precommit, 9, 'z')
	malformed.BlockID.Hash = []byte{1}
	g.Hear(1, Answer{Open: 10, Votes: []*cmtproto.Vote{voteBy(0, precommit, 1, 'a'), voteBy(0, prevote, 2, 'a')}})
	g.Hear(2, Answer{Open: 10, Votes: []*cmtproto.Vote{
		voteBy(0, precommit, 0, 'b'), voteBy(2, precommit, 9, 'z'), malformed,
	}})
	if g.Review(epoch.Add(StallWait)) {
		t.Fatal("cleared without the third peer, though the votes show that the record is old")
	}
	g.Hear(3, Answer{Open: 10, SignsFrom: unknown})
	if !g.Review(epoch.Add(StragglerWait)) {
		t.Fatal("not cleared")
	}
	if g.MayPropose(10, 2) || !g.MayPropose(10, 3) {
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
		g.Postpone(*c.asked)
		got := g.Release(c.polka)
		if (len(got) == 1) != (c.want != nil) ||
			c.want != nil && !bytes.Equal(got[0].BlockID.Hash, c.want.BlockID.Hash) {
			t.Errorf("%s: released %v, want %v", name, got, c.want)
		}
	}
}

// stuckWith returns a guard whose peers, of 59, are all in doubt at its own height.
func stuckWith(peers int) *Guard {
	g := testGuard(60)
	for v := 1; v <= peers; v++ {
		g.Hear(v, Answer{Open: 10, SignsFrom: unknown})
	}
	return g
}

func signsAnything(g *Guard) bool {
	g.Postpone(*voteBy(0, cmtproto.PrevoteType, 0, 'x'))
	return g.MayVote(10) || g.MayPropose(10, 0) || len(g.Release(noPolka)) > 0
}

func TestOneProofOutweighsAnyNumberOfPeersAtAnOldHeight(t *testing.T) {
	for name, peers := range map[string]int{"a third": 19, "a quorum": 40, "all": 59} {
		g := stuckWith(peers)
		g.Review(epoch.Add(time.Hour))
		if !signsAnything(g) {
			t.Errorf("stuck with %s and with no proof, it signs nothing", name)
		}
		g.Prove(11, nil)
		if signsAnything(g) || !g.SittingOut() {
			t.Errorf("stuck with %s, it goes on signing after the proof has come", name)
		}

		g = stuckWith(peers)
		g.Prove(11, nil)
		if g.Review(epoch.Add(time.Hour)) || signsAnything(g) {
			t.Errorf("stuck with %s, it clears a height below a proven block", name)
		}
	}
}

// Liars complete a commit of the open height with precommits that nobody else has seen, show it to a validator
// that has just restarted, and fall silent. No honest peer can serve the block, and all need this validator's vote.
func TestAProofOfTheOpenHeightLeavesOnlyItsBlockAndNil(t *testing.T) {
	decided := voteBy(0, cmtproto.PrecommitType, 0, 'a').BlockID.Hash
	g := stuckWith(40)
	g.Prove(10, decided)
	if !g.Review(epoch.Add(StragglerWait)) {
		t.Fatal("the height is not cleared, so the chain has halted")
	}
	for _, kind := range []cmtproto.SignedMsgType{cmtproto.PrevoteType, cmtproto.PrecommitType} {
		for asked, want := range map[byte][]byte{'a': decided, 'x': nil, 0: nil} {
			g.Postpone(*voteBy(0, kind, 1, asked))
			got := g.Release(noPolka)
			if len(got) != 1 || !bytes.Equal(got[0].BlockID.Hash, want) {
				t.Errorf("asked for a %v for block %q, it released %v", kind, asked, got)
			}
		}
	}
}

// A validator is cut off from every honest peer. The f liars tell it that they are no further on, while they go on
// deciding blocks with the other 40. Being cut off may cost it time, but it must not answer as if it were current.
func TestLiarsAloneCannotKeepACutOffValidatorCurrent(t *testing.T) {
	const validators, f, height = 60, 19, 9
	for _, c := range []struct {
		peers int
		want  bool
	}{{f + 1, true}, {f - 1, false}, {f, false}} { // the first two are controls
		s, now := NewSyncStatus(equalPowers(validators), height), epoch
		s.Apply(height, now, now)
		for range time.Hour / time.Second {
			now = now.Add(time.Second)
			for v := 1; v <= c.peers; v++ {
				s.Hear(v, PeerStatus{Asked: now, Height: height})
			}
			s.Review(now)
		}
		if got := s.Current(now); got != c.want {
			t.Errorf("after an hour with no block, on the word of %d peers of which %d may lie: current = %v", c.peers, f, got)
		}
	}
}

// The chain has halted at block 10, which clients were shown long ago. A validator comes back with block 9.
func TestAValidatorThatComesBackIsNotCurrentWhileItLacksAProvenBlock(t *testing.T) {
	s := NewSyncStatus(equalPowers(4), 9)
	poll := func() {
		for peer := 1; peer <= 3; peer++ {
			s.Hear(peer, PeerStatus{Asked: epoch, Height: 10})
		}
		s.Prove(10)
		s.Review(epoch)
	}
	if poll(); s.Current(epoch) {
		t.Error("it answers as current from block 9, with the commit of block 10 in its hands")
	}
	s.Apply(10, epoch.Add(-10*currentFor), epoch)
	if poll(); !s.Current(epoch) { // the control
		t.Error("it is not current with block 10")
	}
}

var rebootedRecord = signrecord.Record{ForgotTo: signrecord.Unknown, Rebooted: true}

func TestWhomARebootedValidatorWaitsFor(t *testing.T) {
	for name, c := range map[string]struct {
		n, intact, doubted int
		signs              bool
	}{
		"one of 60, beside 19 that are down":   {60, 40, 0, true},
		"two of 60, beside 19 that are down":   {60, 39, 1, true},
		"three of 60, beside 19 that are down": {60, 38, 2, false},
		"20 of 60, beside one that is down":    {60, 39, 19, true},
		"all of 60":                            {60, 0, 59, true},
		"all of 60, and one stays down":        {60, 0, 58, false},
		"one of 5, beside one that is down":    {5, 3, 0, true},
		"one of 4, beside one that is down":    {4, 2, 0, false},
		"one of 7, which can sit out":          {7, 5, 0, false},
	} {
		g := guardWith(c.n, 10, rebootedRecord)
		hearFrom(g, c.intact, c.doubted, Doubted)
		if signs := signsAnything(g); signs != c.signs || signs != (len(g.Unheard()) == 0) {
			t.Errorf("%s: it signs: %v, and waits for %v", name, signs, g.Unheard())
		}
	}
}

func TestARebootThatProvesToBeARollbackWaitsForEveryPeer(t *testing.T) {
	g := guardWith(60, 10, rebootedRecord)
	hearFrom(g, 40, 0, Doubted)
	g.Hear(1, Answer{Open: 10, SignsFrom: unknown, Votes: []*cmtproto.Vote{voteBy(0, cmtproto.PrevoteType, 0, 'a')}})
	g.Review(muchLater)
	if signsAnything(g) || g.Learnt().Rebooted || len(g.Unheard()) != 19 {
		t.Errorf("it goes on, or would after a restart; it waits for %v", g.Unheard())
	}
}

func TestARebootedValidatorTakesItsWitnessesLock(t *testing.T) {
	g := guardWith(60, 10, rebootedRecord)
	lock := voteBy(39, cmtproto.PrecommitType, 0, 'a')
	g.Hear(39, Answer{Open: 10, SignsFrom: unknown, Lock: lock})
	hearFrom(g, 38, 0, Doubted)
	if !g.SittingOut() {
		t.Error("it counts a peer whose lock is not proven")
	}
	g.ProveLock(39)
	g.Review(muchLater)
	if g.SittingOut() || g.Lock() != lock {
		t.Errorf("it sits out: %v, with the lock %v", g.SittingOut(), g.Lock())
	}
}

// Every set of validators is tried as the witnesses, the quorum and the liars. With equal powers the bounds are exact.
func TestTheBoundsOfRuleSixAgainstEverySet(t *testing.T) {
	networks := [][]int64{{1, 2, 3, 4, 5}, {2, 2, 4, 4, 6, 6}, {1, 1, 1, 1, 2}}
	unequal := len(networks)
	for n := 1; n <= 8; n++ {
		networks = append(networks, slices.Repeat([]int64{10}, n))
	}
	for i, powers := range networks {
		p := NewPeerPowers(powers, 0)
		var quorums, liars []int
		for set := range 1 << len(powers) {
			var power int64
			for v := range powers {
				power += powers[v] * int64(set>>v&1)
			}
			if 3*power > 2*p.total {
				quorums = append(quorums, set)
			} else if 3*power < p.total {
				liars = append(liars, set)
			}
		}
		meetsEveryQuorum := func(set int) bool { // in an honest peer
			return !slices.ContainsFunc(quorums, func(quorum int) bool {
				return slices.ContainsFunc(liars, func(lying int) bool { return set&quorum&^lying&^1 == 0 })
			})
		}
		check := func(what string, got, truth bool) {
			if got && !truth || i >= unequal && got != truth {
				t.Errorf("%v: %s is %v", powers, what, got)
			}
		}
		for set := range 1 << len(powers) {
			check("WitnessEveryQuorum", p.WitnessEveryQuorum(func(v int) bool { return set>>v&1 == 1 }), meetsEveryQuorum(set))
		}
		check("ToleratesSelfAsLiar", p.ToleratesSelfAsLiar(), !slices.ContainsFunc(quorums, func(q int) bool { return !meetsEveryQuorum(q) }))
	}
}
