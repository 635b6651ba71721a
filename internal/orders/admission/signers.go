package admission

// This file remembers which trading key placed each open order. Outcomes do not say, so it is taken from the block's envelopes.

import (
	"hash/maphash"
	"slices"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// noTradingKey stands for an account's own key, and for a signer that is not known.
const noTradingKey key = 0

// mostSigners bounds the trading keys that are told apart while an account has open orders. Later ones are not known.
const mostSigners = 1 << 10

func tradingKeyOf(e *envelope.Envelope) key {
	if e.Signer == e.Account {
		return noTradingKey
	}
	return key(maphash.Bytes(seed, e.Signer[:]))
}

// blockSigners says who signed the orders of the block that is being followed.
// Most accounts use one key in a block, so only the others' orders are listed one by one.
type blockSigners struct {
	byAccount map[key]accountSigner
	byOrder   map[key]key
	unlisted  []placer // the block's envelopes that byOrder has yet to consider
}

type accountSigner struct {
	signer  key
	isMixed bool // the account has used several keys
}

type placer struct {
	*envelope.Envelope
	account, signer key
}

func newBlockSigners() blockSigners {
	return blockSigners{byAccount: map[key]accountSigner{}, byOrder: map[key]key{}}
}

// note must be told of all the block's envelopes before any signer is asked for.
func (b *blockSigners) note(account key, e *envelope.Envelope) {
	signer := tradingKeyOf(e)
	b.unlisted = append(b.unlisted, placer{e, account, signer})
	if known, isKnown := b.byAccount[account]; !isKnown {
		b.byAccount[account] = accountSigner{signer: signer}
	} else if known.signer != signer && !known.isMixed {
		b.byAccount[account] = accountSigner{isMixed: true}
	}
}

// ofOrder is the signer of an order that the block has placed for such an account.
func (b *blockSigners) ofOrder(account accountSigner, order key) key {
	if !account.isMixed {
		return account.signer
	}
	for _, p := range b.unlisted {
		if b.byAccount[p.account].isMixed {
			b.list(p)
		}
	}
	b.forgetUnlisted()
	return b.byOrder[order]
}

// list notes an envelope's orders. If two keys have used one ID, the outcomes do not say whose order it is.
func (b *blockSigners) list(p placer) {
	for i := range p.Actions {
		if p.Actions[i].Kind != envelope.Place {
			continue
		}
		order := orderKey(p.account, p.ID(i))
		if other, isUsed := b.byOrder[order]; isUsed && other != p.signer {
			b.byOrder[order] = noTradingKey
		} else {
			b.byOrder[order] = p.signer
		}
	}
}

func (b *blockSigners) forgetUnlisted() {
	clear(b.unlisted)
	b.unlisted = b.unlisted[:0]
}

func (b *blockSigners) clear() {
	clear(b.byAccount)
	clear(b.byOrder)
	b.forgetUnlisted()
}

// numberOf gives a signer a number among the account's, from 1. It is 0 for one that is not to be remembered.
func (a *accountOrders) numberOf(signer key) lease {
	if signer == noTradingKey {
		return 0
	}
	for i, known := range slices.Backward(a.signers) {
		if known == signer {
			return lease(i + 1)
		}
	}
	if len(a.signers) == mostSigners {
		return 0
	}
	a.signers = append(a.signers, signer)
	return lease(len(a.signers))
}

// signerOf is the trading key that placed an order in the book, if this validator saw that.
func (o *openOrders) signerOf(account key, id unit.ID) key {
	l, _ := o.keys.find(orderKey(account, id))
	// Two accounts' keys may collide, so the number may be another's.
	if a, number := o.accounts[account], int(l&signerMask); l.isForever() && a != nil && number > 0 && number <= len(a.signers) {
		return a.signers[number-1]
	}
	return noTradingKey
}
