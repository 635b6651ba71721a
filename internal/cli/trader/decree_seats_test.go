package trader

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestCustodiansThatAreTheValidatorsFollowTheSeats(t *testing.T) {
	g := testkit.WithOperators(testkit.Genesis(60, 1))
	g.Custodians.Keys = charter.AsCustodians(g.Validators).Keys
	g.Custodians.Threshold = 41
	charters, a := charter.Founding(g), testkit.Replace(3, 60)
	require.ErrorContains(t, charters.Admit(testkit.Amend(charters, a), g.Hash(), 10, 0), `key of "v3" would still attest`)
	require.NoError(t, seatCustodians(&a, g, false))
	require.NoError(t, charters.Admit(testkit.Amend(charters, a), g.Hash(), 10, 0))

	var sitting contract.Committee
	for i := range 60 {
		sitting.Signers = append(sitting.Signers, contract.Signer{Hot: unit.Address{1, byte(i)}, Cold: unit.Address{2, byte(i)}})
	}
	heir := contract.Signer{Hot: unit.Address{3}, MayLock: true, Cold: unit.Address{4}}
	after, keys := genesis.Custodians{Keys: a.Custodians.Keys, Threshold: a.Custodians.Threshold}, fmt.Sprint(heir.Hot, ":", heir.Cold)
	next, err := committeeAfter(sitting, g.Custodians, after, []string{keys})
	require.NoError(t, err)
	require.Equal(t, contract.Committee{Threshold: 41, Signers: append(append(sitting.Signers[:3:3], sitting.Signers[4:]...), heir)}, next)
	for want, given := range map[string][]string{"lacks the keys": nil, "1 more than": {keys, keys}, "as HOT:COLD": {heir.Hot.String()}} {
		_, err := committeeAfter(sitting, g.Custodians, after, given)
		require.ErrorContains(t, err, want)
	}
}

func TestOtherCustodiansStayWhenTheSeatsChange(t *testing.T) {
	a := testkit.Replace(0, 4)
	require.NoError(t, seatCustodians(&a, testkit.Genesis(4, 1), false))
	require.Empty(t, a.Custodians.Keys)
}

func TestSeatsChangeOnlyIfThoseThatStayAreAQuorum(t *testing.T) {
	a := testkit.Replace(0, 4)
	after, err := a.Changes().AppliedTo(testkit.Genesis(4, 1))
	require.NoError(t, err)
	heard := func(states ...string) *halyardv1.GetNetworkResponse {
		network := new(halyardv1.GetNetworkResponse)
		for _, state := range states {
			network.Validators = append(network.Validators, &halyardv1.NetworkValidator{State: state, NewestProtocol: 2})
		}
		return network
	}
	require.NoError(t, checkSeatsVote(after.Validators, heard("down", "up", "up", "lagging")))
	require.ErrorContains(t, checkSeatsVote(after.Validators, heard("up", "down", "up", "up")), "these vote: v1, v4")
}
