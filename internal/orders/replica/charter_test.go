package replica

import (
	"errors"
	"log/slog"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// inputWithDecree is that of a block after state, with one batch of charter 1.
func inputWithDecree(state *ledger.State, height unit.Height) match.Input {
	g, now := state.Genesis(), state.Time()+unit.Second
	decree := testkit.Sign(testkit.Key("stranger"), unit.ID(now), testkit.Enact(testkit.Decree(g)))
	contents := &lane.Contents{Charter: charter.OfUpgrade, Envelopes: []*envelope.Envelope{decree}}
	batch := lane.Seal(g.ChainID, testkit.ValidatorKey(0), lane.Header{Incarnation: uint64(height), Number: 1}, contents)
	return InputOf(height, now, block.Cut{batch.Tip()}, lane.Merge([]lane.Checked{{Batch: batch, Verdict: lane.Vouched}}, 1))
}

func emptyBookAt(height unit.Height, state *ledger.State) *Replica {
	publish := func(unit.Height, *match.Result) {}
	r := New(Config{Lanes: noLanes{}, Publish: publish, Logger: slog.New(slog.DiscardHandler)}, height, state)
	r.startEmpty(height, state)
	return r
}

func TestABatchCountsOnlyOnceItsCharterHasBegun(t *testing.T) {
	g := testkit.WithOperators(testkit.Genesis(1, 1))
	g.Upgrade.Height = 5
	state := ledger.New(g)
	for height, counts := range map[unit.Height]bool{4: false, 5: true} {
		r := emptyBookAt(height-1, state)
		result, err := r.Try(state.Root(), inputWithDecree(state, height))
		if err != nil {
			t.Fatal(err)
		}
		for what, got := range map[string]bool{
			"the lane is sound": result.Body.Usage[0].Sound, "the decree is enacted": result.Body.Decree != nil,
			"its sender is answered": len(result.Statements) == 1, "admission is told that it was carried": len(r.trials[0].envelopes) == 1,
		} {
			if got != counts {
				t.Errorf("at height %d, it is %t that %s", height, got, what)
			}
		}
		if match.New(g).Run(state, inputWithDecree(state, height)).Header != result.Header {
			t.Errorf("at height %d, a matcher by itself gives another header", height)
		}
	}
}

// A witness matches a block before its parent has committed, and so before the node has stopped.
func TestABookMatchesNoBlockOfAProtocolThatItLacks(t *testing.T) {
	g := testkit.WithOperators(testkit.Genesis(1, 1))
	start := ledger.New(g)
	state := match.New(g).Run(start, inputWithDecree(start, 1)).State
	const begins = 1 + charter.Notice

	r := emptyBookAt(begins-2, state)
	last, err := r.Try(state.Root(), inputWithDecree(state, begins-1))
	if err != nil {
		t.Fatal(err)
	}
	for name, r := range map[string]*Replica{"uncommitted": r, "committed": emptyBookAt(begins-1, last.State)} {
		if _, err := r.Try(last.State.Root(), inputWithDecree(last.State, begins)); !errors.Is(err, genesis.ErrUpgradeNeeded) {
			t.Errorf("with the parent %s: %v", name, err)
		}
	}
}

func TestAMarketThatIsSettledInAnEmptyBlockShowsNoOrders(t *testing.T) {
	g := testkit.WithOperators(testkit.Genesis(1, 2, "ana", "ben"))
	start, matcher := ledger.New(g), match.New(g)
	now := start.Time() + unit.Second
	bid := func(name string, m unit.Market) *envelope.Envelope {
		return testkit.Sign(testkit.Key(name), unit.ID(now), testkit.Place(envelope.Order{Market: m, Side: unit.Buy, Price: 99_000, Size: 10, Expiry: 1000}))
	}
	decree := testkit.Amend(start.Charters(), charter.Amendment{Settlements: charter.Settlements{{Name: "M0", Price: 1000 * unit.USD}}})
	envelopes := []*envelope.Envelope{bid("ana", 0), bid("ben", 1), testkit.Sign(testkit.Key("clerk"), unit.ID(now), testkit.Enact(decree))}
	state := matcher.Run(start, match.Input{Height: 1, Time: now, Cut: start.Cut(), Reports: testkit.Reports(g, now), Envelopes: envelopes}).State
	matcher.Commit()

	for height, want := range map[unit.Height]error{charter.Notice: nil, 1 + charter.Notice: errLapsed} {
		r := emptyBookAt(height, state)
		r.matcher = matcher
		_, _, _, err := r.Depth(0, 1)
		require.ErrorIs(t, err, want)
		_, _, err = r.OpenOrders(testkit.Address("ana"))
		require.ErrorIs(t, err, want)
		unfinished, _, _ := r.UnfinishedOrders(testkit.Address("ana"))
		require.Equal(t, want != nil, unfinished[0].Dead)

		bids, _, _, _ := r.Depth(1, 1)
		orders, _, _ := r.OpenOrders(testkit.Address("ben"))
		require.True(t, len(bids) == 1 && len(orders) == 1, "another market's order is withheld")
	}
}
