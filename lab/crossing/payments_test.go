package crossing

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// newLoneRig has one custodian, whose program is not running yet, and a key for alice.
func newLoneRig(t *testing.T) *rig {
	r := newRig(t, plan{
		validators: 1, custodians: 1, threshold: 1, turn: 400 * time.Millisecond, dispute: time.Hour,
		blockClock: 15 * time.Minute, ledgerBlock: 100 * unit.Millisecond, cuttable: true,
	})
	r.halyard(0, "", "keys new alice")
	return r
}

// fund starts the first program, and deposits for alice.
func (r *rig) fund(dollars int) {
	r.install(0)
	r.halyard(0, fmt.Sprint("Credited ", dollars), "bridge deposit %d --wallet wallet.key", dollars)
}

// deploy moves the network to a new contract, by the command.
func (r *rig) deploy(cap int, flags string) {
	text, _ := json.Marshal(r.committee("founder"))
	must(r.T, os.WriteFile(r.path("committee.json"), text, 0o600))
	deployed := r.halyard(0, "", "bridge deploy %s %v %d committee.json --evm %s --wallet wallet.key --free-withdrawals --json %s", bridgeCode(), r.token, cap, r.chain.Node, flags)
	must(r.T, json.Unmarshal([]byte(deployed), &r.contract))
	r.announce()
}

// deployUnchecked moves the network to a contract that the command would not deploy.
func (r *rig) deployUnchecked(codeFile string, terms contract.Terms) {
	var err error
	r.contract, err = contract.Deploy(r.Context(), r.wallet, codeFile, terms, r.committee("founder"))
	must(r.T, err)
	r.announce()
}

func bridgeCode() string { return os.Getenv("HALYARD_CONTRACTS") + "/out/Bridge.bin" }

// announce names the rig's contract to the commands, and to programs that are installed from now on.
func (r *rig) announce() {
	r.settings[0].EVM.Address = r.contract.Address
	_, err := config.Directory{Endpoints: r.endpoints, Bridge: r.contract}.Write(r.dir)
	must(r.T, err)
}

// skip moves a clock that stands still.
func (r *rig) skip(by time.Duration) {
	r.mining.Lock()
	defer r.mining.Unlock()
	r.setBlockClock(by)
	must(r.T, r.chain.Node.Do(r.Context(), nil, "evm_mine"))
	r.setBlockClock(0)
}

// govern has the cold keys carry out an order, which unlocks unless it is changed.
func (r *rig) govern(change func(*contract.Order)) {
	v, quorum := r.view(), contract.Quorum{}
	o := &contract.Order{Era: v.Era, KeepWithdrawals: contract.KeepAll, KeepSettled: contract.KeepAll, Cap: v.Cap, Deadline: v.Time().AddDate(1, 0, 0), Committee: r.committee("founder")}
	change(o)
	digest := r.contract.OrderDigest(o)
	for seat := range r.threshold {
		quorum[seat] = testkit.Wallet(coldName("founder", seat)).Sign(digest)
	}
	r.send(r.wallet, r.contract.Govern(o, quorum))
}

func TestASecondContractHasNumbersOfItsOwn(t *testing.T) {
	r := newLoneRig(t)
	r.fund(500)
	r.halyard(0, "Paid 500", "bridge withdraw 500 --wallet wallet.key")
	terms := r.view().Terms
	r.deploy(1000, "--paid 1")
	r.fund(500)
	r.halyard(0, "Paid 500", "bridge withdraw 500 --wallet wallet.key")
	r.halyard(4, "paid before it was deployed", "bridge follow 1")

	r.deployUnchecked(bridgeCode(), terms)
	r.halyard(1, "already credited the number", "bridge deposit 500 --wallet wallet.key")
	if v := r.view(); v.Balance != 0 {
		t.Errorf("a contract with the first one's numbers has taken %v", v.Balance)
	}
}

func TestNoAcceptedTermLetsWithdrawalsGoUnpaid(t *testing.T) {
	r := newLoneRig(t)
	for base, paid := range map[uint64]uint64{3: 0, contract.MinDepositBase: contract.MinDepositBase - 3} {
		terms := r.view().Terms
		terms.DepositBase, terms.LastWithdrawal = base, paid
		if _, err := contract.Deploy(t.Context(), r.wallet, bridgeCode(), terms, r.committee("founder")); !strings.Contains(fmt.Sprint(err), "out of range") {
			t.Fatalf("a contract with room for two withdrawals: %v", err)
		}
	}
	terms := r.view().Terms
	terms.LastWithdrawal = 5
	r.deployUnchecked(bridgeCode(), terms)
	r.fund(500)
	r.halyard(1, "nothing was withdrawn", "bridge withdraw 500 --wallet wallet.key")
	r.await("the program to say so", func() bool { return strings.Contains(string(r.read("custodian-0.log")), "has not reached") })
	r.halyard(0, "Withdrawal number 1", "withdraw 100 %v", testkit.Address("payee"))
	r.govern(func(o *contract.Order) { o.KeepWithdrawals = 0 })
	r.halyard(0, "Paid 100", "bridge follow 1")
}

func TestPaidIsNotSaidOfAnotherPaymentWithTheNumber(t *testing.T) {
	r, thief := newLoneRig(t), testkit.Address("thief")
	r.fund(500)
	r.programs[0].kill()
	r.halyard(0, "Withdrawal number 1", "withdraw 100 %v", testkit.Address("payee"))
	r.forgeOne(thief)
	r.skip(r.dispute)
	r.send(r.wallet, r.contract.Claim([]uint64{1}))
	r.halyard(4, "NOT paid", "bridge follow 1")
}

func TestAnAllowanceThatWasLeftOverBlocksNoDeposit(t *testing.T) {
	r := newLoneRig(t)
	r.send(r.wallet, evm.Call{To: &r.token, Data: evm.Calldata("setStrictApprovals()")})
	r.send(r.wallet, r.view().Approve(100*unit.USD))
	r.fund(500)
}

// newCappedRig has a cap of $1,000, a clock that stands still, and a function that withdraws from a rich account.
func newCappedRig(t *testing.T) (r *rig, withdraw func(unit.Micros, unit.Address)) {
	r = newLoneRig(t)
	r.install(0)
	rich := r.trader(testkit.Key("rich"), 0)
	r.halyard(0, "Credited", "bridge deposit 1000000 %v --wallet wallet.key", rich.Account())
	r.setBlockClock(0)
	r.govern(func(o *contract.Order) { o.Cap = 1000 * unit.USD })
	return r, func(amount unit.Micros, to unit.Address) {
		if !r.succeeds(rich.Do(t.Context(), client.Withdraw(amount, to.String()))) {
			t.Fatal("a withdrawal failed")
		}
	}
}

func TestALongQueueIsPaidInItsOrder(t *testing.T) {
	r, withdraw := newCappedRig(t)
	first, second, later := testkit.Address("first"), testkit.Address("second"), testkit.Address("later")
	withdraw(900*unit.USD, first)
	withdraw(500*unit.USD, second)
	for range 130 {
		withdraw(unit.USD, later)
	}
	withdraw(unit.USD, r.token) // it needs no room, and its return shows that the program has been through the whole queue
	r.await("the batches", func() bool { return r.view().LastWithdrawal == 133 })
	r.skip(r.dispute)
	r.await("the return", func() bool { return r.view().LastDeposit == contract.MinDepositBase+2 && r.tokens(first) > 0 })
	if got := r.tokens(later); got != 0 {
		t.Fatalf("later payments have taken %v of the room that the second waits for", got)
	}
	r.skip(24 * time.Hour)
	r.await("the rest", func() bool { return r.tokens(second) == 500*unit.USD && r.tokens(later) == 130*unit.USD })
}

func TestABlockedPayeeWithNoRoomHoldsUpNobody(t *testing.T) {
	r, withdraw := newCappedRig(t)
	blocked, payee := testkit.Address("blocked"), testkit.Address("payee")
	r.blockAddress(blocked)
	withdraw(300*unit.USD, payee)
	withdraw(900*unit.USD, blocked)
	withdraw(20*unit.USD, payee)
	r.await("the batches", func() bool { return r.view().LastWithdrawal == 3 })
	r.skip(r.dispute)
	r.await("the payments", func() bool { return r.tokens(payee) == 320*unit.USD })
	t.Log("the others are paid")
	if r.view().LastDeposit != contract.MinDepositBase+1 {
		t.Fatal("the blocked payment was returned after one period")
	}
	r.skip(r.dispute)
	r.await("the return", func() bool { return r.view().LastDeposit == contract.MinDepositBase+2 })
}

func TestWhatWasPaidBeforeAVoidIsNotOwed(t *testing.T) {
	r := newLoneRig(t)
	r.fund(500)
	r.halyard(0, "Paid 300", "bridge withdraw 300 --wallet wallet.key")
	r.halyard(4, "went back", "bridge deposit 5 %v --wallet wallet.key", testkit.Address("nobody"))
	r.govern(func(o *contract.Order) { o.Locked, o.KeepWithdrawals, o.KeepSettled = true, 0, contract.MinDepositBase })
	r.halyard(0, "Withdrawal number 2", "withdraw 50 %v", testkit.Address("payee"))
	r.halyard(0, "That is 50 USD", "bridge owed")
	r.makeMoney(20 * unit.USD)
	r.awaitMetric(0, "shortfall_usd 20")
}

// withHistory is the URL of the first validator, but for having pruned all transfers other than these.
func (r *rig) withHistory(transfers ...*halyardv1.Transfer) string {
	validator, _ := url.Parse(r.endpoints[0])
	proxy := httputil.NewSingleHostReverseProxy(validator)
	forgetful := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if strings.HasSuffix(request.URL.Path, "/ListTransfers") {
			w.Header().Set("Content-Type", "application/proto")
			page, _ := proto.Marshal(&halyardv1.ListTransfersResponse{Transfers: transfers, Coverage: &halyardv1.Coverage{Height: 1 << 30, Gaps: []*halyardv1.Gap{{Cause: "pruned"}}}})
			w.Write(page)
		} else {
			proxy.ServeHTTP(w, request)
		}
	}))
	forgetful.Config.Protocols = new(http.Protocols)
	forgetful.Config.Protocols.SetUnencryptedHTTP2(true)
	forgetful.Start()
	r.Cleanup(forgetful.Close)
	return forgetful.URL
}

func TestCreditsThatAreOlderThanAllHistoryAreFound(t *testing.T) {
	r := newLoneRig(t)
	r.settings[0].BatchEvery.Duration = 20_000 * time.Hour // so no batch that pays nothing is posted
	r.fund(500)
	r.programs[0].kill()

	r.endpoints = []string{r.withHistory()}
	r.settings[0].Validators, r.settings[0].BatchEvery.Duration = r.endpoints, 0
	r.announce()

	if v := r.view(); v.LastSettled == v.LastDeposit {
		t.Fatal("the deposit is settled already")
	}
	r.halyard(0, "Nothing is on its way", "bridge owed")
	r.install(0)
	r.await("a batch to settle it", func() bool { return r.view().LastSettled > contract.MinDepositBase })
	r.halyard(0, "Credited 500", "bridge follow %d", contract.MinDepositBase+1)
}

func TestADepositToThePayersOwnUnusedAPIWalletGoesBack(t *testing.T) {
	r, agent := newLoneRig(t), testkit.Wallet("agent")
	r.install(0)
	r.halyard(0, "Credited", "bridge deposit 100 %v --wallet wallet.key", r.wallet.Key.Address())
	r.approveAPIWallet(r.wallet.Key, agent)
	r.halyard(4, "its 70 USD went back", "bridge deposit 70 %v --wallet wallet.key", agent.Address())
}
