package block_test

import (
	"bytes"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A client of protocol 1 must find nothing in a body with a decree but more Closed bits, and no more than it allows.
func TestADecreeLeavesTheBodysLayoutAsItWas(t *testing.T) {
	largest := testkit.Sign(testkit.Key("ana"), 1, testkit.Enact(testkit.Decree(testkit.Genesis(359, 1)))).Excerpt(0)
	for _, closedBytes := range []int{0, 1, 16380 - block.DigestsBytes} {
		body := block.Body{Closed: bytes.Repeat([]byte{1}, closedBytes)}
		if !body.HasRoomForDecree() {
			t.Fatalf("no room beside %d bytes", closedBytes)
		}
		body.Decree = &largest
		body.Digests.Terms[0] = byte(closedBytes)
		encoded := body.Append(nil)
		const emptyLists = 3
		asOld := block.Body{Closed: wire.NewReader(encoded[emptyLists:]).Bytes(block.MaxSpans / 8)}
		if !bytes.Equal(asOld.Append(nil), encoded) {
			t.Errorf("beside %d bytes, the decree changes the layout", closedBytes)
		}
		got, err := wire.Decode[block.Body](encoded)
		if err != nil || len(got.Closed) != closedBytes || got.Decree == nil || !bytes.Equal(got.Append(nil), encoded) {
			t.Errorf("beside %d bytes, the decree does not come back: %v", closedBytes, err)
		}
	}
}

func TestOnlyADecreeMayFollowTheClosedBits(t *testing.T) {
	cancel := testkit.Sign(testkit.Key("ana"), 1, envelope.Action{Kind: envelope.CancelAll}).Excerpt(0)
	for _, body := range []block.Body{{Decree: &cancel}, {Closed: block.Bits{0, 0, 0}}, {Closed: block.Bits{1, 0, 9, 0}}} {
		if _, err := wire.Decode[block.Body](body.Append(nil)); err == nil {
			t.Errorf("%+v decodes", body)
		}
	}
}
