package booksync

// Before protocol 4 the ledger records no snapshots, and one is proved by the signatures of f+1 validators.
//
// Release a55afadd signs two kinds: the regular snapshots, which it calls anchors, and checkpoints that it writes on
// demand. This release takes either, and signs its regular snapshots as both. The older one can use a snapshot only for
// 64 blocks, so where too few write checkpoints for it, it waits for the next.
//
// Nothing binds a retired key, so a snapshot that needs its signature may be false. A regular one gathers every
// signature, so a true one seldom does. If it does, it is taken only on other proof: a later block holds the hash of the
// whole book, or the signatures had been made while the signers still sat.

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// The two messages by which a validator says that its own book gave a snapshot.
const asAnchor, asCheckpoint = "halyard/anchor", "halyard/checkpoint"

// repeatSignatureEvery is how often a validator repeats its signature, for those who were slower or away.
const repeatSignatureEvery = 5 * time.Second

func (c Config) needsSigners(height unit.Height) bool {
	return c.Head.Load().State.ProtocolAt(height) < genesis.Protocol4
}

// A certificate names a snapshot. Before protocol 4 it has its signatures, in the order of their validators.
type certificate struct {
	transfer.Name
	Signers []block.Endorsement
}

func (m *certificate) Append(b []byte) []byte { return wire.AppendList(m.Name.Append(b), m.Signers) }
func (m *certificate) Read(r *wire.Reader) {
	m.Name.Read(r)
	m.Signers = wire.List[block.Endorsement](r, genesis.MaxValidators)
}

// hasHonestSigner reports whether the signers have over a third of the power of those seats.
func (m *certificate) hasHonestSigner(seats genesis.Validators) bool {
	var power int64
	for _, e := range m.Signers {
		power += seats.PowerOf(e.Validator)
	}
	return power >= seats.OneHonest()
}

func (m *certificate) isValid(g *genesis.Genesis) bool {
	return m.hasHonestSigner(g.Validators) && slices.ContainsFunc([]string{asAnchor, asCheckpoint}, func(kind string) bool {
		var batch signature.Batch
		message := signature.Message(kind, g.ChainID, m.Name.Append(nil))
		for i, e := range m.Signers {
			if int(e.Validator) >= len(g.Validators) || i > 0 && m.Signers[i-1].Validator >= e.Validator {
				return false
			}
			batch.Add(g.Validators[e.Validator].Node(), message, e.Signature)
		}
		allGood, _ := batch.Verify()
		return allGood
	})
}

type certificates []certificate

func (m *certificates) Append(b []byte) []byte { return wire.AppendList(b, *m) }
func (m *certificates) Read(r *wire.Reader)    { *m = wire.List[certificate](r, transfer.MaxOffered) }

// An upstreamsOffer answers an observer's want. Release a55afadd sends and reads only the certificates.
type upstreamsOffer struct {
	certificates
	transfer.Offer
}

func (m *upstreamsOffer) Append(b []byte) []byte { return m.Offer.Append(m.certificates.Append(b)) }
func (m *upstreamsOffer) Read(r *wire.Reader) {
	if m.certificates.Read(r); len(r.Rest()) > 0 {
		m.Offer.Read(r)
		return
	}
	for _, c := range m.certificates {
		m.Listings = append(m.Listings, transfer.Listing{Name: c.Name})
	}
}

// An attestation is a snapshot with the sender's signature.
type attestation struct {
	transfer.Name
	Signature signature.Signature

	isChecked, isGood bool
}

func (m *attestation) Append(b []byte) []byte { return append(m.Name.Append(b), m.Signature[:]...) }
func (m *attestation) Read(r *wire.Reader) {
	m.Name.Read(r)
	r.Fill(m.Signature[:])
}

type attestations []attestation

func (m *attestations) Append(b []byte) []byte { return wire.AppendList(b, *m) }
func (m *attestations) Read(r *wire.Reader)    { *m = wire.List[attestation](r, transfer.MaxOffered) }

// A proof is a valid certificate, or one that needs no signers.
type proof struct {
	certificate
	restsOnRetired bool // too few of its signers sat when it was first seen
}

// signatures gathers what peers send. It checks nothing until that is needed, so that no peer can keep a validator busy.
type signatures struct {
	Config
	asks *rate.Limiter // of the wants that it sends, however many observers ask

	mu       sync.Mutex
	heard    map[string]map[unit.Validator]attestations // the last of each kind
	passedOn map[unit.Validator]certificates
	proofs   map[transfer.Name]proof
	liars    map[unit.Validator]bool // whose snapshots rested on retired keys, and proved false
	wasted   time.Duration           // on those
}

func newSignatures(cfg Config) *signatures {
	return &signatures{
		Config: cfg, asks: rate.NewLimiter(rate.Every(peering.AskEvery/2), 1),
		heard:    map[string]map[unit.Validator]attestations{asAnchor: {}, asCheckpoint: {}},
		passedOn: map[unit.Validator]certificates{}, proofs: map[transfer.Name]proof{}, liars: map[unit.Validator]bool{},
	}
}

func (s *signatures) listen() {
	s.Control.Handle(mesh.KindAnchor, mesh.Decoded(func(from unit.Validator, m *attestation) { s.note(asAnchor, from, attestations{*m}) }))
	s.Control.Handle(mesh.KindAttestation, mesh.Decoded(func(from unit.Validator, m *attestations) { s.note(asCheckpoint, from, *m) }))
	s.Control.Handle(mesh.KindCertified, mesh.Decoded(s.onCertificates))
	s.Control.Handle(mesh.KindObserverWant, mesh.Decoded(s.onWant))
}

func (s *signatures) note(kind string, from unit.Validator, m attestations) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.EqualFunc(m, s.heard[kind][from], func(a, b attestation) bool { return a.Name == b.Name && a.Signature == b.Signature }) {
		s.heard[kind][from] = m
	}
}

func (s *signatures) onCertificates(from unit.Validator, m *certificates) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.passedOn[from] = *m
}

// sign gives this validator's word, which it notes as it does a peer's.
func (s *signatures) sign(kind string, name transfer.Name) attestation {
	s.mu.Lock()
	defer s.mu.Unlock()
	if own := s.heard[kind][s.Self]; len(own) == 0 || own[0].Name != name {
		signed := signature.Sign(s.Key, signature.Message(kind, s.Genesis.ChainID, name.Append(nil)))
		s.heard[kind][s.Self] = attestations{{name, signed, true, true}}
	}
	return s.heard[kind][s.Self][0]
}

// ownSigned is this node's snapshot, if signatures prove that.
func (s *signatures) ownSigned() *snapshot {
	if own := s.ownSnapshot(); own != nil && len(own.Signers) > 0 {
		return own
	}
	return nil
}

func (s *signatures) onWant(from unit.Validator, w *transfer.Want) {
	if own := s.ownSigned(); own != nil && w.Replays {
		s.Control.Send(int(from), mesh.KindCertified, (&certificates{own.certificate}).Append(nil))
	} else if own != nil {
		s.Control.Send(int(from), mesh.KindAttestation, (&attestations{s.sign(asCheckpoint, own.Name)}).Append(nil))
	}
}

func (c Config) restsOnRetired(m certificate) bool { return !m.hasHonestSigner(c.Sitting()) }

// forObserver is the certificate of this node's snapshot. For an observer of a55afadd it must be signed as a checkpoint.
func (s *signatures) forObserver(w *transfer.Want) certificates {
	own := s.ownSigned()
	isOld := !w.Replays && s.needsSigners(s.Head.Load().Height)
	if isOld && s.asks.Allow() {
		s.Control.Broadcast(mesh.KindObserverWant, w.Append(nil))
	}
	if own == nil {
		return nil
	} else if !isOld {
		return certificates{own.certificate}
	}
	s.sign(asCheckpoint, own.Name)
	return certificates{s.gather(asCheckpoint, own.Name)}
}

// gather is all the good signatures of one kind that have been heard of a snapshot.
func (s *signatures) gather(kind string, name transfer.Name) certificate {
	s.mu.Lock()
	defer s.mu.Unlock()
	c, message := certificate{Name: name}, signature.Message(kind, s.Genesis.ChainID, name.Append(nil))
	for v, seat := range s.TermsAt(name.Height).Validators {
		heard := s.heard[kind][unit.Validator(v)]
		if i := slices.IndexFunc(heard, func(a attestation) bool { return a.Name == name }); i >= 0 {
			a := &heard[i]
			if a.isGood = a.isGood || !a.isChecked && signature.Verify(seat.Node(), message, a.Signature); a.isGood {
				c.Signers = append(c.Signers, block.Endorsement{Validator: unit.Validator(v), Signature: a.Signature})
			}
			a.isChecked = true
		}
	}
	return c
}

// gatherSignatures is prove before protocol 4. It goes on after f+1 have signed, since any of those may retire.
func (w *writer) gatherSignatures(ctx context.Context, s *snapshot) (isKept bool) {
	if w.isObserver() {
		return false
	}
	own, saved := w.signatures.sign(asAnchor, s.Name), 0
	for sent := (time.Time{}); ctx.Err() == nil; _ = watch.Sleep(ctx, peering.AskEvery/2) {
		if time.Since(sent) >= repeatSignatureEvery {
			sent = time.Now()
			w.Control.Broadcast(mesh.KindAnchor, own.Append(nil))
		}
		if c := w.signatures.gather(asAnchor, s.Name); len(c.Signers) > saved && c.hasHonestSigner(w.TermsAt(s.Height).Validators) {
			if isKept && !slices.ContainsFunc(*w.Snapshots.kept.Load(), func(kept *snapshot) bool { return kept.book == s.book }) {
				break // Another has taken its place, and its files are closed.
			}
			saved, isKept = len(c.Signers), w.keepNewest(&snapshot{c, s.ledger, s.book}) || isKept
		}
	}
	return isKept
}

// onlySigned leaves out the snapshots that lack the signatures which they need.
// Those that rest on retired keys are of use only if no other is on offer.
func (s *signatures) onlySigned(offers transfer.Survey) transfer.Survey {
	needsSigners := func(l transfer.Listing) bool { return l.Chunks.Count > 0 && s.needsSigners(l.Height) }
	isAnySound := false
	for l := range offers.Donors() {
		if needsSigners(l) {
			s.prove(l.Name)
			p := s.of(l.Name)
			isAnySound = isAnySound || len(p.Signers) > 0 && !p.restsOnRetired
		}
	}
	return offers.Only(func(v unit.Validator, l transfer.Listing) bool {
		p := s.of(l.Name)
		return !needsSigners(l) || len(p.Signers) > 0 && !(p.restsOnRetired && (isAnySound || s.hasLied(v)))
	})
}

// prove looks for the best proof of a snapshot among all that has been heard.
func (s *signatures) prove(name transfer.Name) {
	if known := s.of(name); len(known.Signers) > 0 && !known.restsOnRetired {
		return
	}
	candidates := certificates{s.gather(asCheckpoint, name)}
	if own := s.ownSigned(); own != nil && own.Name == name {
		candidates = append(candidates, own.certificate)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for v, passedOn := range s.passedOn {
		if i := slices.IndexFunc(passedOn, func(c certificate) bool { return c.Name == name }); i >= 0 {
			candidates = append(candidates, passedOn[i])
			s.passedOn[v] = slices.Delete(passedOn, i, i+1)
		}
	}
	for _, c := range candidates {
		if known, isKnown := s.proofs[name]; (!isKnown || known.restsOnRetired) && c.isValid(s.TermsAt(name.Height)) {
			s.proofs[name] = proof{c, s.restsOnRetired(c)}
		}
	}
}

// of is the proof of a snapshot that onlySigned has let pass.
func (s *signatures) of(name transfer.Name) proof {
	s.mu.Lock()
	defer s.mu.Unlock()
	p := s.proofs[name]
	p.Name = name
	return p
}

func (s *signatures) hasLied(v unit.Validator) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.liars[v]
}

// checkSigners returns nil if a snapshot is true once it has given the header of every step.
// One that replaces a book is used before it has.
func (c Config) checkSigners(p proof, steps []archive.Step) error {
	since := p.Height
	if c.Replica.Position.Load().HasBook {
		steps = nil
	}
	for _, step := range steps {
		p.restsOnRetired = p.restsOnRetired && !c.Head.Load().State.HashesBook(since, step.Header.Height)
		since = step.Header.Height
	}
	if p.restsOnRetired {
		return fmt.Errorf("%w: too few of the present validators signed it, and no later block holds the book's hash", errRefuted)
	}
	return nil
}

// refute gives back the time that a false snapshot has kept a true one waiting. Each liar can do that once.
func (s *signatures) refute(p proof, try *transfer.Try, earned *progress) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if p.restsOnRetired && !s.liars[try.Donor] {
		s.liars[try.Donor], s.wasted = true, s.wasted+time.Since(try.Began)
		earned.reach(refuting, s.wasted)
	}
}

// forget ends a search.
func (s *signatures) forget() {
	s.mu.Lock()
	defer s.mu.Unlock()
	clear(s.proofs)
	clear(s.liars)
	s.wasted = 0
}
