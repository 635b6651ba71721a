package check

import (
	"bytes"
	"cmp"
	"encoding/hex"
	"encoding/json"
	"slices"
	"strings"

	"github.com/halyard-exchange/halyard/audit/wire"
)

// mayLackOutcomes reports whether a block's outcomes may be lost. Its witnesses keep them in their archives, so if every validator
// stops at once and archives are lost, the last blocks before that can be left with none (docs/recovery.md#outcomes-without-a-book).
// The next block that has outcomes must then be the reset.
func (c *checker) mayLackOutcomes(b *block) bool {
	if b.Empty {
		return true // it has none
	}
	// The audit may have heard of the block only once the validators were back, so go by the block's own time.
	at := c.elapsed(b.Time)
	if len(c.struck(at-settlingTime, at+haltMargin, losesArchive)) == 0 {
		return false
	}
	for v := range c.Validators() {
		if !c.Liar(v) && !c.struck(at, at+haltMargin, restarts)[v] {
			return false
		}
	}
	for later := b; later != nil; later = c.blocks[later.Height+1] {
		if later.Reset || later.hasOutcomes && !later.Empty {
			return later.Reset && later != b
		}
	}
	return false
}

// applyWithoutOutcomes follows a block by what it carries: its account actions and its fills. So the money
// is still checked to the millionth, and each fill against its signed orders. Priority cannot be.
func (c *checker) applyWithoutOutcomes(b *block) {
	c.saw("blocks: their outcomes were lost with every book")
	c.checkCancelOnly(b)
	for _, a := range c.accountActionsIn(b) {
		a.read = cmp.Or(a.read, b.Height)
		c.settle(report{a, wire.Outcome{Status: wire.Done}})
	}
	for _, f := range b.fills {
		maker, taker, ok := c.ordersOf(f)
		if !ok {
			continue
		}
		for _, o := range []*action{maker, taker} {
			o.read = cmp.Or(o.read, b.Height)
			c.book[o.name] = o // until the reset ends it
		}
		c.fillSide(f, maker, !f.TakerSells, f.Maker.Fee, c.market.MakerFee)
		c.fillSide(f, taker, f.TakerSells, f.Taker.Fee, c.market.TakerFee)
	}
}

// accountActionsIn finds the guests' account actions in a block's body by their signatures, in the body's order.
func (c *checker) accountActionsIn(b *block) (found []*action) {
	body := c.bodyOf(b)
	c.expect(Outcomes, body != nil, "no validator gave the outcomes or the body of height %d", b.Height)
	position := map[*action]int{}
	for _, a := range c.actions {
		if a.Kind < wire.Deposit {
			continue
		}
		signature := a.signature()
		position[a] = bytes.Index(body, signature)
		if len(signature) > 0 && position[a] >= 0 {
			found = append(found, a)
		}
	}
	slices.SortFunc(found, func(x, y *action) int { return position[x] - position[y] })
	return found
}

// bodyOf is a block's proved body, or nil if the audit did not fetch it.
func (c *checker) bodyOf(b *block) []byte {
	for _, call := range c.answers["GetBlock"] {
		var answer struct{ Txs [][]byte }
		if json.Unmarshal(call.Response, &answer) == nil && b.Has(answer.Txs) {
			return answer.Txs[1]
		}
	}
	return nil
}

// signature is that of an action's envelope. Of a wallet's, it is the half that is called r.
func (a *action) signature() []byte {
	if !a.envelope.Wallet || len(a.copies) == 0 {
		return a.envelope.Signature
	}
	var request struct{ Signature struct{ R string } }
	// The audit wrote the request itself, so it can be read.
	_ = json.Unmarshal(a.copies[0].Request, &request)
	r, _ := hex.DecodeString(strings.TrimPrefix(request.Signature.R, "0x"))
	return r
}
