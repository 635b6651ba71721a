package eip712

import (
	"strconv"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A message gives a subaccount by its address, from which its number can only be found by
// trying each. So messages reach only an owner's first few.
const (
	MaxSubaccounts    = 10
	MaxSubaccountName = 64 // bytes, which hold any 16 characters
)

// SubaccountNumber says which of an owner's first few subaccounts is at an address, if any is.
func SubaccountNumber(owner, address unit.Address) (uint16, bool) {
	for n := range uint16(MaxSubaccounts) {
		if owner.Subaccount(n) == address {
			return n, true
		}
	}
	return 0, false
}

// walletsSubaccount reads an API wallet's name. If its first word is "sub:" and a
// number, the wallet is for the signer's subaccount of that number.
func walletsSubaccount(name string) (uint16, bool) {
	word, _, _ := strings.Cut(name, " ")
	digits, prefixed := strings.CutPrefix(word, "sub:")
	n, err := strconv.ParseUint(digits, 10, 16)
	return uint16(n), prefixed && err == nil
}
