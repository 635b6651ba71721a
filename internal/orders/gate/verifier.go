package gate

import (
	"log/slog"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/contain"
	"github.com/halyard-exchange/halyard/internal/base/cores"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

const (
	// A pool of signatures is checked once it holds poolSize, or poolLinger
	// after it opened. journal/decisions/api/api-admission.md has the measurements.
	poolSize   = 128
	poolLinger = 2 * time.Millisecond

	// maxUnverified bounds the envelopes that wait for the check: about half a
	// second of one core. Those that only cancel may fill twice that.
	maxUnverified = 1 << 15
)

var errUnverified = refusal.Errorf(refusal.Overloaded, "too many signatures wait to be checked; send it again shortly, or to another validator")

var errCheckFailed = refusal.Errorf(refusal.Overloaded, "this validator could not check the signature; send it again, or to another validator")

// A Rememberer is a Node that knows which signatures it has found good. A copy of what another lane has then needs no check.
type Rememberer interface {
	GoodSignatures() *signature.Memory
}

// verifier checks the signatures of all connections in shared batches, which
// cost less than half as much. It has no goroutine of its own to stop.
type verifier struct {
	linger  time.Duration
	limit   int
	known   *signature.Memory     // may be nil
	batches chan *signature.Batch // those not in use; half the cores are left to consensus

	mu      sync.Mutex
	open    map[bool]*pool // by whether they are doubted, since one forgery slows a whole pool
	waiting int            // envelopes in all pools not yet checked
}

// pool is the candidates whose signatures are checked together.
type pool struct {
	candidates []candidate
	doubted    bool
	timer      *time.Timer
	checked    chan struct{}
}

func newVerifier() *verifier {
	v := &verifier{linger: poolLinger, limit: maxUnverified, open: map[bool]*pool{}}
	v.batches = make(chan *signature.Batch, max(1, cores.Count()/2))
	for range cap(v.batches) {
		v.batches <- new(signature.Batch)
	}
	return v
}

// turnSize is how many envelopes of one call wait for the check at a time: enough
// to keep its cores busy. Calls so take turns, and a trader's order waits behind
// a few hundred of each flooder's, not behind all that they have sent.
func (v *verifier) turnSize() int { return 2 * poolSize * cap(v.batches) }

// sift returns the candidates that are well signed, and gives the others a verdict.
func (v *verifier) sift(candidates []candidate) []candidate {
	for _, p := range v.enlist(candidates) {
		<-p.checked
	}
	return slices.DeleteFunc(candidates, candidate.refused)
}

// enlist returns the pools that the candidates joined.
func (v *verifier) enlist(candidates []candidate) (joined []*pool) {
	v.mu.Lock()
	defer v.mu.Unlock()
	for _, c := range candidates {
		if v.waiting >= 2*v.limit || (v.waiting >= v.limit && !c.HasCancel()) {
			*c.verdict = errUnverified
			continue
		}
		if v.open[c.doubted] == nil {
			p := &pool{doubted: c.doubted, checked: make(chan struct{})}
			p.timer = time.AfterFunc(v.linger, func() { v.check(p) })
			v.open[c.doubted] = p
		}
		p := v.open[c.doubted]
		if len(joined) == 0 || joined[len(joined)-1] != p {
			joined = append(joined, p)
		}
		v.waiting++
		if p.candidates = append(p.candidates, c); len(p.candidates) == poolSize {
			if v.open[c.doubted] = nil; p.timer.Stop() {
				go v.check(p)
			}
		}
	}
	return joined
}

func (v *verifier) check(p *pool) {
	batch := <-v.batches // the pool stays open while it waits for a core
	v.mu.Lock()
	if v.open[p.doubted] == p {
		v.open[p.doubted] = nil
	}
	v.mu.Unlock()

	// This is no call's own goroutine, so a panic on a stranger's bytes would otherwise end the validator.
	err := contain.Panics(func() error {
		v.refuseForged(p.candidates, batch)
		return nil
	})
	if err != nil {
		slog.Error("checking signatures at the gate", "err", err)
		batch = new(signature.Batch)
		for _, c := range p.candidates {
			*c.verdict = errCheckFailed
		}
	}
	v.batches <- batch

	v.mu.Lock()
	v.waiting -= len(p.candidates)
	v.mu.Unlock()
	close(p.checked)
}

func (v *verifier) refuseForged(candidates []candidate, batch *signature.Batch) {
	batch.Memory = v.known
	for _, c := range candidates {
		c.Enlist(batch, c.terms)
	}
	if all, each := batch.Verify(); !all {
		for i, c := range candidates {
			if !each[i] {
				*c.verdict = errBadSignature
			}
		}
	}
}
