package intake

import (
	"slices"
	"sync"

	"github.com/cometbft/cometbft/types"
)

// LaterVotes keeps from CometBFT the votes of rounds that only liars may have reached.
//
// CometBFT logs and verifies every vote on the goroutine that decides blocks, but it acts on a later
// round only once a quorum has voted there. So a round's votes can wait until it is the next
// one, or until over a third of the power has voted in it. Liars alone can bring about neither.
//
// It forgets its votes when the next height begins, and is safe for concurrent use.
type LaterVotes struct {
	rules Rules

	mu     sync.Mutex
	height int64
	round  int32         // the open one
	rounds []*laterRound // those beyond the next in which there are votes
}

type laterRound struct {
	number  int32
	voted   []bool // by index in CometBFT's set
	waiting []*types.Vote
}

// NewLaterVotes returns a LaterVotes for which no height has begun.
func NewLaterVotes(rules Rules) *LaterVotes { return &LaterVotes{rules: rules} }

// Add takes a vote that Votes has admitted, and so has bounded. It returns the votes that CometBFT should now be given.
func (l *LaterVotes) Add(vote *types.Vote) (due []*types.Vote) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.begin(vote.Height)
	if vote.Height < l.height || l.isNear(vote.Round) {
		return []*types.Vote{vote}
	}
	r := l.roundNumbered(vote.Round)
	r.voted[vote.ValidatorIndex] = true
	r.waiting = append(r.waiting, vote)
	power := l.rules.powerOf(func(index int) bool { return r.voted[index] })
	if l.rules.overAThird(power) {
		due = r.waiting
		r.waiting = nil
	}
	return due
}

// Reach says that a round is open. It returns the votes that CometBFT should now be given.
func (l *LaterVotes) Reach(height int64, round int32) (due []*types.Vote) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.begin(height)
	if height < l.height {
		return nil
	}
	l.round = max(l.round, round)
	for _, r := range l.rounds {
		if l.isNear(r.number) {
			due = append(due, r.waiting...)
		}
	}
	l.rounds = slices.DeleteFunc(l.rounds, func(r *laterRound) bool { return l.isNear(r.number) })
	return due
}

// The methods below need l.mu.

func (l *LaterVotes) isNear(round int32) bool { return round-1 <= l.round }

// begin forgets the heights before this one.
func (l *LaterVotes) begin(height int64) {
	if height > l.height {
		l.height = height
		l.round = 0
		l.rounds = nil
	}
}

func (l *LaterVotes) roundNumbered(number int32) *laterRound {
	for _, r := range l.rounds {
		if r.number == number {
			return r
		}
	}
	r := &laterRound{number: number, voted: make([]bool, l.rules.Validators.Size())}
	l.rounds = append(l.rounds, r)
	return r
}
