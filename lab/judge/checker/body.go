package checker

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// verify checks every signature in a block. It needs no other block.
func (b *contents) verify(g *genesis.Genesis, by *seating) {
	err := b.Certificate.VerifyIfAny(by.terms, &b.Header)
	b.expect(Committed, err == nil, b.height, "%v", err)

	var batch signature.Batch
	for _, x := range slices.Concat(b.Body.Orders, b.Body.Actions) {
		if x.Request == nil {
			x.Enlist(&batch, g)
			b.carried = append(b.carried, carried{Excerpt: x})
		}
	}
	all, each := batch.Verify()
	for i := range b.carried {
		if x := &b.carried[i]; !all && !each[i] {
			x.fault = errors.New("its signature is not its signer's")
		}
	}
	b.verifyRequests(g)
	b.checkMatches()
}

// carried is an order or action in a block.
type carried struct {
	envelope.Excerpt
	fault        error     // why it is not well signed
	expiresAfter unit.Time // of its request
}

func (b *contents) verifyRequests(g *genesis.Genesis) {
	good := map[string]*request{}
	for _, x := range slices.Concat(b.Body.Orders, b.Body.Actions) {
		if x.Request == nil {
			continue
		}
		c, raw := carried{Excerpt: x}, x.Request.Encoding()
		if good[raw] == nil {
			good[raw], c.fault = verifyRequest(g, []byte(raw))
		}
		if c.fault == nil && !good[raw].carries(&x) {
			c.fault = errors.New("its request means something else")
		} else if c.fault == nil {
			c.expiresAfter = good[raw].expiresAfter
		}
		b.carried = append(b.carried, c)
	}
}

// checkBody checks that a block carries what traders signed and sent.
func (c *checker) checkBody(b *contents) {
	for i := range b.carried {
		x := &b.carried[i]
		if x.Request != nil {
			c.Requests++
		}
		if c.fails(Signed, x.fault == nil && c.wasSent(x)) {
			c.broke(Signed, b.height, "%v did not sign and send action %d (%v): %+v", x.Account, x.ID(), cmp.Or(x.fault, errNotSent), x.Action)
		}
	}
}

var errNotSent = errors.New("it is well signed")

func (c *checker) wasSent(x *carried) bool {
	t := c.trader(x.Account)
	if x.Action.Kind == envelope.Place {
		o := t.order(x.ID())
		return o != nil && o.signed() == x.Action.Order && o.expiresAfter == x.expiresAfter &&
			o.signer(x.Account) == x.Signer
	}
	sent := t.transfers[x.ID()]
	return c.isClerksConsent(&x.Excerpt) || sent != nil && sent.signer == x.Signer && bytes.Equal(sent.action, x.Action.Append(nil))
}

// checkMatches checks that a block's fills are the ones that it carries, and that it carries nothing else.
func (b *contents) checkMatches() {
	matches, orders := b.Body.Matches, b.Body.Orders
	unmatched := b.unmatched()
	isMassBankruptcy := unmatched > maxMatchedBankruptcyFills && !slices.ContainsFunc(b.fills[:unmatched], hasAnOrder)
	if unmatched != 0 && !isMassBankruptcy {
		b.broke(Signed, b.height, "%d fills have %d matches behind them", len(b.fills), len(matches))
		return
	}
	used := map[block.Party]bool{}
	behind := func(p block.Party, i uint32) bool {
		used[block.Party{Account: p.Account, Order: p.Order}] = true
		return int(i) < len(orders) && orders[i].Account == p.Account && orders[i].ID() == p.Order
	}
	for i, m := range matches {
		f := &b.fills[unmatched+i]
		maker := m.Kind != block.Deleverage && behind(f.Maker, m.Maker) || m.Kind == block.Deleverage && f.Maker.Account == m.Counterparty
		taker := m.Kind == block.Trade && behind(f.Taker, m.Taker) || m.Kind != block.Trade && f.Taker.Account == m.Account
		isOfItsKind := f.Kind == m.Kind || f.IsForWithdrawal() && m.Kind == block.Liquidation
		if !isOfItsKind || f.Size != m.Size || !maker || !taker {
			b.broke(Signed, b.height, "fill %d, %+v, is not that of the signed orders in match %+v", unmatched+i, *f, m)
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

// unmatched is how many of the block's first fills its body leaves out.
func (b *contents) unmatched() int { return len(b.fills) - len(b.Body.Matches) }

func hasAnOrder(f block.Fill) bool { return f.Kind != block.Deleverage }
