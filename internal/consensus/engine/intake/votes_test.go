package intake

import (
	"testing"

	cstypes "github.com/cometbft/cometbft/consensus/types"
	"github.com/cometbft/cometbft/types"
)

const lastNearRound = 3

// A poll is a Votes in front of CometBFT's own vote sets.
type poll struct {
	*chain
	votes   *Votes
	counted *cstypes.HeightVoteSet
}

func newPoll() *poll {
	c := newChain(7)
	counted := cstypes.NewHeightVoteSet(c.ChainID, testHeight, c.Validators)
	counted.SetRound(lastNearRound)
	return &poll{chain: c, votes: NewVotes(c.Rules), counted: counted}
}

func (p *poll) admit(from int, vote *types.Vote) (bool, error) {
	return p.votes.Admit(Arrival{Vote: vote, From: p.address(from), LastNearRound: lastNearRound, Counted: p.counted})
}

// send returns how many votes were admitted: one or none.
func (p *poll) send(from int, vote *types.Vote) int {
	if !must(p.admit(from, vote)) {
		return 0
	}
	_, _ = p.counted.AddVote(vote, "peer", false) // It reports a double vote as an error.
	return 1
}

func TestAFloodGetsTwoVotesThroughForEachStep(t *testing.T) {
	p := newPoll()
	admitted := 0
	for round := range int32(50) {
		for block := range 10 {
			admitted += p.send(0, p.prevote(0, testHeight, round, block))
		}
	}
	expect(t, "admitted", admitted, 2*(lastNearRound+1+maxFarRounds))
	expect(t, "a far round that another peer opens", p.send(1, p.prevote(1, testHeight, 49, "a")), 1)
	expect(t, "a vote of the next height", must(p.admit(0, p.prevote(0, testHeight+1, 0, "a"))), true)
	expect(t, "tickets kept", len(p.votes.spent), 1)
}

func TestAVoteThatIsCountedIsNotAdmittedAgain(t *testing.T) {
	p := newPoll()
	vote := p.prevote(1, testHeight, 0, "a")
	admitted := 0
	for range 3 {
		admitted += p.send(1, vote) + p.send(2, vote)
	}
	expect(t, "admitted", admitted, 1)
}

func TestALiarCannotSpendAnHonestValidatorsTicket(t *testing.T) {
	p := newPoll()
	forged := p.prevote(1, testHeight, 0, "a")
	forged.BlockID = idOf("b")
	misnamed := p.prevote(0, testHeight, 0, "a")
	misnamed.ValidatorIndex = 1
	padded := p.prevote(1, testHeight, 0, "a")
	padded.Extension = make([]byte, 1<<20)
	for name, vote := range map[string]*types.Vote{"forged": forged, "misnamed": misnamed, "padded": padded} {
		if admitted, err := p.admit(0, vote); admitted || err == nil {
			t.Errorf("a %s vote was not refused as a lie", name)
		}
	}
	expect(t, "the real vote, relayed", p.send(2, p.prevote(1, testHeight, 0, "a")), 1)
}

// Without the liar's vote, this validator could never see the quorum that others have seen.
func TestALiarsVoteInAQuorumCountsWhateverItSentBefore(t *testing.T) {
	const liar = 0
	p := newPoll()
	for block := range 10 {
		p.send(liar, p.prevote(liar, testHeight, 0, block))
	}
	needed := p.prevote(liar, testHeight, 0, "good")
	expect(t, "before anyone else has voted for it", p.send(1, needed), 0)
	for v := 1; v <= 4; v++ {
		p.send(v, p.prevote(v, testHeight, 0, "good"))
	}
	expect(t, "a quorum without it", p.counted.Prevotes(0).HasTwoThirdsMajority(), false)
	expect(t, "once others have", p.send(1, needed)+p.send(2, needed), 1)
	expect(t, "a quorum with it", p.counted.Prevotes(0).HasTwoThirdsMajority(), true)
}

func TestLiarsAloneCannotEndorseAHeader(t *testing.T) {
	p := newPoll()
	hash := idOf("a").Hash
	for round := range int32(3) {
		p.send(0, p.prevote(0, testHeight, round, "a"))
		p.send(1, p.prevote(1, testHeight, round, "a"))
	}
	expect(t, "two of seven, in every round", p.Endorsed(hash, p.counted, 2), false)
	p.send(2, p.prevote(2, testHeight, 1, "a"))
	expect(t, "three of seven, in an earlier round", p.Endorsed(hash, p.counted, 2), true)
}

// A quorum for nil releases locks, so a liar must not be able to hide its part in one either.
func TestALiarsVoteInAQuorumForNilCountsWhateverItSentBefore(t *testing.T) {
	const liar = 0
	p := newPoll()
	forNil := func(validator int) *types.Vote {
		vote := p.prevote(validator, testHeight, 0, "")
		vote.BlockID = types.BlockID{}
		return p.sign(vote)
	}
	for block := range 10 {
		p.send(liar, p.prevote(liar, testHeight, 0, block))
	}
	for v := 1; v <= 4; v++ {
		p.send(v, forNil(v))
	}
	expect(t, "admitted", p.send(1, forNil(liar))+p.send(2, forNil(liar)), 1)
	expect(t, "a quorum with it", p.counted.Prevotes(0).HasTwoThirdsMajority(), true)
}

func TestLaterVotesWaitForTheirRoundOrForAnHonestVoter(t *testing.T) {
	c := newChain(7)
	later := NewLaterVotes(c.Rules)
	add := func(voter int, round int32, block string) int {
		return len(later.Add(c.prevote(voter, testHeight, round, block)))
	}
	expect(t, "due of the next round", add(0, 1, "a"), 1)
	expect(t, "due of two liars, who vote twice", add(0, 5, "a")+add(0, 5, "b")+add(1, 5, "a")+add(1, 5, "b"), 0)
	expect(t, "due once a third validator has voted", add(2, 5, "a"), 5)
	expect(t, "due of that round afterwards", add(3, 5, "a"), 1)

	expect(t, "due of rounds 3 and 9", add(0, 3, "a")+add(0, 9, "a"), 0)
	expect(t, "due in round 1", len(later.Reach(testHeight, 1)), 0)
	expect(t, "due in round 4", len(later.Reach(testHeight, 4)), 1)
	expect(t, "due of round 5 from then on", add(4, 5, "a"), 1)
	expect(t, "due at the next height", len(later.Reach(testHeight+1, 9)), 0)
}
