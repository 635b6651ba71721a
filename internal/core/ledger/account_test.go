package ledger

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/margin"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// An account grows from no position to dozens and shrinks again, so it passes through each way of finding one.
func TestAnAccountAndItsEarlierCopyFindEachPosition(t *testing.T) {
	random := rand.New(rand.NewPCG(7, 8))
	a := new(Account)
	for step := range 600 {
		earlier := a
		a = new(*a)
		a.positions = slices.Clone(a.positions)
		if shrinks := step/30%2 == 1; shrinks && len(a.positions) > 0 {
			a.setPosition(margin.Position{Market: a.positions[random.IntN(len(a.positions))].Market})
		} else {
			a.setPosition(margin.Position{Market: unit.Market(random.IntN(genesis.MaxMarkets >> random.IntN(6))), Size: 1})
		}
		for _, each := range []*Account{a, earlier} {
			for m := range unit.Market(genesis.MaxMarkets) {
				want, isHeld := slices.BinarySearchFunc(each.positions, m, func(p margin.Position, m unit.Market) int { return int(p.Market) - int(m) })
				if i, found := each.find(m); i != want || found != isHeld {
					t.Fatalf("step %d: market %d is at %d, %v, but find gives %d, %v", step, m, want, isHeld, i, found)
				}
			}
		}
		if read := readAccount(wire.NewReader(a.AppendTo(nil))); read.held != a.held || !reflect.DeepEqual(read.allHeld, a.allHeld) {
			t.Fatalf("step %d: the account is %+v, but it is read back as %+v", step, a, read)
		}
	}
}

func TestAnAccountsRecordMayNameAnyMarketsWithoutAPanic(t *testing.T) {
	for _, markets := range [][]unit.Market{{1, 2, 3, 4, 5, 6, 7, 100, 60_000}, {1, 2, 3, 4, 5, 6, 7, 60_000, 100}} {
		hostile := new(Account)
		for _, m := range markets {
			hostile.positions = append(hostile.positions, margin.Position{Market: m, Size: 1})
		}
		r := wire.NewReader(hostile.AppendTo(nil))
		if readAccount(r); (r.Close() == nil) != slices.IsSorted(markets) { // Load refuses the unknown market.
			t.Errorf("markets %v: %v", markets, r.Close())
		}
	}
}
