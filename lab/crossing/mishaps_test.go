package crossing

import (
	"encoding/json"
	"fmt"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/fstest"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestARestartJustBeforeAPaymentIsDueCausesNoLock(t *testing.T) {
	t.Parallel()
	t.Run("later validators hang", func(t *testing.T) { restartJustBeforeDue(t, 1) })
	t.Run("the first validators hang", func(t *testing.T) { restartJustBeforeDue(t, 0) })
}

// restartJustBeforeDue puts validators that hang at a place in the program's list.
func restartJustBeforeDue(t *testing.T, place int) {
	r := newLoneRig(t)
	r.fund(500)
	r.setBlockClock(0)
	r.halyard(0, "Withdrawal number 1", "withdraw 100 %v", testkit.Address("payee"))
	r.awaitFinal("the batch", func(v *contract.View) bool { return v.LastWithdrawal == 1 })
	r.programs[0].kill()
	for range 20 { // validators that hang
		silent, err := net.Listen("tcp", "127.0.0.1:0")
		must(t, err)
		defer silent.Close()
		r.settings[0].Validators = slices.Insert(r.settings[0].Validators, place, "http://"+silent.Addr().String())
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
	r.halyard(0, "", "subaccount open 700 100")
	for i, c := range []struct{ granter, payer string }{{"alice", "alice/1"}, {"alice/1", "alice"}, {"alice/700", "alice/1"}} {
		bot := testkit.Address(fmt.Sprint("bot", i)) // its key is not in the folder
		r.halyard(0, "", "apikey grant %v --account %s", bot, c.granter)
		r.halyard(1, "your trading keys", "bridge withdraw 50 %v --account %s", bot, c.payer)
	}
	r.halyard(0, "", "keys new idle")
	r.halyard(1, "your Halyard keys", "bridge withdraw 50 %s", r.halyard(0, "", "keys show idle"))
}

func TestAWithdrawalOfAllIsHeldToTheCap(t *testing.T) {
	r := newLoneRig(t)
	r.deploy(1000, "")
	r.fund(750)
	r.halyard(0, "Credited 750", "bridge deposit 750 --wallet wallet.key")
	r.halyard(1, "at most 1000 USD, and this is 1500, so nothing was withdrawn", "bridge withdraw all --wallet wallet.key")
	r.halyard(0, "", "subaccount open 1 500")
	r.halyard(0, "Paid 1000", "bridge withdraw all --wallet wallet.key")
}

func TestTheGoClientWithdrawsToNoAddressOfItsOwner(t *testing.T) {
	r, bot := newLoneRig(t), testkit.Address("bot")
	r.install(0)
	c := r.trader(testkit.Key("bob"), 0)
	r.halyard(0, "Credited", "bridge deposit 500 %v --wallet wallet.key", c.Account())
	r.succeeds(c.Do(t.Context(), client.GrantKey(bot, time.Now().Add(time.Hour))))
	for _, to := range []unit.Address{bot, c.Account(), c.Account().Subaccount(65535)} {
		if tickets, err := c.Send(t.Context(), client.Withdraw(unit.USD, to.String())); tickets != nil || refusal.CodeOf(err) != refusal.Malformed {
			t.Errorf("a withdrawal to %v has %d tickets, and the error %v", to, len(tickets), err)
		}
	}
}

func TestNoContractIsDeployedThatCountsAFutureWithdrawalAsPaid(t *testing.T) {
	r := newLoneRig(t)
	r.deploy(1000, "")
	must(t, os.CopyFS(r.path("apart"), fstest.MapFS{"genesis.json": {Data: r.read("genesis.json")}}))
	for network, want := range map[string]string{
		"": "has not reached", "--genesis genesis.json": "has not reached", "--genesis apart/genesis.json": "--via",
		"--genesis apart/genesis.json --via " + r.endpoints[0]: "has not reached",
	} {
		r.halyard(1, want, "bridge deploy %s %v 1000 committee.json --wallet wallet.key --evm %s --paid 1 %s", bridgeCode(), r.token, r.chain.Node, network)
	}
}

func (r *rig) read(name string) []byte { return readFile(r.T, r.path(name)) }

func readFile(t *testing.T, path string) []byte {
	text, err := os.ReadFile(path)
	must(t, err)
	return text
}

func TestAnOrderThatALockHasEndedIsNotTakenForDone(t *testing.T) {
	r := newLoneRig(t)
	r.halyard(0, "", "decree draft decree.json --threshold 1 --custodians %v", signature.KeyOf(testkit.CustodianKey(1)))
	r.halyard(0, "", "decree sign decree.json --key %s", config.OperatorKeyOf(r.dir, 0))
	r.await("a vote", func() bool { return strings.Contains(r.halyard(0, "", "decree show decree.json"), "Sendable: yes") })
	same := r.committee("founder").Signers[0]
	order := r.halyard(0, "", "bridge order draft --decree decree.json --signers %v:%v", same.Hot, same.Cold)
	must(t, os.WriteFile(r.path("order.json"), []byte(order), 0o600))
	signed := r.halyard(0, "", "bridge order sign order.json %s.key", coldName("founder", 0))
	r.send(r.sender(hotName("founder", 0)), r.contract.Lock())
	r.halyard(4, "NOT known to be in force", "bridge order send order.json %s --decree decree.json --wallet wallet.key", signed)
}
