// Package keyring derives every key of a lab run from the workload's seed, so
// that the genesis, the clients and the checker agree without sharing a file.
// Anyone can compute these keys: they must never guard real money.
package keyring

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"
)

// Account is the key of the account with that number in the population.
func Account(seed int64, number int) ed25519.PrivateKey { return derive(seed, "account", number) }

// Validator is the key of the validator with that index in genesis.
func Validator(seed int64, index int) ed25519.PrivateKey { return derive(seed, "validator", index) }

// Custodian is the one key that vouches for deposits.
func Custodian(seed int64) ed25519.PrivateKey { return derive(seed, "custodian", 0) }

func derive(seed int64, role string, n int) ed25519.PrivateKey {
	secret := sha256.Sum256(fmt.Appendf(nil, "halyard-lab/%d/%s/%d", seed, role, n))
	return ed25519.NewKeyFromSeed(secret[:])
}
