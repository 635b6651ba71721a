package ledger

// Hyperliquid's Rust SDK takes its nonces from a counter, which it puts right only when that is five minutes behind the clock.
// So a request to trade may be genesis.CounterLag older than the nonce window allows, if its API wallet has asked for that by
// its name. In protocol 4 every signer's may be. This file has the ledger's side of that, which is the outer bound.
// The book decides which such requests are new: see match/late.go.

import (
	"slices"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// isKeptLong reports whether the records of a seal, which may be nil, outlast the long window. That does not depend on who has asked
// for the window, so no change of a wallet's name lets a request act twice. It is false for one that a block before protocol 4
// could have taken or cancelled.
func (h *head) isKeptLong(seal *envelope.Seal) bool {
	return seal != nil && seal.Request != nil && seal.Request.Trades() && h.protocol >= genesis.Protocol4 && seal.Nonce >= h.FirstLateID()
}

// FirstLateID is the lowest that may be late.
func (h *head) FirstLateID() unit.ID {
	if h.protocol4From == unit.TimeOf(h.genesis.Time) {
		return 0
	}
	return unit.ID(h.protocol4From+h.genesis.Rules.TargetAhead()) + 2*unit.ID(unit.Millisecond)
}

// asksForSlowNonces reports whether one of those keys is the wallet, under such a name.
func asksForSlowNonces(keys []Key, wallet unit.Address) bool {
	return slices.ContainsFunc(keys, func(k Key) bool { return k.Address.Is(&wallet) && eip712.AsksForSlowNonces(k.Name) })
}

// HasSlowWallet reports whether an address is an API wallet of t's that asks for slow nonces.
func (t *Trader) HasSlowWallet(wallet unit.Address) bool {
	return asksForSlowNonces(t.own.keys, wallet)
}

// hasAsked reports whether a request's signer, which may be among those keys, had asked for the long window by its nonce.
func hasAsked(seal *envelope.Seal, keys []Key, wallets bindings) bool {
	if !asksForSlowNonces(keys, seal.Signer) {
		return false
	}
	signer := seal.Signer // a copy, so that the seal stays off the heap
	w, _ := wallets.Get(signer[:])
	return seal.Nonce >= w.slowSince
}

// MayBeLate reports whether a seal, which may be nil, has the long window.
func (s *State) MayBeLate(seal *envelope.Seal) bool {
	if !s.isKeptLong(seal) || s.protocol < genesis.Protocol5 {
		return s.isKeptLong(seal)
	}
	a, exists := s.Account(seal.Account)
	return exists && hasAsked(seal, a.keys, &s.wallets)
}

// MayBeLate is that of a State. Only the goroutine that has the seal's account may call it.
func (d *Draft) MayBeLate(seal *envelope.Seal) bool {
	if !d.isKeptLong(seal) || d.protocol < genesis.Protocol5 {
		return d.isKeptLong(seal)
	}
	t := d.Trader(seal.Account)
	return t != nil && hasAsked(seal, t.own.keys, d.wallets)
}

// A lateness is the MayBeLate of a State or of a Draft.
type lateness func(*envelope.Seal) bool

// Window is how long after its ID a block may take an action under that seal.
func (s *State) Window(seal *envelope.Seal) unit.Time {
	if s.MayBeLate(seal) {
		return s.LongWindow()
	}
	return s.genesis.Rules.NonceBehind
}

// LongWindow is the Window of a seal that may be late.
func (h *head) LongWindow() unit.Time { return h.genesis.Rules.NonceBehind + genesis.CounterLag }

// LatestExpiry is that of an order under a seal, if the seal may be late. A request's IOC order gets its deadline from its nonce,
// which says little of when a counter's was signed. So it may fill for as long as the request may arrive.
func (h *head) LatestExpiry(seal *envelope.Seal, o *envelope.Order) unit.Height {
	if !h.isKeptLong(seal) || o.TimeInForce.Rests() || o.Trigger != envelope.NoTrigger {
		return o.Expiry
	}
	end := unit.Time(seal.Request.Nonce)*unit.Millisecond + min(h.LongWindow(), h.genesis.Rules.RequestLifetime())
	if limit := unit.Time(seal.Request.ExpiresAfter) * unit.Millisecond; limit != 0 {
		end = min(end, limit)
	}
	return max(o.Expiry, unit.Height(end))
}

// withLatestExpiry is o with the expiry that its seal allows.
func (h *head) withLatestExpiry(seal *envelope.Seal, o *envelope.Order, mayBeLate lateness) *envelope.Order {
	expiry := h.LatestExpiry(seal, o)
	if expiry == o.Expiry || !mayBeLate(seal) {
		return o
	}
	extended := *o
	extended.Expiry = expiry
	return &extended
}

// SlowNoncesHint ends the refusal of a request that is as old as a counter's might be, if its wallet has not asked for that. It is otherwise empty.
func (s *State) SlowNoncesHint(seal *envelope.Seal, now unit.Time) string {
	if age := now - seal.Nonce.Time(); age < envelope.ImmediateLifetime || age > s.LongWindow() || !s.isKeptLong(seal) || s.MayBeLate(seal) {
		return ""
	}
	return ". If your client counts its nonces, as Hyperliquid's Rust SDK does, sign with an API wallet whose name has the word " + eip712.SlowNonces
}
