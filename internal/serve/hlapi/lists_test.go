package hlapi

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestOrdersThatAreNotListedDoNotCountTowardTheLimit(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ben, sell(1, 1000))
	filled := v.rest(ana, buy(1, 1000))
	neverSent := unit.ID(unit.TimeOf(time.Now()))
	for overtaken := 0; overtaken <= maxListed; {
		var cancels []envelope.Action
		for range 50 {
			overtaken++
			cancels = append(cancels, cancel(neverSent+unit.ID(overtaken)))
		}
		v.Pass(unit.Second) // for the rate of messages
		v.rest(ana, cancels...)
	}
	if ended := must(v.History().Orders(t.Context(), ana.Address(), history.Page{Limit: history.MaxLimit})); len(ended.Items) <= maxListed {
		t.Fatalf("only %d orders have ended", len(ended.Items))
	}
	v.about(ana, "historicalOrders").has("#", 1, "0.order.oid", filled.ID(0))
	v.follow(ana, "userHistoricalOrders").next().has("data.orderHistory.#", 1, "data.orderHistory.0.order.oid", filled.ID(0))
}

func TestAnAggregatedFillIsNotCutByTheLimit(t *testing.T) {
	const asks, perEnvelope = maxListed + 48, 50 // as many as one order can fill in a block
	v := newChain(t, func(g *genesis.Genesis) {
		g.Accounts = append(g.Accounts, genesis.Account{Address: testkit.Address("maker"), Collateral: 100_000_000 * unit.USD})
	}).serve()
	ask := testkit.Place(envelope.Order{Side: unit.Sell, Size: 2, Price: 100_000, Expiry: 1000})
	firstID := unit.ID(unit.TimeOf(time.Now()))
	var quotes []*envelope.Envelope
	for i := 0; i <= asks; i += perEnvelope {
		quotes = append(quotes, testkit.Sign(testkit.Key("maker"), firstID+unit.ID(i), slices.Repeat([]envelope.Action{ask}, perEnvelope)...))
	}
	v.commit(quotes...)
	buyAsks := func(count unit.Lots) {
		v.Pass(unit.Second)
		v.rest(ana, buy(1, 1000, func(o *envelope.Order) { o.Size = 2 * count }))
	}
	buyAsks(1)
	buyAsks(asks)
	buyAsks(1)

	const aggregate = `,"aggregateByTime":true`
	v.about(ana, "userFills").has("#", maxListed)
	v.about(ana, "userFills", aggregate).has("#", 3, "1.sz", 40.96, "1.startPosition", 0.02)
	v.about(ana, "userFillsByTime", aggregate, `,"startTime":1`).has("#", 3, "1.sz", 40.96)
	v.dial().subscribe(`{"type":"userFills","user":"%v","aggregateByTime":true}`, ana.Address()).
		next().has("data.fills.#", 3, "data.fills.1.sz", 40.96, "data.fills.1.startPosition", 0.02)
}

// The subscription begins after a block, and the book has gone on by the time that its snapshot is made.
func TestASnapshotShowsNothingThatItsEventsWillBring(t *testing.T) {
	v := newChain(t).serve()
	now := unit.TimeOf(time.Now())
	startTWAP := func(ago unit.Time) signed {
		twap := v.signAt(now-ago, ana, buyOverFiveMinutes(11))
		v.commit(twap.Envelope)
		return twap
	}
	oldTWAP := startTWAP(3 * unit.Second)
	old := v.rest(ana, buy(3, 999))
	v.rest(ben, sell(1, 999))
	_, upTo := v.Ledger()

	v.rest(ben, sell(2, 999))
	v.rest(ana, buy(1, 990))
	shortLived := v.rest(ana, buy(1, 991))
	startTWAP(2 * unit.Second)
	shortTWAP := startTWAP(unit.Second)
	v.rest(ana, cancel(shortLived.ID(0)), cancel(shortTWAP.ID(0)), cancel(oldTWAP.ID(0)))

	snapshotOf := func(kind string) reading {
		return reading{t: t, text: must(v.snapshot(t, topic{kind: kind, user: ana.Address()}, upTo))}
	}
	snapshotOf("userHistoricalOrders").
		has("orderHistory.#", 1, "orderHistory.0.order.oid", old.ID(0), "orderHistory.0.status", "open", "orderHistory.0.order.sz", 2)
	snapshotOf("userTwapHistory").
		has("history.#", 1, "history.0.twapId", oldTWAP.ID(0), "history.0.status.status", "activated", "history.0.state.user", ana.Address())
}

func TestASnapshotIsAsItWouldHaveBeenAtItsBlockOrIsRefused(t *testing.T) {
	stopAt := func(price unit.Ticks) func(*envelope.Order) {
		return func(o *envelope.Order) { o.Trigger, o.TriggerPrice = envelope.Stop, 100*price }
	}
	entry := buy(1, 990, func(o *envelope.Order) { o.Link = envelope.Entry })
	exit := sell(1, 900, ioc, stopAt(950), func(o *envelope.Order) { o.Link, o.ReduceOnly = envelope.EntryExit, true })
	cancelAt := func(i int) func(*validator, signed) {
		return func(v *validator, orders signed) { v.rest(ana, cancel(orders.ID(i))) }
	}
	fill := func(v *validator, _ signed) { v.rest(ben, sell(1, 990)) }
	fillHalf := func(v *validator, _ signed) { v.rest(ben, sell(1, 990, func(o *envelope.Order) { o.Size = 50 })) }
	for what, c := range map[string]struct {
		orders      []envelope.Action
		later       func(*validator, signed)
		mustBeShown bool
	}{
		"an entry fills":                    {orders: []envelope.Action{entry, exit}, later: fill},
		"an entry is cancelled":             {orders: []envelope.Action{entry, exit}, later: cancelAt(0)},
		"an exit is cancelled":              {orders: []envelope.Action{entry, exit}, later: cancelAt(1)},
		"a stop that rests is cancelled":    {orders: []envelope.Action{buy(1, 990, stopAt(999))}, later: cancelAt(0)},
		"an armed market stop is cancelled": {orders: []envelope.Action{sell(1, 900, ioc, stopAt(950))}, later: cancelAt(0), mustBeShown: true},
		"an entry fills in part":            {orders: []envelope.Action{entry, exit}, later: fillHalf, mustBeShown: true},
	} {
		t.Run(what, func(t *testing.T) {
			v := newChain(t).serve()
			orders := v.rest(ana, c.orders...)
			v.commit()
			_, upTo := v.Ledger()
			snapshotOf := func(kind string) ([]byte, error) {
				return v.snapshot(t, topic{kind: kind, user: ana.Address()}, upTo)
			}
			want := string(must(snapshotOf("userHistoricalOrders")))
			c.later(v, orders)

			got, err := snapshotOf("userHistoricalOrders")
			mayBeRefused := !c.mustBeShown && errors.Is(err, errCannotRewind)
			if !mayBeRefused && string(got) != want {
				t.Errorf("the snapshot is %s (%v), want %s", got, err, want)
			}
			if _, err := snapshotOf("userTwapHistory"); err != nil {
				t.Errorf("the snapshot of TWAPs is refused: %v", err)
			}
		})
	}
}

func TestAListWithNoStartHasTheLatest(t *testing.T) {
	const payments = maxListed + 500
	read := func(_ context.Context, _ unit.Address, page history.Page) (list history.List[history.Transfer], _ error) {
		for i := range unit.Time(payments) {
			list.Items = append(list.Items, history.Transfer{Place: history.Place{Time: (i + 1) * unit.Millisecond}})
		}
		if !page.Oldest {
			slices.Reverse(list.Items)
		}
		return list, nil
	}
	for asked, want := range map[string][2]int64{
		`{}`:                              {501, payments},
		`{"startTime":0}`:                 {1, maxListed},
		`{"startTime":0,"reversed":true}`: {payments, 501},
	} {
		var q query
		if err := decode([]byte(asked), &q); err != nil {
			t.Fatal(err)
		}
		list := must(inSpan(t.Context(), read, ana.Address(), request{query: &q}))
		if got := [2]int64{millis(list[0].Time), millis(list[len(list)-1].Time)}; got != want {
			t.Errorf("%s gives the entries %v, want %v", asked, got, want)
		}
	}
}

func TestFillsByTimeCanBeReversed(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ben, sell(6, 1001))
	for size := range int64(3) {
		v.rest(ana, buy(size+1, 1001))
	}
	v.about(ana, "userFillsByTime", `,"startTime":0`).has("#", 3, "0.sz", 1, "2.sz", 3)
	v.about(ana, "userFillsByTime", `,"startTime":0,"reversed":true`).has("#", 3, "0.sz", 3, "2.sz", 1)
}

func TestAStopOfTheWholePositionShowsWhatItHasFilled(t *testing.T) {
	v := newChain(t).serve()
	v.rest(ben, sell(10, 1000), buy(4, 990))
	v.rest(ana, buy(10, 1000))
	stop := v.rest(ana, sell(0, 980, ioc, func(o *envelope.Order) {
		o.Trigger, o.TriggerPrice, o.Link, o.ReduceOnly, o.Size = envelope.Stop, 99_500, envelope.PositionExit, true, envelope.WholePosition
	}))
	v.SetPrices(99_000)
	v.commit()
	v.about(ana, "userFills").has("0.oid", stop.ID(0), "0.sz", 4)
	v.about(ana, "orderStatus", fmt.Sprintf(`,"oid":%d`, stop.ID(0))).has("order.order.origSz", 4, "order.order.sz", 0)
}

// snapshot is the data that the feed would send to a subscriber who joined at that height.
func (v *validator) snapshot(t *testing.T, of topic, upTo unit.Height) ([]byte, error) {
	ctx, release := v.server.Port.Lease(t.Context())
	defer release()
	text, err := v.server.feed.backlog(ctx, of, upTo)
	if err != nil {
		return nil, err
	}
	var sent struct{ Data json.RawMessage }
	err = json.Unmarshal(text, &sent)
	return sent.Data, err
}
