package genesis

import "github.com/halyard-exchange/halyard/protocol/unit"

// The addresses of the two funds are their names in ASCII, padded with zeros, so nobody has their keys.
var (
	// InsuranceAddress is where anyone can pay into the insurance fund, from protocol 2 on. It has no account.
	InsuranceAddress = unit.Address([]byte("halyard/insurance\x00\x00\x00"))
	// TreasuryAddress is the same for the treasury, from protocol 3 on.
	// It is also the sender that a history gives for a payout of the treasury, and the receiver for the fee on a withdrawal.
	TreasuryAddress = unit.Address([]byte("halyard/treasury\x00\x00\x00\x00"))
)
