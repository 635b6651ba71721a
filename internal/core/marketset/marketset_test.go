package marketset

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestASetAgreesWithASortedList(t *testing.T) {
	var set Set
	var list []unit.Market
	for _, n := range rand.New(rand.NewPCG(1, 2)).Perm(genesis.MaxMarkets) {
		market := unit.Market(n)
		want, _ := slices.BinarySearch(list, market)
		if i, found := set.Find(market); found || i != want {
			t.Fatalf("market %d belongs at %d, but Find gives %d, %v", market, want, i, found)
		}
		set.Add(market)
		list = slices.Insert(list, want, market)

		var all []unit.Market
		for i, each := range set.All {
			if at, found := set.Find(each); !found || at != i || i != len(all) {
				t.Fatalf("market %d is item %d, but All gives %d, and Find %d, %v", each, len(all), i, at, found)
			}
			all = append(all, each)
		}
		if !slices.Equal(all, list) {
			t.Fatalf("the set has %v, not %v", all, list)
		}
	}
	if _, found := set.Find(genesis.MaxMarkets); found {
		t.Error("it has a market that cannot exist")
	}
}
