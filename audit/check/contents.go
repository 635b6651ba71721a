package check

import (
	"bytes"
	"slices"

	"github.com/halyard-exchange/halyard/audit/record"
	"github.com/halyard-exchange/halyard/audit/wire"
)

// checkContents holds whole blocks against the brief: a block has the signed orders behind its
// fills, and no other order or cancel. A body's format is not published, so it looks for signatures.
func (c *checker) checkContents() {
	type whole struct {
		Block      struct{ Proof wire.Proof }
		Txs        [][]byte
		FillLeaves []wire.Leaf
	}
	signers := c.tradingEnvelopes()
	allFills := map[int64][]wire.Leaf{}
	each(c, OnlyFills, "GetBlock", func(call *record.Call, _ question, w whole) {
		proved, err := c.verifier.Verify(w.Block.Proof)
		if !c.expect(Committed, err == nil && proved.Has(w.Txs), "validator %d gave a block that is not the committed one: %v", call.Validator, err) {
			return
		}
		if len(w.FillLeaves) > 0 {
			allFills[proved.Height] = w.FillLeaves
		}
		if b := c.addBlock(proved, call); !b.Empty && b.Height >= c.Height && b.Height <= c.last.Height {
			c.compareContents(b, signers.within(w.Txs[1]))
		}
	})
	c.checkNothingTaken(allFills)
}

func (c *checker) compareContents(b *block, carried map[*record.Signed]bool) {
	filled, touched := map[*record.Signed]bool{}, map[*record.Signed]bool{}
	note := func(set map[*record.Signed]bool, n name) {
		if a := c.actions[n]; a != nil && trades(a.envelope) {
			set[a.envelope], touched[a.envelope] = true, true
		}
	}
	for _, f := range b.fills {
		note(filled, name{f.Maker.Account, f.Maker.Order})
		note(filled, name{f.Taker.Account, f.Taker.Order})
	}
	for _, o := range b.outcomes {
		note(touched, name{o.Account, o.ID})
	}
	for e := range carried {
		touched[e] = true
	}
	for e := range touched {
		c.expect(OnlyFills, carried[e] == filled[e], "at height %d, carried is %v and filled is %v of %+v", b.Height, carried[e], filled[e], e.Actions)
	}
}

// trades reports whether e is a native envelope of nothing but orders and cancels.
func trades(e *record.Signed) bool {
	return e.Signature != nil && !slices.ContainsFunc(e.Actions, func(a wire.Action) bool { return a.Kind >= wire.Deposit })
}

// A signatureIndex finds envelopes by the start of their signatures.
type signatureIndex map[[8]byte]*record.Signed

func (c *checker) tradingEnvelopes() signatureIndex {
	index := signatureIndex{}
	for _, a := range c.actions {
		if trades(a.envelope) {
			index[[8]byte(a.envelope.Signature)] = a.envelope
		}
	}
	return index
}

func (index signatureIndex) within(body []byte) map[*record.Signed]bool {
	found := map[*record.Signed]bool{}
	for ; len(body) >= 8; body = body[1:] {
		if e := index[[8]byte(body)]; e != nil && bytes.HasPrefix(body, e.Signature) {
			found[e] = true
		}
	}
	return found
}
