package crossing

import (
	"strings"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// newOldRig is a lone rig whose contract is the code that `make contracts` compiled in release 0.2.0.
func newOldRig(t *testing.T) *rig {
	r := newLoneRig(t)
	r.deployUnchecked("testdata/bridge-0.2.0.hex", r.view().Terms)
	return r
}

func TestTheLastReleasesContractIsServedAndGuarded(t *testing.T) {
	r, blocked := newOldRig(t), testkit.Address("blocked")
	r.fund(500)
	r.blockAddress(blocked)
	r.halyard(4, "its 5 USD went back", "bridge deposit 5 %v --wallet wallet.key", testkit.Address("nobody"))
	r.halyard(4, "going back to the account", "bridge withdraw 50 %v", blocked)
	r.setBlockClock(0)
	r.forgeOne(testkit.Address("thief"))
	r.skip(r.dispute / 2)
	r.awaitFinal("the lock", func(v *contract.View) bool { return v.Locked })
	r.awaitMetric(0, "locked 1")
	r.govern(func(o *contract.Order) { o.KeepWithdrawals = 1 })
	r.setBlockClock(r.blockClock)
	r.await("the return", func() bool { return strings.Contains(r.halyard(0, "", "bridge owed"), "Nothing") })
	r.halyard(0, "Paid 500", "bridge withdraw all --wallet wallet.key")
	if v := r.view(); v.Locked || v.Balance != 0 {
		t.Errorf("the contract is %+v", v)
	}
}

func TestInAPauseOfTheTokenTheProgramReturnsNothingThatWaitsForTheCap(t *testing.T) {
	r, payee := newOldRig(t), testkit.Address("payee")
	r.fund(5000)
	r.setBlockClock(0)
	r.govern(func(o *contract.Order) { o.Cap = 1000 * unit.USD })
	for _, dollars := range []int{900, 800, 20} {
		r.halyard(0, "Withdrawal number", "withdraw %d %v", dollars, payee)
	}
	r.await("the batches", func() bool { return r.view().LastWithdrawal == 3 })
	r.skip(3 * r.dispute)
	r.await("the first payment", func() bool { return r.tokens(payee) == 900*unit.USD })
	r.programs[0].kill() // so that none of its claims is on its way as the pause begins
	r.blockAddress(r.contract.Address)
	r.install(0)
	r.awaitMetric(0, "unpaid_usd 820")
	r.awaitSteps()
	if v := r.view(); v.LastDeposit != v.DepositBase+1 {
		t.Fatal("a withdrawal has been returned")
	}
	r.send(r.wallet, evm.Call{To: &r.token, Data: evm.Calldata("setBlocked(address,bool)", evm.Address(r.contract.Address), evm.Bool(false))})
	r.skip(24 * time.Hour)
	r.await("the rest", func() bool { return r.tokens(payee) == 1720*unit.USD })
}

// It follows "Moving to a new contract" in docs/operating/custody.md.
func TestANetworkMovesToANewContractWithMoneyOnItsWay(t *testing.T) {
	r, payee, bob := newOldRig(t), testkit.Address("payee"), testkit.Address("bob")
	shared := r.sender("shared")
	transfer := func(from *evm.Sender, amount unit.Micros) {
		r.send(from, evm.Call{To: &r.token, Data: evm.Calldata("transfer(address,uint256)", evm.Address(r.contract.Address), evm.Uint(amount))})
	}
	const moved, late = 400 * unit.USD, 70 * unit.USD
	r.settings[0].Unbacked = moved
	r.fund(500)
	r.halyard(0, "Withdrawal number 1", "withdraw 100 %v", payee)
	r.succeeds(r.makeMoney(moved).Do(t.Context(), client.Withdraw(moved, shared.Key.Address().String())))
	r.halyard(0, "Paid 400", "bridge follow 2")
	r.halyard(0, "Nothing is on its way", "bridge owed")

	r.programs[0].kill() // so that the lock finds a deposit and a withdrawal on their way
	r.send(r.wallet, r.view().Approve(late))
	r.send(r.wallet, r.contract.Deposit(bob, late))
	r.halyard(0, "Withdrawal number 3", "withdraw 150 %v", payee)
	r.halyard(0, "is locked", "bridge lock --wallet %s.key", hotName("founder", 0))
	r.install(0)
	r.await("only withdrawals to wait", func() bool { return strings.Contains(r.halyard(0, "", "bridge owed"), "That is 150 USD") })

	r.halyard(0, "the withdrawals up to 2,", "bridge order draft")
	old := r.contract.Address
	r.deploy(1000, "--paid 2")
	r.halyard(0, "Withdrawal number 4", "withdraw 50 %v", payee)
	transfer(shared, moved)
	transfer(r.wallet, r.tokens(old))
	r.settings[0].Unbacked = 0
	r.fund(30)
	r.halyard(0, "Paid 230", "bridge withdraw all %v", payee)
	if v := r.view(); v.Locked || r.tokens(payee) != 530*unit.USD || v.Balance != late || r.equity(bob) != late {
		t.Errorf("the payee has %v, bob %v, and the contract is %+v", r.tokens(payee), r.equity(bob), v)
	}
}
