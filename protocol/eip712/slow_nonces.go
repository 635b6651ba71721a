package eip712

import (
	"slices"
	"strings"
)

// SlowNonces is the word in an API wallet's name by which it asks for the long window of nonces.
const SlowNonces = "nonce:slow"

// AsksForSlowNonces reports whether a wallet's name has that word.
func AsksForSlowNonces(name string) bool {
	return strings.Contains(name, SlowNonces) && slices.Contains(strings.Split(name, " "), SlowNonces)
}
