// Package reset gathers the validators' consents to empty the book, and makes the block that does it.
// Package booksync decides when this validator consents.
package reset

import (
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/protocol/wire"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// WordLife is how long a proposer uses a signature for a reset. A validator that
// still has no book signs again every AskEvery; one that has stopped may have found one.
const WordLife = 4 * peering.AskEvery

// Consents gathers the validators' word that the book cannot be recovered.
type Consents struct {
	node peering.Node

	mu     sync.Mutex
	latest []word // by validator; verified
}

type word struct {
	bookless
	heard time.Time
}

func (w word) holdsFor(root unit.Hash) bool {
	return time.Since(w.heard) < WordLife && w.Ledger == root
}

// New has heard from nobody.
func New(node peering.Node) *Consents {
	return &Consents{node: node, latest: make([]word, node.Room())}
}

// Sign gives this validator's word for a ledger. The word lapses once a block has changed that ledger.
func (r *Consents) Sign(state *ledger.State) {
	if replica.StartsEmpty(state) {
		return // a reset has just been committed
	}
	root := state.Root()
	m := &bookless{root, signature.Sign(r.node.Key, block.ResetMessage(r.node.Genesis.ChainID, root))}
	r.OnBookless(r.node.Self, m)
	r.node.Control.Broadcast(mesh.KindBookless, m.Append(nil))
}

// OnBookless notes a validator's word, if its signature is good.
func (r *Consents) OnBookless(from unit.Validator, m *bookless) {
	g := r.node.Genesis
	if signature.Verify(r.node.Sitting()[from].Node(), block.ResetMessage(g.ChainID, m.Ledger), m.Signature) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.latest[from] = word{*m, time.Now()}
	}
}

// OthersWant reports whether f+1 others have lately given their word for the ledger with that root.
func (r *Consents) OthersWant(root unit.Hash) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	validators := r.node.Sitting()
	var power int64
	for v, m := range r.latest {
		if v != int(r.node.Self) && m.holdsFor(root) {
			power += validators[v].Power
		}
	}
	return power >= validators.OneHonest()
}

// ResetBlock is the block that resets the book after the head, or nil unless a
// quorum has lately signed for one.
func (r *Consents) ResetBlock() *block.Block {
	r.mu.Lock()
	defer r.mu.Unlock()
	head, validators := r.node.Head.Load(), r.node.Sitting()
	var certificate block.Certificate
	var power int64
	for v, m := range r.latest {
		if m.holdsFor(head.State.Root()) && validators[v].Power > 0 {
			certificate = append(certificate, block.Endorsement{Validator: unit.Validator(v), Signature: m.Signature})
			power += validators[v].Power
		}
	}
	if power < validators.Quorum() {
		return nil
	}
	result := head.State.Reset(head.Height + 1)
	return &block.Block{Header: result.Header, Body: result.Body, Certificate: certificate}
}

// bookless is the sender's signature of a block.ResetMessage.
type bookless struct {
	Ledger    unit.Hash
	Signature signature.Signature
}

func (m *bookless) Append(b []byte) []byte {
	return append(append(b, m.Ledger[:]...), m.Signature[:]...)
}

func (m *bookless) Read(r *wire.Reader) {
	r.Fill(m.Ledger[:])
	r.Fill(m.Signature[:])
}
