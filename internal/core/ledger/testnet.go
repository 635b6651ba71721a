package ledger

import (
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// needsOwnChain reports whether x would give away real money, or the right to trade it, on a signature
// for Hyperliquid's testnet. Anyone can replay such a signature here. It may still remove a wallet, since its owner may have no other way to.
// And it may approve a builder, who gets nothing but by orders that name it.
func needsOwnChain(g *genesis.Genesis, p genesis.Protocol, x *envelope.Excerpt) bool {
	if p < genesis.Protocol2 || x.Request == nil || !x.Request.Type.ByOwner() {
		return false
	}
	return !x.IsRevocation() && x.Action.Kind != envelope.ApproveBuilder && !g.TrustsWithMoney(x.Request.Domain)
}
