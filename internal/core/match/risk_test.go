package match_test

import (
	"fmt"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// So many pools fall due that their accounts, their makers and their counterparties are all fetched side by side.
func TestAMassLiquidationMeetsMakersInPriorityAndGivesTheVotersBlock(t *testing.T) {
	const pools, bidders, lots = 1200, 300, 100 // A position is worth $1,000.
	g := testkit.Genesis(1, 1)
	for i := range pools {
		addAccount(g, fmt.Sprint("long", i), 95+int64(i%10), lots)
		addAccount(g, fmt.Sprint("short", i), 1000+int64(i), -lots)
	}
	v := newVenue(t, g)
	var bids []*envelope.Envelope
	for i := range bidders { // The later, the lower.
		bid := envelope.Order{Side: unit.Buy, Price: unit.Ticks(91_000 - i/3), Size: lots / 2, Expiry: 100, ReduceOnly: i%2 == 0}
		bids = append(bids, v.sign(fmt.Sprint("short", i), testkit.Place(bid)))
	}
	v.commit(bids...)

	v.index = 91_000
	met, deleveraged := 0, 0
	for range g.Rules.LiquidationGrace + 1 {
		shadowed := v.matcher.Run(v.state, match.Input{Height: v.height, Time: v.time, Cut: v.state.Cut(), Reports: v.reports(), Shadowed: true})
		r := v.commit()
		if shadowed.Header != r.Header {
			t.Fatalf("with a shadow the header is %+v, and without one %+v", shadowed.Header, r.Header)
		}
		for _, f := range r.Fills {
			if f.Kind == block.Deleverage {
				deleveraged++
				continue
			}
			if f.Maker.Order != bids[met].Nonce {
				met++
			}
			if f.Maker.Order != bids[met].Nonce || f.Maker.Account != bids[met].Account {
				t.Fatalf("bid %d is next, but the fill is %+v", met, f)
			}
		}
	}
	if met != bidders-1 || deleveraged < pools/2 {
		t.Errorf("%d bids were met, and there were %d fills by deleveraging", met+1, deleveraged)
	}
	for i := range pools {
		if view, _ := v.state.View(testkit.Address(fmt.Sprint("long", i))); view.CrossEquity < view.MaintenanceMargin {
			t.Fatalf("pool %d is still due: %+v", i, view)
		}
	}
}

// Bug 2640. The deadline is in the book's digest, so a released protocol must clear it in the very block in which its release did.
func TestBeforeProtocol4AForcedFillClearsTheKeyDeadlineOfAPartyWithNoOrders(t *testing.T) {
	for name, c := range map[string]struct {
		party  string
		index  unit.Ticks
		hasBid bool
	}{
		"against a bankrupt pool": {"short", 88_000, false},
		"deleveraged":             {"short", 91_000, false},
		"liquidated":              {"long", 91_000, true},
	} {
		for protocol, stays := range map[genesis.Protocol]bool{genesis.Protocol3: false, genesis.Protocol4: true} {
			g := testkit.Genesis(1, 1, "maker")
			g.Upgrade.Founding = protocol
			addAccount(g, "long", 100, 100)
			addAccount(g, "rich", 1000, 100)
			addAccount(g, "short", 1000, -200) // It keeps some, since a closed position has its account taken up anyway.
			v := newVenue(t, g)
			if v.commit(); c.hasBid {
				v.commit(v.sign("maker", testkit.Place(envelope.Order{Side: unit.Buy, Price: c.index, Size: 100, Expiry: 100})))
			}
			party, fills := testkit.Address(c.party), 0
			v.matcher.LeaveKeyDeadline(party, v.time+3600*unit.Second)
			v.index = c.index
			for block := uint32(0); fills == 0 && block <= g.Rules.LiquidationGrace; block++ {
				fills = len(v.commit().Fills)
			}
			if fills == 0 || v.matcher.HasKeyDeadline(party) != stays {
				t.Errorf("%s under protocol %d: after %d fills, that the deadline stays is %v", name, protocol, fills, !stays)
			}
		}
	}
}
