package block

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/internal/wiretest"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func TestABodyCarriesItsDigestsAfterTheClosedBits(t *testing.T) {
	for _, closed := range []Bits{nil, {5}, append(make(Bits, 100), 1)} {
		body := sample(t).Body
		body.Closed, body.Digests = closed, BookDigests{Terms: unit.Hash{1}, Endings: unit.Hash{2}}
		wiretest.RoundTrip(t, body)
	}
}

func TestZeroDigestsHaveOnlyOneEncoding(t *testing.T) {
	spelledOut := Body{Closed: make(Bits, DigestsBytes)}
	if _, err := wire.Decode[Body](spelledOut.Append(nil)); err == nil {
		t.Error("a body with zero digests written out is accepted")
	}
}
