package play

import (
	"bytes"
	"context"
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// signerQueue bounds the drafts that wait for one signer. When it is full the
	// schedule slips, which the report shows as the lab's own lateness.
	signerQueue = 4096
	maxSigners  = 16
	// retryDelay is the pause before trying the same validator again.
	retryDelay = 250 * time.Millisecond
)

// A request is a signed envelope on its way. It is immutable once sent, but for refused.
type request struct {
	number          uint64
	account         *account
	source          workload.Source
	messages        int
	scheduled, sent time.Time
	raw             []byte
	refused         bool // guarded by Player.mu
}

func (p *Player) startSigners() {
	for range min(runtime.GOMAXPROCS(0), maxSigners) {
		drafts := make(chan draft, signerQueue)
		p.signers = append(p.signers, drafts)
		p.workers.Go(func() {
			for {
				select {
				case d := <-drafts:
					p.send(&d, p.sign(&d))
				case <-p.ctx.Done():
					return
				}
			}
		})
	}
}

// dispatch hands a request to its account's signer, which keeps the account's order.
func (p *Player) dispatch(ctx context.Context, r workload.Request, scheduled time.Time, extraLife time.Duration) {
	height, _ := p.prover.head()
	d := p.composer.compose(r, p.accounts[r.Account-1], now(), height, extraLife)
	d.scheduled = scheduled
	select {
	case p.signers[r.Account%len(p.signers)] <- d:
	case <-ctx.Done():
	}
}

func (p *Player) sign(d *draft) (raw []byte) {
	if d.style == workload.Replay {
		p.locked(func() { raw = p.replays.pick(p.random) })
		return raw
	}
	e, err := envelope.Sign(p.Genesis.ChainID, d.account.key, d.account.address, d.nonce, d.actions...)
	if err != nil {
		panic(fmt.Sprintf("a workload that passed Check gave an envelope that cannot be signed: %v", err))
	}
	if d.style == workload.BadSignature {
		// The lowest bit of the scalar: the signature stays well formed, so refusing
		// it takes a full verification.
		e.Raw[bytes.Index(e.Raw, e.Signature[:])+len(e.Signature)/2] ^= 1
	}
	return e.Raw
}

func (p *Player) send(d *draft, raw []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	r, a := new(d.request), d.account
	r.raw, r.sent = raw, time.Now()
	p.Record.Add(&record.Sent{
		Request: r.number, Account: uint32(a.Number), Source: r.source,
		Scheduled: unit.TimeOf(r.scheduled), At: unit.TimeOf(r.sent), Validator: a.lines[0].validator,
		Bogus: d.style == workload.BadSignature || d.style == workload.Replay, Crossing: d.crossing, Envelope: raw,
	})
	a.submit(r)
	if r.source == workload.FromFlood {
		return
	}
	p.remember(r)
	for _, i := range d.crossing {
		a.takers = append(a.takers, waitingTaker{d.nonce + unit.ID(i), r, r.sent})
	}
	p.replays.offer(p.random, raw)
	p.progress.Sent += r.messages
	p.progress.Lateness = r.sent.Sub(r.scheduled)
}

func (a *account) submit(r *request) {
	for _, l := range a.lines {
		l.enqueue(r)
	}
}

// refuse handles a validator's refusal of r. The run is open loop, so only the preload
// tries again; a taker refused for the validator's own reasons stays unanswered.
func (p *Player) refuse(r *request, code refusal.Code) {
	preload := r.source == workload.FromPreload
	if preload && code.Retryable() {
		time.AfterFunc(retryDelay, func() { p.locked(func() { r.account.lines[0].enqueue(r) }) })
		return
	}
	if !code.Retryable() {
		r.account.takers = slices.DeleteFunc(r.account.takers, func(t waitingTaker) bool { return t.request == r })
	}
	if r.refused || r.source == workload.FromFlood {
		return
	}
	r.refused = true
	p.progress.Refused += r.messages
	if preload {
		p.progress.Preloaded += r.messages
	}
}

// A reservoir is a uniform sample of the envelopes sent so far, for replay floods.
type reservoir struct {
	kept    [][]byte
	offered int
}

const reservoirSize = 1 << 16

func (s *reservoir) offer(random *rand.Rand, raw []byte) {
	if s.offered++; len(s.kept) < reservoirSize {
		s.kept = append(s.kept, raw)
	} else if i := random.IntN(s.offered); i < reservoirSize {
		s.kept[i] = raw
	}
}

// pick needs an earlier offer. There is one, as a preload has at least one order.
func (s *reservoir) pick(random *rand.Rand) []byte { return s.kept[random.IntN(len(s.kept))] }
