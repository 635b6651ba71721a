package history

import (
	"bytes"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

// verify checks every signature in a block. It needs no other block.
func (b *contents) verify(g *genesis.Genesis) {
	err := b.Certificate.Verify(g, &b.Header)
	b.expect(Committed, err == nil, b.height, "%v", err)

	var batch signature.Batch
	b.excerpts = slices.Concat(b.Body.Orders, b.Body.Actions)
	for i := range b.excerpts {
		b.excerpts[i].Enlist(&batch, g)
	}
	all, each := batch.Verify()
	if b.wellSigned = each; all {
		b.wellSigned = slices.Repeat([]bool{true}, len(b.excerpts))
	}
	b.checkMatches()
}

// checkBody checks that a block carries what traders signed and sent.
func (c *checker) checkBody(b *contents) {
	for i := range b.excerpts {
		x := &b.excerpts[i]
		if c.fails(Signed, b.wellSigned[i] && x.Signer == x.Account && c.wasSent(x)) {
			c.broke(Signed, b.height, "%v did not sign and send action %d: %+v", x.Account, x.ID(), x.Action)
		}
	}
}

func (c *checker) wasSent(x *envelope.Excerpt) bool {
	t := c.trader(x.Account)
	if x.Action.Kind == envelope.Place {
		o := t.order(x.ID())
		return o != nil && o.signed() == x.Action.Order
	}
	sent := t.transfers[x.ID()]
	return sent != nil && bytes.Equal(sent.action, x.Action.Append(nil))
}

// checkMatches checks that a block's fills are the ones that it carries, and that it carries nothing else.
func (b *contents) checkMatches() {
	matches, orders := b.Body.Matches, b.Body.Orders
	if len(matches) != len(b.fills) {
		b.broke(Signed, b.height, "%d fills have %d matches behind them", len(b.fills), len(matches))
		return
	}
	used := map[block.Party]bool{}
	behind := func(p block.Party, i uint32) bool {
		used[block.Party{Account: p.Account, Order: p.Order}] = true
		return int(i) < len(orders) && orders[i].Account == p.Account && orders[i].ID() == p.Order
	}
	for i, m := range matches {
		f := &b.fills[i]
		maker := m.Kind != block.Deleverage && behind(f.Maker, m.Maker) || m.Kind == block.Deleverage && f.Maker.Account == m.Counterparty
		taker := m.Kind == block.Trade && behind(f.Taker, m.Taker) || m.Kind != block.Trade && f.Taker.Account == m.Account
		if f.Kind != m.Kind || f.Size != m.Size || !maker || !taker {
			b.broke(Signed, b.height, "fill %d, %+v, is not that of the signed orders in match %+v", i, *f, m)
		}
	}
	for i := range orders {
		party := block.Party{Account: orders[i].Account, Order: orders[i].ID()}
		if b.fails(OnlyFills, used[party]) {
			b.broke(OnlyFills, b.height, "order %d of %v is in the block twice, or does not fill", party.Order, party.Account)
		}
		delete(used, party)
	}
}
