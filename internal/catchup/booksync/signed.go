package booksync

// Before protocol 4 the ledger records no snapshots, and a checkpoint is proved by the signatures of f+1 validators.
// This file, signed_anchor.go and retired.go serve only heights of those protocols.

import (
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// needsSigners reports whether the snapshots of a height are proved by signatures, and not by the ledger.
func (c Config) needsSigners(height unit.Height) bool {
	if c.Seats == nil { // The terms are those of the genesis.
		return c.Genesis.Upgrade.Protocol() < genesis.Protocol4
	}
	return c.Head.Load().State.ProtocolAt(height) < genesis.Protocol4 // The record of seats lacks a decree that changes none.
}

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

func (d *donor) attest(to unit.Validator) {
	if own := d.attestations(); to != d.Self && len(own) > 0 {
		d.Control.Send(int(to), mesh.KindAttestation, own.Append(nil))
	}
}

// attestations signs the checkpoints that are on offer, each only once.
func (d *donor) attestations() (all attestations) {
	for _, item := range d.Offered() {
		if !d.needsSigners(item.Height) {
			continue
		}
		sign := func() signature.Signature {
			return signature.Sign(d.Key, checkpointMessage(d.Genesis.ChainID, item.Checkpoint))
		}
		all = append(all, attestation{item.Checkpoint, item.SignedBy(sign)})
	}
	return all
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

func (o *loneOffers) onCertified(from int, msg []byte) {
	r := wire.NewReader(msg)
	all := wire.List[certified](r, transfer.OfferedCheckpoints)
	if r.CloseMessage() != nil {
		return
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.offers[unit.Validator(from)] = loneOffer{all, time.Now()}
}

// withSignatures adds the signatures that have been heard of one of this validator's checkpoints, and reports whether they are enough.
func (a *agent) withSignatures(own transfer.Checkpoint) (_ certified, isEnough bool) {
	a.heardMu.Lock()
	defer a.heardMu.Unlock()
	a.heard[a.Self] = a.attestations()
	validators := a.TermsAt(own.Height).Validators
	c, power := a.heard.certificate(own, validators)
	return c, power >= validators.OneHonest()
}

// passOnSignatures tells everyone of those checkpoints that f+1 have signed. An asker may have heard too few of them itself.
func (h *holder) passOnSignatures(proven []certified) {
	signed := slices.DeleteFunc(slices.Clone(proven), func(c certified) bool { return len(c.Signers) == 0 })
	if len(signed) > 0 {
		h.seeker.Control.Broadcast(mesh.KindCertified, wire.AppendList(nil, signed))
	}
}
