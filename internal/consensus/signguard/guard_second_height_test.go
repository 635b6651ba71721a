package signguard

import (
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
)

// Four validators of ten have lost their records. Each hears all its peers, and they help to decide block 10.
// One other validator that then stops is fewer than f, so the chain must go on (P40 in audit/promises.md).
func TestOneSilentPeerDoesNotStopValidatorsThatAreBackFromLostDisks(t *testing.T) {
	const intact, doubted = 6, 3 // of validator 0's peers
	expectItSigns := func(t *testing.T, firstToAnswer int) {
		g := guardWith(10, 10, lostRecord)
		hearFrom(g, intact, doubted, Doubted)
		if g.SittingOut() {
			t.Fatal("it has not come back")
		}

		g.Enter(11, muchLater)
		for peer := firstToAnswer; peer <= intact+doubted; peer++ {
			answer := Answer{Open: 11, SignsFrom: 11}
			if peer > intact {
				answer = Answer{Open: 11, SignsFrom: 12, Disk: Doubted}
			}
			g.Hear(peer, answer)
		}
		g.Review(muchLater.Add(time.Hour))
		if g.SittingOut() {
			t.Errorf("the chain needs its vote, and after an hour it still waits for %v", g.Unheard())
		}
	}
	t.Run("control: every peer answers", func(t *testing.T) { expectItSigns(t, 1) })
	t.Run("one peer is silent", func(t *testing.T) { expectItSigns(t, 2) })
}

// The same, but the peers had precommitted block 10 before the validator heard them, so it may have signed at 11.
// It signs there as soon as every peer has answered, and not before.
func TestAValidatorThatCameBackToALockWaitsOnlyForTheSilentPeer(t *testing.T) {
	g := past{locked: 6, lost: 3}.guard()
	if g.SittingOut() {
		t.Fatal("it has not come back")
	}
	if signsAtSecondHeight(g, 2) || len(g.Unheard()) != 1 {
		t.Fatalf("with one peer silent it signs, or waits for %v", g.Unheard())
	}
	if !signsAtSecondHeight(g, 1) {
		t.Errorf("every peer has answered, and it still waits for %v", g.Unheard())
	}
}

// A past counts the peers of validator 0 by what they had done at height 10 when it lost its record.
type past struct {
	intact   int // precommitted no block
	locked   int // precommitted a block
	decided  int // precommitted it, and went on to height 11
	outdated int // signed at height 11, and lost their blocks but not their records
	lost     int // may have done any of that, and lost their records
	liars    int // precommitted the block, perhaps in private, and say that they did not
}

// everyPast lists the pasts of n validators of which under a third lie.
func everyPast(n int) (pasts []past) {
	for liars := 0; 3*liars < n; liars++ {
		honest := n - 1 - liars
		for lost := 0; lost <= honest; lost++ {
			for locked := 0; lost+locked <= honest; locked++ {
				for decided := 0; lost+locked+decided <= honest; decided++ {
					for outdated := 0; lost+locked+decided+outdated <= honest; outdated++ {
						intact := honest - lost - locked - decided - outdated
						pasts = append(pasts, past{intact, locked, decided, outdated, lost, liars})
					}
				}
			}
		}
	}
	return pasts
}

func (p past) answers() []Answer {
	lock := &cmtproto.Vote{Type: cmtproto.PrecommitType, Height: 10}
	return slices.Concat(
		slices.Repeat([]Answer{{Open: 10}}, p.intact+p.liars),
		slices.Repeat([]Answer{{Open: 10, Lock: lock}}, p.locked),
		slices.Repeat([]Answer{{Open: 11}}, p.decided),
		slices.Repeat([]Answer{{Open: 10, Disk: Outdated}}, p.outdated),
		slices.Repeat([]Answer{{Open: 10, Disk: Doubted}}, p.lost),
	)
}

// guard returns that of validator 0, once it has heard every peer at height 10 and been shown any polka.
func (p past) guard() *Guard {
	answers := p.answers()
	g := guardWith(len(answers)+1, 10, lostRecord)
	for i, answer := range answers {
		g.Hear(i+1, answer)
		g.ProveLock(i + 1)
		g.Review(muchLater)
	}
	return g
}

// signsAtSecondHeight opens height 11, where the peers from that one on answer and hand back nothing.
func signsAtSecondHeight(g *Guard, firstToAnswer int) bool {
	g.Enter(11, muchLater)
	for peer := firstToAnswer; peer < g.cfg.Powers.Validators(); peer++ {
		g.Hear(peer, Answer{Open: 11, SignsFrom: unknown})
	}
	g.Review(muchLater.Add(time.Hour))
	return !g.SittingOut()
}

// The validator can have signed at height 11 only if a quorum had precommitted at height 10. It must then wait for
// the silent peer, also after a second crash, unless that quorum has left no honest trace.
func TestTheSecondHeightStaysInDoubtWhereverItMayHaveBeenSigned(t *testing.T) {
	for _, n := range []int{3, 4, 5, 6, 7, 10} {
		isQuorum := func(validators int) bool { return 3*validators > 2*n }
		shortened := 0
		for _, p := range everyPast(n) {
			mayHaveSigned := isQuorum(n - p.intact)
			leftNoTrace := p.liars > 0 && isQuorum(p.liars+p.lost+1) && p.locked+p.decided+p.outdated == 0
			g := p.guard()
			restarted := guardWith(n, 10, g.Learnt())
			for _, g := range []*Guard{g, restarted} {
				if !signsAtSecondHeight(g, 2) {
					continue
				}
				shortened++
				if mayHaveSigned && !leftNoTrace {
					t.Errorf("of %d, after %+v: it may sign twice at height 11", n, p)
				}
			}
		}
		if shortened == 0 {
			t.Errorf("of %d: it never goes on without a peer", n)
		}
	}
}

func TestWhatKeepsTheSecondHeightInDoubt(t *testing.T) {
	vote := &cmtproto.Vote{Type: cmtproto.PrevoteType, Height: 11, Timestamp: epoch}
	vote.Signature = ed25519.Sign(testKey(0), types.VoteSignBytes("test", vote))
	proposalBy := func(signer int, height int64) *cmtproto.Proposal {
		proposal := &cmtproto.Proposal{Type: cmtproto.ProposalType, Height: height, Timestamp: epoch}
		proposal.Signature = ed25519.Sign(testKey(signer), types.ProposalSignBytes("test", proposal))
		return proposal
	}
	for name, c := range map[string]struct {
		last    Answer
		proven  int64
		inDoubt bool
	}{
		"control: nothing":             {Answer{Open: 10}, 9, false},
		"control: a forged proposal":   {Answer{Open: 10, Proposal: proposalBy(3, 11)}, 9, false},
		"control: an earlier proposal": {Answer{Open: 10, Proposal: proposalBy(0, 10)}, 9, false},
		"its proposal there":           {Answer{Open: 10, Proposal: proposalBy(0, 11)}, 9, true},
		"its vote there":               {Answer{Open: 10, Votes: []*cmtproto.Vote{vote}}, 9, true},
		"a commit of the first":        {Answer{Open: 10}, 10, true},
		"a peer that is behind":        {Answer{Open: 9}, 9, true},
	} {
		g := guardWith(4, 10, lostRecord)
		hearFrom(g, 2, 0, Intact)
		g.Prove(c.proven, nil)
		g.Hear(3, c.last)
		g.Review(muchLater)
		if inDoubt := g.ForgotTo() >= 11; inDoubt != c.inDoubt {
			t.Errorf("after %s, it may have forgotten up to height %d", name, g.ForgotTo())
		}
	}
}

// Its record looked true, so the peers may have answered without showing their locks.
func TestAValidatorThatWasExposedKeepsTheSecondHeightInDoubt(t *testing.T) {
	g := guardWith(4, 10, signrecord.Record{})
	hearFrom(g, 2, 0, Intact)
	g.Hear(3, Answer{Open: 10, Votes: []*cmtproto.Vote{voteBy(0, cmtproto.PrevoteType, 0, 'a')}})
	g.Review(muchLater)
	if g.ForgotTo() != 11 {
		t.Errorf("it may have forgotten up to height %d", g.ForgotTo())
	}
}
