package ledger_test

import (
	"maps"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

const start = 100_000 // ticks

func buy(size unit.Lots, price unit.Ticks) envelope.Order {
	return envelope.Order{Side: unit.Buy, Size: size, Price: price, Expiry: 100}
}

func sell(size unit.Lots, price unit.Ticks) envelope.Order {
	return envelope.Order{Side: unit.Sell, Size: size, Price: price, Expiry: 100}
}

func withdraw(amount unit.Micros) envelope.Action {
	return envelope.Action{Kind: envelope.Withdraw, Account: &envelope.AccountAction{Amount: amount}}
}

func holding(name string, collateral unit.Micros, size unit.Lots) genesis.Account {
	return genesis.Account{Address: testkit.Address(name), Collateral: collateral, Positions: []genesis.Position{{Size: size}}}
}

// busyBlock is an honest block 2, not yet committed, with one of everything. Its
// matches are a trade, a liquidation of weak, and then weak's deleveraging.
func busyBlock(t testing.TB) (*chain, *ledger.Result) {
	g := testkit.Genesis(4, 2, "ana", "ben")
	g.Rules.LiquidationGrace = 0
	g.Insurance = 1000 * unit.USD
	g.Accounts = append(g.Accounts, holding("weak", 1010*unit.USD, 1000), holding("short", 1000*unit.USD, -600), holding("safer", 9000*unit.USD, -400))
	c := newChain(t, g)
	c.draft = c.state.Begin(1, c.state.Time()+unit.Second, block.Cut{{Incarnation: 5, Number: 5}, {}, {}, {}})
	c.draft.Open(testkit.Reports(g, c.draft.Time()), nil)
	c.height = 1
	c.commit(c.seal())

	c.open(60*unit.Second, []unit.Ticks{90_000}, block.Impact{Market: 1, Bid: start + 10})
	c.draft.Act(c.sign("ana", testkit.Address("ana"), withdraw(unit.USD)))
	c.draft.Act(c.sign("cy", testkit.Address("cy"), testkit.Deposit(1, testkit.Address("cy"), 10*unit.USD)))
	c.place(c.order("ana", buy(300, 90_000)))
	c.place(c.order("ben", sell(100, 90_000)))
	r := c.seal()
	if len(r.Fills) != 4 || len(r.Body.Actions) != 2 || len(r.Body.Impacts) != 1 {
		t.Fatalf("the block is not as intended: %+v", r)
	}
	return c, r
}

// Each lie is fully certified, as if more than a third of the validators had colluded.
func TestVotersRefuseEveryLie(t *testing.T) {
	type lie func(c *chain, h *block.Header, b *block.Body)
	order := func(i int, name string, change func(*envelope.Order)) lie {
		return func(c *chain, _ *block.Header, b *block.Body) {
			o := b.Orders[i].Action.Order
			change(&o)
			b.Orders[i] = *c.order(name, o)
		}
	}
	maker := func(change func(*envelope.Order)) lie { return order(0, "ana", change) }
	taker := func(change func(*envelope.Order)) lie { return order(1, "ben", change) }
	body := func(change func(*block.Body)) lie {
		return func(_ *chain, _ *block.Header, b *block.Body) { change(b) }
	}
	header := func(change func(*block.Header)) lie {
		return func(_ *chain, h *block.Header, _ *block.Body) { change(h) }
	}
	takerAt := func(offset unit.Time) lie {
		return func(c *chain, h *block.Header, b *block.Body) {
			b.Orders[1] = testkit.Sign(testkit.Key("ben"), unit.ID(h.Time+offset), b.Orders[1].Action).Excerpt(0)
		}
	}
	const otherBody = "the body is not"
	for name, test := range map[string]struct {
		lie  lie
		want string
	}{
		"invented order":    {body(func(b *block.Body) { b.Orders[0].Action.Order.Size++ }), "bad_signature"},
		"forged action":     {body(func(b *block.Body) { b.Actions[0].Action.Account.Amount++ }), "bad_signature"},
		"forged report":     {body(func(b *block.Body) { b.Reports[0].Prices[0]++ }), "bad_signature"},
		"unknown reporter":  {body(func(b *block.Body) { b.Reports[3].Validator = 4 }), "unknown validator"},
		"repeated report":   {body(func(b *block.Body) { b.Reports = append(b.Reports, b.Reports[0]) }), otherBody},
		"unknown impact":    {body(func(b *block.Body) { b.Impacts[0].Market = 9 }), otherBody},
		"repeated action":   {body(func(b *block.Body) { b.Actions = append(b.Actions, b.Actions[0]) }), "replayed"},
		"one custodian":     {oneCustodianTwice, "bad_deposit"},
		"order as action":   {body(func(b *block.Body) { b.Actions[0] = b.Orders[0] }), "malformed"},
		"action as order":   {body(func(b *block.Body) { b.Orders[1] = b.Actions[0] }), "malformed"},
		"unused order":      {body(func(b *block.Body) { b.Orders = append(b.Orders, b.Orders[0]) }), otherBody},
		"missing order":     {body(func(b *block.Body) { b.Matches[0].Taker = math.MaxUint32 }), "not in the block"},
		"overfill":          {body(func(b *block.Body) { b.Matches[0].Size++ }), "bad_size"},
		"negative fill":     {body(func(b *block.Body) { b.Matches[0].Size = math.MinInt64 }), "bad_size"},
		"filled twice":      {body(func(b *block.Body) { b.Matches = slices.Insert(b.Matches, 0, b.Matches[0]) }), "bad_size"},
		"past the limit":    {taker(func(o *envelope.Order) { o.Price++ }), "bad_price"},
		"expired":           {maker(func(o *envelope.Order) { o.Expiry = 1 }), "expired"},
		"same side":         {taker(func(o *envelope.Order) { o.Side = unit.Buy }), "malformed"},
		"other market":      {taker(func(o *envelope.Order) { o.Market = 1 }), "malformed"},
		"resting IOC":       {maker(func(o *envelope.Order) { o.TimeInForce = envelope.IOC }), "malformed"},
		"post-only takes":   {taker(func(o *envelope.Order) { o.TimeInForce = envelope.PostOnly }), "would_cross"},
		"FOK in part":       {taker(func(o *envelope.Order) { o.TimeInForce, o.Size = envelope.FOK, 101 }), "no_liquidity"},
		"nothing to reduce": {taker(func(o *envelope.Order) { o.ReduceOnly = true }), "nothing_to_reduce"},
		"untriggered":       {taker(func(o *envelope.Order) { o.Trigger, o.TriggerPrice = envelope.Stop, 89_999 }), "not_triggered"},
		"outside the band":  {maker(func(o *envelope.Order) { o.Price = 99_001 }), "outside_band"},
		"self-trade":        {order(1, "ana", func(*envelope.Order) {}), "self_trade"},
		"overdraft":         {order(1, "cy", func(*envelope.Order) {}), "insufficient_margin"},
		"no account":        {order(1, "nobody", func(*envelope.Order) {}), "unknown_account"},
		"another's key": {func(c *chain, _ *block.Header, b *block.Body) {
			b.Orders[1] = *c.sign("cy", testkit.Address("ben"), b.Orders[1].Action)
		}, "key_not_allowed"},
		"old taker":          {takerAt(-31 * unit.Second), "nonce_too_old"},
		"future taker":       {takerAt(6 * unit.Second), "nonce_too_new"},
		"healthy liquidated": {body(func(b *block.Body) { b.Matches[1].Account = testkit.Address("ben") }), otherBody},
		"over-liquidated":    {body(func(b *block.Body) { b.Matches[1].Size = 1001 }), "bad_size"},
		"no deleveraging":    {body(func(b *block.Body) { b.Matches = b.Matches[:2] }), otherBody},
		"wrong ranking":      {body(func(b *block.Body) { slices.Reverse(b.Matches[2:]) }), otherBody},
		"short cut":          {body(func(b *block.Body) { b.Cut = b.Cut[:3] }), "3 lanes"},
		"cut goes back":      {body(func(b *block.Body) { b.Cut[0].Number-- }), "lane 0"},
		"cut changes branch": {body(func(b *block.Body) { b.Cut[0].Hash[0]++ }), "lane 0"},
		"too soon":           {func(c *chain, h *block.Header, _ *block.Body) { h.Time = c.state.Time() + c.g.Rules.BlockInterval - 1 }, "time"},
		"end of time":        {header(func(h *block.Header) { h.Time = math.MaxInt64 }), "time"},
		"wrong height":       {header(func(h *block.Header) { h.Height++ }), "is not block"},
		"wrong parent":       {header(func(h *block.Header) { h.Parent[0]++ }), "is not block"},
		"wrong root":         {header(func(h *block.Header) { h.Ledger[0]++ }), "the header is"},
		"wrong fills":        {header(func(h *block.Header) { h.Fills.Count++ }), "the header is"},
		"wrong receipts":     {header(func(h *block.Header) { h.Withdrawals.Root[0]++ }), "the header is"},
		"reset that trades":  {header(func(h *block.Header) { h.Reset = true }), "more than reset"},
	} {
		t.Run(name, func(t *testing.T) {
			c, r := busyBlock(t)
			h, b := r.Header, must(wire.Decode[block.Body](r.Body.Append(nil)))
			test.lie(c, &h, b)
			if _, err := c.vote(h, *b); err == nil || !strings.Contains(err.Error(), test.want) {
				t.Errorf("got %v, want %q", err, test.want)
			}
			c.commit(r) // the refusal changed nothing
		})
	}
}

func oneCustodianTwice(c *chain, _ *block.Header, b *block.Body) {
	deposit := b.Actions[1].Action
	deposit.Account.Attestations[1] = deposit.Account.Attestations[0]
	b.Actions[1] = *c.sign("cy", testkit.Address("cy"), deposit)
}

func TestABlockNeedsItsWitnesses(t *testing.T) {
	c, r := busyBlock(t)
	b := testkit.Certify(c.g, r.Header, r.Body)
	b.Certificate = b.Certificate[1:]
	if _, err := c.state.Check(c.height, b); err == nil {
		t.Error("a block with f witnesses passed")
	}
}

func TestFilledSizeIsKeptUntilTheExpiry(t *testing.T) {
	c := newChain(t, testkit.Genesis(1, 1, "ana", "ben"))
	c.open(0, nil)
	maker, taker := c.order("ana", sell(10, start)), c.order("ben", buy(20, start))
	other := c.order("ana", sell(10, start))
	c.draft.Trade(maker, taker, 10)
	c.commit(c.seal())
	before := len(c.disk)

	c.height = 99
	c.open(0, nil)
	if code, _ := c.draft.Trade(maker, c.order("ben", buy(1, start)), 1); code != refusal.BadSize {
		t.Errorf("a filled order fills again in its last block: %q", code)
	}
	if _, code := c.draft.Trade(other, taker, 1); code != refusal.Replayed {
		t.Errorf("an order takes in a second block: %q", code)
	}
	c.commit(c.seal())
	c.open(0, nil)
	c.commit(c.seal())
	if len(c.disk) != before-2 || c.state.Filled(maker.Account, maker.ID()) != 0 {
		t.Errorf("%d records are left of %d, two of which have expired", len(c.disk), before)
	}
}

func TestRollbackLeavesNoTrace(t *testing.T) {
	c := newChain(t, testkit.Genesis(1, 1, "ana", "ben", "cy"))
	c.open(0, nil)
	maker, first, second := c.order("ana", sell(10, start)), c.order("ben", buy(4, start)), c.order("cy", buy(9, start))
	c.draft.Trade(maker, first, 4)
	want := c.seal().Header

	c.height--
	c.open(0, nil)
	c.draft.Trade(maker, first, 4)
	mark := c.draft.Mark()
	c.draft.Trade(maker, second, 6)
	c.draft.Trade(c.order("ben", sell(3, start-1)), second, 3)
	if got := c.draft.Trader(second.Account).Position(0); got != 9 {
		t.Fatalf("cy holds %d before the rollback, want 9", got)
	}
	c.draft.Rollback(mark)
	if got := c.seal().Header; got != want {
		t.Errorf("got %+v, want %+v", got, want)
	}
}

func TestAResetVoidsEveryEarlierOrder(t *testing.T) {
	c := newChain(t, testkit.Genesis(4, 1, "ana", "ben"))
	c.open(0, nil)
	c.nonce = unit.ID(c.draft.Time()+c.g.Rules.NonceAhead) - 1
	maker := c.order("ana", sell(10, start))
	c.commit(c.seal())
	for range 2 {
		c.height++
		if before := c.state.Root(); c.commit(c.state.Reset(c.height)).Header.Ledger == before {
			t.Error("a reset kept the root, so its certificate could be used again")
		}
	}
	c.open(0, nil)
	if code, _ := c.draft.Trade(maker, c.order("ben", buy(1, start)), 1); code != refusal.BookReset {
		t.Errorf("an order from before the reset gets %q", code)
	}
}

func TestLoadRefusesOrExposesDamage(t *testing.T) {
	c, r := busyBlock(t)
	c.commit(r)
	for key, value := range c.disk {
		damaged := maps.Clone(c.disk)
		for i := range len(value) + 1 {
			if damaged[key] = slices.Clone(value); i < len(value) {
				damaged[key][i] ^= 0x81
			} else {
				delete(damaged, key)
			}
			if s, err := load(c.g, damaged); err == nil && s.Root() == c.state.Root() {
				t.Fatalf("damage at byte %d of record %x went unseen", i, key)
			}
		}
	}
	if _, err := load(testkit.Genesis(4, 2), c.disk); err == nil {
		t.Error("loaded another genesis's ledger")
	}
}

func TestAdmit(t *testing.T) {
	s := ledger.New(testkit.Genesis(1, 1, "ana"))
	now, ana := s.Time(), testkit.Address("ana")
	place, cancel := testkit.Place, envelope.Action{Kind: envelope.CancelAll}
	good, unfunded, forged := place(buy(1, start)), place(buy(2_000_001, start)), testkit.Deposit(1, ana, unit.USD)
	forged.Account.Amount++
	for name, test := range map[string]struct {
		signer, account string
		offset          unit.Time
		actions         []envelope.Action
		want            refusal.Code
	}{
		"order":            {"ana", "ana", 0, []envelope.Action{good}, refusal.None},
		"old":              {"ana", "ana", -31 * unit.Second, []envelope.Action{good}, refusal.NonceTooOld},
		"last ID too new":  {"ana", "ana", 5 * unit.Second, []envelope.Action{cancel, cancel}, refusal.NonceTooNew},
		"old cancel":       {"ana", "ana", -3600 * unit.Second, []envelope.Action{place(buy(0, 0)), cancel}, refusal.None},
		"no account":       {"ben", "ben", 0, []envelope.Action{good}, refusal.UnknownAccount},
		"another's cancel": {"ben", "ana", 0, []envelope.Action{cancel}, refusal.KeyNotAllowed},
		"no price":         {"ana", "ana", 0, []envelope.Action{good, place(buy(1, 0))}, refusal.BadPrice},
		"no size":          {"ana", "ana", 0, []envelope.Action{place(buy(0, 1))}, refusal.BadSize},
		"dust":             {"ana", "ana", 0, []envelope.Action{place(buy(1, 1))}, refusal.BelowMinimum},
		"no market":        {"ana", "ana", 0, []envelope.Action{place(envelope.Order{Market: 1})}, refusal.UnknownMarket},
		"expired":          {"ana", "ana", 0, []envelope.Action{place(envelope.Order{Price: start, Size: 1, Expiry: 7})}, refusal.Expired},
		"unfunded":         {"ana", "ana", 0, []envelope.Action{unfunded}, refusal.InsufficientMargin},
		"partly funded":    {"ana", "ana", 0, []envelope.Action{unfunded, good}, refusal.None},
		"first deposit":    {"ben", "ben", 0, []envelope.Action{testkit.Deposit(1, ana, unit.USD)}, refusal.None},
		"forged deposit":   {"ben", "ben", 0, []envelope.Action{forged}, refusal.BadDeposit},
	} {
		e := testkit.SignFor(testkit.Key(test.signer), testkit.Address(test.account), unit.ID(now+test.offset), test.actions...)
		if err := s.Admit(e, 7, now); refusal.CodeOf(err) != test.want {
			t.Errorf("%s: got %v, want %q", name, err, test.want)
		}
	}
}

// FuzzCheck certifies whatever body decodes, to reach the checks behind the certificate.
func FuzzCheck(f *testing.F) {
	c, r := busyBlock(f)
	honest := r.Body.Append(nil)
	f.Add(honest)
	f.Fuzz(func(t *testing.T, data []byte) {
		body, err := wire.Decode[block.Body](data)
		if err != nil {
			return
		}
		if _, err := c.vote(r.Header, *body); (err == nil) != slices.Equal(data, honest) {
			t.Errorf("verdict %v on %+v", err, body)
		}
	})
}
