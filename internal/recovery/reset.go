package recovery

import (
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/replica"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// wordLife is how long a proposer uses a signature for a reset. A validator that
// still has no book signs again every askEvery; one that has stopped may have found one.
const wordLife = 4 * askEvery

// resets gathers the validators' word that they have no book and can get none.
type resets struct {
	cfg Config

	mu     sync.Mutex
	latest []word // by validator; verified
}

type word struct {
	bookless
	heard time.Time
}

func newResets(cfg Config) *resets {
	return &resets{cfg: cfg, latest: make([]word, len(cfg.Genesis.Validators))}
}

// sign gives this validator's word, for the ledger as it stands.
func (r *resets) sign() {
	state := r.cfg.Head.Load().State
	if at := r.cfg.Replica.Position.Load(); replica.StartsEmpty(state) || at.HasBook || at.Restoring {
		return // a reset has just been committed
	}
	root := state.Root()
	m := &bookless{root, signature.Sign(r.cfg.Key, block.ResetMessage(r.cfg.Genesis.ChainID, root))}
	r.onBookless(r.cfg.Self, m)
	r.cfg.Control.Broadcast(mesh.KindBookless, m.Append(nil))
}

func (r *resets) onBookless(from unit.Validator, m *bookless) {
	g := r.cfg.Genesis
	if signature.Verify(g.Validators[from].Node(), block.ResetMessage(g.ChainID, m.Ledger), m.Signature) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.latest[from] = word{*m, time.Now()}
	}
}

// ResetBlock is the block that resets the book after the head, or nil unless a
// quorum has lately signed for one.
func (r *resets) ResetBlock() *block.Block {
	r.mu.Lock()
	defer r.mu.Unlock()
	head, validators := r.cfg.Head.Load(), r.cfg.Genesis.Validators
	var certificate block.Certificate
	var power int64
	for v, m := range r.latest {
		if time.Since(m.heard) < wordLife && m.Ledger == head.State.Root() {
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
