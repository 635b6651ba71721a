package genesis

import (
	"slices"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Domains lists the names under which EIP-712 requests may be signed. With none, a
// network takes no such requests.
//
// Hyperliquid's own names say nothing of the venue: what is signed under one of
// them is good on Hyperliquid, and on every network that lists it.
type Domains struct {
	Sources []string `json:"sources,omitempty"` // for trading actions, in the order to try them
	Chains  []string `json:"chains,omitempty"`  // for account actions
}

var stock = Domains{Sources: []string{"a", "b"}, Chains: []string{"Mainnet", "Testnet"}}

// OwnDomain is the source or chain that no other venue accepts.
func OwnDomain(chainID string) string { return "Halyard:" + chainID }

// OwnDomains accepts nothing that is good elsewhere.
func OwnDomains(chainID string) Domains {
	return Domains{Sources: []string{OwnDomain(chainID)}, Chains: []string{OwnDomain(chainID)}}
}

// StockDomains accepts unmodified clients that are set to Hyperliquid's testnet, and account
// actions for this network alone. Nothing that it accepts moves real money on Hyperliquid.
func StockDomains(chainID string) Domains {
	return Domains{Sources: []string{"b"}, Chains: []string{"Testnet", OwnDomain(chainID)}}
}

// MainnetDomains also accepts what is signed for Hyperliquid's mainnet. Whoever sees
// such a request at one venue can replay it at the other, where it moves real money.
func MainnetDomains(chainID string) Domains {
	return Domains{Sources: slices.Clone(stock.Sources), Chains: append(slices.Clone(stock.Chains), OwnDomain(chainID))}
}

// AcceptsMainnet reports whether anything signed for Hyperliquid's mainnet is good here.
func (d *Domains) AcceptsMainnet() bool {
	return slices.Contains(d.Sources, "a") || slices.Contains(d.Chains, "Mainnet")
}

// DevnetPrefix begins the chain id of a devnet, whose money is worth nothing.
const DevnetPrefix = "devnet"

// IsDevnet reports whether the network's money is worth nothing.
func (g *Genesis) IsDevnet() bool { return strings.HasPrefix(g.ChainID, DevnetPrefix+"-") }

// TrustsWithMoney reports whether a signature for one of the genesis's chains may pay, withdraw or approve a wallet.
//
// People sign freely for a testnet, so from protocol 2 on that counts only on a devnet. The exception is a
// genesis that has no chain of its own, whose accounts might otherwise have no way to withdraw.
func (g *Genesis) TrustsWithMoney(chain string) bool {
	hasOwnChain := slices.Contains(g.EIP712.Chains, OwnDomain(g.ChainID))
	return chain != "Testnet" || g.IsDevnet() || !hasOwnChain
}

func (d *Domains) validate(c *checker, chainID string) {
	check := func(what string, names, stock []string) {
		for i, name := range names {
			c.require(slices.Index(names, name) == i && (name == OwnDomain(chainID) || slices.Contains(stock, name)),
				"eip712 %s: %q is listed twice, or is not one of %q and %q", what, name, stock, OwnDomain(chainID))
		}
	}
	check("sources", d.Sources, stock.Sources)
	check("chains", d.Chains, stock.Chains)
}

// maxRequestLifetime is four weeks.
const maxRequestLifetime = 28 * 24 * hour

// MaxSpan is MaxLifetime as a time: how far ahead a deadline may be.
func (r *Rules) MaxSpan() unit.Time { return unit.Time(r.MaxLifetime) * r.BlockInterval }

// RequestLifetime is how long after its nonce an order of an EIP-712 request may rest.
func (r *Rules) RequestLifetime() unit.Time {
	return min(max(r.MaxSpan()-r.NonceAhead, 0), maxRequestLifetime)
}
