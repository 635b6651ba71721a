package play

import (
	"errors"
	"fmt"
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A prover checks blocks for all the clients, with the verifier that real clients use,
// and records the first proof of each. It is safe for concurrent use.
type prover struct {
	genesis  *genesis.Genesis
	verifier *client.Verifier
	record   *record.Writer
	// seatsChange says that a proof may fail for want of a handover. Otherwise it is a forgery, whatever its sender does next.
	seatsChange bool

	mu     sync.Mutex
	proved map[client.Block]bool
	height unit.Height
	cut    unit.Time
}

func newProver(g *genesis.Genesis, w *record.Writer, seatsChange bool) *prover {
	return &prover{genesis: g, verifier: client.NewVerifier(g), record: w, seatsChange: seatsChange, proved: map[client.Block]bool{}}
}

// head is the highest height proved so far, and the latest cut's time.
func (p *prover) head() (unit.Height, unit.Time) {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.height, p.cut
}

// An unfinished is the failure of a call that the check of a proof needed.
type unfinished struct {
	error
	proof *halyardv1.BlockProof
}

func (u *unfinished) Unwrap() error { return u.error }

func (p *prover) prove(from *line, height unit.Height, proof *halyardv1.BlockProof) (client.Block, error) {
	b, err := p.verifier.Block(proof)
	if p.seatsChange && errors.Is(err, client.ErrBadProof) {
		if failure := p.verifier.Fetch(from.ctx, from.api); failure != nil {
			return b, &unfinished{failure, proof}
		}
		b, err = p.verifier.Block(proof)
	}
	if errors.Is(err, client.ErrOutlived) {
		if failure := p.verifier.Trace(from.ctx, from.api, height); failure != nil {
			return b, &unfinished{failure, proof}
		}
		b, err = p.verifier.Block(proof)
	}
	if errors.Is(err, client.ErrFork) {
		// Both branches belong in the record, as the evidence.
		fresh := client.NewVerifier(p.genesis)
		_ = fresh.Fetch(from.ctx, from.api) // if it needs any that it lacks, Block says so
		b, err = fresh.Block(proof)
	}
	if err != nil {
		return b, err
	}
	if b.Height != height {
		return b, fmt.Errorf("the proof is of height %d", b.Height)
	}
	p.note(from.validator, b, proof)
	return b, nil
}

// note records a proof that has been checked, if it is the first of its block.
// A proof with no commit comes with the later ones that lead to a commit.
func (p *prover) note(from unit.Validator, b client.Block, proof *halyardv1.BlockProof, later ...*halyardv1.BlockProof) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.proved[b] {
		return
	}
	p.proved[b] = true
	p.height = max(p.height, b.Height)
	p.cut = max(p.cut, b.Header.Time)
	commit := &record.Commit{At: now(), Validator: from, Height: b.Height}
	if !b.Empty {
		commit.Header = &b.Header
	}
	commit.Proof, _ = proto.Marshal(proof) // it has only bytes fields, which cannot fail
	for _, next := range later {
		encoded, _ := proto.Marshal(next)
		commit.Later = append(commit.Later, encoded)
	}
	p.record.Add(commit)
}

// openLeaves checks that leaves are in order, and opens each with its proof.
func openLeaves[T any](leaves []*halyardv1.Leaf, open func(*halyardv1.Leaf) (T, error)) (items []T, err error) {
	items = make([]T, len(leaves))
	for i, leaf := range leaves {
		if i > 0 && leaf.GetIndex() <= leaves[i-1].GetIndex() {
			return nil, fmt.Errorf("item %d is repeated or out of order", leaf.GetIndex())
		}
		if items[i], err = open(leaf); err != nil {
			return nil, err
		}
	}
	return items, nil
}
