package signature

import (
	"hash/maphash"
	"sync/atomic"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"
	"golang.org/x/crypto/sha3"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// WalletKey is a secp256k1 private key, as Ethereum wallets hold.
type WalletKey [32]byte

// Recoverable is a secp256k1 signature that reveals its signer: r, s, and the
// parity of R, which is 0 or 1.
type Recoverable [65]byte

// compactBase is what the pure Go library adds to the parity, which it puts first.
const compactBase = 27

// Keccak is Ethereum's hash, Keccak-256.
func Keccak(b []byte) (hash [32]byte) {
	h := sha3.NewLegacyKeccak256()
	h.Write(b)
	h.Sum(hash[:0])
	return hash
}

// Address is the key's Ethereum address.
func (k *WalletKey) Address() unit.Address {
	return addressOf(secp256k1.PrivKeyFromBytes(k[:]).PubKey().SerializeUncompressed())
}

func addressOf(uncompressed []byte) unit.Address {
	hash := Keccak(uncompressed[1:])
	return unit.Address(hash[len(hash)-len(unit.Address{}):])
}

// Sign signs a digest, as RFC 6979 does.
func (k *WalletKey) Sign(digest [32]byte) Recoverable {
	compact := ecdsa.SignCompact(secp256k1.PrivKeyFromBytes(k[:]), digest[:], false)
	return Recoverable(append(compact[1:], compact[0]-compactBase))
}

// Lowered is sig, or its twin if that has the lower s. Anyone can make one from
// the other, so only the lower counts.
func (sig Recoverable) Lowered() Recoverable {
	var s secp256k1.ModNScalar
	if overflow := s.SetByteSlice(sig[32:64]); !overflow && s.IsOverHalfOrder() {
		s.Negate().PutBytesUnchecked(sig[32:64])
		sig[64] ^= 1
	}
	return sig
}

// recoverySlots bounds the recoveries remembered, at 128 bytes each. A validator
// meets a signature again at its gate and in a block, usually within a second.
const recoverySlots = 1 << 16

type signedDigest struct {
	digest [32]byte
	sig    Recoverable
}

// A recovery is immutable.
type recovery struct {
	signedDigest
	signer unit.Address
}

// recoveries is a cache like knownKeys, and changes no answer either.
var recoveries [recoverySlots]atomic.Pointer[recovery]

// Recover finds who signed a digest. Nearly any signature is somebody's, so the
// caller must know whom it expects. A high s is nobody's.
func Recover(digest [32]byte, sig Recoverable) (unit.Address, bool) {
	asked := signedDigest{digest, sig}
	slot := &recoveries[maphash.Comparable(slotSeed, asked)%recoverySlots]
	if known := slot.Load(); known != nil && known.signedDigest == asked {
		return known.signer, true
	}
	if sig[64] > 1 || sig != sig.Lowered() {
		return unit.Address{}, false
	}
	key := recoverKey(digest, sig)
	if key == nil {
		return unit.Address{}, false
	}
	known := &recovery{asked, addressOf(key)}
	slot.Store(known)
	return known.signer, true
}

// recoverInGo returns the signer's uncompressed key, or nil.
func recoverInGo(digest [32]byte, sig Recoverable) []byte {
	key, _, err := ecdsa.RecoverCompact(append([]byte{compactBase + sig[64]}, sig[:64]...), digest[:])
	if err != nil {
		return nil
	}
	return key.SerializeUncompressed()
}
