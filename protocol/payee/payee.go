// Package payee reads whom a payment is for, and refuses what nobody could spend. A payment cannot be taken back.
//
// It judges by the text or the address alone. The ledger adds what only it knows, such as which addresses are vaults.
// From protocol 5 blocks depend on these verdicts, so they can change only with a protocol. For the same reason the
// patterns name only ASCII: Unicode's classes differ between releases of Go.
//
// testdata/payees.json holds the ledger, the APIs and every client to the same verdicts.
package payee

import (
	"bytes"
	"encoding/hex"
	"regexp"
	"strings"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// ownPrefix begins the exchange's own addresses, to which there is no key.
const ownPrefix = "halyard/"

// burnPrefixes begin the addresses that chains keep for burning tokens and for built-in contracts.
// No search could find a key whose address has so many equal digits.
var burnPrefixes = [][]byte{
	make([]byte, 14),
	append([]byte{0xde, 0xad}, make([]byte, 14)...),
	bytes.Repeat([]byte{0xff}, 14),
}

var (
	wholeAddress = regexp.MustCompile(`^(0x)?[0-9a-fA-F]{40}$`)
	// Some chains' addresses are 32 bytes long, and have no checksum.
	longAddress = regexp.MustCompile(`^(0x)?[0-9a-fA-F]{64}$`)
	hasWord     = regexp.MustCompile(`[0-9a-zA-Z]{2}`)

	// These find the remains of an address: its 0x, the short form that screens show, or most of its digits.
	prefixOrShortForm = regexp.MustCompile(`(^|[^0-9a-zA-Z])0[xX]|[0-9a-fA-F]{4}(…|\.\.\.)[0-9a-fA-F]{4}`)
	runOfDigits       = regexp.MustCompile(`[0-9a-fA-FoOlI]{36,}`)
	hasFourLetters    = regexp.MustCompile(`([a-fA-F].*){4}`) // which a bank's long numbers do not
	unseen            = regexp.MustCompile(`[^!-~]`)
)

// Check refuses an address that cannot be paid inside the exchange, since nobody has its key. The two funds can be.
func Check(address unit.Address) error {
	if isFund(address) {
		return nil
	}
	isKeyless := bytes.HasPrefix(address[:], []byte(ownPrefix))
	for _, prefix := range burnPrefixes {
		isKeyless = isKeyless || bytes.HasPrefix(address[:], prefix)
	}
	if isKeyless {
		return refusal.Errorf(refusal.Malformed, "nobody has the key to %v, so the money would be lost", address)
	}
	return nil
}

func isFund(address unit.Address) bool {
	return address == genesis.InsuranceAddress || address == genesis.TreasuryAddress
}

// Parse reads an address that is to be paid inside the exchange. It refuses what Check does,
// and mixed case that is not the address's checksum by EIP-55.
func Parse(text string) (unit.Address, error) {
	address, err := unit.ParseAddress(text)
	if err != nil {
		return unit.Address{}, refusal.Errorf(refusal.Malformed, "%v", err)
	}
	digits := strings.TrimPrefix(text, "0x")
	isMixedCase := digits != strings.ToLower(digits) && digits != strings.ToUpper(digits)
	if isMixedCase && "0x"+digits != WithChecksum(address) {
		return unit.Address{}, refusal.Errorf(refusal.Malformed, "%s has a mistake in it: its capital letters do not fit its checksum", text)
	}
	return address, Check(address)
}

// ReadDestination returns the addresses that a withdrawal's destination names. A destination is one address, or else
// words for the custodians, among which whole addresses may stand between plain spaces. It refuses an address that
// Parse does or that exists only inside the exchange, and any text that looks like a damaged address.
func ReadDestination(text string) (named []unit.Address, err error) {
	words := strings.Split(text, " ")
	var others []string
	for _, word := range words {
		switch {
		case wholeAddress.MatchString(word):
			address, err := Parse(word)
			if err != nil {
				return nil, err
			}
			if isFund(address) {
				return nil, refusal.Errorf(refusal.Malformed, "%s is one of the exchange's funds, which only a transfer or a deposit can reach", word)
			}
			named = append(named, address)
		case !longAddress.MatchString(word):
			others = append(others, word)
		}
	}
	rest := strings.Join(others, " ")
	isStrayBesideAddress := len(words) > 1 && len(others) < len(words) && !hasWord.MatchString(rest)
	if isStrayBesideAddress || looksLikeAddress(rest) {
		const advice = "%q looks like a damaged address: give 0x and 40 hex digits, with nothing before, after or among them"
		return nil, refusal.Errorf(refusal.Malformed, advice, text)
	}
	return named, nil
}

func looksLikeAddress(text string) bool {
	for _, run := range runOfDigits.FindAllString(unseen.ReplaceAllString(text, ""), -1) {
		if hasFourLetters.MatchString(run) {
			return true
		}
	}
	return prefixOrShortForm.MatchString(text)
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
