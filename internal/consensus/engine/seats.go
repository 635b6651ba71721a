package engine

import (
	"math"

	abci "github.com/cometbft/cometbft/abci/types"
	cmted25519 "github.com/cometbft/cometbft/crypto/ed25519"
	sm "github.com/cometbft/cometbft/state"
	"github.com/cometbft/cometbft/types"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This file says who validates each height.

// A seating is the founders, and the charters that have changed the seats since. The charters may be nil.
type seating struct {
	founders []Validator
	charters func() charter.History
}

func (c Config) seating() seating { return seating{c.Validators, c.Charters} }

// from is the first height of the validators that decide a height.
func (s seating) from(height int64) int64 {
	if s.charters == nil {
		return 1
	}
	return int64(s.charters().SeatedFrom(unit.Height(max(height, 1))))
}

// until is the last height of those validators, or math.MaxInt64 if no change is known.
func (s seating) until(height int64) int64 {
	if s.charters != nil {
		charters := s.charters()
		for _, c := range charters[charters.At(unit.Height(height))+1:] {
			if c.ChangesSeats() {
				return int64(c.Height) - 1
			}
		}
	}
	return math.MaxInt64
}

// count is how many seats are known.
func (s seating) count() int {
	if s.charters == nil {
		return len(s.founders)
	}
	return len(s.charters().Newest().Validators)
}

// at lists every known seat, with its power at a height.
func (s seating) at(height int64) []Validator {
	if s.charters == nil {
		return s.founders
	}
	return ValidatorsOf(s.charters().SeatsAt(unit.Height(height)))
}

// ValidatorsOf converts a charter's seats.
func ValidatorsOf(seats genesis.Validators) (all []Validator) {
	for _, v := range seats {
		nodeKey := v.Node()
		all = append(all, Validator{PubKey: v.Key[:], Power: v.Power, NodeKey: nodeKey[:]})
	}
	return all
}

// updatesIn is what FinalizeBlock must answer for a block. CometBFT applies it two heights later.
func (s seating) updatesIn(height int64) (updates []abci.ValidatorUpdate) {
	if s.from(height+2) != height+2 {
		return nil
	}
	next, last := s.at(height+2), s.at(height+1)
	for v := range next {
		if next[v].Power != last[v].Power {
			updates = append(updates, abci.Ed25519ValidatorUpdate(next[v].PubKey, next[v].Power))
		}
	}
	return updates
}

// Ancestry judges the blocks of past validators; see seating.Record.
type Ancestry interface {
	// IsOutlived reports whether retired keys could make a quorum of a height.
	IsOutlived(unit.Height) bool
	// CheckAncestry returns nil if a block with a good commit can be believed, and handover.ErrUntraced if it cannot tell yet.
	CheckAncestry(height unit.Height, hash []byte) error
}

// isOutlived reports whether the votes of the engine's validators prove nothing any more. It then only fetches blocks.
func (e *Engine) isOutlived() bool {
	return e.hasOutlived(unit.Height(e.from))
}

// A bench is the validators of a range of heights. It is immutable.
type bench struct {
	from       int64
	validators *types.ValidatorSet
	roster     roster
}

func newBench(from int64, seats []Validator) *bench {
	var members []*types.Validator
	for _, v := range seats {
		if v.Power > 0 {
			members = append(members, types.NewValidator(cmted25519.PubKey(v.PubKey), v.Power))
		}
	}
	return &bench{from, comet.SharedSet(types.NewValidatorSet(members)), newRoster(seats)}
}

// at is the bench of a height, unless a change of seats before it is still unknown.
func (c *Commits) at(height int64) *bench {
	from := c.seating.from(height)
	if from == 1 {
		return c.bench
	}
	b, found := c.later.Load(from)
	if !found {
		b, _ = c.later.LoadOrStore(from, newBench(from, c.seating.at(from)))
	}
	return b.(*bench)
}

// reseat gives a state that was derived from the first the validators of its own heights.
func (c *Commits) reseat(state sm.State) sm.State {
	if height := state.LastBlockHeight; c.seating.from(height+2) > 1 {
		state.LastValidators = c.at(height).validators.Copy()
		state.Validators = c.at(height + 1).validators.Copy()
		state.NextValidators = c.at(height + 2).validators.Copy()
	}
	return state
}

// takeSeats fixes the validators among which the engine runs: those of its first open height.
func (e *Engine) takeSeats(height int64) {
	b := e.commits.at(height)
	e.from, e.validators, e.roster = b.from, b.validators, b.roster
	e.cfg.Validators = e.commits.seating.at(height)
	for _, v := range e.cfg.Validators {
		e.addresses = append(e.addresses, cmted25519.PubKey(v.PubKey).Address())
	}
	if b.from > 1 {
		e.cfg.TwoHonest = e.cfg.Charters().TermsAt(unit.Height(height)).Validators.TwoHonest()
	}
	e.cfg.contacts = newContacts(e.cfg)
	e.indexes = e.cfg.voterIndexes(e.self)
}

// sits reports whether this validator has a vote. One that is yet to be seated, or has retired, only fetches blocks.
func (e *Engine) sits() bool { return e.cfg.Validators[e.self].Power > 0 }
