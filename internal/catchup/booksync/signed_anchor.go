package booksync

// This file gathers the signatures that prove an anchor before protocol 4; see signed.go.

import (
	"context"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	// resaveAfter lets more signatures gather before a certificate is written again.
	resaveAfter = 500 * time.Millisecond
	// repeatSignatureEvery is how often a validator repeats its signature, for those who were slower or away.
	repeatSignatureEvery = 5 * time.Second
)

// An anchorSigner signs this validator's newest anchor, and adopts it once f+1 have.
type anchorSigner struct {
	Config
	certificates chan *certified // to be saved, which a mesh's handler must not wait for

	mu      sync.Mutex
	own     *attestation // of the newest that it has written
	signers []*signedBy  // by validator: the last that each has sent
	saved   int          // how many signatures of own have been sent to be saved
}

func newAnchorSigner(cfg Config) *anchorSigner {
	return &anchorSigner{Config: cfg, certificates: make(chan *certified, 1), signers: make([]*signedBy, cfg.Room())}
}

// forget stops gathering signatures for the last anchor.
func (a *anchorSigner) forget() {
	a.mu.Lock()
	defer a.mu.Unlock()
	a.own, a.saved = nil, 0
}

func (a *anchorSigner) sign(c transfer.Checkpoint) {
	own := &attestation{c, signature.Sign(a.Key, anchorMessage(a.Genesis.ChainID, c))}
	a.mu.Lock()
	a.own = own
	a.mu.Unlock()
	a.onAnchor(a.Self, own)
	a.Control.Broadcast(mesh.KindAnchor, own.Append(nil))
}

// anchorMessage differs from checkpointMessage, so that a liar cannot pass off an anchor as a checkpoint that its signers serve.
func anchorMessage(chainID string, m transfer.Checkpoint) []byte {
	return signature.Message("halyard/anchor", chainID, m.Append(nil))
}

// validAsAnchor takes either signature, since each says that the signer's own book gave the checkpoint.
func (m *certified) validAsAnchor(g *genesis.Genesis) bool {
	return m.validFor(g, anchorMessage(g.ChainID, m.Checkpoint)) || m.valid(g)
}

type signedBy struct {
	attestation
	checked, good bool
}

// onAnchor notes a validator's signature. It checks only one of each validator's for each anchor.
func (a *anchorSigner) onAnchor(from unit.Validator, m *attestation) {
	a.mu.Lock()
	defer a.mu.Unlock()
	last := a.signers[from]
	judged := last != nil && last.checked && a.own != nil && last.Checkpoint == a.own.Checkpoint
	if !judged {
		a.signers[from] = &signedBy{attestation: *m}
	}
	if a.own == nil {
		return
	}
	c := a.certificate()
	if c == nil || len(c.Signers) <= a.saved { // It goes on after f+1, since any of those may retire.
		return
	}
	select {
	case <-a.certificates: // This one takes its place. Nobody else sends while the lock is held.
	default:
	}
	a.certificates <- c
	a.saved = len(c.Signers)
}

// certificate is nil unless f+1 have signed this validator's newest anchor. It needs the lock.
func (a *anchorSigner) certificate() *certified {
	c := &certified{Checkpoint: a.own.Checkpoint}
	validators := a.TermsAt(c.Height).Validators
	var power int64
	for v, s := range a.signers[:len(validators)] {
		if s == nil || s.Checkpoint != c.Checkpoint {
			continue
		}
		if !s.checked {
			s.checked = true
			s.good = signature.Verify(validators[v].Node(), anchorMessage(a.Genesis.ChainID, c.Checkpoint), s.Signature)
		}
		if s.good {
			c.Signers = append(c.Signers, block.Endorsement{Validator: unit.Validator(v), Signature: s.Signature})
			power += validators[v].Power
		}
	}
	if power < validators.OneHonest() {
		return nil
	}
	return c
}

// gather repeats this validator's signature, and saves each anchor that f+1 have signed.
func (a *anchorSigner) gather(ctx context.Context) error {
	repeat := time.NewTicker(repeatSignatureEvery)
	defer repeat.Stop()
	for {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case c := <-a.certificates:
			if err := a.Anchors.adoptExpected(c); err != nil {
				a.Logger.Warn("could not save the book's anchor", "height", c.Height, "err", err)
			}
			_ = watch.Sleep(ctx, resaveAfter) // The loop ends if ctx has.
		case <-repeat.C:
			a.mu.Lock()
			own := a.own
			a.mu.Unlock()
			if own != nil {
				a.Control.Broadcast(mesh.KindAnchor, own.Append(nil))
			}
		}
	}
}
