package crossing

// These tests are of ordinary faults and orders that once stopped or locked the bridge.

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/bridge/contract"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 4126.
func TestNoOrderLowersTheCapBelowARefund(t *testing.T) {
	r, agent := newLoneRig(t), testkit.Wallet("agent")
	r.install(0)
	r.halyard(0, "Credited", "bridge deposit 9000 %v --wallet wallet.key", r.wallet.Key.Address())
	r.approveAPIWallet(r.wallet.Key, agent)
	r.programs[0].kill()
	r.setBlockClock(0)
	r.send(r.wallet, r.view().Approve(plenty))
	r.send(r.wallet, r.contract.Deposit(agent.Address(), 5000*unit.USD))
	oldCap := fmt.Sprintf(`"cap": "%v"`, plenty)
	r.sendDraft(1, "no refund above the cap", oldCap, `"cap": "1000"`)
	r.install(0)
	r.await("the refund's batch", func() bool { return r.view().QueueLength == 1 })
	r.sendDraft(1, "no refund above the cap", oldCap, `"cap": "1000"`)
	r.sendDraft(0, "carried out", oldCap, `"cap": "5000"`)

	r.govern(func(o *contract.Order) { o.Cap = 1000 * unit.USD })
	r.skip(r.dispute)
	r.halyard(0, "raise the cap", "bridge owed")
}

// Bug 3011.
func TestAProgramThatRestartsInAHaltProvesTheLastBatchFromBlocks(t *testing.T) {
	r := newLoneRig(t)
	r.fund(500)
	r.await("the batch", func() bool { return r.view().LastSettled > contract.MinDepositBase })
	r.programs[0].kill()
	r.providers[0].stalled.Store(true) // so the batch is not known to be final
	r.govern(func(o *contract.Order) { o.KeepSettled = contract.MinDepositBase })
	r.setBlockClock(0)
	must(t, r.forge("founder", nil, []bool{true}))
	r.backUp()
	r.restore()
	r.install(0)
	// Only the credit can show that this refund is forged, and the clock stands still.
	r.await("the proof", func() bool { return strings.Contains(string(r.read("custodian-0.log")), "the ledger contradicts") })
}

// Bug 3010.
func TestAHeldDepositMakesNoShortfallWhileTheEndpointIsDown(t *testing.T) {
	r := newSmallRig(t)
	owner, agent := testkit.Wallet("owner"), testkit.Wallet("agent")
	r.halyard(0, "Credited", "bridge deposit 100 %v --wallet wallet.key", owner.Address())
	r.approveAPIWallet(owner, agent)
	r.awaitMetric(3, "balance_usd 1100")
	r.providers[3].fails.Store(true)
	time.Sleep(r.turn)
	r.send(r.wallet, r.view().Approve(plenty))
	r.send(r.wallet, r.contract.Deposit(agent.Address(), 10*unit.USD))
	r.halyard(0, "Credited 5000", "bridge deposit 5000 --wallet wallet.key")
	r.awaitSteps()
	require.Contains(t, r.metrics(3), "halyard_bridge_shortfall_usd 0\n")
}
