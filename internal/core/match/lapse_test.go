package match

import (
	"maps"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 184.
func TestTheChangesOfDepthThroughEmptyBlocks(t *testing.T) {
	const price = 99_900
	g := testkit.Genesis(1, 1, "ana", "ben")
	f := &floor{genesis: g, matcher: New(g), state: ledger.New(g)}
	order := func(side unit.Side, size unit.Lots, expiry unit.Height) envelope.Action {
		return testkit.Place(envelope.Order{Side: side, Price: price, Size: size, Expiry: expiry})
	}
	send := func(height unit.Height, name string, actions ...envelope.Action) []block.Level {
		e := testkit.Sign(testkit.Key(name), unit.ID(f.timeOf(height)), actions...)
		r := f.matcher.Run(f.state, f.inputAt(height, []*envelope.Envelope{e}))
		f.matcher.Commit()
		f.state = r.State
		return r.Depth
	}
	expect := func(when string, changes []block.Level, sizes ...unit.Lots) {
		t.Helper()
		var want []block.Level
		for _, size := range sizes {
			want = append(want, block.Level{Side: unit.Buy, Price: price, Size: size})
		}
		if !slices.Equal(changes, want) {
			t.Errorf("%s, the changes are %+v, not %+v", when, changes, want)
		}
	}
	send(1, "ana", order(unit.Buy, 50, 3), order(unit.Buy, 20, 5), order(unit.Buy, 10, 1000))
	expect("after a fill", send(2, "ben", order(unit.Sell, 10, 1000)), 70)
	expect("when the first expires", f.matcher.PassEmpty(3), 30)
	expect("when none does", f.matcher.PassEmpty(4))
	expect("when the second does", f.matcher.PassEmpty(5), 10)
	expect("when as much is put back", send(6, "ana", order(unit.Buy, 60, 1000)), 70)
}

// A validator whose book has not followed an empty block cannot give its changes, so a copy may lack them.
func TestACopyOfTheBookIsRightAfterAMatchWhetherOrNotItHeardOfLapses(t *testing.T) {
	apply := func(mirror lotsByLevel, changes []block.Level) {
		for _, l := range changes {
			if l.Size < 0 {
				t.Fatalf("a change is %+v", l)
			}
			mirror[block.Level{Market: l.Market, Side: l.Side, Price: l.Price}] = l.Size
		}
		maps.DeleteFunc(mirror, func(_ block.Level, size unit.Lots) bool { return size == 0 })
	}
	traffic := newTraffic(0)
	m, state := New(traffic.genesis), ledger.New(traffic.genesis)
	told, untold := lotsByLevel{}, lotsByLevel{}
	lapses := 0
	for range 300 {
		traffic.advance()
		if traffic.oneIn(2) {
			changes := m.PassEmpty(traffic.height)
			apply(told, changes)
			lapses += len(changes)
			continue
		}
		r := m.Run(state, traffic.block(state.Cut()))
		m.Commit()
		state = r.State
		apply(told, r.Depth)
		apply(untold, r.Depth)
		served := lotsByLevel{}
		for market := range unit.Market(randomMarkets) {
			bids, asks := m.Depth(market, 1000)
			apply(served, append(bids, asks...))
		}
		if !maps.Equal(told, served) || !maps.Equal(untold, served) {
			t.Fatalf("height %d: the depth is %v, and the copies are %v and %v", traffic.height, served, told, untold)
		}
	}
	if lapses == 0 {
		t.Error("no order lapsed")
	}
}
