package signature

import (
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/decred/dcrd/dcrec/secp256k1/v4"
)

var walletKey = WalletKey{31: 1}

func TestAWalletsSignatureRevealsItsAddress(t *testing.T) {
	digest := Keccak([]byte("halyard"))
	sig := walletKey.Sign(digest)
	signer, ok := Recover(digest, sig)
	if !ok || signer != walletKey.Address() || signer.String() != "0x7e5f4552091a69125d5dfcb7b8c2659029395bdf" {
		t.Errorf("the signer is %v, %v", signer, ok)
	}
	if signer, _ := Recover(Keccak(nil), sig); signer == walletKey.Address() {
		t.Error("the signature holds for another digest")
	}
}

func TestOnlyOneOfTwinsCounts(t *testing.T) {
	digest := Keccak(nil)
	sig := walletKey.Sign(digest)
	twin := sig
	var s secp256k1.ModNScalar
	s.SetByteSlice(sig[32:64])
	s.Negate().PutBytesUnchecked(twin[32:64])
	twin[64] ^= 1
	if twin.Lowered() != sig || sig.Lowered() != sig {
		t.Fatal("these are not twins")
	}
	if _, ok := Recover(digest, sig); !ok {
		t.Error("the low s is refused")
	}
	if _, ok := Recover(digest, twin); ok {
		t.Error("the high s is accepted")
	}
	for sig[64] = 2; sig[64] != 0; sig[64]++ {
		if _, ok := Recover(digest, sig); ok {
			t.Errorf("a parity of %d is accepted", sig[64])
		}
	}
}

func TestABatchHoldsBothKindsOfSignature(t *testing.T) {
	native := ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize))
	message := []byte("halyard")
	digest := Keccak(message)
	sig := walletKey.Sign(digest)
	otherParity := sig
	otherParity[64] ^= 1

	batch := Batch{Memory: new(Memory)}
	for range 2 { // the second time, the good ones are remembered
		batch.Add(KeyOf(native), message, Sign(native, message))
		batch.AddWallet(walletKey.Address(), digest, sig)
		batch.AddWallet(walletKey.Address(), Keccak(nil), sig)
		batch.AddWallet(walletKey.Address(), digest, otherParity)
		batch.Add(KeyOf(native), nil, Sign(native, message))
		batch.AddWallet(KeyOf(native).Address(), digest, sig)
		batch.AddWallet(walletKey.Address(), digest, sig)
		if all, each := batch.Verify(); all || !slices.Equal(each, []bool{true, true, false, false, false, false, true}) {
			t.Errorf("the verdicts are %v, %v", all, each)
		}
	}
}
