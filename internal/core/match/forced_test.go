package match_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The index begins at firstIndex. Some sales are forced by its fall to fallenIndex.
const firstIndex, fallenIndex = 100_000, 96_000

// forcedSales each arrange for a sale that falls due in the next gap between blocks, and return the index after that gap.
var forcedSales = map[string]func(v *venue) unit.Ticks{
	"a liquidation": func(*venue) unit.Ticks { return fallenIndex }, // Only this one has the account "thin".
	"a stop": func(v *venue) unit.Ticks {
		v.commit(v.sign("long", testkit.Place(stopLoss(envelope.IOC, 50_000))))
		return fallenIndex
	},
	"a slice": func(v *venue) unit.Ticks {
		twap := twapSelling(200)
		twap.SetSchedule(envelope.Schedule{Slices: 200, Seconds: 1, Slippage: 30_000})
		v.commit(v.sign("long", testkit.Place(twap)))
		return fallenIndex
	},
	"a vault's closing": func(v *venue) unit.Ticks {
		vault := v.openVault()
		v.commit(v.sign("cy", vaultAction(envelope.VaultDeposit, vault, 10_000)))
		buy := envelope.Order{Price: v.index, Size: 25_000, Expiry: v.height + 10} // That leaves too little to spare for the withdrawal.
		sell := buy
		sell.Side = unit.Sell
		v.commit(v.sign("ben", testkit.Place(sell)), testkit.SignFor(testkit.Key("ana"), vault, v.nonce, testkit.Place(buy)))
		leave := vaultAction(envelope.VaultWithdraw, vault, 10_000)
		leave.Account.Rate = envelope.MaxClosingCost
		v.commit(v.sign("cy", leave))
		v.idleFor(14 * unit.Second)
		return firstIndex
	},
}

// saleAfter plays a gap between blocks, with only a stranger's far bid in the book. It returns the fills of the next
// four seconds of trading, and that bid's price.
func saleAfter(t *testing.T, protocol genesis.Protocol, kind string, gap unit.Time) (fills []block.Fill, farBid unit.Ticks) {
	g := testkit.Genesis(4, 1, "maker", "ana", "ben", "cy")
	g.Upgrade.Founding, g.Rules.HaltGap = protocol, 5*unit.Second
	addAccount(g, "long", 100_000, 100)
	addAccount(g, "short", 100_000, -100)
	if kind == "a liquidation" {
		addAccount(g, "thin", 60, 100)
		addAccount(g, "other", 100_000, -100)
	}
	v := newVenue(t, g)
	index := forcedSales[kind](v)
	maintenance := index * unit.Ticks(g.Markets[0].MaintenanceMargin) / unit.Million
	farBid = index - maintenance*6/10
	v.commit(v.bid(20_000, farBid))

	v.time += gap
	v.index = index
	r := v.commit()
	for r.Header.CancelOnly {
		r = v.commit()
	}
	for end := r.Header.Time + 4*unit.Second; r.Header.Time < end; r = v.commit() {
		fills = append(fills, r.Fills...)
	}
	return fills, farBid
}

func TestNoForcedOrderGoesToAFarBidWhileTheBookReopens(t *testing.T) {
	for kind := range forcedSales {
		for _, seconds := range []unit.Time{2, 6, 15, 60} {
			t.Run(fmt.Sprint(kind, " after ", int(seconds), " s"), func(t *testing.T) {
				fills, farBid := saleAfter(t, genesis.Newest, kind, seconds*unit.Second)
				for _, f := range fills {
					require.NotEqual(t, farBid, f.Price, "%+v", f)
				}
			})
		}
	}
}

// So it is the limit that keeps them from the bid in the test above, and the blocks of protocol 4 replay as they were.
func TestProtocol4SendsLiquidationsAndClosingsToAFarBid(t *testing.T) {
	for _, kind := range []string{"a liquidation", "a vault's closing"} {
		fills, farBid := saleAfter(t, genesis.Protocol4, kind, 6*unit.Second)
		require.NotEmpty(t, fills, kind)
		require.Equal(t, farBid, fills[0].Price, kind)
	}
}

func TestALiquidationThatFindsNoNearBidIsClosedAtTheIndexAfterItsUsualGrace(t *testing.T) {
	fills, _ := saleAfter(t, genesis.Newest, "a liquidation", 6*unit.Second)
	require.NotEmpty(t, fills)
	require.Equal(t, block.Deleverage, fills[0].Kind)
	require.EqualValues(t, fallenIndex, fills[0].Price)
}
