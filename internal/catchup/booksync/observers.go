package booksync

// This file gets a book to an observer.
//
// A header's digest of the book can be forged, so a checkpoint needs the word of f+1 validators. An observer hears
// from only a few nodes, and perhaps from no validator. So the validator that it asks acts as its agent: it has the
// others write a checkpoint, gathers their signatures of the root, and serves the chunks from its own copy.

import (
	"context"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// checkpointMessage is the message by which a validator says that its own book gave this checkpoint.
func checkpointMessage(chainID string, m transfer.Checkpoint) []byte {
	return signature.Message("halyard/checkpoint", chainID, m.Append(nil))
}

// An attestation is a checkpoint with the sender's signature.
type attestation struct {
	transfer.Checkpoint
	Signature signature.Signature
}

func (m *attestation) Append(b []byte) []byte {
	return append(m.Checkpoint.Append(b), m.Signature[:]...)
}

func (m *attestation) Read(r *wire.Reader) {
	m.Checkpoint.Read(r)
	r.Fill(m.Signature[:])
}

// attestations answers a want that was sent on behalf of observers.
type attestations []attestation

func (m *attestations) Append(b []byte) []byte { return wire.AppendList(b, *m) }
func (m *attestations) Read(r *wire.Reader) {
	*m = wire.List[attestation](r, transfer.OfferedCheckpoints)
}

// certified is a checkpoint with the signatures of f+1 validators, in the order of their numbers.
type certified struct {
	transfer.Checkpoint
	Signers []block.Endorsement
}

func (m *certified) Append(b []byte) []byte {
	return wire.AppendList(m.Checkpoint.Append(b), m.Signers)
}

func (m *certified) Read(r *wire.Reader) {
	m.Checkpoint.Read(r)
	m.Signers = wire.List[block.Endorsement](r, genesis.MaxValidators)
}

// valid reports whether at least one honest validator has signed.
func (m *certified) valid(g *genesis.Genesis) bool {
	return m.validFor(g, checkpointMessage(g.ChainID, m.Checkpoint))
}

// hasHonestSigner reports whether the signers of a valid certificate have over a third of the power of some later seats.
func (m *certified) hasHonestSigner(sitting genesis.Validators) bool {
	var power int64
	for _, e := range m.Signers {
		power += sitting[e.Validator].Power
	}
	return power >= sitting.OneHonest()
}

func (m *certified) validFor(g *genesis.Genesis, message []byte) bool {
	var batch signature.Batch
	var power int64
	for i, e := range m.Signers {
		inOrder := i == 0 || m.Signers[i-1].Validator < e.Validator
		if !inOrder || int(e.Validator) >= len(g.Validators) {
			return false
		}
		power += g.Validators[e.Validator].Power
		batch.Add(g.Validators[e.Validator].Node(), message, e.Signature)
	}
	if power < g.Validators.OneHonest() {
		return false
	}
	allGood, _ := batch.Verify()
	return allGood
}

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

func (d *donor) attest(to unit.Validator) {
	if to != d.Self {
		own := d.attestations()
		d.Control.Send(int(to), mesh.KindAttestation, own.Append(nil))
	}
}

// attestations signs the checkpoints that are on offer, each only once.
func (d *donor) attestations() (all attestations) {
	for _, item := range d.Offered() {
		sign := func() signature.Signature {
			return signature.Sign(d.Key, checkpointMessage(d.Genesis.ChainID, item.Checkpoint))
		}
		all = append(all, attestation{item.Checkpoint, item.SignedBy(sign)})
	}
	return all
}

// An agent gathers the validators' signatures of checkpoints, for this validator's observers and for itself.
type agent struct {
	*donor
	asks *rate.Limiter // of the wants that it sends, however many observers ask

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

func (a *agent) onAttestations(from unit.Validator, m *attestations) {
	a.heardMu.Lock()
	defer a.heardMu.Unlock()
	if !a.awaited[from] || slices.Equal(*m, a.heard[from]) {
		return
	}
	a.awaited[from] = false
	key := a.Sitting()[from].Node()
	a.heard[from] = slices.DeleteFunc(*m, func(x attestation) bool {
		return !signature.Verify(key, checkpointMessage(a.Genesis.ChainID, x.Checkpoint), x.Signature)
	})
}

// certify passes a want on to all validators, and returns the checkpoints here that f+1 have signed so far.
func (a *agent) certify(w *transfer.Want) (all []certified) {
	a.heardMu.Lock()
	defer a.heardMu.Unlock()
	if a.asks.Allow() {
		for v := range a.awaited {
			a.awaited[v] = true
		}
		a.onObserverWant(a.Self, w)
		a.Control.Broadcast(mesh.KindObserverWant, w.Append(nil))
	}
	a.heard[a.Self] = a.attestations()
	for _, own := range a.heard[a.Self] {
		validators := a.TermsAt(own.Height).Validators
		c, power := a.heard.certificate(own.Checkpoint, validators)
		if power >= validators.OneHonest() {
			all = append(all, c)
		}
	}
	return all
}

// expectAnswers lets each validator's next attestations be verified.
func (a *agent) expectAnswers() {
	a.heardMu.Lock()
	defer a.heardMu.Unlock()
	for v := range a.awaited {
		a.awaited[v] = true
	}
}

func (a *agent) signatures() signatures {
	a.heardMu.Lock()
	defer a.heardMu.Unlock()
	return slices.Clone(a.heard)
}

// signatures is each validator's last attestations, which have been verified.
type signatures []attestations

func (s signatures) of(v unit.Validator, c transfer.Checkpoint) (_ signature.Signature, signed bool) {
	i := slices.IndexFunc(s[v], func(x attestation) bool { return x.Checkpoint == c })
	if i < 0 {
		return signature.Signature{}, false
	}
	return s[v][i].Signature, true
}

// certificate is all the signatures of one checkpoint, and the power behind them.
func (s signatures) certificate(c transfer.Checkpoint, validators genesis.Validators) (all certified, power int64) {
	all.Checkpoint = c
	for v := range unit.Validator(len(validators)) {
		if sig, signed := s.of(v, c); signed {
			all.Signers = append(all.Signers, block.Endorsement{Validator: v, Signature: sig})
			power += validators[v].Power
		}
	}
	return all, power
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

// onCertified passes on as an upstream's offer those of its checkpoints whose signatures are good.
// Nothing binds a signer that has retired since, and an observer can wait for a later checkpoint.
func (s *ObserverSeeker) onCertified(from int, msg []byte) {
	r := wire.NewReader(msg)
	all := wire.List[certified](r, transfer.OfferedCheckpoints)
	if r.CloseMessage() != nil {
		return
	}
	o := new(transfer.Offer)
	for _, c := range all {
		if c.valid(s.seeker.TermsAt(c.Height)) && c.hasHonestSigner(s.seeker.Sitting()) {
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
