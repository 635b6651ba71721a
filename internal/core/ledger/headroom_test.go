package ledger

import (
	"math/rand/v2"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The most lots that an account's headroom answers for must pass the whole rule of margin, at any leverage and in any tier.
func TestHeadroomPassesOnlyWhatCouldFill(t *testing.T) {
	random, tried := rand.New(rand.NewPCG(1, 2)), 0
	for range 2000 {
		g := testkit.Genesis(1, 1, "ana", "ben")
		m := &g.Markets[0]
		m.MinMargin = unit.Micros(random.IntN(3)) * 20 * unit.USD
		m.Tiers = []genesis.Tier{{Above: 1000 * unit.USD, InitialMargin: unit.Million >> random.IntN(4), MaintenanceMargin: m.MaintenanceMargin}}
		held := unit.Lots(1+random.IntN(300)) * unit.Lots(2*random.IntN(2)-1)
		g.Accounts[0].Collateral = unit.Micros(1+random.IntN(10_000)) * unit.USD
		g.Accounts[0].Positions, g.Accounts[1].Positions = []genesis.Position{{Size: held}}, []genesis.Position{{Size: -held}}
		now, state := unit.TimeOf(testkit.Start)+unit.Second, New(g)
		d := state.Begin(1, now, state.Cut())
		d.Open(testkit.Reports(g, now), nil)

		ana, side := d.Trader(testkit.Address("ana")), unit.Side(random.IntN(2))
		s := ana.stake(0)
		s.position.Leverage = uint16(random.IntN(4))
		s.store()
		price := d.BandEdge(0, side)
		lots := unit.Lots(ana.Headroom() / d.HeadroomPerLot(0, side, price))
		if lots == 0 {
			continue
		}
		tried++
		if s := ana.stake(0); !s.tryFill(side.Signed(lots), d.Price(0), d.MakerCost(0, side, price, lots)) {
			t.Fatalf("beside %d lots, headroom for %d on side %v is not enough", held, lots, side)
		}
		if ana.vault = new(vault); ana.Headroom() != 0 {
			t.Fatal("a vault has headroom, whatever its limits")
		}
	}
	if tried < 1000 {
		t.Errorf("only %d accounts had headroom", tried)
	}
}
