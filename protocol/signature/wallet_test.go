package signature

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"testing"
)

var walletKey = WalletKey{31: 1}

func TestAWalletsSignatureRevealsItsAddress(t *testing.T) {
	digest := Keccak([]byte("halyard"))
	sig := walletKey.Sign(digest)
	for range 2 { // the second time from the cache
		if signer, ok := Recover(digest, sig); !ok || signer != walletKey.Address() || signer.String() != "0x7e5f4552091a69125d5dfcb7b8c2659029395bdf" {
			t.Errorf("the signer is %v, %v", signer, ok)
		}
	}
	if signer, _ := Recover(Keccak(nil), sig); signer == walletKey.Address() {
		t.Error("the signature holds for another digest")
	}
}

// edges are scalars at which libraries have been known to differ. The last three
// are the group's order less one, the order, and the field's prime.
var edges = func() (all [][]byte) {
	for _, text := range []string{
		"00", "01", "02", "05", "ffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffffff",
		"79be667ef9dcbbac55a06295ce870b07029bfcdb2dce28d959f2815b16f81798", // the generator's x
		"7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a0", // the highest low s
		"7fffffffffffffffffffffffffffffff5d576e7357a4501ddfe92f46681b20a1",
		"fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364140",
		"fffffffffffffffffffffffffffffffebaaedce6af48a03bbfd25e8cd0364141",
		"fffffffffffffffffffffffffffffffffffffffffffffffffffffffefffffc2f",
	} {
		b, _ := hex.DecodeString(text)
		all = append(all, append(make([]byte, 32-len(b)), b...))
	}
	return all
}()

func TestOnlyOneOfTwinsCounts(t *testing.T) {
	digest, r, low, high := Keccak(nil), edges[5], edges[6], edges[7]
	sig, twin := Recoverable(bytes.Join([][]byte{r, low, {0}}, nil)), Recoverable(bytes.Join([][]byte{r, high, {1}}, nil))
	if !bytes.Equal(recoverInGo(digest, sig), recoverInGo(digest, twin)) || twin.Lowered() != sig || sig.Lowered() != sig {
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

// Validators built with and without cgo must never disagree. The seeds include
// keys at infinity, where r is the generator's x and s the digest.
func agree(t *testing.T, digest [32]byte, sig Recoverable) {
	if built, pure := recoverKey(digest, sig), recoverInGo(digest, sig); !bytes.Equal(built, pure) {
		t.Errorf("%x over %x recovers %x, but in Go %x", sig, digest, built, pure)
	}
}

func TestTheLibrariesAgreeAtTheEdges(t *testing.T) {
	for _, digest := range edges {
		for _, r := range edges {
			for _, s := range edges {
				for parity := range byte(2) {
					agree(t, [32]byte(digest), Recoverable(bytes.Join([][]byte{r, s, {parity}}, nil)))
				}
			}
		}
	}
}

func FuzzTheLibrariesAgree(f *testing.F) {
	for _, edge := range edges {
		f.Add(edge, edges[5], edge, false)
	}
	f.Fuzz(func(t *testing.T, digest, r, s []byte, odd bool) {
		var hash [32]byte
		var sig Recoverable
		copy(hash[:], digest)
		copy(sig[:32], r)
		if copy(sig[32:64], s); odd {
			sig[64] = 1
		}
		agree(t, hash, sig)
	})
}

func BenchmarkRecover(b *testing.B) {
	sig := walletKey.Sign(Keccak(nil))
	var digest [32]byte
	var n uint64
	fresh := func() [32]byte {
		n++
		binary.BigEndian.PutUint64(digest[:], n*0x9e3779b97f4a7c15)
		return digest
	}
	for name, once := range map[string]func(){
		"as built":   func() { Recover(fresh(), sig) },
		"pure Go":    func() { addressOf(recoverInGo(fresh(), sig)) },
		"remembered": func() { Recover(digest, sig) },
	} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				once()
			}
		})
	}
}
