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

// This is TestDeferredWorkIsDoneAndDeadOrdersNeverFill with room to sweep only eight orders of an account in a block.
func TestAnAccountCanBeSweptInParts(t *testing.T) { playDeferredWork(t, 8, 8*randomAccounts) }

// A checkpoint does not say how far expiries have been marked as dead, so a restored book goes through them all again.
// Here a block has room for one expiry, and a taker for four steps. The coroner compares the two books after every block.
func TestLeftOverExpiriesDoNotMakeARestoredBookDrift(t *testing.T) {
	leftOver := 0
	for seed := range uint64(2) {
		c := newCoroner(t, seed, map[string]int{})
		bounds := c.steady.limits
		bounds.expiries, bounds.steps, bounds.roomToClear, bounds.crumbs = 1, 4, 4, 8
		c.matcher.limits, c.steady.limits = bounds, bounds
		for range 120 {
			c.traffic.advance()
			in := c.traffic.block(c.state.Cut())
			c.commit(in, c.addWideCancels(&in))
			for _, o := range c.open {
				if !envelope.Expired(o.Order.Expiry, in.Height+1, in.Time+c.traffic.genesis.Rules.BlockInterval) {
					continue
				}
				leftOver++
				if !o.Dead {
					t.Fatalf("height %d: %+v has expired, and is shown", in.Height, o)
				}
			}
		}
	}
	if leftOver == 0 {
		t.Error("no expiry was ever left over")
	}
}

// Work that the cut does not cause must be bounded, or it could stop trading for good.
// A cancel of everything is one unit of work in its cut, so a smaller cut does nothing for that either.
//
// However the orders are ended, none of them may fill afterwards.
func TestOneBlockRemovesABoundedNumberOfOrdersHoweverTheyEnd(t *testing.T) {
	const accounts, envelopesEach, last = 3, 1500, 10 // 576,000 orders, which end when block 10 has passed
	most := 2 * blockLimits.expiries
	for _, how := range []string{"they expire", "dead-man switches fire", "their keys expire", "one cancel of everything each"} {
		t.Run(how, func(t *testing.T) {
			g := testkit.Genesis(1, 1, "buyer")
			for i := range byte(accounts) {
				g.Accounts = append(g.Accounts, genesis.Account{Address: unit.Key{i}.Address(), Collateral: 1_000_000 * unit.USD})
			}
			f := &floor{genesis: g, matcher: New(g), state: ledger.New(g)}
			commit := func(height unit.Height, envelopes []*envelope.Envelope) *Result {
				now := f.timeOf(height)
				r, _ := f.follow(Input{Height: height, Time: now, Cut: f.state.Cut(), Reports: testkit.Reports(g, now), Envelopes: envelopes})
				return r
			}

			ask := envelope.Order{Side: unit.Sell, Price: 100_100, Size: 1, Expiry: 1000}
			if how == "they expire" {
				ask.Expiry = last
			}
			asks := slices.Repeat([]envelope.Action{testkit.Place(ask)}, envelope.MaxActions)
			var setup, cancels []*envelope.Envelope
			for i := range byte(accounts) {
				owner, nonce := unit.Key{i}, unit.ID(f.timeOf(1))
				signer := owner
				switch how {
				case "dead-man switches fire":
					setup = append(setup, unsigned(owner, owner.Address(), nonce-1, envelope.Action{Kind: envelope.CancelAfter, Deadline: f.timeOf(last + 1)}))
				case "their keys expire":
					signer = unit.Key{i, 1}
					grant := &envelope.AccountAction{Address: signer.Address(), Until: f.timeOf(last + 1)}
					setup = append(setup, unsigned(owner, owner.Address(), nonce-1, envelope.Action{Kind: envelope.GrantKey, Account: grant}))
				case "one cancel of everything each":
					cancels = append(cancels, unsigned(owner, owner.Address(), unit.ID(f.timeOf(last+1)), envelope.Action{Kind: envelope.CancelAll}))
				}
				for n := range unit.ID(envelopesEach) {
					setup = append(setup, unsigned(signer, owner.Address(), nonce+n*envelope.MaxActions, asks...))
				}
			}
			before := commit(1, setup).Header.Book.Orders
			if before != accounts*envelopesEach*envelope.MaxActions {
				t.Fatalf("only %d orders rest", before)
			}

			after := commit(last+1, cancels).Header.Book.Orders
			if removed := int(before - after); removed > most {
				t.Errorf("a block of %d envelopes removed %d orders, where the bound on expiries is %d", len(cancels), removed, blockLimits.expiries)
			}
			purchase := testkit.Place(envelope.Order{TimeInForce: envelope.IOC, Price: 100_100, Size: 1, Expiry: 1000})
			if r := commit(last+2, []*envelope.Envelope{testkit.Sign(testkit.Key("buyer"), unit.ID(f.timeOf(last+2)), purchase)}); len(r.Fills) > 0 {
				t.Errorf("an order that had ended has filled: %+v", r.Fills)
			}
		})
	}
}

// A block may expire 131,072 entries, and so arm 262,144 exits, with no envelope at all. So arming an exit cannot
// afford to decode its request, any more than listing or ending an order can.
func TestArmingAnExitDoesNotCostItsRequestsSize(t *testing.T) {
	const brackets, bytesEach = 500, 8000
	for name, items := range map[string]int{"from a small request": 1, "from the largest": eip712.MaxOrders} {
		t.Run(name, func(t *testing.T) {
			g, thief, friend, key := testkit.Genesis(1, 1), unit.Key{1}, unit.Key{2}, unit.Address{7}
			for _, k := range []unit.Key{thief, friend} {
				g.Accounts = append(g.Accounts, genesis.Account{Address: k.Address(), Collateral: 1_000_000 * unit.USD})
			}
			f := &floor{genesis: g, matcher: New(g), state: ledger.New(g)}
			input := func(height unit.Height, envelopes ...*envelope.Envelope) Input {
				now := f.timeOf(height)
				return Input{Height: height, Time: now, Cut: f.state.Cut(), Reports: testkit.Reports(g, now), Envelopes: envelopes}
			}
			first := unit.ID(f.timeOf(1))
			grant := &envelope.AccountAction{Address: key, Until: f.timeOf(1000)}
			setup := []*envelope.Envelope{unsigned(thief, thief.Address(), first-1, envelope.Action{Kind: envelope.GrantKey, Account: grant})}
			var modifications []*envelope.Envelope
			for i := range brackets {
				id, price := first+unit.ID(2*i), 100_000+unit.Ticks(i)
				setup = append(setup,
					unsigned(friend, friend.Address(), id, testkit.Place(envelope.Order{Side: unit.Sell, Price: price, Size: 1, Expiry: 10})),
					unsigned(thief, thief.Address(), id, envelope.Bracket(envelope.Order{Price: price, Size: 2, Expiry: 10},
						envelope.Order{Price: 1000, Trigger: envelope.Stop, TriggerPrice: 1000, Expiry: 1000})...))
				m := &eip712.Message{Type: eip712.BatchModify, Domain: g.EIP712.Sources[0], Nonce: uint64(f.timeOf(2)/unit.Millisecond) + uint64(i), Vault: new(thief.Address())}
				m.Items = slices.Repeat([]eip712.Item{{
					TargetName: unit.ClientID{2}, Kind: eip712.TakeLimit, ReduceOnly: true, Price: 9e14, TriggerPrice: 9e14, Size: 9e8, ClientID: unit.ClientID{1},
				}}, items)
				m.Items[0].TargetName, m.Items[0].Target = unit.ClientID{}, uint64(id+1)
				e, err := envelope.Wrap(g, m, signature.Recoverable{}, key, thief.Address())
				if err != nil {
					t.Fatal(err)
				}
				modifications = append(modifications, e)
			}
			f.follow(input(1, setup...))
			f.follow(input(2, modifications...))

			in := input(11)
			cost := allocated(func() { f.follow(in) }) / brackets
			if open := f.matcher.OpenOrders(thief.Address()); len(open) != brackets || !open[0].Armed {
				t.Fatalf("%d orders are open, of which the first is %+v", len(open), open[0])
			}
			if cost > bytesEach {
				t.Errorf("arming an exit allocates %d bytes", cost)
			}
		})
	}
}
