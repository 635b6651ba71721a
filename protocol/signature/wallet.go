package signature

import (
	"crypto/sha256"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
	"github.com/decred/dcrd/dcrec/secp256k1/v4/ecdsa"
	"golang.org/x/crypto/sha3"

	"github.com/halyard-exchange/halyard/protocol/ecrecover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// WalletKey is a secp256k1 private key, as Ethereum wallets hold.
type WalletKey [32]byte

// Recoverable is a secp256k1 signature that reveals its signer: r, s, and the
// parity of R, which is 0 or 1.
type Recoverable [65]byte

// compactBase is what the signing library adds to the parity, which it puts first.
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
	uncompressed := secp256k1.PrivKeyFromBytes(k[:]).PubKey().SerializeUncompressed()
	return ecrecover.AddressOf([64]byte(uncompressed[1:]))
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

// Recover finds who signed a digest. Nearly any signature is somebody's, so the
// caller must know whom it expects. A high s is nobody's.
func Recover(digest [32]byte, sig Recoverable) (unit.Address, bool) {
	return ecrecover.Recover(&ecrecover.Signed{Digest: digest, Signature: sig})
}

// walletClaims are the wallets' signatures in a batch that are still to be checked.
type walletClaims struct {
	claims []ecrecover.Claim
	places []int // of each in the batch
}

// AddWallet queues a wallet's signature, which is good if Recover would give signer.
func (b *Batch) AddWallet(signer unit.Address, digest [32]byte, sig Recoverable) {
	claim := ecrecover.Claim{Signed: ecrecover.Signed{Digest: digest, Signature: sig}, Signer: signer}
	c := b.next(walletScheme)
	if b.Memory != nil {
		c.fingerprint = fingerprintOfClaim(&claim)
	}
	b.wallets.claims = append(b.wallets.claims, claim)
	b.wallets.places = append(b.wallets.places, b.Len()-1)
}

// checkWallets vouches for the wallets' signatures that are good.
func (b *Batch) checkWallets() {
	w := &b.wallets
	w.dropVouched(b.equations)
	if len(w.claims) == 0 {
		return
	}
	for i, good := range ecrecover.Check(w.claims) {
		b.equations[w.places[i]].vouched = good
	}
	w.claims = w.claims[:0]
	w.places = w.places[:0]
}

// dropVouched leaves only the claims that the Memory did not hold.
func (w *walletClaims) dropVouched(equations []equation) {
	left := 0
	for i, place := range w.places {
		if !equations[place].vouched {
			w.claims[left] = w.claims[i]
			w.places[left] = place
			left++
		}
	}
	w.claims = w.claims[:left]
	w.places = w.places[:left]
}

// fingerprintOfClaim hashes more bytes than takeFingerprints does, so the two never agree.
func fingerprintOfClaim(c *ecrecover.Claim) fingerprint {
	all := make([]byte, 0, len(c.Digest)+len(c.Signature)+len(c.Signer))
	all = append(all, c.Digest[:]...)
	all = append(all, c.Signature[:]...)
	return sha256.Sum256(append(all, c.Signer[:]...))
}
