package engine

import (
	"sync"

	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/rota"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// A position is a round of a height.
type position struct {
	height int64
	round  int32
}

func (p position) after(q position) bool {
	return p.height > q.height || p.height == q.height && p.round > q.round
}

// A schedule follows the engine's position and knows the proposers, so that
// neither needs CometBFT's lock, which is held while the app runs.
//
// Heights that have no rota go by CometBFT's own rotation. That is one sequence,
// which moves one step for each height, and within a height one step for each round.
type schedule struct {
	moved chan struct{} // signalled when a position is reached, even again

	spareRounds int32 // see the function of that name

	mu sync.Mutex
	at position

	// The rota is the open height's, or else the first that there will be, or nil if there will be none. While a
	// block is being applied, it is still that of the block's own height.
	rota       *rota.Rota
	rotaHeight int64

	upcoming []int               // the rotation from round 0 of at.height on
	rotation *types.ValidatorSet // its proposer is the one after upcoming
	roster   roster
}

func newSchedule(state sm.State, r roster, seats []Validator) *schedule {
	return &schedule{
		spareRounds: spareRounds(seats),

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

// follow takes the rota of a height.
func (s *schedule) follow(height int64, r *rota.Rota) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rota, s.rotaHeight = r, height
}

// rotaOf returns nil if a height has no rota, or is not the one whose rota is held.
func (s *schedule) rotaOf(height int64) *rota.Rota {
	s.mu.Lock()
	defer s.mu.Unlock()
	if height != s.rotaHeight {
		return nil
	}
	return s.rota
}

// lookahead is the most heights by which a peer's message may be ahead and still count as near.
const lookahead = 4

// spareRounds is more rounds than faulty proposers can fail at one height, so a peer is seldom further ahead than that.
// In any later round a validator trusts no guess about the proposer, since guesses may be what keeps the height open.
func spareRounds(seats []Validator) int32 {
	powers := make(genesis.Validators, len(seats))
	for i := range seats {
		powers[i].Power = seats[i].Power
	}
	return int32(max(2*len(seats)/3, powers.MostFaulty()))
}

// proposer returns the proposer at p, or -1 if p is past, far ahead or not settled yet.
func (s *schedule) proposer(p position) int {
	s.mu.Lock()
	defer s.mu.Unlock()
	isNearHeight := s.at.height <= p.height && p.height <= s.at.height+lookahead
	isNearRound := 0 <= p.round && p.round <= max(s.at.round, s.spareRounds)+lookahead
	if !isNearHeight || !isNearRound {
		return -1
	}
	switch ahead := p.height - s.rotaHeight; {
	case s.rota == nil || ahead < 0:
		step := int(p.height-s.at.height) + int(p.round)
		s.extend(step + 1)
		return s.upcoming[step]
	case ahead == 0:
		return s.rota.Proposer(p.round)
	case ahead < rota.Lookahead && p.round == 0:
		return s.rota.Opener(int(ahead))
	}
	return -1
}

// isNear reports whether an honest proposer is likely to have come to the round at p: it is at most the next one of
// its height.
func (e *Engine) isNear(p position) bool {
	if current := e.schedule.position(); p.height <= current.height {
		return p.round <= current.round+1
	}
	return p.round <= 1
}

// MayPropose reports whether height is the open one and validator is its proposer in this round or the next.
// Height H+1 is open from the moment that App.Apply is called for H. Here and in OpensNext, a mute validator has no turn.
// Nor has one that is shunned, or whose round this validator has given up, since a match of its cut would only hold up the next.
//
// Like the next two methods, it never waits for consensus.
func (e *Engine) MayPropose(validator int, height uint64) bool {
	at := e.schedule.position()
	next := position{at.height, at.round + 1}
	hasTurn := e.schedule.proposer(at) == validator && !e.seen.hasGivenUp(at) || e.schedule.proposer(next) == validator
	return at.height == int64(height) && hasTurn && !e.isMute(validator) && !e.isShunned(validator)
}

// OpensNext reports whether height is the one after the open one, and validator will be its first proposer.
func (e *Engine) OpensNext(validator int, height uint64) bool {
	return e.schedule.position().height+1 == int64(height) && e.Opens(validator, height) && !e.isMute(validator)
}

// Opens reports whether validator will be the first proposer, at one of the next two heights.
func (e *Engine) Opens(validator int, height uint64) bool {
	return e.schedule.proposer(position{height: int64(height)}) == validator
}
