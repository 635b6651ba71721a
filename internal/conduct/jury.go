package conduct

import (
	"bytes"
	"context"
	"sync"
	"time"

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

// A Jury passes a proposer over only when most validators suspect it.
//
// With f validators down or lying, a block needs every other vote. One
// validator that gave up on a proposer alone would fail the round for all, and
// the slow blocks would breed more suspicion. A majority includes honest
// validators, and looks much the same from everywhere.
//
// A validator suspects itself only when its book trails, and that is enough: it
// stands aside. It could borrow a cut, but would be the last to learn when to begin.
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

// PassOver reports whether over half of the power suspects v, or v stands aside.
// Nobody may unless enough to witness a block do not.
func (j *Jury) PassOver(v unit.Validator, now time.Time) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	fit := func(juror int) bool {
		return j.opinions[juror].current(now) && !j.opinions[juror].names(unit.Validator(juror), now)
	}
	return j.most(func(juror int) bool { return j.opinions[juror].names(v, now) }) ||
		j.opinions[v].names(v, now) && j.power(fit) >= j.standing.validators.OneHonest()
}

// Deserted reports whether over half of the power suspects v or has left its round.
// A liar can have some pass it over, who then find no fault with it, and stall the rest.
func (j *Jury) Deserted(v unit.Validator, left func(validator int) bool, now time.Time) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.most(func(juror int) bool { return j.opinions[juror].names(v, now) || left(juror) })
}

func (j *Jury) most(counts func(juror int) bool) bool {
	return 2*j.power(counts) > j.standing.validators.Power()
}

func (j *Jury) power(counts func(juror int) bool) (power int64) {
	for juror, v := range j.standing.validators {
		if counts(juror) {
			power += v.Power
		}
	}
	return power
}

func (o opinion) current(now time.Time) bool { return now.Sub(o.heard) < opinionLife }

func (o opinion) names(v unit.Validator, now time.Time) bool {
	return o.current(now) && o.suspects[v/8]>>(v%8)&1 == 1
}
