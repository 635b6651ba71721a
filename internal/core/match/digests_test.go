package match

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A block with false digests would stop every book. The witnesses sign only the true header, so no other body may fit it.
func TestAVoterRefusesOtherDigestsOnEitherSideOfTheUpgrade(t *testing.T) {
	g := testkit.Genesis(4, 1, "ana")
	g.Upgrade.Height = 2
	state, matcher := ledger.New(g), New(g)
	for height := unit.Height(1); height <= 3; height++ {
		r := matcher.Run(state, Input{Height: height, Time: state.Time() + unit.Second, Cut: state.Cut()})
		matcher.Commit()
		truth := r.Body.Digests
		if (truth == block.BookDigests{}) != g.IsProtocol1(height) {
			t.Fatalf("block %d has the digests %v", height, truth)
		}
		lie := unit.Hash{1}
		for _, digests := range []block.BookDigests{truth, {}, {Terms: lie, Endings: truth.Endings}, {Terms: truth.Terms, Endings: lie}} {
			body := r.Body
			body.Digests = digests
			b, err := block.Decode(block.Txs(&r.Header, body.Append(nil), testkit.Certify(g, r.Header, body).Certificate))
			if err == nil {
				_, err = state.Check(height, b)
			}
			if (err == nil) != (digests == truth) {
				t.Errorf("block %d with the digests %v: %v", height, digests, err)
			}
		}
		state = r.State
	}
}
