// Package keyring derives every key of a lab run from the workload's seed, so
// that the genesis, the clients and the checker agree without sharing a file.
// Anyone can compute these keys: they must never guard real money.
package keyring

import (
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Account is the key of the account with that number in the population.
func Account(seed int64, number int) ed25519.PrivateKey { return derive(seed, "account", number) }

// Wallet is that account's key, if it signs with an Ethereum wallet.
func Wallet(seed int64, number int) *signature.WalletKey {
	return new(signature.WalletKey(secret(seed, "wallet", number)))
}

// Address is that of an account, which depends on how it signs.
func Address(seed int64, number int, wallet bool) unit.Address {
	if wallet {
		return Wallet(seed, number).Address()
	}
	return signature.KeyOf(Account(seed, number)).Address()
}

// TradingKey is the key of that number, from 1, that a native account may grant.
func TradingKey(seed int64, account, number int) ed25519.PrivateKey {
	return derive(seed, fmt.Sprintf("account/%d/key", account), number)
}

// APIWallet is the wallet of that number, from 1, that an account with a wallet may approve.
func APIWallet(seed int64, account, number int) *signature.WalletKey {
	return new(signature.WalletKey(secret(seed, fmt.Sprintf("wallet/%d/key", account), number)))
}

// DelegateAddress is the address of an account's TradingKey or APIWallet.
func DelegateAddress(seed int64, account, number int, wallet bool) unit.Address {
	if wallet {
		return APIWallet(seed, account, number).Address()
	}
	return signature.KeyOf(TradingKey(seed, account, number)).Address()
}

// Validator is the key of the validator with that index in genesis.
func Validator(seed int64, index int) ed25519.PrivateKey { return derive(seed, "validator", index) }

// Operator is the key with which a validator's operator signs decrees.
func Operator(seed int64, index int) ed25519.PrivateKey { return derive(seed, "operator", index) }

// Clerk is the key that sends decrees. It has no account, unless it is to be the backstop.
func Clerk(seed int64) ed25519.PrivateKey { return derive(seed, "clerk", 0) }

// Observer is the node key of the observer with that number.
func Observer(seed int64, node int) ed25519.PrivateKey { return derive(seed, "observer", node) }

// Custodian is the one key that vouches for deposits.
func Custodian(seed int64) ed25519.PrivateKey { return derive(seed, "custodian", 0) }

func derive(seed int64, role string, n int) ed25519.PrivateKey {
	s := secret(seed, role, n)
	return ed25519.NewKeyFromSeed(s[:])
}

func secret(seed int64, role string, n int) [sha256.Size]byte {
	return sha256.Sum256(fmt.Appendf(nil, "halyard-lab/%d/%s/%d", seed, role, n))
}
