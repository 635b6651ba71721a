package ledger

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/shard"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A busyBlock has enough trades for a shadow to check them in several stretches.
type busyBlock struct {
	parent      *State
	now         unit.Time
	sells, buys []envelope.Excerpt
	known       *signature.Memory
}

func newBusyBlock() *busyBlock {
	b := &busyBlock{parent: New(testkit.Genesis(4, 1, "ana", "ben")), known: new(signature.Memory)}
	b.now = b.parent.Time() + unit.Second
	for i := range 3 * tradesPerOffer {
		sell := envelope.Order{Side: unit.Sell, Price: 100_000, Size: 1, Expiry: 1}
		buy := envelope.Order{Side: unit.Buy, Price: 100_000, Size: 1, Expiry: 1}
		seller, buyer := "ana", "ben"
		if i%2 == 1 { // so that no position grows
			seller, buyer = buyer, seller
		}
		id := unit.ID(b.now) + unit.ID(2*i)
		b.sells = append(b.sells, testkit.Sign(testkit.Key(seller), id, testkit.Place(sell), testkit.Place(sell)).Excerpt(1))
		b.buys = append(b.buys, testkit.Sign(testkit.Key(buyer), id, testkit.Place(buy)).Excerpt(0))
	}
	return b
}

// match rolls every fifth trade back. Bug may do anything to the Draft after the last trade.
func (b *busyBlock) match(t *testing.T, shadowed bool, bug func(*Draft)) *Result {
	d := b.parent.Begin(1, b.now, b.parent.Cut())
	d.Open(testkit.Reports(b.parent.Genesis(), b.now), nil)
	d.SetSwitch(block.Switch{Account: testkit.Address("ana"), Deadline: b.now + unit.Second})
	if shadowed {
		d.BeginShadow(b.known)
	}
	d.Charge([]block.Usage{{Work: 1}, {Work: 2}, {Work: 3}, {Work: 4}})
	for i := range b.sells {
		mark := d.Mark()
		if maker, taker := d.Trade(&b.sells[i], &b.buys[i], 1); maker != refusal.None || taker != refusal.None {
			t.Fatalf("trade %d: %v, %v", i, maker, taker)
		}
		if i%5 == 4 {
			d.Rollback(mark)
		}
		d.Confirm()
	}
	bug(d)
	return d.Seal()
}

func noBug(*Draft) {}

func TestShadowChangesNoBlock(t *testing.T) {
	b := newBusyBlock()
	want, got := b.match(t, false, noBug), b.match(t, true, noBug)
	if got.Header != want.Header || got.replayed == nil {
		t.Fatalf("header %+v, want %+v; sealed by the shadow: %v", got.Header, want.Header, got.replayed != nil)
	}
	for _, matched := range []*Result{want, got} {
		checked, err := b.parent.CheckMatched(matched, nil)
		if err != nil || checked.Header != want.Header {
			t.Fatal(err)
		}
		if isReused := checked.State == matched.State; isReused != (matched == got) {
			t.Errorf("shadowed %v, but the ledger is reused: %v", matched == got, isReused)
		}
	}
}

func TestShadowGivesTheVotersLedgerAndNotTheMatchers(t *testing.T) {
	b := newBusyBlock()
	mint := func(d *Draft) { d.Trader(testkit.Address("ana")).credit(wide.Of(unit.USD)) }
	if _, err := b.parent.CheckMatched(b.match(t, false, mint), nil); err == nil {
		t.Error("a ledger with minted money passes")
	}
	if got, want := b.match(t, true, mint), b.match(t, false, noBug); got.Header != want.Header {
		t.Error("the minted money is in the shadow's ledger")
	}
}

func TestShadowLetsNoBadBlockPass(t *testing.T) {
	b := newBusyBlock()
	last := func(d *Draft) int { return len(d.fills) - 1 }
	for name, bug := range map[string]func(*Draft){
		"an overfill":    func(d *Draft) { d.body.Matches[last(d)].Size++ },
		"a false fee":    func(d *Draft) { d.fills[last(d)].Maker.Fee++ },
		"a forged order": func(d *Draft) { d.orders[len(d.orders)-1].Signature[0]++ },
		"an order that its bytes do not give back": func(d *Draft) {
			d.orders[len(d.orders)-1].Key[0]++
		},
		"an unused order":           func(d *Draft) { d.orders = append(d.orders, &b.sells[4]) },
		"a step after the shadow's": func(d *Draft) { d.body.Switches = append(d.body.Switches, block.Switch{Deadline: 1}) },
	} {
		if _, err := b.parent.CheckMatched(b.match(t, true, bug), nil); err == nil {
			t.Errorf("%s passes", name)
		}
	}
	for name, change := range map[string]func(*Result){
		"another size":   func(r *Result) { r.Body.Matches[0].Size++ },
		"another ledger": func(r *Result) { r.Header.Ledger[0]++ },
		"another parent": func(r *Result) { r.Header.Parent[0]++ },
	} {
		r := b.match(t, true, noBug)
		change(r)
		r.EncodedBody = r.Body.Append(nil)
		r.Header.Body = unit.Sum(r.EncodedBody)
		if _, err := b.parent.CheckMatched(r, nil); err == nil {
			t.Errorf("%s, put in after sealing, passes", name)
		}
	}
}

func TestShadowUsesOnlyTheHintsThatAreRight(t *testing.T) {
	b := newBusyBlock()
	match := func(spoil func(sell, buy *Ticket)) (_ *Result, hintsUsed int) {
		d := b.parent.Begin(1, b.now, b.parent.Cut())
		d.Open(testkit.Reports(b.parent.Genesis(), b.now), nil)
		d.BeginShadow(nil)
		d.AwaitShadow()
		expect := func(x *envelope.Excerpt) Order {
			defer d.TellShadow(shard.Of(x.Account))
			return Order{x, d.Trader(x.Account).ExpectFill(x.ID(), 0)}
		}
		var trades [][2]Order
		for i := range b.sells {
			sell, buy := expect(&b.sells[i]), expect(&b.buys[i])
			spoil(sell.Ticket, buy.Ticket)
			trades = append(trades, [2]Order{sell, buy})
		}
		for _, orders := range trades {
			d.TradeOrders(orders[0], orders[1], 1)
			d.Confirm()
		}
		result := d.Seal()
		for i, k := range d.shadow.draft.replayTickets {
			if k == d.shadow.hints[i] {
				hintsUsed++
			}
		}
		return result, hintsUsed
	}
	want, _ := match(func(sell, buy *Ticket) { sell.twin, buy.twin = nil, nil })
	for name, c := range map[string]struct {
		spoil func(sell, buy *Ticket)
		used  int // of each trade's two
	}{
		"right":             {func(_, _ *Ticket) {}, 2},
		"the matcher's own": {func(sell, _ *Ticket) { sell.twin = sell }, 1},
		"another account's": {func(sell, buy *Ticket) { sell.twin = buy.twin.trader.ticket(sell.id) }, 1},
		"another ID's":      {func(sell, _ *Ticket) { sell.twin = sell.twin.trader.ticket(sell.id + 1) }, 1},
	} {
		got, used := match(c.spoil)
		if got.Header != want.Header || got.replayed == nil || used != c.used*len(b.sells) {
			t.Errorf("with hints that are %s, %d are used and the header is %+v, not %+v", name, used, got.Header, want.Header)
		}
	}
}

func TestShadowChecksSignaturesEarlyAndPassesNoForgery(t *testing.T) {
	b := newBusyBlock()
	r := b.match(t, true, noBug)
	if early := r.replayed.signatures.await(); early != len(r.Body.Orders) {
		t.Fatalf("only %d signatures were checked early", early)
	}
	for _, forged := range []int{0, 320, 640, len(b.buys) - 1} { // Every fifth trade is rolled back, and none of these.
		for _, x := range []*envelope.Excerpt{&b.sells[forged], &b.buys[forged]} {
			x.Signature[40]++
			if _, err := b.parent.CheckMatched(b.match(t, true, noBug), b.known); refusal.CodeOf(err) != refusal.BadSignature {
				t.Errorf("a forgery in trade %d gives %v", forged, err)
			}
			x.Signature[40]--
		}
	}
}

// A fall bankrupts some longs, and leaves others due with no grace. The shadow alone closes those, and the matcher reads the outcome.
func TestADraftSeesWhatItsShadowHasClosedByForce(t *testing.T) {
	const pairs = 3000
	g := testkit.Genesis(4, 1)
	g.Rules.LiquidationGrace = 0
	addressOf := func(n int) unit.Address { return unit.Address{byte(n * 37), byte(n >> 8), byte(n), 19: 1} }
	for n := range 2 * pairs {
		a := genesis.Account{Address: addressOf(n), Collateral: 100 * unit.USD, Positions: []genesis.Position{{Size: -10}}}
		if n%2 == 0 {
			a.Collateral, a.Positions[0].Size = unit.Micros(8+n/2%5)*unit.USD, 10
		}
		g.Accounts = append(g.Accounts, a)
	}
	parent := New(g)
	now := parent.Time() + unit.Second
	match := func(shadowed bool) (r *Result, seen []string) {
		d := parent.Begin(1, now, parent.Cut())
		d.Open(testkit.Reports(g, now, g.Markets[0].StartPrice()*9/10), nil)
		if shadowed {
			d.BeginShadow(nil)
		}
		var early []*Trader
		for n := range pairs {
			early = append(early, d.Trader(addressOf(n)))
		}
		d.Liquidate(func(*Liquidation) {}, nil)
		if opening := len(d.OpeningFills()); opening < pairs/5 || len(d.fills)-opening < pairs/5 || shadowed != (d.leader != nil) {
			t.Fatalf("%d of %d fills open the block, and its leader is %p", opening, len(d.fills), d.leader)
		}
		for n := pairs; n < 2*pairs; n++ {
			early = append(early, d.Trader(addressOf(n)))
		}
		for _, trader := range early {
			seen = append(seen, fmt.Sprint(trader.standing, trader.Position(0), trader.Changed()))
		}
		seen = append(seen, fmt.Sprint(d.ClosedPositions(), d.markets[0].openInterest))
		return d.Seal(), seen
	}
	want, wantSeen := match(false)
	got, gotSeen := match(true)
	if got.Header != want.Header || got.replayed == nil || !slices.Equal(gotSeen, wantSeen) {
		t.Errorf("header %+v, want %+v; sealed by the shadow: %v; the same accounts: %v", got.Header, want.Header, got.replayed != nil, slices.Equal(gotSeen, wantSeen))
	}
}
