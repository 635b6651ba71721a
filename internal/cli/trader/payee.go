package trader

import (
	"encoding/hex"
	"fmt"
	"regexp"
	"strings"

	"github.com/halyard-exchange/halyard/internal/cli/usage"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var (
	addressLike = regexp.MustCompile(`^0x\w*$`)
	// Some chains' addresses are 32 bytes long, and have no checksum.
	longAddress = regexp.MustCompile(`^0x[[:xdigit:]]{64}$`)
)

// checkPayee refuses text that looks like an address and is surely a slip, since a payment cannot be taken back.
// Any other text passes.
func checkPayee(text string) error {
	if !addressLike.MatchString(text) || longAddress.MatchString(text) {
		return nil
	}
	address, err := unit.ParseAddress(text)
	if err != nil {
		return fmt.Errorf("%w: %w", usage.Err, err)
	}
	if address == (unit.Address{}) {
		return fmt.Errorf("%w: nobody owns the zero address, so the money would be lost", usage.Err)
	}
	digits := strings.TrimPrefix(text, "0x")
	mixedCase := digits != strings.ToLower(digits) && digits != strings.ToUpper(digits)
	if mixedCase && digits != withChecksum(address) {
		return fmt.Errorf("%w: %s has a mistake in it: its capital letters do not fit its checksum", usage.Err, text)
	}
	return nil
}

// withChecksum is an address's digits in the mixed case of EIP-55.
func withChecksum(address unit.Address) string {
	digits := []byte(hex.EncodeToString(address[:]))
	sum := signature.Keccak(digits)
	hash := hex.EncodeToString(sum[:])
	for i, digit := range digits {
		if digit >= 'a' && hash[i] >= '8' {
			digits[i] -= 'a' - 'A'
		}
	}
	return string(digits)
}
