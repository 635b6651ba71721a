package match

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An order from an EIP-712 request keeps all of that request in the book, so it must need more than the usual $5 of equity.
// Here each is the one survivor of a batch of modifications. The book's storage never shrinks, and a room that was freed
// serves only its own size. So the same money is used again for batches of each size.
func TestADollarOfEquityHoldsLittleOfTheBooksMemory(t *testing.T) {
	const dollars, bytesADollar = 50_000, 250 // an ordinary order takes under 100 for each of its five dollars
	for name, sizes := range map[string][]int{"single modifications": {1}, "the largest": {64}, "each size in turn": {12, 24, 64}} {
		t.Run(name, func(t *testing.T) {
			g, owner := testkit.Genesis(1, 1), unit.Address{7}
			g.Accounts = []genesis.Account{{Address: owner, Collateral: dollars * unit.USD}}
			f := &floor{genesis: g, matcher: New(g), state: ledger.New(g)}
			var nonce uint64
			request := func(m eip712.Message) *envelope.Envelope {
				nonce = max(nonce+1, uint64(f.timeOf(f.height)/unit.Millisecond))
				m.Domain, m.Nonce = g.EIP712.Sources[0], nonce
				e, err := envelope.Wrap(g, &m, signature.Recoverable{}, owner, owner)
				if err == nil {
					err = f.state.Admit(e, f.height, f.timeOf(f.height))
				}
				if err != nil {
					t.Fatal(err)
				}
				return e
			}
			commit := func(envelopes ...*envelope.Envelope) {
				now := f.timeOf(f.height)
				f.follow(Input{Height: f.height, Time: now, Cut: f.state.Cut(), Reports: testkit.Reports(g, now), Envelopes: envelopes})
				f.height += 31 // seconds, so as to stay within the account's rate
			}
			f.height = 1
			takeProfit := eip712.Item{Kind: eip712.TakeLimit, ReduceOnly: true, Price: 9e14, TriggerPrice: 9e14, Size: 9e8, ClientID: unit.ClientID{1}}
			for _, size := range sizes {
				commit(request(eip712.Message{Type: eip712.CancelByCloid, Items: []eip712.Item{{TargetName: takeProfit.ClientID}}}))
				for range dollars / 5 / 200 {
					var envelopes []*envelope.Envelope
					for range 200 {
						first := request(eip712.Message{Type: eip712.Order, Items: []eip712.Item{takeProfit}})
						items := slices.Repeat([]eip712.Item{takeProfit}, size)
						items[0].Target = uint64(first.Nonce)
						for i := 1; i < size; i++ {
							items[i].TargetName = unit.ClientID{2} // there is no such order
						}
						envelopes = append(envelopes, first, request(eip712.Message{Type: eip712.BatchModify, Items: items}))
					}
					commit(envelopes...)
				}
			}
			if mapped := f.matcher.book.Mapped(); mapped > dollars*bytesADollar {
				t.Errorf("$%d keeps %d orders, and %d MiB of the book: %d bytes a dollar", dollars, f.matcher.Summary().Orders, mapped>>20, mapped/dollars)
			}
		})
	}
}
