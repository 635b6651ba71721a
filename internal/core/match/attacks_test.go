package match_test

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAGiftDoesNotSpoilAWithdrawalOfEverything(t *testing.T) {
	g := testkit.Genesis(4, 1, "stranger")
	addAccount(g, "saver", 1_000, 0)
	v := newVenue(t, g)
	gift := &envelope.AccountAction{Address: testkit.Address("saver"), Amount: 1}
	everything := &envelope.AccountAction{Amount: envelope.AllWithdrawable, Destination: "bank"}
	r := v.commit(
		v.sign("stranger", envelope.Action{Kind: envelope.Transfer, Account: gift}),
		v.sign("saver", envelope.Action{Kind: envelope.Withdraw, Account: everything}))
	if len(r.Withdrawals) != 1 || r.Withdrawals[0].Amount != 1_000*unit.USD+1 {
		t.Fatalf("the block pays %+v", r.Withdrawals)
	}
	if _, open := v.state.View(testkit.Address("saver")); open {
		t.Error("the account is still open")
	}
}

// Ana is long M0 and short M1, and both rise 30% in a halt. Ben's bankruptcy takes all her equity as a haircut,
// in a fill of which she is the maker. So she loses her keys, and must lose their orders too.
func TestAnAccountThatAHaircutLeavesAsDustKeepsNoOrders(t *testing.T) {
	g := testkit.Genesis(4, 2)
	g.Rules.HaltGap = 5 * unit.Second
	hold := func(name string, dollars unit.Micros, positions ...genesis.Position) {
		g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address(name), Collateral: dollars * unit.USD, Positions: positions})
	}
	hold("ana", 2_000, genesis.Position{Size: 1_000}, genesis.Position{Market: 1, Size: -1_000})
	hold("ben", 1_000, genesis.Position{Size: -1_000})
	hold("cy", 50_000, genesis.Position{Market: 1, Size: 1_000})
	v := newVenue(t, g)
	grant := &envelope.AccountAction{Address: testkit.Address("bot"), Until: v.time + 3600*unit.Second}
	v.commit(v.sign("ana", envelope.Action{Kind: envelope.GrantKey, Account: grant}))
	reducingBid := testkit.Place(envelope.Order{Market: 1, Price: 99_000, Size: 10, Expiry: 1000})
	v.commit(testkit.SignFor(testkit.Key("bot"), testkit.Address("ana"), unit.ID(v.time), reducingBid))
	if len(v.openOrders("ana")) != 1 {
		t.Fatal("the key's order does not rest")
	}

	now := v.time + 10*unit.Second
	r := v.matcher.Run(v.state, match.Input{Height: v.height, Time: now, Cut: v.state.Cut(), Reports: testkit.Reports(g, now, 130_000, 130_000)})
	view, _ := r.State.View(testkit.Address("ana"))
	if len(r.Fills) != 1 || view.Equity != 0 {
		t.Fatalf("Ana has $%v after %+v", view.Equity, r.Fills)
	}
	if r.Header.Book.Orders != 0 {
		t.Error("the book keeps the order of a key that she has lost")
	}
}

// These are attacks from journal/runs/reviews/second-money-review.md. A lot of M0 is worth $10, and a tick is a cent.

// A lying validator is given the replacement of a stop. It cannot forge one, but it chooses
// when to carry it, and whether to carry only its cancel.
func TestALiarCannotTurnAReplacementIntoTheLossOfAStop(t *testing.T) {
	stop := envelope.Order{
		Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 100, Expiry: 1_000,
		Trigger: envelope.Stop, TriggerPrice: 95_000,
	}
	movedStop := stop
	movedStop.TriggerPrice = 96_000
	sale := envelope.Order{Side: unit.Sell, ReduceOnly: true, Price: 101_000, Size: 100, Expiry: 1_000}
	tooLate := func(v *venue, e *envelope.Envelope) {
		v.time += v.g.Rules.NonceBehind
		v.commitPastTheGate(e)
	}
	cancelFirst := func(v *venue, e *envelope.Envelope) {
		v.commitPastTheGate(e.WithoutPlacements())
		v.commit(e)
	}
	for _, c := range []struct {
		name        string
		replacement envelope.Order
		lie         func(*venue, *envelope.Envelope)
	}{
		{"a moved stop is carried when it is too old to place", movedStop, tooLate},
		{"a sale is carried when it is too old to place", sale, tooLate},
		{"a moved stop's cancel is carried first", movedStop, cancelFirst},
		{"a sale's cancel is carried first", sale, cancelFirst},
	} {
		t.Run(c.name, func(t *testing.T) {
			g := testkit.Genesis(4, 1)
			addAccount(g, "victim", 1_000, 100)
			addAccount(g, "short", 1_000, -100)
			v := newVenue(t, g)
			old := v.sign("victim", testkit.Place(stop))
			v.commit(old)
			c.replacement.Replaces = old.Nonce
			c.lie(v, v.sign("victim", testkit.Place(c.replacement)))
			if open := v.openOrders("victim"); len(open) != 1 {
				t.Errorf("the victim has the orders %v, and should have the old or the new", open)
			}
		})
	}
}

// The thief is short $10 million, and bids 4% over the index. It fills each block with wash
// trades of $1, so that no seller can reach that bid.
func TestABidThatFullBlocksShieldDoesNotSetFunding(t *testing.T) {
	g := testkit.Genesis(4, 2)
	g.Markets[1] = genesis.NewMarket("M1", unit.USD/100, unit.Million/1000, 1000*unit.USD) // a lot is $1
	g.Rules.NonceBehind = 600 * unit.Second
	addAccount(g, "honest long", 2_000_000, 1_000_000)
	addAccount(g, "thief", 2_000_000, -1_000_000)
	addAccount(g, "left hand", 1_000_000, 0)
	addAccount(g, "right hand", 1_000_000, 0)
	addAccount(g, "seller", 1_000, 0) // too little for a share of the block's room
	v := newVenue(t, g)
	wash := func() (envelopes []*envelope.Envelope) {
		const batch = envelope.MaxActions
		for range ledger.MaxTrades / batch {
			ask := testkit.Place(envelope.Order{Market: 1, Side: unit.Sell, Price: 100_000, Size: 1, Expiry: v.height})
			asks := make([]envelope.Action, batch)
			for i := range asks {
				asks[i] = ask
			}
			bid := envelope.Order{Market: 1, Side: unit.Buy, TimeInForce: envelope.IOC, Price: 100_000, Size: batch, Expiry: v.height}
			envelopes = append(envelopes, v.sign("left hand", asks...), v.sign("right hand", testkit.Place(bid)))
		}
		return envelopes
	}
	v.commit(v.sign("thief", testkit.Place(envelope.Order{Side: unit.Buy, Price: 104_000, Size: 1_000, Expiry: 1_000})))
	for range 2 {
		sale := envelope.Order{Side: unit.Sell, TimeInForce: envelope.IOC, Price: 100_000, Size: 1_000, Expiry: v.height}
		hit := v.sign("seller", testkit.Place(sale))
		r := v.commit(append(wash(), hit)...)
		if got := v.outcome(r, hit); got != "dropped block_full" {
			t.Fatalf("the seller's order was %s", got)
		}
		if len(r.Body.Impacts) > 0 {
			t.Fatalf("a bid that nobody could hit gives the sample %+v", r.Body.Impacts)
		}
	}
	v.commit()
	if r := v.commit(); len(r.Body.Impacts) != 1 {
		t.Errorf("after a block with room, the samples are %+v", r.Body.Impacts)
	}
}

func TestAModificationThatANoopVoidedCancelsNothingWhenItIsShed(t *testing.T) {
	v := newWalletVenue(t)
	resting := v.request("eve", bid)
	v.commit(resting)
	modification := bid
	modification.Order.Replaces = resting.Nonce
	modify := v.request("eve", modification)
	v.want("the noop", v.request("eve", noop), "done")
	v.commitPastTheGate(modify.WithoutPlacements())
	if open := v.matcher.OpenOrders(wallet("eve")); len(open) != 1 {
		t.Errorf("the order that was to be modified must stay, but the open orders are %+v", open)
	}
}

// The victim is under its initial margin, and long $30, so that only the least margin holds it.
func TestABidForOneLotCannotEndTheStopOfASmallPosition(t *testing.T) {
	for _, attack := range []bool{false, true} {
		g := testkit.Genesis(4, 1)
		addAccount(g, "victim", 2, 3)
		addAccount(g, "maker", 1_000, -3)
		addAccount(g, "thief", 10, 0)
		g.Rules.EquityPerOrder = unit.USD
		v := newVenue(t, g)
		v.commit(v.sign("victim", testkit.Place(envelope.Order{
			Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 3, Expiry: 1_000,
			Trigger: envelope.Stop, TriggerPrice: 99_000,
		})))
		v.index = 99_000
		bids := []*envelope.Envelope{v.sign("maker", testkit.Place(bidAt(98_990)))}
		if attack {
			bids = append(bids, v.sign("thief", testkit.Place(envelope.Order{Price: 98_991, Size: 1, Expiry: 1_000})))
		}
		v.commit(bids...)
		if view, _ := v.state.View(testkit.Address("victim")); view.MaintenanceMargin != 0 {
			t.Errorf("attack %v: the victim still has %+v", attack, view.Positions)
		}
	}
}

// Orders from full envelopes have the longest proofs, so they use up a block's bytes before its count of trades.
// A stop must still find room, and a voter must accept the block.
func TestWashTradesOfLargeOrdersLeaveRoomForAStop(t *testing.T) {
	g := testkit.Genesis(4, 2, "bidder")
	g.Markets[1] = genesis.NewMarket("M1", unit.USD/100, unit.Million/1000, 1000*unit.USD) // a lot is $1
	addAccount(g, "guarded", 1_000, 10)
	addAccount(g, "short", 100_000, -10)
	addAccount(g, "left hand", 1_000_000, 0)
	addAccount(g, "right hand", 1_000_000, 0)
	v := newVenue(t, g)
	stop := envelope.Order{
		Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 10, Expiry: 1_000,
		Trigger: envelope.Stop, TriggerPrice: 99_000,
	}
	v.commit(v.sign("bidder", testkit.Place(bidAt(98_000))), v.sign("guarded", testkit.Place(stop)))

	v.index = 98_500
	ask := envelope.Order{Market: 1, Side: unit.Sell, Price: 100_000, Size: 1, Expiry: v.height}
	bid := ask
	bid.Side = unit.Buy
	var wash []*envelope.Envelope
	for range 100 {
		wash = append(wash,
			v.sign("left hand", slices.Repeat([]envelope.Action{testkit.Place(ask)}, envelope.MaxActions)...),
			v.sign("right hand", slices.Repeat([]envelope.Action{testkit.Place(bid)}, envelope.MaxActions)...))
	}
	r := v.commit(wash...)
	if len(r.Fills) >= 100*envelope.MaxActions || len(r.Body.Append(nil)) > block.MaxTradeBytes {
		t.Errorf("the block has %d fills in %d bytes", len(r.Fills), len(r.Body.Append(nil)))
	}
	if last := r.Fills[len(r.Fills)-1]; last.Taker.Account != testkit.Address("guarded") {
		t.Errorf("the stop did not fill: the last fill is %+v", last)
	}
}

// The victim has as many orders as $100 allows, and the newest is its stop. A small fall puts it over
// that limit, which is applied at its next fill. So a stranger buys one lot from it.
func TestAFillOfOneLotCannotEndTheStopOfAnAccountAtItsLimitOfOrders(t *testing.T) {
	g := testkit.Genesis(4, 1, "thief")
	addAccount(g, "victim", 100, 50)
	addAccount(g, "short", 1_000, -50)
	v := newVenue(t, g)
	ask := testkit.Place(envelope.Order{Side: unit.Sell, Price: 100_100, Size: 2, Expiry: 1_000})
	asks := v.sign("victim", slices.Repeat([]envelope.Action{ask}, 19)...)
	stop := v.sign("victim", testkit.Place(envelope.Order{
		Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 50, Expiry: 1_000,
		Trigger: envelope.Stop, TriggerPrice: 95_000,
	}))
	v.commit(asks, stop)

	v.index = 99_900
	purchase := envelope.Order{Side: unit.Buy, TimeInForce: envelope.IOC, Price: 100_100, Size: 1, Expiry: 1_000}
	r := v.commit(v.sign("thief", testkit.Place(purchase)))
	if open := v.openOrders("victim"); len(open) != 19 || !slices.Contains(open, stop.Nonce) {
		t.Errorf("the victim has %d orders, and its stop is %q", len(open), v.outcome(r, stop))
	}
}

// The index is wrong for one block, and then it is back where it was. A long sells to a friend at the top.
// The short, who has ample margin, does nothing at all, and so should end with what it had.
func TestAnIndexThatIsWrongForOneBlockCannotBeCashedThroughAFriend(t *testing.T) {
	for _, percent := range []unit.Ticks{21, 20, 10} {
		g := testkit.Genesis(4, 1)
		addAccount(g, "long", 100_000, 100_000)
		addAccount(g, "friend", 62_000, 0)
		addAccount(g, "short", 1_000_000, -100_000)
		v := newVenue(t, g)
		v.commit()
		v.index += 1000 * percent
		v.commitPastTheGate(
			v.sign("long", testkit.Place(envelope.Order{Side: unit.Sell, Price: v.index, Size: 100_000, Expiry: v.height})),
			v.sign("friend", testkit.Place(envelope.Order{TimeInForce: envelope.IOC, Price: v.index, Size: 100_000, Expiry: v.height})))
		v.index = 100_000
		v.commit()
		if loss := 1_000_000*unit.USD - v.equity("short"); loss > 0 {
			t.Errorf("a spike of %d%%: the short has lost $%v, and the pair has gained $%v", percent, loss, v.equity("long", "friend")-162_000*unit.USD)
		}
	}
}

// docs/trading/markets.md: while a market is stale, no money leaves a pool that has a position in it. M0 is stale, and the long
// knows that it has really fallen 25%. It loses its spare money to a friend in M1, by trades far from M1's index.
func TestMoneyCannotBeTradedOutOfAPoolWithAStalePosition(t *testing.T) {
	for _, trick := range []bool{false, true} {
		g := testkit.Genesis(4, 2)
		addAccount(g, "long", 300_000, 100_000)
		addAccount(g, "friend", 200_000, 0)
		addAccount(g, "short", 1_000_000, -100_000)
		v := newVenue(t, g)
		v.commit()
		v.index = 0 // no validator has a price
		var trades []*envelope.Envelope
		order := func(name string, side unit.Side, price unit.Ticks) {
			trades = append(trades, v.sign(name, testkit.Place(envelope.Order{Market: 1, Side: side, Price: price, Size: 80_000, Expiry: v.height})))
		}
		if trick {
			order("friend", unit.Sell, 110_000)
			order("long", unit.Buy, 110_000)
			order("friend", unit.Buy, 90_000)
			order("long", unit.Sell, 90_000)
		}
		if r := v.commit(trades...); !r.Index.Prices[0].Stale {
			t.Fatal("M0 is not stale")
		}
		v.index = 75_000
		v.commit()
		if owed := 1_250_000*unit.USD - v.equity("short"); owed > 0 {
			t.Errorf("the trick: %v. The short is paid $%v less than it won", trick, owed)
		}
	}
}

// staleLong is long $1,000,000 of M0 and as much of M1 on so many dollars. M0 has just gone stale.
func staleLong(t *testing.T, dollars unit.Micros) *venue {
	g := testkit.Genesis(4, 2)
	hold := func(name string, dollars unit.Micros, positions ...genesis.Position) {
		g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address(name), Collateral: dollars * unit.USD, Positions: positions})
	}
	hold("long", dollars, genesis.Position{Size: 100_000}, genesis.Position{Market: 1, Size: 100_000})
	hold("short", 1_000_000, genesis.Position{Size: -100_000}, genesis.Position{Market: 1, Size: -100_000})
	hold("friend", 200_000)
	v := newVenue(t, g)
	v.commit()
	v.index = 0 // no validator has a price
	return v
}

// The long knows that M0 has really fallen by more than all its money. It passes what it can of that to a friend, by closing
// M1 at a poor price: with an order, or by its liquidation. The short must be paid as much as if it had not tried.
func TestAStalePoolCannotLoseItsOtherPositionsMarginToAFriend(t *testing.T) {
	for how, dollars := range map[string]unit.Micros{"by an order": 100_000, "by its liquidation": 49_000} {
		t.Run(how, func(t *testing.T) {
			v := staleLong(t, dollars)
			trades := []*envelope.Envelope{v.sign("friend", testkit.Place(envelope.Order{Market: 1, Price: 97_600, Size: 100_000, Expiry: v.height}))}
			if how == "by an order" {
				sale := envelope.Order{Market: 1, Side: unit.Sell, TimeInForce: envelope.IOC, Price: 97_600, Size: 100_000, Expiry: v.height}
				trades = append(trades, v.sign("long", testkit.Place(sale)))
			}
			if r := v.commit(trades...); !r.Index.Prices[0].Stale {
				t.Fatal("M0 is not stale")
			}
			v.index = 75_000
			v.commit()
			if owed := (1_000_000+dollars)*unit.USD - v.equity("short"); owed > 0 {
				t.Errorf("the short is paid $%v less than the long had, and the friend has gained $%v", owed, v.equity("friend")-200_000*unit.USD)
			}
		})
	}
}

// That rule must not let a stale market end a stop in another. The stop trades at the index, or else waits.
func TestAStopThatAStalePositionHoldsBackStaysArmed(t *testing.T) {
	v := staleLong(t, 100_000)
	bid := func(price unit.Ticks, size unit.Lots) *envelope.Envelope {
		return v.sign("friend", testkit.Place(envelope.Order{Market: 1, Price: price, Size: size, Expiry: 1000}))
	}
	stop := v.sign("long", testkit.Place(envelope.Order{
		Market: 1, Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 100_000, Expiry: 1000,
		Trigger: envelope.Stop, TriggerPrice: 100_000,
	}))
	r := v.commit(bid(100_000, 10), bid(99_900, 100_000), stop)
	if got, filled := v.outcome(r, stop), v.state.Filled(stop.Account, stop.Nonce); got != "armed" || filled != 10 {
		t.Fatalf("while M0 is stale the stop is %q, with %d lots filled", got, filled)
	}
	v.index = 100_000
	if got := v.outcome(v.commit(), stop); got != "filled" {
		t.Errorf("once M0 is fresh the stop is %q", got)
	}
}

// Nor a stop that is not reduce-only, which many bots use to close a position.
func TestAPlainStopThatAStalePositionHoldsBackStaysArmed(t *testing.T) {
	v := staleLong(t, 100_000)
	bid := v.sign("friend", testkit.Place(envelope.Order{Market: 1, Price: 99_900, Size: 100_000, Expiry: 1000}))
	stop := v.sign("long", testkit.Place(envelope.Order{
		Market: 1, Side: unit.Sell, TimeInForce: envelope.IOC, Price: 90_000, Size: 100_000, Expiry: 1000,
		Trigger: envelope.Stop, TriggerPrice: 100_000,
	}))
	if got := v.outcome(v.commit(bid, stop), stop); got != "armed" {
		t.Fatalf("while M0 is stale the stop is %q", got)
	}
	v.index = 100_000
	if got := v.outcome(v.commit(), stop); got != "filled" {
		t.Errorf("once M0 is fresh the stop is %q", got)
	}
}

// A stop is as good as an order for passing money to a friend. The block is the same as that of the next test,
// in which the stop should fill. But here the bidder is the long's friend, and M0 has really fallen by 25%.
func TestAStalePoolCannotLoseItsMarginToAFriendByAStop(t *testing.T) {
	v := staleLong(t, 100_000)
	bid := v.sign("friend", testkit.Place(envelope.Order{Market: 1, Price: 99_900, Size: 100_000, Expiry: v.height}))
	stop := v.sign("long", testkit.Place(envelope.Order{
		Market: 1, Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 100_000, Expiry: 1000,
		Trigger: envelope.Stop, TriggerPrice: 100_000,
	}))
	v.commit(bid, stop)
	v.index = 75_000
	v.commit()
	if owed := 1_100_000*unit.USD - v.equity("short"); owed > 0 {
		t.Errorf("the short is paid $%v less than the long had, and the friend has gained $%v", owed, v.equity("friend")-200_000*unit.USD)
	}
}

// Promise P54: a stop fires in the first ordinary block in which the index has reached its price. M1 is fresh and has
// reached it, the block has room, and a bid for the whole position stands near the index. The stop may wait only if
// M0 is stale and the bid is worse than the index.
func TestAStopFiresThoughAnotherMarketIsStale(t *testing.T) {
	fire := func(t *testing.T, otherIndex, bidPrice unit.Ticks, want string) {
		v := staleLong(t, 100_000)
		v.index = otherIndex
		bid := v.sign("friend", testkit.Place(envelope.Order{Market: 1, Price: bidPrice, Size: 100_000, Expiry: 1000}))
		stop := v.sign("long", testkit.Place(envelope.Order{
			Market: 1, Side: unit.Sell, TimeInForce: envelope.IOC, ReduceOnly: true, Price: 90_000, Size: 100_000, Expiry: 1000,
			Trigger: envelope.Stop, TriggerPrice: 100_000,
		}))
		r := v.commit(bid, stop)
		if r.Index.Prices[0].Stale != (otherIndex == 0) || r.Index.Prices[1].Stale {
			t.Fatalf("the wrong markets are stale: %+v", r.Index.Prices)
		}
		if got := v.outcome(r, stop); got != want {
			t.Errorf("the index has reached the stop, and it is %q", got)
		}
		if want == "armed" {
			v.index = 100_000
			if got := v.outcome(v.commit(), stop); got != "filled" {
				t.Errorf("in the first block in which M0 is fresh, the stop is %q", got)
			}
		}
	}
	t.Run("M0 is fresh", func(t *testing.T) { fire(t, 100_000, 99_900, "filled") })
	t.Run("M0 is stale, and the bid is at the index", func(t *testing.T) { fire(t, 0, 100_000, "filled") })
	t.Run("M0 is stale, and the bid is worse", func(t *testing.T) { fire(t, 0, 99_900, "armed") })
}
