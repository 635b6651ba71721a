package reset

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAValidatorThatStopsSigningNoLongerCountsForAReset(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		g := testkit.Genesis(4, 1)
		state := ledger.New(g)
		r := New(peering.Node{Genesis: g, Head: watch.New(voter.Head{State: state})})
		sign := func(validators ...int) {
			for _, v := range validators {
				signed := signature.Sign(testkit.ValidatorKey(v), block.ResetMessage(g.ChainID, state.Root()))
				r.OnBookless(unit.Validator(v), &bookless{state.Root(), signed})
			}
		}
		if sign(0, 1, 2); r.ResetBlock() == nil {
			t.Fatal("no reset, though a quorum has just signed")
		}
		time.Sleep(WordLife)
		if sign(0, 1); r.ResetBlock() != nil {
			t.Fatal("reset on the old word of a validator that may since have found a book")
		}
	})
}

func FuzzConsent(f *testing.F) {
	f.Add((&bookless{}).Append(nil))
	f.Fuzz(func(t *testing.T, b []byte) { testkit.Canonical[bookless](t, b) })
}
