package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestAStrangerCannotKeepANewAccountFromActing(t *testing.T) {
	act := func(t *testing.T, isFlooded bool) {
		c := newChain(t, testkit.Genesis(1, 1, "mal", "ana"))
		newcomer := testkit.Address("newcomer")
		for block := range 6 {
			c.open(unit.Second, nil)
			if isFlooded {
				c.flood(testkit.Address("mal"))
			}
			switch block {
			case 4:
				payment := envelope.AccountAction{Address: newcomer, Amount: 1000 * unit.USD}
				if code := c.do(testkit.Address("ana"), envelope.Transfer, payment); code != refusal.None {
					t.Fatal(code)
				}
			case 5:
				if c.flood(newcomer) == 0 {
					t.Error("the new account can do nothing")
				}
			}
			c.keep()
		}
	}
	t.Run("control: nobody floods", func(t *testing.T) { act(t, false) })
	t.Run("the shared allowance is kept spent", func(t *testing.T) { act(t, true) })
}

func TestATransferPassesOnAllowanceAndMakesNone(t *testing.T) {
	for protocol, want := range map[genesis.Protocol][3]int{genesis.Protocol2: {253, 0, 0}, genesis.Protocol3: {245, 4, 4}, genesis.Newest: {245, 4, 4}} {
		g := testkit.Genesis(1, 1, "mal", "ana")
		g.Upgrade.Founding = protocol
		c, ana := newChain(t, g), testkit.Address("ana")
		for range 5 {
			c.open(0, nil)
			c.flood(testkit.Address("mal"))
			c.keep()
		}
		c.open(0, nil)
		c.flood(testkit.Address("mal"))
		payment := envelope.AccountAction{Address: numbered(0), Number: 1, Amount: 1000 * unit.USD}
		for _, kind := range []envelope.Kind{envelope.Transfer, envelope.Transfer, envelope.OpenSubaccount} {
			require.Equal(t, refusal.None, c.do(ana, kind, payment))
		}
		require.Equal(t, want, [3]int{c.flood(ana), c.flood(numbered(0)), c.flood(ana.Subaccount(1))}, "protocol %d", protocol)
	}
}

// The stranger has seen the approval in gossip. Only a payment or an approval that comes first spoils the wallet, and only that one.
func TestAStrangerCanSpoilAnAPIWalletOnlyBeforeItsApproval(t *testing.T) {
	c, ana := newChain(t, testkit.Genesis(1, 1, "mal", "ana")), testkit.Address("ana")
	c.open(unit.Second, nil)
	pay := func(wallet unit.Address) refusal.Code {
		return c.do(testkit.Address("mal"), envelope.Transfer, envelope.AccountAction{Address: wallet, Amount: 10 * unit.USD})
	}
	approve := func(owner, wallet unit.Address) refusal.Code { return c.draft.Act(c.approval(owner, wallet)) }
	spoiled, fresh := numbered(0), numbered(1)
	require.Equal(t, refusal.None, pay(spoiled))
	require.Equal(t, refusal.KeyNotAllowed, approve(ana, spoiled))
	require.Equal(t, refusal.None, approve(ana, fresh))
	require.Equal(t, refusal.KeyNotAllowed, pay(fresh))

	mal, taken := testkit.Address("mal"), numbered(2)
	require.Equal(t, refusal.KeyNotAllowed, approve(mal, fresh))
	require.Equal(t, refusal.None, approve(mal, taken))
	require.Equal(t, refusal.KeyNotAllowed, approve(ana, taken))
}

func (c *chain) approval(owner, wallet unit.Address) *envelope.Excerpt {
	c.nonce++
	request := &envelope.Request{Message: eip712.Message{Type: eip712.ApproveAgent}}
	seal := envelope.Seal{Signer: owner, Account: owner, Nonce: c.nonce, Count: 1, Request: request}
	approval := envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: wallet, Until: unit.MaxID.Time()}}
	return &envelope.Excerpt{Seal: seal, Action: approval}
}

// The stranger learns the fresh key's address from the approval as it gossips, and has the faster link.
func TestAStrangerWhoSeesAnApprovalCannotSpoilIt(t *testing.T) {
	if knownbug.Open(t, 924, "the owner's approval is refused") {
		return
	}
	c := newChain(t, testkit.Genesis(1, 1, "mal", "ana"))
	c.open(unit.Second, nil)
	gossiped := c.approval(testkit.Address("ana"), numbered(0))
	c.draft.Act(c.approval(testkit.Address("mal"), gossiped.Action.Account.Address))
	require.Equal(t, refusal.None, c.draft.Act(gossiped), "the owner's approval is refused")
}
