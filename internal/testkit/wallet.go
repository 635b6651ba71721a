package testkit

import (
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Wallet is the Ethereum key that goes by a name.
func Wallet(name string) *signature.WalletKey {
	return new(signature.WalletKey(unit.Sum([]byte("halyard/testkit/wallet/" + name))))
}

// Request signs actions as hyperliquid.Sign does. If change is not nil, it may first edit the message.
// A key that signs for another account is taken for that account's only API wallet.
func Request(g *genesis.Genesis, key *signature.WalletKey, account unit.Address, nonce unit.ID, change func(*eip712.Message), actions ...envelope.Action) *envelope.Envelope {
	m, err := hyperliquid.MessageOf(g, nonce, actions...)
	if err != nil {
		panic(err)
	}
	if change != nil {
		change(m)
	}
	e, err := envelope.Wrap(g, m, key.Sign(m.Digest()), key.Address(), account)
	if err == nil && e.Signer != account {
		e, err = e.InSlot(envelope.FirstSlot)
	}
	if err != nil {
		panic(err)
	}
	return e
}
