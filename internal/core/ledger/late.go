package ledger

// Hyperliquid's Rust SDK takes its nonces from a counter, which it puts right only when that is five minutes behind the clock.
// So from protocol 4, a request to trade may be genesis.CounterLag older than the nonce window allows. This file has the
// ledger's side of that, which is the outer bound. The book decides which such requests are new: see match/late.go.

import (
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// MayBeLate reports whether a seal, which may be nil, has the longer window. One that a block of an earlier
// protocol could have taken or cancelled does not, since that block kept no record for so long.
func (h *head) MayBeLate(seal *envelope.Seal) bool {
	return seal != nil && seal.Request != nil && seal.Request.Trades() && h.protocol >= genesis.Protocol4 && seal.Nonce >= h.FirstLateID()
}

// FirstLateID is the lowest that MayBeLate allows.
func (h *head) FirstLateID() unit.ID {
	if h.protocol4From == unit.TimeOf(h.genesis.Time) {
		return 0
	}
	return unit.ID(h.protocol4From+h.genesis.Rules.TargetAhead()) + 2*unit.ID(unit.Millisecond)
}

// Window is how long after its ID a block may take an action under that seal.
func (h *head) Window(seal *envelope.Seal) unit.Time {
	if h.MayBeLate(seal) {
		return h.genesis.Rules.NonceBehind + genesis.CounterLag
	}
	return h.genesis.Rules.NonceBehind
}

// LatestExpiry is that of an order under a seal. A request's IOC order gets its deadline from its nonce,
// which says little of when a counter's was signed. So it may fill for as long as the request may arrive.
func (h *head) LatestExpiry(seal *envelope.Seal, o *envelope.Order) unit.Height {
	if !h.MayBeLate(seal) || o.TimeInForce.Rests() || o.Trigger != envelope.NoTrigger {
		return o.Expiry
	}
	end := unit.Time(seal.Request.Nonce)*unit.Millisecond + min(h.Window(seal), h.genesis.Rules.RequestLifetime())
	if limit := unit.Time(seal.Request.ExpiresAfter) * unit.Millisecond; limit != 0 {
		end = min(end, limit)
	}
	return max(o.Expiry, unit.Height(end))
}

// withLatestExpiry is o with that expiry.
func (h *head) withLatestExpiry(seal *envelope.Seal, o *envelope.Order) *envelope.Order {
	expiry := h.LatestExpiry(seal, o)
	if expiry == o.Expiry {
		return o
	}
	extended := *o
	extended.Expiry = expiry
	return &extended
}
