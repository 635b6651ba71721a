package rig

import (
	"crypto/ed25519"
	"fmt"
	"testing"

	"github.com/halyard-exchange/halyard/lab/workload/keyring"
)

func TestCarelessSignaturesAreValidAndDistinct(t *testing.T) {
	s, key := newCarelessSigner(), keyring.Account(1, 1)
	points := map[[32]byte]bool{}
	const count = 600
	for i := range count {
		message := fmt.Append(nil, i)
		sig := s.sign(newTrader(key), message)
		if !ed25519.Verify(key.Public().(ed25519.PublicKey), message, sig[:]) {
			t.Fatalf("signature %d is bad", i)
		}
		points[[32]byte(sig[:])] = true
	}
	if len(points) != count {
		t.Errorf("%d signatures have %d points", count, len(points))
	}
}
