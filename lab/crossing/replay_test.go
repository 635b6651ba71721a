package crossing

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A hoard has deposits with their attestations, as anyone can copy them from the blocks.
type hoard []envelope.Action

// gather adds those of the present timeline.
func (h *hoard) gather(r *rig) {
	head, err := r.ledger.Head(r.Context())
	must(r.T, err)
	status, err := r.ledger.Status(r.Context())
	must(r.T, err)
	for height := unit.Height(status.TimelineKept); height < head.Height; height++ {
		actions, err := r.ledger.AccountActions(r.Context(), height+1)
		must(r.T, err)
		for _, done := range actions {
			isKnown := func(a envelope.Action) bool {
				return slices.Equal(a.Account.Attestations, done.Action.Account.Attestations)
			}
			if done.Action.Kind == envelope.Deposit && !slices.ContainsFunc(*h, isKnown) {
				*h = append(*h, done.Action)
			}
		}
	}
}

// replay sends again each that the ledger lacks, and counts those that are credited.
func (h hoard) replay(r *rig) (credited int) {
	for i, deposit := range h {
		isCredited, err := r.ledger.HasCredited(r.Context(), deposit.Account.Number)
		if must(r.T, err); isCredited[deposit.Account.Number] {
			continue
		}
		courier := r.trader(testkit.Key(fmt.Sprint("courier ", i)), 0)
		ctx, cancel := context.WithTimeout(r.Context(), patience)
		if result, err := courier.Do(ctx, deposit); err == nil && result.Status == block.Done {
			credited++
		} else if err != nil {
			r.Logf("deposit %d, sent again: %v", deposit.Account.Number, err)
		}
		cancel()
		courier.Close()
	}
	return credited
}

func (h hoard) giveBacks() (count int) {
	for _, deposit := range h {
		if deposit.Account.Number >= 1<<62 {
			count++
		}
	}
	return count
}

// Bug 4282. The trader keeps a give-back, and brings it once a second rollback has undone its withdrawal.
func TestAGiveBackWhoseWithdrawalWasUndoneIsRefused(t *testing.T) {
	r, payee := newLoneRig(t), testkit.Address("payee")
	r.fund(1000)
	r.backUp()
	r.halyard(0, "Paid 20", "bridge withdraw 20 %v", payee)
	r.lock()
	r.rollBack()
	r.backUp()
	r.halyard(0, "Withdrawal number 1", "withdraw 900 %v", payee)
	var kept hoard
	r.await("the give-back", func() bool { kept.gather(r); return kept.giveBacks() > 0 })
	r.programs[0].kill()
	r.rollBack()
	require.Zero(t, kept.replay(r))
	require.Equal(t, 1000*unit.USD, r.equity(r.alice()))
}

// Bug 4370. The payer asks the program for the attestation of a deposit that is then refunded, and brings it once a
// rollback has undone the reason.
func TestARefundedDepositCannotBeCreditedOnTheProgramsOldWord(t *testing.T) {
	r, newcomer := newLoneRig(t), testkit.Address("newcomer")
	r.fund(100)
	r.backUp()
	r.setBlockClock(0)
	r.send(r.wallet, r.view().Approve(5*unit.USD))
	r.send(r.wallet, r.contract.Deposit(newcomer, 5*unit.USD)) // too little to open an account
	number := r.view().LastDeposit
	r.await("its refund", func() bool { return r.view().LastSettled == number })
	kept := r.askForCredit(number, newcomer, 5*unit.USD)
	r.programs[0].kill()
	r.rollBack()
	opening := client.Attest(r.genesis.AttestedChain(), 0, testkit.CustodianKey(0), 1, newcomer, 100*unit.USD)
	require.Equal(t, 1, hoard{client.Deposit(1, newcomer, 100*unit.USD, opening)}.replay(r))
	require.Zero(t, hoard{kept}.replay(r))
}

// askForCredit makes a deposit of what a lone program tells any peer.
func (r *rig) askForCredit(number uint64, to unit.Address, amount unit.Micros) envelope.Action {
	_, epoch, _, err := r.ledger.ChartersAndEpoch(r.Context())
	must(r.T, err)
	response, err := http.Post("http://"+r.settings[0].Listen+"/attest", "application/json", strings.NewReader(fmt.Sprintf("[%d]", number)))
	must(r.T, err)
	defer response.Body.Close()
	var answer struct{ Attestations []struct{ Credit []byte } }
	must(r.T, json.NewDecoder(response.Body).Decode(&answer))
	attestation := envelope.Attestation{Signature: signature.Signature(answer.Attestations[0].Credit)}
	deposit := client.Deposit(number, to, amount, attestation)
	if !deposit.Account.Attested(r.genesis) {
		deposit = client.Deposit(number, to, amount, attestation, envelope.EpochMark(epoch))
	}
	require.True(r.T, deposit.Account.Attested(r.genesis))
	return deposit
}
