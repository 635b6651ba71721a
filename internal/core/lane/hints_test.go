package lane_test

import (
	"bytes"
	"crypto/ed25519"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestHintsChangeNeitherABatchNorItsVerdict(t *testing.T) {
	key := lanetest.Key("origin", 0)
	g := lanetest.Genesis([]ed25519.PrivateKey{key})
	var good []*envelope.Envelope
	for nonce := range unit.ID(20) {
		good = append(good, lanetest.Orders(nonce+1, 1))
	}
	for want, envelopes := range map[lane.Verdict][]*envelope.Envelope{lane.Sound: good, lane.Void: append(slices.Clone(good), lanetest.Tampered(99))} {
		b := lane.Seal(g.ChainID, key, lane.Header{Number: 1}, &lane.Contents{Envelopes: envelopes})
		right := lane.HintsOf(envelopes)
		for name, hints := range map[string][]signature.Hint{
			"none": nil, "right": right, "too few": right[:len(right)/2], "another's": right[len(right)/2:], "zeroes": make([]signature.Hint, len(envelopes)),
		} {
			c, err := lane.Receive(b.WithHints(hints))
			if err != nil || c.Hash != b.Hash || !bytes.Equal(c.Raw, b.Raw) {
				t.Fatalf("hints (%s) change the batch: %v", name, err)
			}
			if lane.Verify(charter.Founding(g), nil, []*lane.Checked{&c}); c.Verdict != want {
				t.Errorf("hints (%s) make the verdict %d, and not %d", name, c.Verdict, want)
			}
		}
		if _, err := lane.Receive(b.WithHints(make([]signature.Hint, len(envelopes)+1))); err == nil {
			t.Error("a batch came with more hints than its work pays for")
		}
	}
}
