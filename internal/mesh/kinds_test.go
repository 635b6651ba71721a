package mesh

import (
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func TestKindsKeepTheirNumbers(t *testing.T) {
	for number, kind := range map[byte]Kind{
		1: KindPush, 2: KindRelay, 3: KindServed, 4: KindAdvert, 5: KindPull,
		6: KindForks, 7: KindEntrust, 8: KindForward, 9: KindMissed,
		12: KindRequest,
		18: KindWant, 19: KindOffer, 20: KindGet,
		21: KindChunk, 22: KindBookless, 23: KindLedgerWant, 24: KindLedgerOffer, 25: KindLedgerGet,
		26: KindLedgerChunk, 27: KindGetPage, 28: KindPage, 29: KindObserverWant, 30: KindAttestation,
		31: KindCertified, 32: KindAnchor, 33: KindCopyOffer, 34: KindCopyGet, 35: KindCopyChunk,
		37: KindBulletin, 38: KindAskStatements, 39: KindNoStatements, 40: KindStatements,
		41: KindAskPrecommitted, 42: KindPrecommitted,
	} {
		if byte(kind) != number {
			t.Errorf("%v has become %d, but other releases know it as %d", kind, byte(kind), number)
		}
	}
}

type number struct{ value uint64 }

func (n *number) Append(b []byte) []byte { return wire.AppendUint(b, n.value) }
func (n *number) Read(r *wire.Reader)    { n.value = wire.Uint[uint64](r) }

func TestAMessageMayGrowALittle(t *testing.T) {
	for added, want := range map[int]uint64{0: 7, 1: 7, wire.MaxGrowth: 7, wire.MaxGrowth + 1: 0} {
		var got uint64
		Decoded(func(_ unit.Validator, n *number) { got = n.value })(1, append([]byte{7}, make([]byte, added)...))
		if got != want {
			t.Errorf("with %d more bytes, the handler got %d", added, got)
		}
	}
}

func TestThePeersReleaseIsNamed(t *testing.T) {
	if err := describeMismatch(protocolOf(Config{}), "halyard-mesh/1/ab"); !strings.Contains(err.Error(), `"halyard-mesh/1"`) {
		t.Error(err)
	}
}
