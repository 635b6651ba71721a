package crossing

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 4281.
func TestAGivenUpDepositIsOwedAndHoldsUpTheUnlock(t *testing.T) {
	r := newLoneRig(t)
	r.fund(1000)
	r.backUp()
	r.halyard(0, "Credited", "bridge deposit 500 --wallet wallet.key")
	r.halyard(0, "Paid 40", "bridge withdraw 40 %v", testkit.Address("payee"))
	r.await("its batch", func() bool { return r.view().LastSettled == contract.MinDepositBase+2 })
	r.lock()
	r.programs[0].kill()
	r.rollBack()
	b := r.books()
	require.Equal(t, 40*unit.USD, b.Shortfall)
	require.Len(t, b.Owed, 1)
	require.Equal(t, 500*unit.USD, b.Owed[0].Amount)
	r.makeGood(b.Shortfall)
	r.sendDraft(1, "credit it again")
	r.install(0)
	r.awaitCredits()
	r.programs[0].kill()
	r.sendDraft(0, "not locked")
}

// Bug 4283.
func TestAGivenUpWithdrawalOfEverythingIsReturnedIfItIsMadeAgain(t *testing.T) {
	r, alice := newLoneRig(t), testkit.Address("alice")
	r.install(0)
	r.halyard(0, "Credited", "bridge deposit 1000 %v --wallet wallet.key", alice)
	withdraw := func() {
		require.True(t, r.succeeds(r.trader(testkit.Key("alice"), 0).Do(t.Context(), client.Withdraw(1000*unit.USD, "IBAN"))))
	}
	r.backUp()
	withdraw()
	r.await("its return", func() bool { return r.view().LastSettled == contract.MinDepositBase+2 })
	r.lock()
	r.rollBack()
	r.sendDraft(0, "not locked")
	r.awaitRest()
	withdraw()
	r.await("the money to be back", func() bool { return r.view().LastSettled == contract.MinDepositBase+3 })
	require.Equal(t, 1000*unit.USD, r.equity(alice))
}
