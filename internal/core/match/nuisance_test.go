package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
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
