package ledger

import (
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

// Signatures are checked so many to a batch, on at most so many goroutines.
const (
	signaturesPerBatch = 512
	signatureWorkers   = 4
)

func checkSignatures(g *genesis.Genesis, body *block.Body, known *signature.Memory) error {
	var checks errgroup.Group
	checks.SetLimit(signatureWorkers)
	checks.Go(func() error {
		batch := signature.Batch{Memory: known}
		for i, p := range body.Reports {
			if int(p.Validator) >= len(g.Validators) {
				return fmt.Errorf("report %d: unknown validator", i)
			}
			batch.Add(g.Validators[p.Validator].Node(), p.Message(g.ChainID), p.Signature)
		}
		return verify(&batch, "a price report")
	})
	signed := body.Signed()
	if body.Decree != nil {
		signed = append(signed, body.Decree)
	}
	for i := range body.Actions {
		signed = append(signed, &body.Actions[i])
	}
	for excerpts := range slices.Chunk(signed, signaturesPerBatch) {
		checks.Go(func() error { return verifyExcerpts(g, excerpts, known) })
	}
	return checks.Wait()
}

func verify(batch *signature.Batch, what string) error {
	if ok, _ := batch.Verify(); !ok {
		return refusal.Errorf(refusal.BadSignature, "%s is wrongly signed", what)
	}
	return nil
}

func verifyExcerpts(g *genesis.Genesis, excerpts []*envelope.Excerpt, known *signature.Memory) error {
	batch := signature.Batch{Memory: known}
	for _, x := range excerpts {
		x.Enlist(&batch, g)
	}
	return verify(&batch, "an order or action")
}

// earlySignatures checks those of a block's orders while its later trades are made, when cores would otherwise be idle.
type earlySignatures struct {
	known  *signature.Memory // If it is nil, none is checked.
	orders int               // how many of the first are being checked
	checks errgroup.Group
}

// offer takes the block's orders so far, which must never change. It does nothing unless so many are new. It returns at once.
func (e *earlySignatures) offer(g *genesis.Genesis, orders []envelope.Excerpt, fewest int) {
	if e.known == nil || len(orders)-e.orders < fewest {
		return
	}
	for some := range slices.Chunk(orders[e.orders:], 4*signaturesPerBatch) {
		e.checks.Go(func() error { return verifyExcerpts(g, (&block.Body{Orders: some}).Signed(), e.known) })
	}
	e.orders = len(orders)
}

// await says how many of the first orders need no further check. If one of them is wrongly signed, it gives 0.
func (e *earlySignatures) await() int {
	if e.checks.Wait() != nil {
		return 0
	}
	return e.orders
}
