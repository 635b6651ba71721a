package gate

import (
	"errors"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// No envelope is known to make the check panic, so a missing one stands in for it.
func TestABugInCheckingASignatureCostsItsPoolAndNotTheValidator(t *testing.T) {
	v := newVerifier()
	var verdict error
	if left := v.sift([]candidate{{verdict: &verdict}}); len(left) != 0 || !errors.Is(verdict, errCheckFailed) {
		t.Errorf("%d candidates passed, and the verdict is %v", len(left), verdict)
	}
	for range cap(v.batches) {
		good := candidate{Envelope: testkit.Sign(testkit.Key("ana"), 1, envelope.Action{Kind: envelope.CancelAll}), terms: testkit.Genesis(1, 1), verdict: new(error)}
		if left := v.sift([]candidate{good}); len(left) != 1 {
			t.Fatalf("afterwards, a good signature has the verdict %v", *good.verdict)
		}
	}
}
