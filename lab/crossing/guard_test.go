package crossing

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// forgeOne posts a forged withdrawal, even if a program's own batch overtakes it.
func (r *rig) forgeOne(thief unit.Address) {
	r.await("the forged batch", func() bool {
		return r.forge("founder", []contract.Withdrawal{{Account: thief, To: thief, Amount: 100 * unit.USD}}, nil) == nil
	})
}

// makeMoney credits a thief with what no tokens back.
func (r *rig) makeMoney(amount unit.Micros) *client.Client {
	thief := r.trader(testkit.Key("thief"), 0)
	var attestations []envelope.Attestation
	for i := range r.threshold {
		attestations = append(attestations, client.Attest(r.genesis.AttestedChain(), uint8(i), testkit.CustodianKey(i), 7, thief.Account(), amount))
	}
	if !r.succeeds(thief.Do(r.Context(), client.Deposit(7, thief.Account(), amount, attestations...))) {
		r.Fatal("the ledger refused the thief")
	}
	return thief
}

func (r *rig) awaitMetric(program int, line string) {
	r.Helper()
	r.await(line, func() bool { return strings.Contains(r.metrics(program), "halyard_bridge_"+line+"\n") })
}

func (r *rig) awaitLock() {
	r.Helper()
	r.await("the lock", func() bool { return r.view().Locked })
}

func (q *rpcRequest) asksFor(block evm.Tag) bool {
	return q.Method == "eth_getBlockByNumber" && q.Params[0] == string(block)
}

// The dispute period is an hour, so a program that went by its own clock alone would not lock within any test's patience.
func TestTheGuardLocksByTheContractsClock(t *testing.T) {
	t.Parallel()
	for name, fault := range map[string]func(r *rig, beforeBatch string){
		"it starts late": func(r *rig, _ string) { r.install(0) },
		"it starts while finality has stalled": func(r *rig, _ string) {
			r.providers[0].stalled.Store(true)
			r.install(0)
		},
		"it starts with no validator": func(r *rig, _ string) {
			r.validators[0].cut(true)
			r.install(0)
		},
		"every other answer is stale": func(r *rig, beforeBatch string) {
			var asked atomic.Int64
			r.validators[0].cut(true)
			r.providers[0].meddle(func(_ http.ResponseWriter, q *rpcRequest) bool {
				if q.asksFor(evm.Finalized) || q.asksFor(evm.Latest) && asked.Add(1)%2 == 0 {
					q.Params[0] = beforeBatch
				}
				return false
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			r := newLoneRig(t)
			r.fund(500)
			r.setBlockClock(0)
			beforeBatch := fmt.Sprintf("%#x", r.view().Block.Number.Uint64())
			r.forgeOne(testkit.Address("thief"))
			fault(r, beforeBatch)
			r.skip(r.dispute - 4*time.Second)
			r.awaitLock()
		})
	}
}

func TestMoneyOnItsWayInHidesNoShortfallFromAProgramThatStartsLate(t *testing.T) {
	r := newLoneRig(t)
	r.fund(500)
	r.setBlockClock(0)
	r.providers[0].stalled.Store(true) // so the next deposit stays on its way
	r.send(r.wallet, r.view().Approve(plenty))
	r.send(r.wallet, r.contract.Deposit(testkit.Address("bob"), 1000*unit.USD))
	r.succeeds(r.makeMoney(300*unit.USD).Do(t.Context(), client.Withdraw(300*unit.USD, testkit.Address("fence").String())))
	r.await("the batch", func() bool { return r.view().LastWithdrawal == 1 })
	r.programs[0].kill()
	r.skip(r.dispute - 4*time.Second)
	r.install(0)
	r.awaitLock()
	r.awaitMetric(0, "shortfall_usd 300")
}

func TestAProgramThatReachesOnlyItsPeersDoesNotLock(t *testing.T) {
	r := newRig(t, plan{validators: 1, custodians: 3, threshold: 2, turn: 400 * time.Millisecond, dispute: time.Hour, ledgerBlock: 100 * unit.Millisecond})
	r.halyard(0, "", "keys new alice")
	r.install(1)
	r.fund(500)
	r.halyard(0, "Withdrawal number 1", "withdraw 100 %v", testkit.Address("payee"))
	r.send(r.wallet, r.view().Approve(plenty))
	r.send(r.wallet, r.contract.Deposit(testkit.Address("nobody"), 5*unit.USD))
	r.await("a withdrawal and a refund", func() bool { return r.view().QueueLength == 2 })
	r.programs[0].kill()
	r.programs[1].kill()
	r.settings[2].Validators = []string{"http://" + r.port().String()}
	r.install(2)
	r.await("its doubts", func() bool {
		metrics := r.metrics(2)
		return metrics != "" && !strings.Contains(metrics, "halyard_bridge_unproved 0\n")
	})
	r.install(1)
	r.awaitMetric(2, "unproved 0")
	if r.view().Locked {
		t.Error("it has locked")
	}
}

func TestTwoStatesForOneBlockCauseNoLock(t *testing.T) {
	r := newLoneRig(t)
	r.fund(500)
	r.setBlockClock(0)
	r.send(r.wallet, r.view().Approve(plenty))
	before := r.view().Block.Hash
	r.send(r.wallet, r.contract.Deposit(testkit.Address("nobody"), 5*unit.USD))
	r.await("the refund's batch", func() bool { return r.view().QueueLength == 1 })
	r.awaitMetric(0, "unpaid_usd 5")
	r.whileNothingIsMined(func() {
		var wrong atomic.Int64
		r.providers[0].meddle(func(_ http.ResponseWriter, q *rpcRequest) bool {
			if strings.Contains(fmt.Sprint(q.Params), evm.Data(evm.Calldata("payments(uint64[])")).String()) && wrong.Add(1) <= 12 {
				q.Params[1] = map[string]any{"blockHash": before}
			}
			return false
		})
		r.await("the wrong answers", func() bool { return wrong.Load() > 24 })
	})
	r.skip(r.dispute)
	r.await("the refund, or a lock", func() bool { return r.view().Balance == 500*unit.USD || r.view().Locked })
	if r.view().Locked {
		t.Error("it has locked")
	}
}

func (r *rig) whileNothingIsMined(do func()) {
	r.mining.Lock()
	defer r.mining.Unlock()
	do()
}

// estimateLikeGeth has the first program's node estimate gas on the latest block and not the pending one, and counts that.
func (r *rig) estimateLikeGeth() *atomic.Int64 {
	var attempts atomic.Int64
	r.providers[0].meddle(func(_ http.ResponseWriter, q *rpcRequest) bool {
		if q.Method == "eth_estimateGas" {
			q.Params = append(q.Params, evm.Latest)
			attempts.Add(1)
		}
		return false
	})
	return &attempts
}

func TestTheProgramLeavesALockOfItsKeyInThePool(t *testing.T) {
	r := newLoneRig(t)
	r.fund(500)
	r.await("the deposit's batch", func() bool { return r.view().LastSettled > contract.MinDepositBase })
	attempts := r.estimateLikeGeth()
	r.whileNothingIsMined(func() {
		lock := r.contract.Lock()
		lock.Urgent = false // at the going fee, as any wallet would send it
		_, err := r.sender(hotName("founder", 0)).Submit(t.Context(), lock)
		must(t, err)
		r.halyard(0, "Withdrawal number 1", "withdraw 100 %v", testkit.Address("payee"))
		r.await("attempts at a batch", func() bool { return attempts.Load() > 5 })
	})
	r.requireLockAndNoBatch()
}

func (r *rig) requireLockAndNoBatch() {
	r.skip(0)
	if v := r.view(); !v.Locked || v.LastWithdrawal != 0 {
		r.Errorf("the contract is %+v", v)
	}
}

func TestAWaitingBatchIsReplacedAfterARestartAndByALock(t *testing.T) {
	r := newLoneRig(t)
	r.fund(500)
	r.await("the deposit's batch", func() bool { return r.view().LastSettled > contract.MinDepositBase })
	r.estimateLikeGeth()
	waiting := func() string {
		var pool struct {
			Pending map[string]map[string]struct{ Hash string }
		}
		must(t, r.chain.Node.Do(t.Context(), &pool, "txpool_content"))
		return fmt.Sprint(pool.Pending)
	}
	r.whileNothingIsMined(func() {
		r.halyard(0, "Withdrawal number 1", "withdraw 100 %v", testkit.Address("payee"))
		r.await("a batch", func() bool { return strings.Contains(waiting(), "0x") })
		r.programs[0].kill()
		first := waiting()
		r.programs[0].start()
		r.await("another in its place", func() bool { return waiting() != first })
		_, err := r.sender(hotName("founder", 0)).Submit(t.Context(), r.contract.Lock())
		must(t, err)
	})
	r.requireLockAndNoBatch()
}

func TestCommandsOutlastSendsThatAreRefusedOrLost(t *testing.T) {
	r := newLoneRig(t)
	r.install(0)
	flaky := &provider{node: r.chain.Node}
	var sends atomic.Int64
	flaky.meddle(func(w http.ResponseWriter, q *rpcRequest) bool {
		if q.Method != "eth_sendRawTransaction" {
			return false
		}
		switch sends.Add(1) {
		case 1: // the approval is taken, and lost
			var raw evm.Data
			_ = raw.UnmarshalText([]byte(q.Params[0].(string)))
			fmt.Fprintf(w, `{"result":"%#x"}`, signature.Keccak(raw))
		case 3, 5: // the deposit, and the lock
			w.WriteHeader(http.StatusTooManyRequests)
			io.WriteString(w, `{"message":"Too Many Requests"}`)
		default:
			return false
		}
		return true
	})
	address := flaky.serve(t)
	r.halyard(0, "Credited 500", "bridge deposit 500 --wallet wallet.key --evm http://%s", address)
	r.halyard(0, "is locked", "bridge lock --wallet %s.key --evm http://%s", hotName("founder", 0), address)
}

func TestCommandsReportOnlyWhatIsFinal(t *testing.T) {
	r := newLoneRig(t)
	final := func() *contract.View {
		v, err := r.contract.View(t.Context(), evm.Finalized)
		must(t, err)
		return v
	}
	if r.deploy(1000, ""); final().Cap != 1000*unit.USD {
		t.Error("the contract is not final")
	}
	r.fund(500)
	if r.halyard(0, "Paid 100", "bridge withdraw 100 --wallet wallet.key"); final().Balance != 400*unit.USD {
		t.Error("the payment is not final")
	}
	if r.halyard(0, "is locked", "bridge lock --wallet %s.key", hotName("founder", 0)); !final().Locked {
		t.Error("the lock is not final")
	}
}

func TestBlocksThatLookOldDoNotTurnOffTheCheckOfBacking(t *testing.T) {
	r := newLoneRig(t)
	r.fund(500)
	r.setBlockClock(0)
	r.providers[0].meddle(func(w http.ResponseWriter, q *rpcRequest) bool {
		var block map[string]any
		if q.Method != "eth_getBlockByNumber" || r.chain.Node.Do(t.Context(), &block, q.Method, q.Params...) != nil {
			return false
		}
		block["timestamp"] = "0x1" // as if the custodian's clock were far ahead
		return json.NewEncoder(w).Encode(map[string]any{"result": block}) == nil
	})
	r.install(0)
	r.makeMoney(300 * unit.USD)
	r.awaitMetric(0, "shortfall_usd 300")
}

func TestAValidatorThatMisplacesACreditHidesItFromNobody(t *testing.T) {
	r := newLoneRig(t)
	r.settings[0].BatchEvery.Duration = 20_000 * time.Hour // so that the deposit stays unsettled
	r.fund(500)
	liar := r.withHistory(&halyardv1.Transfer{Kind: "deposit", Number: contract.MinDepositBase + 1, Height: 99_999_999})
	r.endpoints = []string{liar, r.endpoints[0], r.endpoints[0], r.endpoints[0]}
	r.announce()
	r.halyard(0, "Nothing is on its way", "bridge owed")
	r.settings[0].Validators, r.settings[0].BatchEvery.Duration = r.endpoints, 0
	r.install(0)
	r.halyard(0, "Credited 500", "bridge follow %d", contract.MinDepositBase+1)
}

func TestALostAnswerIsNotReportedAsNothingDone(t *testing.T) {
	r := newLoneRig(t)
	r.deploy(1000, "")
	gateway := &provider{node: r.chain.Node}
	gateway.meddle(func(_ http.ResponseWriter, q *rpcRequest) bool {
		if q.Method == "eth_sendRawTransaction" {
			gateway.fails.Store(true) // it passes the transaction on, and answers nothing more
		}
		return false
	})
	r.halyard(3, "may have been mined", "bridge deploy %s %v 1000 committee.json --free-withdrawals --wallet wallet.key --evm http://%s", bridgeCode(), r.token, gateway.serve(t))
}
