package match

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A bot cancels everything, and gives the client ID of a dead quote to the stop of a new entry.
// A modification by that name must go by the stop, whether or not the quote has been swept.
func TestADeadOrderDoesNotStandInForItsNamesake(t *testing.T) {
	name := unit.ClientID{1}
	for title, c := range map[string]struct {
		item        eip712.Item
		cancelsOnly bool
	}{
		"a new stop takes its place in the bracket": {item: eip712.Item{Kind: eip712.StopLimit, ReduceOnly: true, Price: 9e10, TriggerPrice: 9e10}},
		"a cancel that is carried alone spares it":  {item: eip712.Item{Kind: eip712.GTC, Price: 9e10}, cancelsOnly: true},
	} {
		t.Run(title, func(t *testing.T) {
			g, owner, bot := testkit.Genesis(1, 1), unit.Key{1}, unit.Address{7}
			g.Accounts = []genesis.Account{{Address: owner.Address(), Collateral: 1_000_000 * unit.USD}}
			f := &floor{genesis: g, matcher: New(g), state: ledger.New(g)}
			f.matcher.limits.sweeps = 0
			commit := func(e *envelope.Envelope) {
				f.height++
				now := f.timeOf(f.height)
				f.follow(Input{Height: f.height, Time: now, Cut: f.state.Cut(), Reports: testkit.Reports(g, now), Envelopes: []*envelope.Envelope{e}})
			}
			send := func(actions ...envelope.Action) {
				commit(unsigned(owner, owner.Address(), unit.ID(f.timeOf(f.height)), actions...))
			}
			send(envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: bot, Until: f.timeOf(1000)}})
			send(testkit.Place(envelope.Order{Price: 99_000, Size: 1, Expiry: 1000, ClientID: name}))
			send(envelope.Action{Kind: envelope.CancelAll})
			stop := envelope.Order{Price: 1000, Trigger: envelope.Stop, TriggerPrice: 1000, Expiry: 1000, ClientID: name}
			send(envelope.Bracket(envelope.Order{Price: 98_000, Size: 1, Expiry: 1000}, stop)...)

			c.item.TargetName, c.item.Size = name, 1e8
			m := &eip712.Message{
				Type: eip712.BatchModify, Domain: g.EIP712.Sources[0], Nonce: uint64(f.timeOf(f.height) / unit.Millisecond),
				Vault: new(owner.Address()), Items: []eip712.Item{c.item},
			}
			e, err := envelope.Wrap(g, m, signature.Recoverable{}, bot, owner.Address())
			if err != nil {
				t.Fatal(err)
			}
			e.CancelsOnly = c.cancelsOnly
			commit(e)

			open := f.matcher.OpenOrders(owner.Address())
			if len(open) != 2 || !open[1].Waiting || open[1].Bracket != open[0].Bracket {
				t.Fatalf("the entry should have a stop that waits for it, but the open orders are %+v", open)
			}
			if isNew := open[1].ID == e.ID(0); isNew == c.cancelsOnly {
				t.Errorf("the entry's stop is %+v", open[1])
			}
		})
	}
}
