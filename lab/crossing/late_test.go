package crossing

// These tests start a program after a thief has acted.

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/bridge/evm"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// awaitSteps waits until the first program's loops have had time for some twenty steps.
func (r *rig) awaitSteps() {
	var looks atomic.Int64
	r.providers[0].meddle(func(_ http.ResponseWriter, q *rpcRequest) bool {
		if q.asksFor(evm.Finalized) {
			looks.Add(1)
		}
		return false
	})
	r.await("many steps", func() bool { return looks.Load() > 20 })
}

func TestAProgramThatStartsLateClaimsNothingThatIsUnbacked(t *testing.T) {
	r, fence := newLoneRig(t), testkit.Address("fence")
	r.fund(500)
	r.setBlockClock(0)
	r.succeeds(r.makeMoney(300*unit.USD).Do(t.Context(), client.Withdraw(300*unit.USD, fence.String())))
	r.await("the batch", func() bool { return r.view().LastWithdrawal == 1 })
	r.programs[0].kill()
	r.skip(r.dispute)
	r.install(0)
	r.awaitMetric(0, "shortfall_usd 300")
	r.awaitSteps()
	if got := r.tokens(fence); got != 0 {
		t.Errorf("the program has paid the thief %v", got)
	}
}

func TestADepositThatAFinalBatchPassedOverIsCredited(t *testing.T) {
	r, bob := newLoneRig(t), testkit.Address("bob")
	r.send(r.wallet, r.view().Approve(plenty))
	r.send(r.wallet, r.contract.Deposit(bob, 70*unit.USD))
	must(t, r.forge("founder", nil, []bool{false}))
	r.awaitFinal("the batch", func(v *contract.View) bool { return v.LastSettled > v.DepositBase })
	r.install(0)
	r.await("the credit", func() bool { return r.equity(bob) == 70*unit.USD })
}

func TestARefundThatAFinalBatchLeftOutIsMade(t *testing.T) {
	r := newLoneRig(t)
	r.setBlockClock(0)
	r.install(0)
	r.send(r.wallet, r.view().Approve(plenty))
	r.send(r.wallet, r.contract.Deposit(testkit.Address("nobody"), 5*unit.USD))
	r.await("the refund's batch", func() bool { return r.view().QueueLength == 1 })
	r.programs[0].kill()
	void := func(o *contract.Order) { o.KeepSettled = contract.MinDepositBase }
	r.govern(void)
	must(t, r.forge("founder", nil, []bool{false}))
	r.awaitFinal("the forged batch", func(v *contract.View) bool { return v.Era == 1 && v.LastSettled > v.DepositBase })
	r.install(0)
	r.awaitLock()
	r.programs[0].kill() // no cold keys are so quick that a program's second try at the lock could follow their order
	r.govern(void)
	r.setBlockClock(r.blockClock)
	r.install(0)
	r.halyard(4, "its 5 USD went back", "bridge follow %d", contract.MinDepositBase+1)
}

// leaveOutARefund has a final, forged batch settle a refused deposit with no refund, while no program runs.
func (r *rig) leaveOutARefund() {
	r.setBlockClock(0)
	r.install(0)
	r.send(r.wallet, r.view().Approve(plenty))
	r.send(r.wallet, r.contract.Deposit(testkit.Address("nobody"), 5*unit.USD))
	r.await("the refund's batch", func() bool { return r.view().QueueLength == 1 })
	r.programs[0].kill()
	r.govern(func(o *contract.Order) { o.KeepSettled = r.view().DepositBase })
	must(r.T, r.forge("founder", nil, []bool{false}))
	r.awaitFinal("the forged batch", func(v *contract.View) bool { return v.Era > 0 && v.LastSettled > v.DepositBase })
}

// Bug 3928.
func TestARefundThatWasLeftOutIsFoundThoughNoHistoryHasIt(t *testing.T) {
	r := newLoneRig(t)
	r.leaveOutARefund()
	r.settings[0].Validators = []string{r.withHistory()}
	r.install(0)
	r.awaitLock()
}

func TestAValidatorThatHidesARefusedDepositDoesNotHideItsMissingRefund(t *testing.T) {
	r := newLoneRig(t)
	r.leaveOutARefund()
	r.settings[0].Validators = []string{r.withHistory(), r.endpoints[0]}
	r.install(0)
	r.awaitLock()
}

func TestNoWithdrawalIsBatchedUntilTheBackingHasBeenReadSinceItsProof(t *testing.T) {
	r := newLoneRig(t)
	var hidesTotal atomic.Bool
	r.settings[0].Validators = []string{r.withRefusals(func(path string) bool { return hidesTotal.Load() && strings.HasSuffix(path, "/GetMarkets") })}
	r.fund(500)
	r.setBlockClock(0)
	hidesTotal.Store(true)
	r.succeeds(r.makeMoney(300*unit.USD).Do(t.Context(), client.Withdraw(300*unit.USD, testkit.Address("fence").String())))
	r.awaitSteps()
	r.awaitSteps()
	if r.view().LastWithdrawal != 0 {
		t.Fatal("it has queued the thief's withdrawal, and has seen no shortfall for which to lock")
	}
	r.skip(time.Minute) // or the good readings from before the theft would be as recent as the batch
	hidesTotal.Store(false)
	r.await("the batch", func() bool { return r.view().LastWithdrawal == 1 })
	hidesTotal.Store(true)
	r.skip(r.dispute - 4*time.Second)
	r.awaitLock()
}

// withRefusals is the URL of the first validator, but for failing some calls.
func (r *rig) withRefusals(refuses func(path string) bool) string {
	validator, _ := url.Parse(r.endpoints[0])
	proxy := httputil.NewSingleHostReverseProxy(validator)
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	proxy.Transport = transport
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, request *http.Request) {
		if refuses(request.URL.Path) {
			w.WriteHeader(http.StatusServiceUnavailable)
		} else {
			proxy.ServeHTTP(w, request)
		}
	}))
	server.Config.Protocols = transport.Protocols
	server.Start()
	r.Cleanup(func() {
		r.programs[0].kill() // Its streams would keep the server open.
		server.Close()
	})
	return server.URL
}
