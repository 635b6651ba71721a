package crossing

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/devnet/anvil"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// try runs a command that may fail, and returns all that it says.
func (r *rig) try(format string, args ...any) (said string, isDone bool) {
	ctx, cancel := context.WithTimeout(r.Context(), patience)
	defer cancel()
	cmd := exec.CommandContext(ctx, os.Getenv("HALYARD"), strings.Fields(fmt.Sprintf(format, args...))...)
	cmd.Dir, cmd.Env = r.dir, append(os.Environ(), "HALYARD_HOME="+r.dir, "HALYARD_NETWORK="+r.dir)
	text, err := cmd.CombinedOutput()
	return string(text), err == nil
}

func (r *rig) backUp() {
	must(r.T, os.RemoveAll(r.path("backup")))
	r.halyard(0, "", "backup --home %s backup", r.validators[0].dir)
}

// restore leaves a network of one validator at its backup, and halted.
func (r *rig) restore() {
	v := r.validators[0]
	v.kill()
	r.halyard(0, "", "recover --home %s --forget", v.dir)
	must(r.T, os.RemoveAll(v.dir+"/data"))
	r.halyard(0, "", "restore --home %s --yes backup", v.dir)
	v.start()
}

// rollBack takes such a network back to its backup, as the runbook says.
func (r *rig) rollBack() {
	r.restore()
	v := r.validators[0]
	r.await("the go-ahead", func() bool {
		advice, _ := r.try("recover --home %s", v.dir)
		flags := regexp.MustCompile(`--height \d+ --root .*`).FindString(advice)
		if flags == "" {
			return false
		}
		_, isTaken := r.try("recover --home %s %s", v.dir, flags)
		return isTaken
	})
	r.halyard(0, "", "status --home %s --wait ready --timeout 5m", v.dir)
	var err error
	r.ledger, err = bridge.NewLedger(client.Config{Genesis: r.genesis, Endpoints: r.endpoints})
	must(r.T, err)
	r.Cleanup(r.ledger.Close)
	r.await("the commands to hear of it", func() bool { _, isDone := r.try("bridge owed"); return isDone })
}

func (r *rig) lock() { r.halyard(0, "is locked", "bridge lock --wallet %s.key", hotName("founder", 0)) }

// sendDraft sends the draft of an order that unlocks, with some text replaced.
func (r *rig) sendDraft(status int, want string, replacements ...string) {
	r.Helper()
	order := strings.NewReplacer(append(replacements, `"locked": true`, `"locked": false`)...).Replace(r.halyard(0, "", "bridge order draft"))
	must(r.T, os.WriteFile(r.path("order.json"), []byte(order), 0o600))
	var signatures []string
	for seat := range r.threshold {
		signatures = append(signatures, r.halyard(0, "", "bridge order sign order.json %s.key", coldName("founder", seat)))
	}
	r.halyard(status, want, "bridge order send order.json --wallet wallet.key %s", strings.Join(signatures, " "))
}

// books is what halyard bridge owed says.
type books struct {
	Owed      []bridge.Debt
	Losses    []bridge.Loss
	Shortfall unit.Micros
}

func (r *rig) books() (b books) {
	must(r.T, json.Unmarshal([]byte(r.halyard(0, "", "bridge owed --json")), &b))
	return b
}

// awaitCredits waits until the ledger has given each of the contract's deposits to somebody.
func (r *rig) awaitCredits() {
	v := r.view()
	for number := v.DepositBase + 1; number <= v.LastDeposit; number++ {
		r.await(fmt.Sprint("the credit of deposit ", number), func() bool {
			isCredited, err := r.ledger.HasCredited(r.Context(), number)
			return err == nil && isCredited[number]
		})
	}
}

// awaitRest waits until nothing is on its way, and requires that no program locks meanwhile.
func (r *rig) awaitRest() {
	r.Helper()
	r.await("all to arrive", func() bool {
		v := r.view()
		require.False(r.T, v.Locked, "a program has locked the contract")
		debts, err := bridge.Owed(r.Context(), r.ledger, v)
		return err == nil && len(debts) == 0 && v.LastSettled == v.LastDeposit && r.view().LastDeposit == v.LastDeposit
	})
}

// makeGood sends the contract tokens.
func (r *rig) makeGood(amount unit.Micros) {
	r.send(r.wallet, anvil.Mint(r.token, r.contract.Address, amount))
}

func (r *rig) alice() unit.Address {
	alice, err := unit.ParseAddress(r.halyard(0, "", "keys show alice"))
	must(r.T, err)
	return alice
}

// Bug 3006. The rollback gives up the approval for which the deposit was refunded.
func TestADepositThatWasRefundedIsNotCreditedAfterARollback(t *testing.T) {
	r, agent := newLoneRig(t), testkit.Wallet("agent")
	r.install(0)
	r.halyard(0, "Credited", "bridge deposit 100 %v --wallet wallet.key", r.wallet.Key.Address())
	r.backUp()
	r.approveAPIWallet(r.wallet.Key, agent)
	r.halyard(4, "its 70 USD went back", "bridge deposit 70 %v --wallet wallet.key", agent.Address())
	r.lock()
	r.rollBack()
	r.govern(func(o *contract.Order) { o.KeepSettled = contract.MinDepositBase + 1 })
	r.awaitRest()
	require.Zero(t, r.equity(agent.Address()))
	require.Equal(t, 70*unit.USD, r.equity(bridge.RefundAccount), "no old attestation can credit it now")
}

// Bug 3006.
func TestTheReturnOfAGivenUpWithdrawalIsCreditedOnlyIfThatIsMadeAgain(t *testing.T) {
	r := newLoneRig(t)
	r.install(0)
	alice, first := testkit.Address("alice"), uint64(contract.MinDepositBase+2)
	r.halyard(0, "Credited", "bridge deposit 1000 %v --wallet wallet.key", alice)
	withdraw := func() {
		require.True(t, r.succeeds(r.trader(testkit.Key("alice"), 0).Do(t.Context(), client.Withdraw(400*unit.USD, "IBAN"))))
	}
	r.backUp()
	withdraw()
	r.await("its return", func() bool { return r.view().LastSettled == first })
	r.lock()
	r.rollBack()
	r.sendDraft(0, "not locked")
	r.awaitRest()
	require.Equal(t, 1000*unit.USD, r.equity(alice))

	r.await("a stranger's claim, which makes another return of it", func() bool {
		r.send(r.wallet, r.contract.Claim([]uint64{first}))
		return r.view().LastDeposit > first
	})
	r.install(0)
	r.awaitRest()
	require.Equal(t, first+1, r.view().LastDeposit)
	require.Equal(t, 1000*unit.USD, r.equity(alice))

	withdraw()
	r.awaitRest()
	require.Equal(t, 1000*unit.USD, r.equity(alice))
	require.Empty(t, r.books().Losses)
}

// Bug 3904. Withdrawal 1 is paid and withdrawal 2 is queued when both are given up.
func TestAfterARollbackWhatWasPaidIsListedAndEveryNumberEndsOnce(t *testing.T) {
	r, payee, next := newLoneRig(t), testkit.Address("payee"), testkit.Address("next")
	r.fund(1000)
	alice := r.alice()
	r.backUp()
	r.halyard(0, "Paid 100.000001", "bridge withdraw 100.000001 %v", payee)
	r.setBlockClock(0)
	r.halyard(0, "Withdrawal number 2", "withdraw 20 %v", payee)
	r.await("its batch", func() bool { return r.view().LastWithdrawal == 2 })
	r.rollBack()
	r.awaitLock() // though nobody has told the custodians
	const lost = 100*unit.USD + 1
	require.Equal(t, books{Owed: []bridge.Debt{}, Losses: []bridge.Loss{{Kind: "withdrawal", Number: 1, Account: alice, Amount: lost}}, Shortfall: lost}, r.books())
	r.awaitMetric(0, "rollback_losses_usd 100.000001")

	r.sendDraft(1, "anyone could claim withdrawal 2", `"keep_withdrawals": "0"`, `"keep_withdrawals": "2"`)
	r.sendDraft(1, "holds 100.000001 USD less")
	r.halyard(0, "Withdrawal number 1", "withdraw 300 %v", next)
	r.halyard(0, "Withdrawal number 2", "withdraw 50 %v", next)
	r.await("the first to go back", func() bool { return r.equity(alice) == 950*unit.USD })
	r.halyard(4, "it goes back to its account", "bridge follow 1") // bug 4285
	r.programs[0].kill()
	r.makeGood(lost)
	r.sendDraft(0, "not locked")
	r.install(0)
	r.setBlockClock(r.blockClock)
	r.awaitRest()
	require.Equal(t, []unit.Micros{lost, 50 * unit.USD, 950 * unit.USD, 950 * unit.USD}, []unit.Micros{r.tokens(payee), r.tokens(next), r.equity(alice), r.view().Balance})
}

// Bug 3904. No timeline shows the loss yet, and nobody has told the custodians.
func TestTheProgramLocksWhileTheValidatorsWaitWithoutAQueuedWithdrawalsBlock(t *testing.T) {
	r := newLoneRig(t)
	r.fund(1000)
	r.backUp()
	r.setBlockClock(0)
	r.halyard(0, "Withdrawal number 1", "withdraw 20 %v", testkit.Address("payee"))
	r.await("its batch", func() bool { return r.view().LastWithdrawal == 1 })
	r.restore()
	r.skip(r.dispute - 4*time.Second)
	r.awaitLock()
	r.halyard(0, "No validator can confirm its height", "bridge owed")
	r.sendDraft(1, "unlocked only while the ledger runs")
}

// Bug 3006. The trader has kept the attestation of a deposit that the ledger refused, and brings it once the rollback has undone the reason.
func TestARefundedDepositThatAnOldAttestationCreditsIsListed(t *testing.T) {
	r, agent := newLoneRig(t), testkit.Wallet("agent")
	r.install(0)
	r.halyard(0, "Credited", "bridge deposit 100 %v --wallet wallet.key", r.wallet.Key.Address())
	r.backUp()
	r.useAPIWallet(r.wallet.Key, agent)
	r.halyard(4, "its 70 USD went back", "bridge deposit 70 %v --wallet wallet.key", agent.Address())
	r.programs[0].kill()
	r.rollBack()
	number := r.view().LastDeposit
	attestation := client.Attest(r.genesis.AttestedChain(), 0, testkit.CustodianKey(0), number, agent.Address(), 70*unit.USD)
	require.True(t, r.succeeds(r.trader(testkit.Key("courier"), 0).Do(t.Context(), client.Deposit(number, agent.Address(), 70*unit.USD, attestation))))
	r.await("the loss to be listed", func() bool { return len(r.books().Losses) > 0 })
	require.Equal(t, []bridge.Loss{{Kind: "refund", Number: number, Account: agent.Address(), Amount: 70 * unit.USD}}, r.books().Losses)
	r.install(0)
	r.awaitLock()
}
