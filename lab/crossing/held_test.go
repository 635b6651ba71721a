package crossing

import (
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// newHeldRig has a stranger approve some addresses as its API wallets, and then deposits $70 for each. Its clock stands still.
func newHeldRig(t *testing.T, addresses ...unit.Address) *rig {
	r := newLoneRig(t)
	r.install(0)
	for i, address := range addresses {
		stranger := testkit.Wallet(fmt.Sprint("stranger", i))
		r.halyard(0, "Credited", "bridge deposit 100 %v --wallet wallet.key", stranger.Address())
		r.approveAddress(stranger, address)
	}
	r.setBlockClock(0)
	r.send(r.wallet, r.view().Approve(plenty))
	for _, address := range addresses {
		r.send(r.wallet, r.contract.Deposit(address, 70*unit.USD))
	}
	isCredited := func() bool { return r.equity(addresses[0]) > 0 }
	r.await("the deposits to be held", func() bool {
		return isCredited() || strings.Contains(r.metrics(0), fmt.Sprintf("halyard_bridge_held_deposits %d\n", len(addresses)))
	})
	require.False(t, isCredited(), "a deposit has gone to the key of another's API wallet")
	return r
}

func TestADepositToAnothersUnusedAPIWalletGoesBackAfterADay(t *testing.T) {
	bot := testkit.Wallet("bot").Address()
	r := newHeldRig(t, bot)
	number := r.view().LastDeposit
	r.halyard(4, "halyard apikey free", "bridge follow %d --timeout 3s", number)

	// Whoever has the wallet's key could bring the deposit to the ledger itself, if it got an attestation.
	response, err := http.Post("http://"+r.settings[0].Listen+"/attest", "application/json", strings.NewReader(fmt.Sprintf("[%d]", number)))
	require.NoError(t, err)
	defer response.Body.Close()
	var answer struct{ Attestations []map[string]any }
	require.NoError(t, json.NewDecoder(response.Body).Decode(&answer))
	require.Equal(t, []map[string]any{{}}, answer.Attestations)

	r.skip(23 * time.Hour)
	r.halyard(0, "Credited 500", "bridge deposit 500 --wallet wallet.key")
	r.awaitMetric(0, "held_deposits 1")
	r.setBlockClock(r.blockClock)
	r.halyard(4, "its 70 USD went back", "bridge follow %d", number)
	require.Zero(t, r.equity(bot))
}

func TestAStrangersApprovalCostsANewcomerOneSignature(t *testing.T) {
	others := []unit.Address{testkit.Address("a"), testkit.Address("b"), testkit.Address("c"), testkit.Address("d")}
	r := newHeldRig(t, append(others, testkit.Address("newcomer"))...)
	newcomer := r.trader(testkit.Key("newcomer"), 0)
	require.True(t, r.succeeds(newcomer.Do(t.Context(), client.FreeKey(newcomer.Account()))))
	r.halyard(0, "Credited 70", "bridge follow %d", r.view().LastDeposit)
	r.awaitMetric(0, "held_deposits 4")
}

func TestAHeldDepositDoesNotKeepALaterRefundWaitingForADay(t *testing.T) {
	r, stranger, bot := newSmallRig(t), testkit.Wallet("stranger"), testkit.Address("bot")
	r.halyard(0, "Credited", "bridge deposit 100 %v --wallet wallet.key", stranger.Address())
	r.approveAddress(stranger, bot)
	r.setBlockClock(0)
	r.send(r.wallet, r.view().Approve(plenty))
	r.send(r.wallet, r.contract.Deposit(bot, 70*unit.USD))
	r.send(r.wallet, r.contract.Deposit(testkit.Address("nobody"), 5*unit.USD))
	r.await("the small one's refusal", func() bool { return r.equity(bridge.RefundAccount) == 15*unit.USD })

	last, skipped := r.view().LastDeposit, time.Now()
	r.await("both refunds", func() bool {
		if time.Since(skipped) > patience/20 { // so the wait gives up before the chain's day is over
			skipped = time.Now()
			r.skip(time.Hour)
		}
		return r.view().LastSettled == last
	})
	require.Equal(t, 85*unit.USD, r.equity(bridge.RefundAccount))
	require.False(t, r.view().Locked)
}

func TestAWalletThatPaysItsOwnAddressIsCreditedWhoeverHasApprovedIt(t *testing.T) {
	r, stranger := newLoneRig(t), testkit.Wallet("stranger")
	r.install(0)
	r.halyard(0, "Credited", "bridge deposit 100 %v --wallet wallet.key", stranger.Address())
	r.approveAPIWallet(stranger, r.wallet.Key)
	r.setBlockClock(0)
	r.halyard(0, "Credited 70", "bridge deposit 70 %v --wallet wallet.key", r.wallet.Key.Address())
}

func TestNoContractIsDeployedForFreeWithdrawalsUnlessAsked(t *testing.T) {
	for fee, refusal := range map[unit.Micros]string{0: "--free-withdrawals", unit.USD: ""} {
		t.Run(fee.String(), func(t *testing.T) {
			r := newRig(t, plan{validators: 1, custodians: 1, threshold: 1, turn: 400 * time.Millisecond, dispute: time.Hour, blockClock: 15 * time.Minute, withdrawalFee: fee})
			committee, _ := json.Marshal(r.committee("founder"))
			must(t, os.WriteFile(r.path("committee.json"), committee, 0o600))
			r.halyard(min(len(refusal), 1), refusal, "bridge deploy %s %v 1000 committee.json --evm %s --wallet wallet.key --genesis genesis.json", bridgeCode(), r.token, r.chain.Node)

			r.halyard(0, "", "keys new alice")
			r.fund(500)
			r.awaitMetric(0, fmt.Sprint("withdrawal_fee_usd ", fee))
			r.halyard(0, fmt.Sprint("Paid ", 500*unit.USD-fee), "bridge withdraw all --wallet wallet.key")
		})
	}
}
