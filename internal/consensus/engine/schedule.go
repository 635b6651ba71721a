package engine

import (
	"slices"
	"sync"

	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/skip"
)

// A position is a round of a height.
type position struct {
	height int64
	round  int32
}

func (p position) after(q position) bool {
	return p.height > q.height || p.height == q.height && p.round > q.round
}

// A schedule follows the engine's position and the rotation of proposers, so
// that neither needs CometBFT's lock, which is held while the app runs.
//
// With a fixed validator set the rotation is one sequence: it moves one step
// for each height, and within a height one step for each round.
type schedule struct {
	moved chan struct{} // signalled when a position is reached, even again

	mu       sync.Mutex
	at       position
	upcoming []int               // the proposers from round 0 of at.height on
	rotation *types.ValidatorSet // its proposer is the one after upcoming
	roster   roster
}

func newSchedule(state sm.State, r roster) *schedule {
	return &schedule{
		moved:    make(chan struct{}, 1),
		at:       position{height: state.LastBlockHeight + 1},
		rotation: state.Validators.Copy(),
		roster:   r,
	}
}

func (s *schedule) position() position {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.at
}

// reach moves the position forward to p, and never back.
func (s *schedule) reach(p position) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.at.after(p) {
		return
	}
	heights := int(p.height - s.at.height)
	s.extend(heights)
	s.upcoming, s.at = s.upcoming[heights:], p
	select {
	case s.moved <- struct{}{}:
	default:
	}
}

// extend computes at least n upcoming proposers.
func (s *schedule) extend(n int) {
	for len(s.upcoming) < n {
		s.upcoming = append(s.upcoming, s.roster.index(s.rotation.GetProposer().Address))
		s.rotation.IncrementProposerPriority(1)
	}
}

// lookahead is how many heights beyond ours proposer will answer for, and how
// many rounds beyond those that may be skipped.
const lookahead = 4

// proposer returns the proposer at p, or -1 if p is past or far ahead.
func (s *schedule) proposer(p position) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.height < s.at.height || p.height > s.at.height+lookahead || p.round < 0 || p.round > max(s.at.round, skip.LastRound(len(s.roster)))+lookahead {
		return -1
	}
	step := int(p.height-s.at.height) + int(p.round)
	s.extend(step + 1)
	return s.upcoming[step]
}

// hasLeftTurnOf reports whether v's latest turn at the open height is over: the engine, or the commit that was made
// at that position, has come to a later round.
func (s *schedule) hasLeftTurnOf(v int, committed position) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if committed.height != s.at.height {
		return false
	}
	round := int(max(committed.round, s.at.round))
	s.extend(round + 1)
	return s.upcoming[round] != v && slices.Contains(s.upcoming[:round], v)
}
