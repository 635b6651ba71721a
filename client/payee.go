package client

import (
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/payee"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ParsePayee reads an address that a person has typed in order to pay it. A payment cannot be taken back, so it
// refuses an address to which nobody has the key, and mixed case that is not the address's checksum by EIP-55.
func ParsePayee(text string) (unit.Address, error) { return payee.Parse(text) }

// CheckDestination refuses a withdrawal's destination that looks like a damaged address, or names one that ParsePayee
// refuses or that exists only inside the exchange. Any other text passes.
func CheckDestination(text string) error {
	_, err := payee.ReadDestination(text)
	return err
}

// checkPayees refuses actions among which is a payment that would surely be lost.
func checkPayees(actions []envelope.Action) (err error) {
	for i := 0; i < len(actions) && err == nil; i++ {
		switch a := &actions[i]; {
		case a.Account == nil:
		case a.Kind == envelope.Withdraw:
			err = CheckDestination(a.Account.Destination)
		case a.Kind == envelope.Transfer:
			err = payee.Check(a.Account.Address)
		}
	}
	return err
}

// WithChecksum writes an address in the mixed case of EIP-55.
func WithChecksum(address unit.Address) string { return payee.WithChecksum(address) }
