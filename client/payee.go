package client

import (
	"bytes"
	"encoding/hex"
	"regexp"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// testdata/payments.json holds this file and the TypeScript client to the same rules.

var (
	addressLike = regexp.MustCompile(`^(0[xX]\w*|[[:xdigit:]]{40})$`)
	// Some chains' addresses are 32 bytes long, and have no checksum.
	longAddress = regexp.MustCompile(`^0x[[:xdigit:]]{64}$`)
	// Chains keep such addresses for burning tokens and for built-in contracts. No search could find a key with so many zeros.
	keyless = regexp.MustCompile(`^0x(dead)?0{28}`)
	// unseen is what a paste can bring along at either end, and nobody sees.
	unseen = regexp.MustCompile(`^[\p{Z}\p{Cc}\p{Cf}]+|[\p{Z}\p{Cc}\p{Cf}]+$`)
)

// fundPrefix begins the addresses of the insurance fund and the treasury.
const fundPrefix = "halyard/"

// ParsePayee reads an address that a person has typed in order to pay it. A payment cannot be taken back,
// so it refuses the zero address, and mixed case that is not the address's checksum by EIP-55.
func ParsePayee(text string) (unit.Address, error) {
	address, err := unit.ParseAddress(text)
	if err != nil {
		return unit.Address{}, refusal.Errorf(refusal.Malformed, "%v", err)
	}
	digits := strings.TrimPrefix(text, "0x")
	mixedCase := digits != strings.ToLower(digits) && digits != strings.ToUpper(digits)
	if mixedCase && "0x"+digits != WithChecksum(address) {
		return unit.Address{}, refusal.Errorf(refusal.Malformed, "%s has a mistake in it: its capital letters do not fit its checksum", text)
	}
	return address, checkOwned(address)
}

// CheckDestination refuses a withdrawal's destination that looks like an address, unless ParsePayee takes it
// and it can exist outside the exchange. Any other text passes.
func CheckDestination(text string) error {
	if !addressLike.MatchString(unseen.ReplaceAllString(text, "")) || longAddress.MatchString(text) {
		return nil
	}
	address, err := ParsePayee(text)
	if bytes.HasPrefix(address[:], []byte(fundPrefix)) {
		return refusal.Errorf(refusal.Malformed, "%s is one of the exchange's funds, which only a transfer or a deposit can reach", text)
	}
	if err == nil && keyless.MatchString(address.String()) {
		return refusal.Errorf(refusal.Malformed, "nobody has the key to %s, so the money would be lost", text)
	}
	return err
}

func checkOwned(address unit.Address) error {
	if address == (unit.Address{}) {
		return refusal.Errorf(refusal.Malformed, "nobody owns the zero address, so the money would be lost")
	}
	return nil
}

// checkPayees refuses actions among which is a payment that would surely be lost.
func checkPayees(actions []envelope.Action) (err error) {
	for i := 0; i < len(actions) && err == nil; i++ {
		switch a := &actions[i]; {
		case a.Account == nil:
		case a.Kind == envelope.Withdraw:
			err = CheckDestination(a.Account.Destination)
		case a.Kind == envelope.Transfer:
			err = checkOwned(a.Account.Address)
		}
	}
	return err
}

// WithChecksum writes an address in the mixed case of EIP-55.
func WithChecksum(address unit.Address) string {
	digits := []byte(hex.EncodeToString(address[:]))
	sum := signature.Keccak(digits)
	hash := hex.EncodeToString(sum[:])
	for i, digit := range digits {
		if digit >= 'a' && hash[i] >= '8' {
			digits[i] -= 'a' - 'A'
		}
	}
	return "0x" + string(digits)
}
