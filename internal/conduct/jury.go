package conduct

import (
	"bytes"
	"context"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// kindSuspects is a bit for each validator, set if the sender would pass it over.
const kindSuspects mesh.Kind = 48

const (
	// Suspicions are sent within tellWithin of changing, and at least every
	// tellEvery. They are believed for opinionLife.
	tellWithin  = 50 * time.Millisecond
	tellEvery   = 2 * time.Second
	opinionLife = 5 * time.Second
)

// A Jury passes a proposer over only when most validators suspect it.
//
// With f validators down or lying, a block needs every other vote. One
// validator that gave up on a proposer alone would fail the round for all, and
// the slow blocks would breed more suspicion. A majority includes honest
// validators, and looks much the same from everywhere.
type Jury struct {
	standing *Standing
	self     unit.Validator
	control  mesh.Network

	mu       sync.Mutex
	opinions []opinion // by validator
}

type opinion struct {
	suspects []byte
	heard    time.Time
}

// NewJury registers its message with the mesh, which must not have started.
func NewJury(standing *Standing, self unit.Validator, control mesh.Network) *Jury {
	j := &Jury{standing: standing, self: self, control: control, opinions: make([]opinion, len(standing.validators))}
	control.Handle(kindSuspects, func(from int, msg []byte) { j.hear(unit.Validator(from), msg, time.Now()) })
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
			if own := j.standing.suspects(now); !bytes.Equal(own, told.suspects) || now.Sub(told.heard) >= tellEvery {
				told = opinion{own, now}
				j.hear(j.self, own, now)
				j.control.Broadcast(kindSuspects, own)
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (j *Jury) hear(from unit.Validator, suspects []byte, now time.Time) {
	if len(suspects) == (len(j.opinions)+7)/8 {
		j.mu.Lock()
		defer j.mu.Unlock()
		j.opinions[from] = opinion{suspects, now}
	}
}

// PassOver reports whether over half of the power suspects v.
func (j *Jury) PassOver(v unit.Validator, now time.Time) bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	var power int64
	for juror, o := range j.opinions {
		if now.Sub(o.heard) < opinionLife && o.suspects[v/8]>>(v%8)&1 == 1 {
			power += j.standing.validators[juror].Power
		}
	}
	return 2*power > j.standing.validators.Power()
}
