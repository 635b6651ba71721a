package match_test

import (
	"bytes"
	"math/rand/v2"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// commitBesideARestart requires the same block of a validator that has just restored its book, and of one that
// has first matched another proposal. It then goes on from the restored book.
func (v *venue) commitBesideARestart(envelopes, proposedFirst []*envelope.Envelope) *match.Result {
	v.t.Helper()
	var saved bytes.Buffer
	checkpoint := v.matcher.Checkpoint()
	if _, err := checkpoint.WriteTo(&saved); err != nil {
		v.t.Fatal(err)
	}
	checkpoint.Release()
	restored, err := match.Restore(v.g, &saved)
	if err != nil {
		v.t.Fatal(err)
	}
	in := match.Input{Height: v.height, Time: v.time, Cut: v.state.Cut(), Reports: testkit.Reports(v.g, v.time, v.index), Envelopes: proposedFirst}
	v.matcher.Run(v.state, in)
	in.Envelopes = envelopes
	want := v.matcher.Run(v.state, in).Header

	v.matcher = restored
	r := v.commitPastTheGate(envelopes...)
	if r.Header != want {
		v.t.Fatalf("after a restart the block is %+v, and otherwise %+v", r.Header, want)
	}
	return r
}

func TestCancelsThatAwaitOrdersSurviveARestart(t *testing.T) {
	for seed := range uint64(100) {
		dice := rand.New(rand.NewPCG(seed, 0))
		f := newFamily(t, dice, seed%2 == 1)
		draw := func() (envelopes []*envelope.Envelope) {
			for range dice.IntN(3) {
				e := f.members[dice.IntN(len(f.members))]
				if e.HasCancel() && dice.IntN(2) == 0 {
					e = e.WithoutPlacements()
				}
				envelopes = append(envelopes, e)
			}
			return envelopes
		}
		for range 5 {
			f.commitBesideARestart(draw(), draw())
		}
	}
}

// Only protocol 1 remembers such a refusal.
func TestARefusalAtTheCapSurvivesARestart(t *testing.T) {
	g := testkit.Genesis(4, 1, "bidder", "left hand", "right hand", "seller")
	g.Markets[0].OpenInterestCap = 10_000 * unit.USD
	g.Upgrade.Height = 100
	v := newVenue(t, g)
	order := func(name string, side unit.Side, price unit.Ticks) *envelope.Envelope {
		return v.sign(name, testkit.Place(envelope.Order{Side: side, Price: price, Size: 1_000, Expiry: v.height}))
	}
	v.commit(v.sign("bidder", testkit.Place(envelope.Order{Price: 104_000, Size: 1_000, Expiry: 1_000})))
	v.commit(
		order("left hand", unit.Buy, 104_001), order("right hand", unit.Sell, 104_001),
		order("seller", unit.Sell, 100_000),
		order("left hand", unit.Sell, 104_001), order("right hand", unit.Buy, 104_001),
	)
	if r := v.commitBesideARestart(nil, nil); len(r.Body.Impacts) > 0 {
		t.Errorf("the block after the refusal has the sample %+v", r.Body.Impacts)
	}
	if r := v.commitBesideARestart(nil, nil); len(r.Body.Impacts) == 0 {
		t.Error("the next block has no sample")
	}
}
