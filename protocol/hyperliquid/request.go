// Package hyperliquid reads the requests that Hyperliquid's clients post to
// /exchange, and turns them into envelopes under the trader's own signature.
//
// Nothing here is trusted: every validator checks the envelope again. See
// "EIP-712 envelopes" in protocol/spec/eip712.md.
package hyperliquid

import (
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/payee"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Request is a signed action. A trading action's Domain is empty, because
// clients do not say which source they signed for.
type Request struct {
	eip712.Message
	Signature signature.Recoverable
}

// UnknownSignerError refuses a request that nobody with an account signed. A
// request that was tampered with gets it too, as its signature is then a stranger's.
type UnknownSignerError struct {
	Signer unit.Address // under the first source that the network accepts
}

func (e *UnknownSignerError) Error() string { return e.Unwrap().Error() }

// Unwrap is the refusal.
func (e *UnknownSignerError) Unwrap() error {
	return refusal.Errorf(refusal.UnknownAccount, "the signer %v has no account, and is no account's API wallet", e.Signer)
}

// Envelope finds the signer, and returns the envelope for its account, verified.
// Item i is its action i. accountOf is the ledger's AccountOf. A trading action
// may cost one recovery for each of g's sources. The errors are refusals.
//
// A key that has only been granted by a vault is unknown to accountOf. So if g has
// several sources, a request for a vault is taken to be from the first signer
// that accountOf knows, or else from that of the first source.
func (r *Request) Envelope(g *genesis.Genesis, accountOf func(signer unit.Address) (unit.Address, bool)) (*envelope.Envelope, error) {
	m, domains := r.Message, g.EIP712.Sources
	if m.Type.ByOwner() {
		domains = []string{m.Domain}
	}
	if len(domains) == 0 {
		return nil, refusal.Errorf(refusal.BadSignature, "this network's genesis accepts no EIP-712 signatures")
	}
	if _, notAddress := unit.ParseAddress(m.Destination); m.Type == eip712.USDSend && notAddress == nil { // The ledger judges the address, but only its text has a checksum.
		if _, err := payee.Parse(m.Destination); err != nil {
			return nil, err
		}
	}
	var first unit.Address
	for i, domain := range domains {
		m.Domain = domain
		signer, ok := signature.Recover(m.Digest(), r.Signature)
		if !ok {
			return nil, refusal.Errorf(refusal.BadSignature, "the signature is nobody's")
		}
		account, known := accountOf(signer)
		if named, ok := m.Names(signer); ok {
			account = named
			known = known || isSubaccount(named, signer) // whose owner may have put all its money there
		}
		if known {
			return r.wrap(g, &m, signer, account)
		}
		if i == 0 {
			first = signer
		}
	}
	if m.Vault == nil {
		return nil, &UnknownSignerError{first}
	}
	m.Domain = domains[0]
	return r.wrap(g, &m, first, *m.Vault)
}

func isSubaccount(address, owner unit.Address) bool {
	_, found := eip712.SubaccountNumber(owner, address)
	return found
}

var errChanged = refusal.Errorf(refusal.Malformed, "the request cannot be carried as it was signed")

// wrap checks the envelope as a peer will, since one that failed there would void
// a whole batch. The signer was recovered from m's digest, so the envelope must have that digest.
func (r *Request) wrap(g *genesis.Genesis, m *eip712.Message, signer, account unit.Address) (*envelope.Envelope, error) {
	e, err := envelope.Wrap(g, m, r.Signature, signer, account)
	if err != nil {
		return nil, err
	}
	if digest, valid := e.RequestDigest(g); !valid || digest != m.Digest() {
		return nil, errChanged
	}
	return e, nil
}
