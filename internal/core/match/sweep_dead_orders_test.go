package match

import (
	"bytes"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// In a mass ending, so many accounts each lose so many asks in one block, which has room to remove only one account's.
const (
	endingAccounts = 6
	endingAsks     = 100
	endingHeight   = 11
)

var massEndings = []string{"they expire", "dead-man switches fire", "their keys expire", "one cancel of everything each", "their owners withdraw"}

// setUpMassEnding places the asks and a bystander's one, and returns the envelopes of the block that ends them.
func setUpMassEnding(how string) (*floor, []*envelope.Envelope) {
	g := testkit.Genesis(1, 1, "bystander")
	for i := range byte(endingAccounts) {
		g.Accounts = append(g.Accounts, genesis.Account{Address: unit.Key{i}.Address(), Collateral: 1_000 * unit.USD})
	}
	f := &floor{genesis: g, matcher: New(g), state: ledger.New(g)}
	room := &f.matcher.limits
	room.expiries, room.sweeps, room.reviews = endingAsks, endingAsks, endingAsks

	ask := envelope.Order{Side: unit.Sell, Price: 100_100, Size: 1, Expiry: 1000}
	first, end := unit.ID(f.timeOf(1)), f.timeOf(endingHeight)
	setup := []*envelope.Envelope{testkit.Sign(testkit.Key("bystander"), first, testkit.Place(ask))}
	if how == "they expire" {
		ask.Expiry = endingHeight
	}
	var ending []*envelope.Envelope
	for i := range byte(endingAccounts) {
		owner := unit.Key{i}
		signer := owner
		switch how {
		case "dead-man switches fire":
			setup = append(setup, unsigned(owner, owner.Address(), first-1, envelope.Action{Kind: envelope.CancelAfter, Deadline: end}))
		case "their keys expire":
			signer = unit.Key{i, 1}
			grant := &envelope.AccountAction{Address: signer.Address(), Until: end}
			setup = append(setup, unsigned(owner, owner.Address(), first-1, envelope.Action{Kind: envelope.GrantKey, Account: grant}))
		case "one cancel of everything each":
			ending = append(ending, unsigned(owner, owner.Address(), unit.ID(end), envelope.Action{Kind: envelope.CancelAll}))
		case "their owners withdraw":
			everything := &envelope.AccountAction{Amount: envelope.AllWithdrawable, Destination: "bank"}
			ending = append(ending, unsigned(owner, owner.Address(), unit.ID(end), envelope.Action{Kind: envelope.Withdraw, Account: everything}))
		}
		setup = append(setup, unsigned(signer, owner.Address(), first, slices.Repeat([]envelope.Action{testkit.Place(ask)}, endingAsks)...))
	}
	f.follow(f.inputAt(1, setup))
	return f, ending
}

func (f *floor) inputAt(height unit.Height, envelopes []*envelope.Envelope) Input {
	now := f.timeOf(height)
	return Input{Height: height, Time: now, Cut: f.state.Cut(), Reports: testkit.Reports(f.genesis, now), Envelopes: envelopes}
}

func TestOrdersThatHaveEndedAreNotShownWhileTheyWaitToBeRemoved(t *testing.T) {
	for _, how := range massEndings {
		t.Run(how, func(t *testing.T) {
			f, ending := setUpMassEnding(how)
			expect := func(when string, m *Matcher, each int) {
				t.Helper()
				want := 1 + each*endingAccounts
				if _, asks := m.Depth(0, 10); len(asks) != 1 || asks[0].Size != unit.Lots(want) || asks[0].Orders != int32(want) {
					t.Fatalf("%s, the depth is %+v and should have %d lots", when, asks, want)
				}
				for i := range byte(endingAccounts) {
					if open := m.OpenOrders(unit.Key{i}.Address()); len(open) != each {
						t.Fatalf("%s, account %d has %d open orders and should have %d", when, i, len(open), each)
					}
				}
			}
			earlier := encode(t, f.matcher)
			captured := f.matcher.Checkpoint()
			defer captured.Release()
			f.matcher.Run(f.state, f.inputAt(endingHeight, ending))
			expect("before the block commits", f.matcher, endingAsks)
			f.matcher.Undo()
			expect("after an undo", f.matcher, endingAsks)

			r, _ := f.follow(f.inputAt(endingHeight, ending))
			if r.Header.Book.Orders < 2*endingAsks {
				t.Fatalf("the block had room to remove all but %d orders", r.Header.Book.Orders)
			}
			expect("after the block", f.matcher, 0)
			if len(r.Depth) != 1 || r.Depth[0].Size != 1 {
				t.Errorf("the block changes the depth by %+v", r.Depth)
			}
			var written bytes.Buffer
			if _, err := captured.WriteTo(&written); err != nil || !bytes.Equal(written.Bytes(), earlier) {
				t.Errorf("the block has changed a checkpoint from before it (%v)", err)
			}

			restored, err := Restore(f.genesis, bytes.NewReader(encode(t, f.matcher)))
			if err != nil {
				t.Fatal(err)
			}
			restored.limits = f.matcher.limits
			f.matcher = restored
			for later := range unit.Height(endingAccounts) {
				expect("in a restored book", f.matcher, 0)
				r, _ = f.follow(f.inputAt(endingHeight+1+later, nil))
				if len(r.Depth) != 0 {
					t.Errorf("removing dead orders changes the depth by %+v", r.Depth)
				}
			}
			if r.Header.Book.Orders != 1 {
				t.Errorf("%d orders are left", r.Header.Book.Orders)
			}
		})
	}
}

// No smaller cut lessens the work on orders that died earlier, so it must not grow with their number.
func TestABlockLooksOnlyAtTheDeadOrdersThatItSweeps(t *testing.T) {
	for _, how := range []string{"dead-man switches fire", "their owners withdraw"} {
		f, ending := setUpMassEnding(how)
		f.follow(f.inputAt(endingHeight, ending))
		in := f.inputAt(endingHeight+1, nil)
		r := f.matcher.begin(f.state, in)
		r.play(in)
		examined := 0
		for i := range r.desks {
			examined += r.desks[i].examined
		}
		if examined != endingAsks {
			t.Errorf("%s: a block that sweeps %d orders looks at %d", how, endingAsks, examined)
		}
	}
}

func TestABlockSweepsOnlyAPartOfALargeAccount(t *testing.T) {
	const part = endingAsks/2 + 1
	f, ending := setUpMassEnding("dead-man switches fire")
	f.matcher.limits.sweepsEach = part
	left := uint64(1 + endingAccounts*endingAsks)
	for height := unit.Height(endingHeight); left > 1; height++ {
		r, _ := f.follow(f.inputAt(height, ending))
		if removed := left - r.Header.Book.Orders; removed == 0 || height == endingHeight && removed != part {
			t.Fatalf("block %d removes %d of %d orders", height, removed, left)
		}
		if _, asks := f.matcher.Depth(0, 10); len(asks) != 1 || asks[0].Size != 1 {
			t.Fatalf("after block %d the depth is %+v", height, asks)
		}
		left = r.Header.Book.Orders
	}
}
