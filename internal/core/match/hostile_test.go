package match

import (
	"reflect"
	"runtime"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A hoard is a book that one account has filled from the largest requests, each
// of whose orders has the whole request for its evidence.
type hoard struct {
	*Matcher
	state  *ledger.State
	height unit.Height
	owner  unit.Address
	nonce  uint64
}

var hoardedStop = envelope.Order{Side: unit.Sell, Trigger: envelope.Stop, TriggerPrice: 50_000, Price: 49_000, Size: 1, ClientID: unit.ClientID{1}}

func newHoard(tb testing.TB, requests int, o envelope.Order) *hoard {
	g, owner := testkit.Genesis(1, 1, "ana"), testkit.Wallet("hoarder").Address()
	g.Accounts = append(g.Accounts, genesis.Account{Address: owner, Collateral: 2_000_000 * unit.USD})
	h := &hoard{Matcher: New(g), state: ledger.New(g), owner: owner}
	for left := requests; left > 0; left -= 50 {
		var envelopes []*envelope.Envelope
		for range min(left, 50) {
			envelopes = append(envelopes, h.largest(tb, o))
		}
		h.commit(envelopes...)
	}
	if got := int(h.Summary().Orders); got != requests*eip712.MaxOrders {
		tb.Fatalf("%d orders rest", got)
	}
	return h
}

// largest is a batch that modifies orders which do not exist, and places its own all the same.
func (h *hoard) largest(tb testing.TB, o envelope.Order) *envelope.Envelope {
	m, err := hyperliquid.MessageOf(h.genesis, unit.ID(h.state.Time()), slices.Repeat([]envelope.Action{testkit.Place(o)}, eip712.MaxOrders)...)
	if err != nil {
		tb.Fatal(err)
	}
	h.nonce = max(h.nonce+1, m.Nonce+1)
	m.Type, m.Always, m.Nonce = eip712.BatchModify, true, h.nonce
	for i := range m.Items {
		m.Items[i].TargetName = unit.ClientID{2}
	}
	e, err := envelope.Wrap(h.genesis, m, signature.Recoverable{}, h.owner, h.owner)
	if err != nil {
		tb.Fatal(err)
	}
	return e
}

func (h *hoard) input(envelopes ...*envelope.Envelope) Input {
	now := h.state.Time() + h.genesis.Rules.BlockInterval
	return Input{Height: h.height + 1, Time: now, Cut: h.state.Cut(), Reports: testkit.Reports(h.genesis, now), Envelopes: envelopes}
}

func (h *hoard) commit(envelopes ...*envelope.Envelope) *Result {
	r := h.Run(h.state, h.input(envelopes...))
	h.Commit()
	h.state, h.height = r.State, h.height+1
	return r
}

// cancelAll matches a block in which one small request ends every order.
func (h *hoard) cancelAll() *Result {
	cancel := envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: hoardedStop.ClientID}}
	return h.Run(h.state, h.input(testkit.Request(h.genesis, testkit.Wallet("hoarder"), h.owner, unit.ID(h.state.Time()+unit.Second), nil, cancel)))
}

func allocated(f func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	f()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

// Anyone may list an account's orders, and matching waits meanwhile. One cancel
// may end them all. So neither can afford to decode a request for each order.
func TestListingAndEndingOrdersDoNotCostTheirRequestsSize(t *testing.T) {
	const requests, bytesEach = 100, 2000
	const orders = requests * eip712.MaxOrders
	h := newHoard(t, requests, hoardedStop)
	var open []OpenOrder
	if cost := allocated(func() { open = h.OpenOrders(h.owner) }) / orders; cost > bytesEach {
		t.Errorf("listing an order allocates %d bytes", cost)
	}
	var r *Result
	if cost := allocated(func() { r = h.cancelAll() }) / orders; cost > bytesEach {
		t.Errorf("ending an order allocates %d bytes", cost)
	}
	if want := TermsOf(&hoardedStop); len(open) != orders || TermsOf(&open[0].Order) != want || len(r.Terms) != orders+1 || r.Terms[0] != want {
		t.Errorf("%d orders were listed as %+v, and %d ended as %+v", len(open), open[0], len(r.Terms)-1, r.Terms[0])
	}
}

// futileTakers is a block that wastes all the steps that it may, and pays no fee.
func futileTakers(tb testing.TB) (*hoard, Input) {
	h := newHoard(tb, blockLimits.steps/eip712.MaxOrders, envelope.Order{Side: unit.Sell, Price: 100_000, Size: 1, ClientID: unit.ClientID{1}})
	tooMuch := testkit.Place(envelope.Order{TimeInForce: envelope.FOK, Price: 100_000, Size: unit.Lots(blockLimits.steps + 1), Expiry: h.height + 1})
	return h, h.input(testkit.Sign(testkit.Key("ana"), unit.ID(h.state.Time()), slices.Repeat([]envelope.Action{tooMuch}, blockLimits.wasted/blockLimits.steps)...))
}

func TestABlockDecodesALargeRequestOnce(t *testing.T) {
	h, in := futileTakers(t)
	if cost := allocated(func() { h.Run(h.state, in) }) / uint64(blockLimits.wasted); cost > 4000 {
		t.Errorf("meeting an order allocates %d bytes", cost)
	}
	if fills := len(h.Run(h.state, in).Fills); fills != 0 {
		t.Errorf("%d fills", fills)
	}
}

func TestRememberedRequestsGiveEachOrderItsOwnExcerpt(t *testing.T) {
	for _, o := range []envelope.Order{hoardedStop, {Side: unit.Sell, Price: 100_000, Size: 1}} {
		h := newHoard(t, 2, o)
		r := h.begin(h.state, h.input())
		for _, open := range h.book.OpenOrders(h.owner) {
			got, want := r.excerptOf(open.Handle), mustDecodeInto(new(envelope.Excerpt), h.book.AppendEvidence(nil, open.Handle))
			if !reflect.DeepEqual(got, want) {
				t.Fatalf("order %d is read as %d", want.ID(), got.ID())
			}
		}
		if len(r.desk(h.owner).excerpts.requests) != 2 {
			t.Errorf("%d requests are remembered", len(r.desk(h.owner).excerpts.requests))
		}
	}
}

// A thief with a trading key spends the account's rate, with IDs from the future
// so that all of the owner's count as used.
func TestAStolenKeyCannotKeepItselfFromBeingRevoked(t *testing.T) {
	ana, eve, thief := testkit.Address("ana"), testkit.Wallet("hoarder"), testkit.Wallet("thief")
	key := func(kind envelope.Kind, address unit.Address, until unit.Time) envelope.Action {
		return envelope.Action{Kind: kind, Account: &envelope.AccountAction{Address: address, Until: until}}
	}
	for _, sameBlock := range []bool{false, true} {
		h := newHoard(t, 0, hoardedStop)
		h.genesis.Rules.NonceBehind, h.genesis.Rules.EquityPerMessage = 2*unit.Second, genesis.MaxMoney
		now, ahead := unit.ID(h.state.Time()), unit.ID(h.state.Time()+4*unit.Second)
		h.commit(testkit.Sign(testkit.Key("ana"), now, key(envelope.GrantKey, testkit.Address("thief"), unit.Time(2*now))),
			testkit.Request(h.genesis, eve, h.owner, now, nil, key(envelope.GrantKey, thief.Address(), 0)))

		junk := slices.Repeat([]envelope.Action{{Kind: envelope.SetLeverage, Account: &envelope.AccountAction{Leverage: 2}}}, 50)
		flood := []*envelope.Envelope{testkit.SignFor(testkit.Key("thief"), ana, ahead, junk...)}
		for i := range junk {
			flood = append(flood, testkit.Request(h.genesis, thief, h.owner, ahead+unit.ID(1000*i), nil, junk[i]))
		}
		if !sameBlock {
			h.commit(flood...)
			flood = nil
		}
		now = unit.ID(h.state.Time())
		r := h.commit(append(flood, testkit.Sign(testkit.Key("ana"), now, key(envelope.RevokeKey, testkit.Address("thief"), 0)),
			testkit.Request(h.genesis, eve, h.owner, now, nil, key(envelope.GrantKey, unit.Address{}, 0)))...)
		for _, account := range []unit.Address{ana, h.owner} {
			if view, _ := r.State.View(account); len(view.Keys) != 0 {
				t.Errorf("in the flood's block: %v; %v still has the key", sameBlock, account)
			}
		}
		// With no key left to remove, the rate holds.
		if r = h.commit(testkit.Request(h.genesis, eve, h.owner, now+1000, nil, key(envelope.GrantKey, unit.Address{}, 0))); len(r.Body.Actions) != 0 {
			t.Error("a removal of nothing passes the rate")
		}
	}
}

func TestRevokingAKeyThatIsNotHeldDoesNotPassTheRate(t *testing.T) {
	h := newHoard(t, 0, hoardedStop)
	h.genesis.Rules.NonceBehind, h.genesis.Rules.EquityPerMessage = 2*unit.Second, genesis.MaxMoney
	now := unit.ID(h.state.Time())
	grant := envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: testkit.Address("bot"), Until: unit.Time(2 * now)}}
	revoke := envelope.Action{Kind: envelope.RevokeKey, Account: &envelope.AccountAction{Address: testkit.Address("stranger")}}
	r := h.commit(testkit.Sign(testkit.Key("ana"), now, append([]envelope.Action{grant}, slices.Repeat([]envelope.Action{revoke}, 50)...)...))
	// The book remembers just those revocations that it answers.
	statements := withoutFences(r)
	if outcomes := statements[len(statements)-1].Outcomes; len(outcomes) != 2*ledger.MinMessageRate {
		t.Errorf("%d of the 51 actions were answered, but the rate allows %d", len(outcomes), 2*ledger.MinMessageRate)
	}
}

func BenchmarkHoard(b *testing.B) {
	stops := newHoard(b, ledger.MaxOpenOrders/eip712.MaxOrders, hoardedStop)
	b.Run("list", func(b *testing.B) {
		for b.Loop() {
			stops.OpenOrders(stops.owner)
		}
	})
	b.Run("cancel", func(b *testing.B) {
		for b.Loop() {
			stops.cancelAll()
		}
	})
	b.Run("fill-or-kills that fail", func(b *testing.B) {
		h, in := futileTakers(b)
		for b.Loop() {
			h.Run(h.state, in)
		}
	})
}
