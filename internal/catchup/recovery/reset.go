package recovery

import (
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// wordLife is how long a proposer uses a signature for a reset. A validator that
// still has no book signs again every askEvery; one that has stopped may have found one.
const wordLife = 4 * askEvery

// resets gathers the validators' word that the book cannot be recovered.
type resets struct {
	cfg Config

	mu     sync.Mutex
	latest []word // by validator; verified
}

type word struct {
	bookless
	heard time.Time
}

func (w word) holdsFor(root unit.Hash) bool {
	return time.Since(w.heard) < wordLife && w.Ledger == root
}

func newResets(cfg Config) *resets {
	return &resets{cfg: cfg, latest: make([]word, cfg.room())}
}

// sign gives this validator's word for a ledger. The word lapses once a block has changed that ledger.
func (r *resets) sign(state *ledger.State) {
	if replica.StartsEmpty(state) {
		return // a reset has just been committed
	}
	root := state.Root()
	m := &bookless{root, signature.Sign(r.cfg.Key, block.ResetMessage(r.cfg.Genesis.ChainID, root))}
	r.onBookless(r.cfg.Self, m)
	r.cfg.Control.Broadcast(mesh.KindBookless, m.Append(nil))
}

// repeat gives this validator's word again, if it has given it for that ledger.
func (r *resets) repeat(state *ledger.State) {
	r.mu.Lock()
	given := r.latest[r.cfg.Self].Ledger == state.Root()
	r.mu.Unlock()
	if given {
		r.sign(state)
	}
}

func (r *resets) onBookless(from unit.Validator, m *bookless) {
	g := r.cfg.Genesis
	if signature.Verify(r.cfg.seats()[from].Node(), block.ResetMessage(g.ChainID, m.Ledger), m.Signature) {
		r.mu.Lock()
		defer r.mu.Unlock()
		r.latest[from] = word{*m, time.Now()}
	}
}

// othersWant reports whether f+1 others have lately given their word for the ledger with that root.
func (r *resets) othersWant(root unit.Hash) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	validators := r.cfg.seats()
	var power int64
	for v, m := range r.latest {
		if v != int(r.cfg.Self) && m.holdsFor(root) {
			power += validators[v].Power
		}
	}
	return power >= validators.OneHonest()
}

// ResetBlock is the block that resets the book after the head, or nil unless a
// quorum has lately signed for one.
func (r *resets) ResetBlock() *block.Block {
	r.mu.Lock()
	defer r.mu.Unlock()
	head, validators := r.cfg.Head.Load(), r.cfg.seats()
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
