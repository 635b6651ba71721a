package crossing

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/knownbug"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestARestartJustBeforeAPaymentIsDueCausesNoLock(t *testing.T) {
	r := newLoneRig(t)
	r.fund(500)
	r.setBlockClock(0)
	r.halyard(0, "Withdrawal number 1", "withdraw 100 %v", testkit.Address("payee"))
	r.await("a final batch", func() bool {
		final, err := r.contract.View(t.Context(), evm.Finalized)
		return err == nil && final.LastWithdrawal == 1
	})
	r.programs[0].kill()
	for range 20 { // validators that hang
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		defer silent.Close()
		r.settings[0].Validators = append(r.settings[0].Validators, "http://"+silent.Addr().String())
	}
	r.skip(r.dispute - 12*time.Second)
	r.install(0)
	r.awaitMetric(0, "unpaid_usd 100")
	time.Sleep(9 * time.Second) // the guard gives the proof six
	if r.view().Locked {
		t.Error("it has locked")
	}
}

func TestANodeThatTrailsMakesNoShortfallAndHidesNone(t *testing.T) {
	r := newLoneRig(t)
	r.fund(500)
	old := fmt.Sprintf("%#x", r.view().Block.Number.Uint64())
	r.fund(50)
	r.programs[0].kill()
	r.makeMoney(300 * unit.USD)
	var looks atomic.Int64
	var hasCaughtUp atomic.Bool
	r.providers[0].meddle(func(w http.ResponseWriter, q *rpcRequest) bool {
		var block map[string]any
		if hasCaughtUp.Load() || q.Method != "eth_getBlockByNumber" {
			return false
		}
		if r.chain.Node.Do(t.Context(), &block, q.Method, old, false) == nil {
			looks.Add(1)
			block["timestamp"] = fmt.Sprintf("%#x", time.Now().Add(-time.Minute).Unix())
			_ = json.NewEncoder(w).Encode(map[string]any{"result": block})
		}
		return true
	})
	r.install(0)
	r.await("many looks", func() bool { return looks.Load() > 60 })
	if !strings.Contains(r.metrics(0), "halyard_bridge_shortfall_usd 0\n") {
		t.Error("it has counted a deposit that its node lacks as a shortfall")
	}
	hasCaughtUp.Store(true)
	r.awaitMetric(0, "shortfall_usd 300")
}

func TestAThiefWhoTakesTheNextDepositsNumberHidesNoShortfall(t *testing.T) {
	r, thief := newLoneRig(t), testkit.Key("thief")
	r.fund(500)
	c, next := r.trader(thief, 0), r.view().LastDeposit+1
	attestation := client.Attest(r.genesis.AttestedChain(), 0, testkit.CustodianKey(0), next, c.Account(), 300*unit.USD)
	r.succeeds(c.Do(t.Context(), client.Deposit(next, c.Account(), 300*unit.USD, attestation)))
	r.awaitMetric(0, "shortfall_usd 300")
}

func TestARevertThatIsUndoneIsNotReported(t *testing.T) {
	r := newLoneRig(t)
	r.install(0)
	r.send(r.wallet, r.view().Approve(plenty))
	forked := &provider{node: r.chain.Node}
	var isUndone atomic.Bool
	forked.meddle(func(w http.ResponseWriter, q *rpcRequest) bool {
		if q.Method != "eth_getTransactionReceipt" || isUndone.Swap(true) {
			return false
		}
		fmt.Fprint(w, `{"result":{"status":"0x0","blockNumber":"0xffffff","blockHash":"0x01"}}`)
		return true
	})
	r.halyard(0, "Credited 500", "bridge deposit 500 --wallet wallet.key --evm http://%s", forked.serve(t))
}

func TestNoWithdrawalGoesToATradingKeyAcrossASubaccount(t *testing.T) {
	r := newLoneRig(t)
	r.fund(500)
	r.halyard(0, "", "subaccount open 1 200")
	for i, c := range []struct{ granter, payer, why string }{{"alice", "alice/1", "trading keys"}, {"alice/1", "alice", "your Halyard keys"}} {
		r.halyard(0, "", "keys new bot%d", i)
		r.halyard(0, "", "apikey grant bot%d --account %s", i, c.granter)
		r.halyard(1, c.why, "bridge withdraw 50 %s --account %s", r.halyard(0, "", "keys show bot%d", i), c.payer)
	}
}

func TestAWithdrawalWhoseNumberTheContractCountsAsPaidIsStillOwed(t *testing.T) {
	if os.Getenv("HALYARD_CONTRACTS") != "" && knownbug.Open(t, 1144, "debited, and is owed to nobody") {
		return
	}
	r := newLoneRig(t)
	r.deploy(1000, "--paid 1")
	r.fund(500)
	r.programs[0].kill()
	r.halyard(0, "Withdrawal number 1", "withdraw 100 %v", testkit.Address("payee"))
	if strings.Contains(r.halyard(0, "", "bridge owed"), "Nothing is on its way") {
		t.Error("the withdrawal was debited, and is owed to nobody")
	}
}
