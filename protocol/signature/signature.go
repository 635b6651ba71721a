// Package signature makes and checks ed25519 signatures.
//
// Verification follows ZIP-215, under which a batch and a single check agree
// on every input. Were it otherwise, a crafted signature could split
// validators that happened to batch it differently.
package signature

import (
	"crypto/ed25519"

	voi "github.com/oasisprotocol/curve25519-voi/primitives/ed25519"
	"github.com/oasisprotocol/curve25519-voi/primitives/ed25519/extra/cache"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Signature is an ed25519 signature.
type Signature [64]byte

// Message is what gets signed: the purpose and the chain, then the content.
// So no signature can be reused for another purpose or on another chain.
func Message(purpose, chainID string, content []byte) []byte {
	b := make([]byte, 0, 2+len(purpose)+len(chainID)+len(content))
	return append(wire.AppendBytes(wire.AppendBytes(b, purpose), chainID), content...)
}

// Sign signs message.
func Sign(key ed25519.PrivateKey, message []byte) Signature {
	return Signature(voi.Sign(voi.PrivateKey(key), message))
}

// KeyOf is the public half of key.
func KeyOf(key ed25519.PrivateKey) unit.Key { return unit.Key(key[ed25519.SeedSize:]) }

// cachedKeys bounds the expanded keys kept, at about 1.5 KiB each. Expanding
// a key costs as much as checking a signature in a batch. The cache changes
// no answer.
const cachedKeys = 1 << 15

var (
	zip215 = &voi.Options{Verify: voi.VerifyOptionsZIP_215}
	keys   = cache.NewVerifier(cache.NewLRUCache(cachedKeys))
)

// Verify checks one signature.
func Verify(key unit.Key, message []byte, sig Signature) bool {
	return keys.VerifyWithOptions(key[:], message, sig[:], zip215)
}

// Batch checks many signatures at a third of the cost of checking each. The
// zero Batch is empty. It belongs to one goroutine.
type Batch struct {
	verifier *voi.BatchVerifier
	count    int
}

// Add queues a signature.
func (b *Batch) Add(key unit.Key, message []byte, sig Signature) {
	if b.verifier == nil {
		b.verifier = voi.NewBatchVerifier()
	}
	keys.AddWithOptions(b.verifier, key[:], message, sig[:], zip215)
	b.count++
}

// Len is the number of signatures queued.
func (b *Batch) Len() int { return b.count }

// Verify reports whether all are good, and which are, in the order added.
// It leaves the batch empty.
func (b *Batch) Verify() (all bool, each []bool) {
	if b.count == 0 {
		return true, nil
	}
	all, each = b.verifier.Verify(nil)
	b.verifier.Reset()
	b.count = 0
	return all, each
}
