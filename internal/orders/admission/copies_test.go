package admission

import (
	"math/rand/v2"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An envelope that is mistaken for a copy would be held back, or refused as already committed.
func TestNewEnvelopesAreNotTakenForCopies(t *testing.T) {
	known := newCopies()
	random := rand.NewChaCha8([32]byte{})
	fresh := func() *envelope.Envelope {
		e := new(envelope.Envelope)
		_, _ = random.Read(e.Fingerprint[:]) // It cannot fail.
		return e
	}
	for range 300_000 {
		known.advance(fresh(), heard)
	}
	for i := range 100_000 {
		if known.marksOf(fresh()) != 0 {
			t.Fatalf("new envelope %d is taken for a copy", i)
		}
	}
}

// A wallet's request has no native signature, so that cannot be what tells two requests apart.
func TestARequestIsACopyOnlyOfItself(t *testing.T) {
	g := testkit.Genesis(4, 1)
	wallet := testkit.Wallet("bot")
	request := func(number unit.ID) *envelope.Envelope {
		return testkit.Request(g, wallet, wallet.Address(), 1000*(1_800_000_000_000+number), nil, cancel(1))
	}
	known := newCopies()
	known.advance(request(0), heard)
	for number := range unit.ID(1000) {
		if isCopy := known.marksOf(request(number)) != 0; isCopy != (number == 0) {
			t.Fatalf("request %d is taken for a copy: %t", number, isCopy)
		}
	}
}
