package crossing

import (
	"math"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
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

// The trader keeps the attestation of a give-back, and brings it once a second rollback has undone the withdrawal.
func TestAGiveBackWhoseWithdrawalWasUndoneIsRefusedOrListed(t *testing.T) {
	if os.Getenv("HALYARD_CONTRACTS") != "" && knownbug.Open(t, 4282, "the give-back is credited, and no loss lists it") {
		return
	}
	r, payee := newLoneRig(t), testkit.Address("payee")
	r.fund(1000)
	alice := r.alice()
	r.backUp()
	r.halyard(0, "Paid 20", "bridge withdraw 20 %v", payee)
	r.lock()
	r.rollBack()
	r.backUp()
	r.halyard(0, "Withdrawal number 1", "withdraw 900 %v", payee)
	var giveBack uint64
	r.await("the give-back", func() bool {
		_ = r.ledger.Credits(r.Context(), alice, math.MaxInt, func(uint64) bool { return true }, func(c bridge.Credit) {
			if c.Amount == 900*unit.USD {
				giveBack = c.Number
			}
		})
		return giveBack != 0
	})
	attestation := client.Attest(r.genesis.AttestedChain(), 0, testkit.CustodianKey(0), giveBack, alice, 900*unit.USD)
	r.programs[0].kill()
	r.rollBack()
	if r.succeeds(r.trader(testkit.Key("courier"), 0).Do(t.Context(), client.Deposit(giveBack, alice, 900*unit.USD, attestation))) {
		require.Len(t, r.books().Losses, 2, "the give-back is credited, and no loss lists it")
	}
}
