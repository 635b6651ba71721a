package checker

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/lab/record"
	"github.com/halyard-exchange/halyard/lab/workload/keyring"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// cast is the accounts of the varied story, in the order of the genesis.
var cast = []string{"maker", "bidder", "isolator", "delegator", "bracketer", "replacer", "dusty", "saver", "slicer"}

func numberOf(name string) int { return slices.Index(cast, name) + 1 }

func accountAction(kind envelope.Kind, a envelope.AccountAction) envelope.Action {
	return envelope.Action{Kind: kind, Account: &a}
}

// newVariedStory uses every order type and account action that the first story does not.
func newVariedStory(t *testing.T) *story {
	s := blankStory(t, func(g *genesis.Genesis) {
		g.Accounts = nil
		for _, name := range cast {
			g.Accounts = append(g.Accounts,
				genesis.Account{Address: testkit.Address(name), Collateral: 100_000 * unit.USD})
		}
		g.Accounts[numberOf("dusty")-1].Collateral = 10_550_000
	})
	for _, name := range cast {
		s.keys[name] = testkit.Key(name)
	}
	const ask, bid = 100_000, 90_500
	buy := func(size unit.Lots) envelope.Order {
		return envelope.Order{Side: unit.Buy, Size: size, Price: ask, TimeInForce: envelope.IOC, Expiry: 100}
	}
	sell := func(size unit.Lots, trigger envelope.Trigger, at unit.Ticks) envelope.Order {
		return envelope.Order{
			Side: unit.Sell, Size: size, Price: bid, TimeInForce: envelope.IOC, Expiry: 100, Trigger: trigger,
			TriggerPrice: at,
		}
	}
	key := func(name string) envelope.AccountAction {
		return envelope.AccountAction{Address: keyring.DelegateAddress(s.workload.Seed, numberOf(name), 1, false),
			Until: s.time(100)}
	}

	s.place("maker", "ask", envelope.Order{Side: unit.Sell, Size: 1000, Price: ask})
	s.place("bidder", "bid", envelope.Order{Side: unit.Buy, Size: 1000, Price: bid})
	s.send("isolator", "isolate",
		accountAction(envelope.SetLeverage, envelope.AccountAction{Leverage: 20, Isolated: true}))
	s.send("delegator", "grant", accountAction(envelope.GrantKey, key("delegator")))
	s.send("dusty", "dusty's grant", accountAction(envelope.GrantKey, key("dusty")))
	s.commit(100_000) // 1

	s.place("isolator", "isolated buy", buy(100))
	s.placeByKey("delegator", "key's buy", buy(10))
	s.placeByKey("delegator", "key's bid", envelope.Order{Side: unit.Buy, Size: 10, Price: 99_000, Expiry: 100})
	s.place("delegator", "stop", sell(10, envelope.Stop, 98_000))
	s.place("delegator", "distant stop", sell(10, envelope.Stop, 50_000))
	s.sendAll("bracketer", []string{"entry", "stop-loss", "take-profit"},
		envelope.Bracket(buy(50), sell(50, envelope.Stop, 99_000), sell(50, envelope.TakeProfit, 101_000)))
	s.place("replacer", "old", envelope.Order{Side: unit.Buy, Size: 10, Price: 80_000})
	s.place("dusty", "dusty's buy", buy(10))
	twap := buy(30)
	twap.SetSchedule(envelope.Schedule{Slices: 3, Seconds: 1, Slippage: 10_000})
	s.place("slicer", "twap", twap)
	s.commit(100_000) // 2

	s.send("isolator", "top up", accountAction(envelope.MoveMargin, envelope.AccountAction{Amount: 10 * unit.USD}))
	s.send("delegator", "revoke",
		accountAction(envelope.RevokeKey, envelope.AccountAction{Address: key("delegator").Address}))
	s.place("replacer", "new", envelope.Order{Side: unit.Buy, Size: 10, Price: 80_100, Replaces: s.ids["old"]})
	s.place("dusty", "dump", sell(10, envelope.NoTrigger, 0))
	s.send("saver", "withdraw", accountAction(envelope.Withdraw, envelope.AccountAction{Amount: 100 * unit.USD}))
	s.commit(100_000) // 3: the revoked key's bid is dropped, and dusty is left with 98 cents, after its fee

	s.send("dusty", "late grant", accountAction(envelope.GrantKey, key("dusty")))
	s.place("bidder", "near bid", envelope.Order{Side: unit.Buy, Size: 50, Price: 98_800})
	s.commit(98_900) // 4: the stop-loss closes its position, which ends the take-profit
	s.commit(91_000) // 5: the isolated position is bankrupt, and the stop fires

	s.place("isolator", "second isolated buy", buy(10))
	for len(s.blocks) < 8 {
		s.commit(100_000)
	}
	return s
}

func (s *story) placeByKey(name, label string, o envelope.Order) {
	s.ids[label] = s.nextID()
	key := keyring.TradingKey(s.workload.Seed, numberOf(name), 1)
	s.sent = append(s.sent, testkit.SignFor(key, s.address(name), s.ids[label], testkit.Place(o)))
}

// sendAll signs several actions in one envelope. Its account must send nothing more in that block.
func (s *story) sendAll(name string, labels []string, actions []envelope.Action) {
	first := s.nextID()
	for i, label := range labels {
		s.ids[label] = first + unit.ID(i)
	}
	s.sent = append(s.sent, testkit.Sign(s.keys[name], first, actions...))
}

// omit takes an action's outcomes out of a block.
func (s *story) omit(h int, name, label string) {
	for i := range s.at(h).Statements {
		if statement := &s.at(h).Statements[i]; statement.Account == s.address(name) {
			statement.Outcomes = slices.DeleteFunc(statement.Outcomes,
				func(o block.Outcome) bool { return o.ID == s.ids[label] })
		}
	}
}

func (r *telling) answer(name string) *halyardv1.GetAccountResponse {
	return r.accounts[numberOf(name)-1]
}

func (r *telling) sentAs(label string) *record.Sent {
	for _, e := range r.log {
		if sent, ok := e.(*record.Sent); ok && sent.Nonce == r.ids[label] {
			return sent
		}
	}
	return nil
}

func TestTheVariedStoryKeepsItsPromises(t *testing.T) {
	v := must(newVariedStory(t).tell().judge())
	if v.Violations() > 0 {
		t.Errorf("got\n%v", v)
	}
	for _, e := range []Effect{
		StopFilled, EntryExitFilled, ReplacementPlaced, IsolatedFilled, IsolatedClosedByForce, MarginMoved,
		KeyFilled, KeyRevoked, DeadKeyDropped, DustStripped, WithdrawalPaid, SliceFilled,
	} {
		if v.Effects[e] == 0 {
			t.Errorf("no %v were counted", e)
		}
	}
	v.hasVariety = true
	if v.Unexercised() == nil {
		t.Error("a run with no API wallet passes for one with all the variety")
	}
}

var variedCorruptions = []corruption{
	{"a stop fills before its trigger", Triggers, "has not reached", func(s *story) { s.trade(3, "bid", "stop") }, nil},
	{"a stop never fires", Triggers, "still armed", nil, func(r *telling) {
		r.sentAs("distant stop").Actions[0].Order.TriggerPrice = 100_000
	}},
	{"a TWAP runs ahead", Triggers, "ahead of its schedule", nil, func(r *telling) {
		r.sentAs("twap").Actions[0].Order.SetSchedule(envelope.Schedule{Slices: 3, Seconds: 10, Slippage: 10_000})
	}},
	{"a slice is too far from the index", Triggers, "further than its slippage", func(s *story) { s.trade(5, "ask", "twap") }, nil},
	{"an exit outlives its position", Exits, "outlived its position",
		func(s *story) { s.omit(4, "bracketer", "take-profit") }, nil},
	{"an exit outlives its sibling", Exits, "outlived its sibling",
		func(s *story) { s.omit(4, "bracketer", "take-profit") }, nil},
	{"an exit is armed before its entry fills", Exits, "entry has not filled", func(s *story) {
		b := s.at(2)
		i := slices.IndexFunc(b.Fills, func(f block.Fill) bool { return f.Taker.Account == s.address("bracketer") })
		b.Fills = slices.Delete(b.Fills, i, i+1)
	}, nil},
	{"a replacement leaves the old order open", Replacements, "not what ended",
		func(s *story) { s.omit(3, "replacer", "old") }, nil},
	{"a revoked key's order fills", Keys, "was revoked", func(s *story) { s.trade(3, "key's bid", "dump") }, nil},
	{"a key that was never granted trades", Keys, "never granted", func(s *story) {
		s.at(1).Body.Actions = []envelope.Excerpt{s.excerpt("isolate"), s.excerpt("dusty's grant")}
	}, nil},
	{"a revoked key is still served", Keys, "served with the keys", nil, func(r *telling) {
		r.answer("delegator").Keys = []*halyardv1.Key{{Address: "a key", Until: int64(r.time(100))}}
	}},
	{"a key's order passes for its owner's", Signed, "did not sign", nil,
		func(r *telling) { r.sentAs("key's buy").Key = 0 }},
	{"an order is dropped for a good key", FairDrops, "for its key", func(s *story) {
		o := s.outcome(2, "key's bid")
		o.Status, o.Reason = block.Dropped, refusal.KeyNotAllowed
	}, nil},
	{"an isolated position loses more than its margin", Isolated, "more than its margin",
		func(s *story) { s.at(5).Fills[0].Taker.Fee++ }, nil},
	{"the cross pool bears an isolated loss", Isolated, "cross equity", nil,
		func(r *telling) { r.answer("isolator").CrossEquity = "99000" }},
	{"an isolated margin is wrong", Isolated, "with margin of", nil,
		func(r *telling) { r.answer("isolator").Positions[0].Margin = "1" }},
	{"a saver loses money", NoIdleLoss, "has no position", nil,
		func(r *telling) { r.answer("saver").Equity = "99899.999999" }},
	{"a saver is deleveraged", NoIdleLoss, "is forced on",
		func(s *story) { s.at(5).Fills[0].Maker.Account = s.address("saver") }, nil},
	{"a withdrawal is cut", PaidInFull, "withdrew 100", func(s *story) { s.at(3).Withdrawals[0].Amount-- }, nil},
	{"collateral is negative for a moment", Collateral, "collateral of -0.01", nil, func(r *telling) {
		r.served[2].Accounts = []*halyardv1.GetAccountResponse{{Height: 3, Account: r.address("dusty").String(),
			Collateral: "-0.01"}}
	}},
	{"actions beyond the allowance", Allowance, "were spent", func(s *story) {
		for h := 4; h <= 8; h++ {
			s.at(h).Body.Actions = slices.Repeat([]envelope.Excerpt{s.excerpt("isolate")}, block.MaxActions)
		}
	}, nil},
	{"dust keeps its key", Dust, "served with the keys", nil, func(r *telling) {
		r.answer("dusty").Keys = []*halyardv1.Key{{Address: "a key", Until: int64(r.time(100))}}
	}},
	{"dust grants a key", Dust, "granted a key",
		func(s *story) { s.at(4).Body.Actions = []envelope.Excerpt{s.excerpt("late grant")} }, nil},
}
