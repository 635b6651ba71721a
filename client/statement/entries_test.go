package statement

import (
	"testing"

	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// Whole statements are tested against a real ledger, in package api.
func TestAPageThatMayLackSomethingIsRefused(t *testing.T) {
	for _, c := range []struct {
		cause   string
		reached uint64
		want    refusal.Code
	}{
		{"pruned", 10, refusal.NotKept},
		{"missed", 10, refusal.NotKept},
		{"trailing", 9, refusal.CatchingUp},
		{"trailing", 10, refusal.None},
	} {
		err := checkWhole(&halyardv1.Coverage{Height: c.reached, Gaps: []*halyardv1.Gap{{Cause: c.cause}}}, 10)
		if refusal.CodeOf(err) != c.want {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
