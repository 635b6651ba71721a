package conduct

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/consensus/skip"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// Suspicions are sent within tellWithin of changing, and at least every
	// tellEvery. They are believed for opinionLife.
	tellWithin  = 50 * time.Millisecond
	tellEvery   = 2 * time.Second
	opinionLife = 5 * time.Second

	// A validator stands aside from when its book trails by asideLag, until that
	// has stayed under half as much for asideRest. Each change may cost a round.
	asideLag  = time.Second
	asideRest = 3 * time.Second
)

// A Jury exchanges suspicions with the other validators, and tallies them. Package skip decides what follows.
//
// A validator names itself only to say that its book trails, so that its turns are skipped. It could borrow a cut,
// but it would be the last to learn when to begin.
type Jury struct {
	standing *Standing
	self     unit.Validator
	control  mesh.Network
	bookLag  func() time.Duration

	asideUntil time.Time // only Run uses it

	mu       sync.Mutex
	opinions []opinion // by validator
}

type opinion struct {
	suspects []byte
	heard    time.Time
}

// NewJury registers its message with the mesh, which must not have started.
func NewJury(standing *Standing, self unit.Validator, control mesh.Network, bookLag func() time.Duration) *Jury {
	j := &Jury{standing: standing, self: self, control: control, bookLag: bookLag, opinions: make([]opinion, len(standing.validators))}
	control.Handle(mesh.KindSuspects, func(from int, msg []byte) { j.hear(unit.Validator(from), msg, time.Now()) })
	return j
}

// Run keeps the others told of this validator's suspicions until ctx ends.
func (j *Jury) Run(ctx context.Context) error {
	ticker := time.NewTicker(tellWithin)
	defer ticker.Stop()
	var told opinion
	for {
		select {
		case now := <-ticker.C:
			if own := j.ownOpinion(now); !bytes.Equal(own, told.suspects) || now.Sub(told.heard) >= tellEvery {
				told = opinion{own, now}
				j.hear(j.self, own, now)
				j.control.Broadcast(mesh.KindSuspects, own)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (j *Jury) ownOpinion(now time.Time) []byte {
	if lag := j.bookLag(); lag > asideLag || lag > asideLag/2 && now.Before(j.asideUntil) {
		j.asideUntil = now.Add(asideRest)
	}
	own := j.standing.suspects(now)
	own[j.self/8] &^= 1 << (j.self % 8) // a late or forked validator can still witness
	if now.Before(j.asideUntil) {
		own[j.self/8] |= 1 << (j.self % 8)
	}
	return own
}

func (j *Jury) hear(from unit.Validator, suspects []byte, now time.Time) {
	if len(suspects) == (len(j.opinions)+7)/8 {
		j.mu.Lock()
		defer j.mu.Unlock()
		j.opinions[from] = opinion{suspects, now}
	}
}

// Tally counts the current opinions about a proposer. left says who has left the proposer's round, and may be nil.
func (j *Jury) Tally(proposer unit.Validator, left func(validator int) bool, now time.Time) skip.Tally {
	hasJustWasted := j.standing.hasJustWasted(proposer, now)
	j.mu.Lock()
	defer j.mu.Unlock()
	tally := skip.Tally{BookTrails: j.opinions[proposer].names(proposer, now)}
	for juror, opinion := range j.opinions {
		power := j.standing.validators[juror].Power
		tally.Total += power
		suspects := opinion.names(proposer, now)
		if suspects {
			tally.Suspecting += power
		}
		if suspects || left != nil && left(juror) {
			tally.SuspectingOrLeft += power
		}
		if opinion.current(now) && !opinion.names(unit.Validator(juror), now) {
			tally.BooksCurrent += power
		}
	}
	// Everybody has seen that block, and to wait for their word would give each liar of a row more time.
	if hasJustWasted {
		tally.Suspecting = tally.Total
	}
	return tally
}

// StandingAside says of each validator whether it reports that its book trails. One that reports nothing does not
// count, since it is not skipped either.
func (j *Jury) StandingAside(now time.Time) []bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	aside := make([]bool, len(j.opinions))
	for v, opinion := range j.opinions {
		aside[v] = opinion.names(unit.Validator(v), now)
	}
	return aside
}

// Skipped reports whether the opinions alone are enough for a validator's turns to be skipped.
func (j *Jury) Skipped(v unit.Validator, now time.Time) bool {
	return skip.Decide(skip.Facts{Tally: j.Tally(v, nil, now)}).Skips()
}

func (o opinion) current(now time.Time) bool { return now.Sub(o.heard) < opinionLife }

func (o opinion) names(v unit.Validator, now time.Time) bool {
	return o.current(now) && o.suspects[v/8]>>(v%8)&1 == 1
}
