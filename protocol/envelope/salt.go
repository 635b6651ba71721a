package envelope

// A wallet signs equal messages alike. So two equal payments of one millisecond would be one envelope, and both payers
// would take its outcome for their own. From protocol 3 a salt after the network's own chain tells them apart.

import (
	"regexp"

	"github.com/halyard-exchange/halyard/protocol/eip712"
)

var saltedChain = regexp.MustCompile(`^(Halyard:[^#]*)#[0-9a-f]{16}$`)

// unsaltedDomain is m's domain without the salt that a payment may have.
func unsaltedDomain(m *eip712.Message) string {
	if m.Type.IsPayment() {
		if parts := saltedChain.FindStringSubmatch(m.Domain); parts != nil {
			return parts[1]
		}
	}
	return m.Domain
}

// IsSalted reports whether s is of a payment with a salt, which the protocols before 3 find wrongly signed.
func (s *Seal) IsSalted() bool {
	return s.Request != nil && unsaltedDomain(&s.Request.Message) != s.Request.Domain
}
