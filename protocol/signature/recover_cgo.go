//go:build cgo

package signature

// This binding is BSD-licensed, but links one package under the LGPL: see journal/eip712.md.
import libsecp256k1 "github.com/ethereum/go-ethereum/crypto/secp256k1"

// recoverKey gives what recoverInGo does, several times as fast.
func recoverKey(digest [32]byte, sig Recoverable) []byte {
	key, err := libsecp256k1.RecoverPubkey(digest[:], sig[:])
	if err != nil {
		return nil
	}
	return key
}
