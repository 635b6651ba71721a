package booksync

// This file gets a book to an observer.
//
// An observer hears from only a few nodes, and perhaps from no validator. So the validator that it asks acts as its agent:
// it has the others write a checkpoint too, so that f+1 give their word for it, and serves the chunks from its own copy.

import (
	"context"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// observersOf is the asker that a validator's observers are charged as.
// They have a ration of their own, so that they cannot delay that validator's own recovery.
func (d *donor) observersOf(v unit.Validator) unit.Validator {
	return unit.Validator(d.Room()) + v
}

func (d *donor) onObserverWant(from unit.Validator, w *transfer.Want) {
	d.mu.Lock()
	d.ration.Ask(d.observersOf(from), *w, d.Head.Load().Height, time.Now())
	d.mu.Unlock()
	d.attest(from)
}

// An agent gets the validators' word for this one's checkpoints, for its observers and for itself.
type agent struct {
	*donor
	asks *rate.Limiter // of the wants that it sends, however many observers ask

	// See signed.go.
	heardMu sync.Mutex
	heard   signatures
	awaited []bool // by validator: it has been asked since its last answer was verified
}

func newAgent(d *donor) *agent {
	validators := d.Room()
	return &agent{
		donor:   d,
		asks:    rate.NewLimiter(rate.Every(peering.AskEvery/2), 1),
		heard:   make(signatures, validators),
		awaited: make([]bool, validators),
	}
}

// certify passes a want on to all validators, and returns the checkpoints here for which f+1 have given their word so far.
func (a *agent) certify(w *transfer.Want) (all []certified) {
	if a.asks.Allow() {
		a.expectAnswers()
		a.onObserverWant(a.Self, w)
		a.Control.Broadcast(mesh.KindObserverWant, w.Append(nil))
	}
	for _, own := range a.Checkpoints() {
		c, isProven := certified{Checkpoint: own}, a.isRecorded(own)
		if a.needsSigners(own.Height) {
			c, isProven = a.withSignatures(own)
		}
		if isProven {
			all = append(all, c)
		}
	}
	return all
}

// AnswerWant answers an observer's message of mesh.KindWant. It returns nil if that is malformed.
func (s *Service) AnswerWant(request []byte) []byte {
	w, err := wire.DecodeMessage[transfer.Want](request)
	if err != nil {
		return nil
	}
	return wire.AppendList(nil, s.agent.certify(w))
}

// AnswerGet answers an observer's message of mesh.KindGet. It returns nil if that chunk is not here.
func (s *Service) AnswerGet(request []byte) []byte {
	g, err := wire.DecodeMessage[transfer.Get](request)
	if err != nil {
		return nil
	}
	return s.donor.Chunk(g)
}

// An ObserverSeeker finds a book whenever an observer has none, or one that is far behind.
// The peers of its Control and Orders are the observer's upstreams.
type ObserverSeeker struct {
	seeker    *seeker
	upstreams int
}

// NewObserverSeeker registers its messages with the meshes.
func NewObserverSeeker(cfg Config, upstreams int) *ObserverSeeker {
	s := &ObserverSeeker{seeker: newSeeker(cfg, nil), upstreams: upstreams}
	cfg.Control.Handle(mesh.KindOffer, s.onCertified)
	cfg.Orders.Handle(mesh.KindChunk, mesh.Decoded(s.seeker.OnChunk))
	return s
}

// onCertified passes on as an upstream's offer those of its checkpoints that are proven.
func (s *ObserverSeeker) onCertified(from int, msg []byte) {
	r := wire.NewReader(msg)
	all := wire.List[certified](r, transfer.OfferedCheckpoints)
	if r.CloseMessage() != nil {
		return
	}
	o := new(transfer.Offer)
	for _, c := range all {
		if s.seeker.isProven(&c) {
			o.Checkpoints = append(o.Checkpoints, c.Checkpoint)
		}
	}
	s.seeker.OnOffer(unit.Validator(from), o)
}

// Run works until ctx ends. syncing reports whether the ledger may be well behind the chain.
func (s *ObserverSeeker) Run(ctx context.Context, syncing func() bool) error {
	for watch.Sleep(ctx, peering.AskEvery) == nil {
		if !s.seeker.needed() || syncing() {
			continue
		}
		if best, donors := s.newest(); donors != nil {
			s.seeker.adopt(ctx, &certified{Checkpoint: best}, donors)
			continue
		}
		w := transfer.Want{From: s.seeker.Replica.AdoptsFrom()}
		for upstream := range s.upstreams {
			s.seeker.Control.Send(upstream, mesh.KindWant, w.Append(nil))
		}
	}
	return ctx.Err()
}

// newest is the newest usable checkpoint on offer. Its donors are all the upstreams, and not only those that
// offer it, so that a liar who passes on a true certificate and no chunks does not have the download to itself.
func (s *ObserverSeeker) newest() (best transfer.Checkpoint, donors []unit.Validator) {
	for _, o := range s.seeker.Survey().Offers {
		for _, c := range o.Checkpoints {
			if c.Height > best.Height && s.seeker.Replica.CanAdopt(c.Height) {
				best = c
			}
		}
	}
	if best.Height == 0 {
		return best, nil
	}
	for upstream := range s.upstreams {
		donors = append(donors, unit.Validator(upstream))
	}
	return best, donors
}

// Fetched is how many chunks of a book have come, of how many. Both are 0 unless one is coming.
func (s *ObserverSeeker) Fetched() (done, total uint32) { return s.seeker.Fetched() }
