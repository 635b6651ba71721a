// Package signature makes and checks ed25519 signatures, and the secp256k1
// ones of Ethereum wallets.
//
// Verification of ed25519 follows ZIP-215, under which a batch and a single check agree
// on every input. Were it otherwise, a crafted signature could split
// validators that happened to batch it differently.
package signature

import (
	"crypto/ed25519"
	"crypto/rand"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Signature is an ed25519 signature.
type Signature [64]byte

// Message is what gets signed: the purpose and the chain, then the content.
// So no signature can be reused for another purpose or on another chain.
func Message(purpose, chainID string, content []byte) []byte {
	return AppendMessage(make([]byte, 0, 2+len(purpose)+len(chainID)+len(content)), purpose, chainID, content)
}

// AppendMessage appends a Message to b.
func AppendMessage(b []byte, purpose, chainID string, content []byte) []byte {
	return append(wire.AppendBytes(wire.AppendBytes(b, purpose), chainID), content...)
}

// Sign signs message.
func Sign(key ed25519.PrivateKey, message []byte) Signature {
	return Signature(voi.Sign(voi.PrivateKey(key), message))
}

// SignUnique is Sign with randomness added to the signature's nonce, so that no two calls give the same signature.
// The nonce still depends on the key and the message, so poor randomness cannot give the key away.
func SignUnique(key ed25519.PrivateKey, message []byte) Signature {
	signed, err := voi.PrivateKey(key).Sign(rand.Reader, message, &voi.Options{AddedRandomness: true})
	if err != nil {
		panic(err) // as Sign does: the key has the wrong length
	}
	return Signature(signed)
}

// IsSound reports whether only the holder of a secret can sign for a key. Nobody can sign for one that is
// no point of the curve. Anyone can for a point of small order, such as 32 zero bytes.
func IsSound(key unit.Key) bool {
	point := decodePoint(key)
	return point != nil && !point.IsSmallOrder()
}

// KeyOf is the public half of key.
func KeyOf(key ed25519.PrivateKey) unit.Key { return unit.Key(key[ed25519.SeedSize:]) }

// Verify checks one signature.
func Verify(key unit.Key, message []byte, sig Signature) bool {
	var batch Batch
	batch.Add(key, message, sig)
	good, _ := batch.Verify()
	return good
}
