package block

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

func TestAReportNamesEachSilentSeatOnce(t *testing.T) {
	for _, c := range []struct {
		prices []unit.Ticks
		want   []unit.Validator
	}{
		{[]unit.Ticks{5, 0}, nil},
		{[]unit.Ticks{-1, 5}, nil},
		{[]unit.Ticks{5, 0, -1, -4}, []unit.Validator{0, 3}},
		{[]unit.Ticks{5, -4, -4, -4}, []unit.Validator{3}}, // A liar cannot count its power thrice.
		{[]unit.Ticks{5, -2 - genesis.MaxValidators}, nil},
	} {
		p := Report{Prices: c.prices}
		if got := p.Silent(); !slices.Equal(got, c.want) || p.Priced() != len(c.prices)-len(c.want) {
			t.Errorf("%v names %v after %d prices, and should name %v", c.prices, got, p.Priced(), c.want)
		}
	}
}

func TestSilentSeatsNeverMakeAReportTooLong(t *testing.T) {
	p := Report{Prices: make([]unit.Ticks, genesis.MaxMarkets-1)}
	p.NameSilent([]unit.Validator{1, 2})
	read, err := wire.Decode[Report](p.Append(nil))
	if err != nil || !slices.Equal(read.Silent(), []unit.Validator{1}) {
		t.Fatalf("read %v, %v", read, err)
	}
}
