package match_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The order is held up, and its cancel comes just after its account has been emptied.
func TestACancelOutlastsTheClosingOfItsAccount(t *testing.T) {
	transfer := func(to unit.Address) envelope.Action {
		return envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: to, Amount: 1000 * unit.USD}}
	}
	ana, ben := testkit.Address("ana"), testkit.Address("ben")
	for name, c := range map[string]struct {
		owner, canceller string
		account          unit.Address
		refill           envelope.Action
		open             int
	}{
		"an account":          {"ben", "ben", ben, transfer(ben), 0},
		"a subaccount":        {"ana", "ana", ana.Subaccount(70), envelope.Action{Kind: envelope.OpenSubaccount, Account: &envelope.AccountAction{Number: 70, Amount: 1000 * unit.USD}}, 0},
		"a stranger's cancel": {"ben", "ana", ben, transfer(ben), 1},
	} {
		v := newVenue(t, testkit.Genesis(4, 1, "ana"))
		sign := func(signer string, a envelope.Action) *envelope.Envelope {
			return testkit.SignFor(testkit.Key(signer), c.account, unit.ID(v.time), a)
		}
		v.commit(v.sign("ana", c.refill))
		held := sign(c.owner, testkit.Place(bidAt(99_000)))
		v.commit()
		v.commit(sign(c.owner, transfer(ana)))
		_, exists := v.state.Account(c.account)
		require.False(t, exists, name)
		cancel := sign(c.canceller, cancelOf(held))
		require.Equal(t, c.canceller == c.owner, v.state.Admit(cancel, v.height-1, v.time) == nil, name)
		v.commitPastTheGate(cancel)
		v.commit(v.sign("ana", c.refill))
		v.commit(held)
		require.Len(t, v.matcher.OpenOrders(c.account), c.open, name)
	}
}
