package rig

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/signature"
)

func TestCarelessSignaturesAreValidAndDistinct(t *testing.T) {
	s, key := newCarelessSigner(), keyring.Account(1, 1)
	points := map[[32]byte]bool{}
	const count = 600
	for i := range count {
		message := fmt.Append(nil, i)
		sig, hint := s.sign(newTrader(key), message)
		if !ed25519.Verify(key.Public().(ed25519.PublicKey), message, sig[:]) {
			t.Fatalf("signature %d is bad", i)
		}
		if want := signature.Hints([]signature.Signature{sig}); want != nil && hint != want[0] {
			t.Fatalf("signature %d has the wrong hint", i)
		}
		points[[32]byte(sig[:])] = true
	}
	if len(points) != count {
		t.Errorf("%d signatures have %d points", count, len(points))
	}
}
