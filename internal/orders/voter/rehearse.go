package voter

import (
	"bytes"
	"context"
	"slices"
	"sync"
	"time"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// keptRehearsals covers the open height, the next, and a second proposer or a preview at each.
const keptRehearsals = 4

// previewLife is how long a preview waits for its parent.
const previewLife = 5 * time.Second

// A rehearsal is the check of a block that this validator has matched, begun before it was proposed.
type rehearsal struct {
	proposer unit.Validator
	block    *ledger.Result
	header   []byte                         // encoded
	verdict  func() (*ledger.Result, error) // runs the check once, and waits for it
}

// rehearsals are the newest, newest first. Unused places are nil.
type rehearsals [keptRehearsals]*rehearsal

// Rehearse checks a block that this validator has matched on top of parent, while the
// proposal is still on its way. It takes nothing on the matcher's word: see ledger.State.CheckMatched.
// It returns at once, and any goroutine may call it.
// While one rehearsal runs, a further one waits until its block is proposed.
func (v *Voter) Rehearse(proposer unit.Validator, parent *ledger.State, matched *ledger.Result) {
	r := v.newRehearsal(proposer, parent, matched)
	v.keep(r)
	if !v.rehearsing.TryLock() {
		return
	}
	go func() {
		defer v.rehearsing.Unlock()
		_, _ = r.verdict() // check will ask for it again
	}()
}

// Preview checks a block that another validator has matched, once its parent has passed here. The body must be the one
// that the header names. It returns when it is done, or has given up.
func (v *Voter) Preview(ctx context.Context, self unit.Validator, header block.Header, body []byte) {
	ctx, cancel := context.WithTimeout(ctx, previewLife)
	defer cancel()
	isDecided := func() bool { return v.Head.Load().Height >= header.Height }
	parent, err := v.newest.Await(ctx, func(s *ledger.State) bool { return s.Root() == header.Parent || isDecided() })
	if err != nil || isDecided() || v.Rehearses(&header) {
		return
	}
	r := v.newRehearsal(self, parent, &ledger.Result{Header: header, EncodedBody: body})
	v.keep(r)
	v.rehearsing.Lock()
	defer v.rehearsing.Unlock()
	_, _ = r.verdict()
}

// Rehearses reports whether the check of a block has been prepared.
func (v *Voter) Rehearses(header *block.Header) bool {
	all := v.rehearsals.Load()
	return slices.ContainsFunc(all[:], func(r *rehearsal) bool { return r != nil && r.block.Header == *header })
}

func (v *Voter) newRehearsal(proposer unit.Validator, parent *ledger.State, matched *ledger.Result) *rehearsal {
	return &rehearsal{
		proposer: proposer,
		block:    matched,
		header:   matched.Header.Append(nil),
		verdict:  sync.OnceValues(func() (*ledger.Result, error) { return parent.CheckMatched(matched, v.Known) }),
	}
}

// keep has r take the place of its proposer's last attempt at the same height, or else that
// of the oldest rehearsal. So a proposer cannot push out another's block by asking again and again.
func (v *Voter) keep(r *rehearsal) {
	v.keeping.Lock()
	defer v.keeping.Unlock()
	before := v.rehearsals.Load()
	others := slices.DeleteFunc(before[:], func(old *rehearsal) bool {
		return old != nil && old.proposer == r.proposer && old.block.Header.Height == r.block.Header.Height
	})
	newest := rehearsals{r}
	copy(newest[1:], others)
	v.rehearsals.Store(newest)
}

// Recall waits until this validator has matched the block whose body has that
// hash, and returns the body, which so need not be downloaded. It returns nil
// if ctx ends first. The caller must not change the body.
func (v *Voter) Recall(ctx context.Context, hash [32]byte) (encoded []byte) {
	_, _ = v.rehearsals.Await(ctx, func(all rehearsals) bool {
		for _, r := range all {
			if r != nil && r.block.Header.Body == hash {
				encoded = r.block.EncodedBody
			}
		}
		return encoded != nil
	})
	return encoded
}

// HashOf returns the SHA-256 hash of a transaction. It takes no time for a body that Recall has given. Were the matcher
// wrong about that hash, the rehearsal would refuse the block.
func (v *Voter) HashOf(tx []byte) [32]byte {
	for _, r := range v.rehearsals.Load() {
		if r != nil && bytes.Equal(tx, r.block.EncodedBody) {
			return r.block.Header.Body
		}
	}
	return unit.Sum(tx)
}

// rehearsalOf finds the rehearsal of exactly that block on top of head, or returns nil.
func (v *Voter) rehearsalOf(head Head, txs [][]byte) *rehearsal {
	if len(txs) != block.TxCount {
		return nil
	}
	for _, r := range v.rehearsals.Load() {
		if r != nil && r.follows(head) && bytes.Equal(txs[0], r.header) && bytes.Equal(txs[1], r.block.EncodedBody) {
			return r
		}
	}
	return nil
}

func (r *rehearsal) follows(head Head) bool {
	return r.block.Header.Height == head.Height+1 && r.block.Header.Parent == head.State.Root()
}

// check is the ledger's verdict on the block after head. A rehearsal only makes it faster.
func (v *Voter) check(head Head, txs [][]byte) (*ledger.Result, error) {
	r := v.rehearsalOf(head, txs)
	if r == nil {
		return v.checkFromBlock(head, txs)
	}
	certificate, err := block.DecodeCertificate(txs[2])
	if err != nil {
		return nil, err
	}
	if err := head.State.CheckCertificate(head.Height+1, certificate, &r.block.Header); err != nil {
		return nil, err
	}
	return r.verdict()
}

// checkFromBlock needs nothing but the block and the ledger.
func (v *Voter) checkFromBlock(head Head, txs [][]byte) (*ledger.Result, error) {
	b, err := block.Decode(txs)
	if b == nil {
		return nil, err
	}
	if err := head.State.CheckCertificate(head.Height+1, b.Certificate, &b.Header); err != nil {
		return nil, err
	}
	return head.State.CheckContents(head.Height+1, b, v.Known)
}
