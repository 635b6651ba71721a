package check

import (
	"encoding/json"
	"slices"

	"github.com/halyard-exchange/halyard/audit/record"
	"github.com/halyard-exchange/halyard/audit/wire"
)

// A block is what was proved of one height.
type block struct {
	*wire.Block
	seen                  int64 // when its proof first came
	fills                 []wire.Fill
	outcomes              []wire.Outcome
	hasFills, hasOutcomes bool
}

func (c *checker) addPage(call *record.Call) {
	var page wire.Page
	var got wire.Proved
	err := json.Unmarshal(call.Response, &page)
	if err == nil && call.Method == "StreamFills" {
		got, err = c.verifier.ProveFills(page, call.Height)
	} else if err == nil {
		got, err = c.verifier.ProveOutcomes(page, call.Height, c.Accounts)
	}
	liar := c.Liar(call.Validator)
	if liar && err != nil {
		c.saw("pages: forged by a liar, and refused")
		return
	}
	if !c.expect(Committed, err == nil, "validator %d's %s at height %d: %v", call.Validator, call.Method, call.Height, err) {
		return
	}
	switch b := c.addBlock(got.Block, call); {
	case call.Method == "StreamOutcomes" && b.hasOutcomes:
		c.expect(SameOutcomes, slices.Equal(b.outcomes, got.Outcomes), "validator %d has other outcomes at height %d", call.Validator, b.Height)
	case call.Method == "StreamOutcomes":
		b.outcomes, b.hasOutcomes = got.Outcomes, true
	case b.hasFills && !liar:
		c.expect(SameFills, slices.Equal(b.fills, got.Fills), "validator %d has other fills at height %d", call.Validator, b.Height)
	case !b.hasFills:
		// A liar could have hidden one. The recounts and the outcomes would then show it.
		b.fills, b.hasFills = got.Fills, true
	}
}

func (c *checker) addBlock(proved *wire.Block, call *record.Call) *block {
	b := c.blocks[proved.Height]
	if b == nil {
		b = &block{Block: proved, seen: call.Done}
		c.blocks[b.Height] = b
	} else {
		c.expect(NoFork, b.Hash == proved.Hash, "validator %d proves a second block at height %d", call.Validator, b.Height)
	}
	return b
}

func (c *checker) checkLinks() {
	ledger := ""
	for h := c.Height; c.blocks[h] != nil; h++ {
		b, before := c.blocks[h], c.blocks[h-1]
		c.expect(NoFork, before == nil || b.Previous == before.Hash, "height %d is not the child of the one before", h)
		if !b.Empty {
			c.expect(NoFork, ledger == "" || b.Parent == ledger, "height %d does not start from the last ledger", h)
			ledger = b.Ledger
		}
	}
}

// checkRecounts holds each validator's list of all the guests' fills against the chain.
func (c *checker) checkRecounts() {
	type list struct {
		Pages []wire.Page
		Next  wire.Cursor
		More  bool
	}
	reached := map[int]int64{} // by validator, the height after the last of its list
	each(c, SameFills, "ListFills", func(call *record.Call, q question, l list) {
		served := map[int64][]wire.Fill{}
		for _, page := range l.Pages {
			for _, leaf := range page.Leaves {
				f, _ := wire.DecodeFill(leaf) // a bad one differs below
				served[int64(page.Height)] = append(served[int64(page.Height)], f)
			}
		}
		for h := int64(q.From.Height); h < int64(l.Next.Height); h++ {
			if b := c.blocks[h]; b != nil && b.hasFills {
				c.expect(SameFills, slices.Equal(b.fills, served[h]), "in the end validator %d has %v at height %d, not %v", call.Validator, served[h], h, b.fills)
			}
		}
		if !l.More {
			c.saw("validators: honest, and recounted every fill at the end")
			reached[call.Validator] = int64(l.Next.Height)
		}
	})
	for _, v := range c.Servers() {
		if !c.Liar(v) {
			missed := c.blocks[reached[v]]
			c.expect(Recovers, reached[v] > c.Height && (missed == nil || missed.seen > c.lastSigned),
				"in the end validator %d gave its fills only up to height %d", v, reached[v])
		}
	}
}

func (c *checker) checkReceipts() {
	type receipt struct {
		Leaf  wire.Leaf
		Block struct{ Proof wire.Proof }
	}
	numbered := map[int64]name{}
	each(c, Receipts, "GetWithdrawal", func(call *record.Call, q question, r receipt) {
		proved, err := c.verifier.Verify(r.Block.Proof)
		if !c.expect(Committed, err == nil && proved.Withdrawals.Holds(r.Leaf), "validator %d gave a bad receipt: %v", call.Validator, err) ||
			c.addBlock(proved, call).Height > c.last.Height {
			return
		}
		asked := name{q.Account, q.ID}
		w, err := wire.DecodeWithdrawal(r.Leaf)
		a := c.actions[asked]
		other, used := numbered[w.Number]
		numbered[w.Number] = asked
		c.expect(Receipts, err == nil && a != nil && a.end == wire.Done && a.ended == proved.Height && (!used || other == asked) &&
			w == wire.Withdrawal{Number: w.Number, Account: q.Account, ID: q.ID, Amount: a.Amount, Destination: a.Destination},
			"the receipt %+v is not that of %v", w, a)
	})
}
