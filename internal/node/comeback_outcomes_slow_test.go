package node

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/halyard-exchange/halyard/internal/consensus/engine"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A crashAtTransfer dies when a block with an account action has been decided and stored, and not yet applied.
type crashAtTransfer struct{ engine.App }

func (c crashAtTransfer) Apply(d engine.Decided) ([32]byte, error) {
	if b, _ := block.Decode(d.Txs); b != nil && len(b.Body.Actions) > 0 {
		time.Sleep(time.Second) // for its precommit to reach the others
		return [32]byte{}, errors.New("killed")
	}
	return c.App.Apply(d)
}

// awaitAnyOutcome asks every validator for the outcome of one of ana's actions.
func (n *comebackNetwork) awaitAnyOutcome(height uint64, id unit.ID) (err error) {
	comebackWithin(20*time.Second, func() bool {
		for v := range n.apis {
			if _, err = n.outcome(v, height, "ana", id); err == nil {
				return true
			}
		}
		return false
	})
	return err
}

// sendIntoTheCrash offers one of ana's payments until a validator has crashed at it. No receipt may come, since that waits for the block.
func (n *comebackNetwork) sendIntoTheCrash(v int, payment envelope.Action) unit.ID {
	e := testkit.Sign(testkit.Key("ana"), unit.ID(unit.TimeOf(time.Now())), payment)
	n.setUp("the first crash", func() bool {
		_, _ = comebackAsk(n.apis[v].Submit, &pb.SubmitRequest{Envelopes: [][]byte{e.Raw}})
		return n.exited(0) != nil
	})
	return e.Nonce
}

func TestACommittedTransferHasAnOutcomeAfterEveryValidatorCrashes(t *testing.T) {
	for name, victims := range map[string][]int{"control: one crashes": {0}, "all crash": {0, 1, 2, 3}} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			for _, v := range victims {
				n.configs[v].Taps.App = func(app engine.App, _ Parts) engine.App { return crashAtTransfer{app} }
			}
			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			id := n.sendIntoTheCrash(1, comebackTransfer())
			for _, v := range victims {
				n.setUp("the crash", func() bool { return n.exited(v) != nil })
				n.configs[v].Taps.App = nil
			}

			n.start(victims...)
			n.ready(0, 1, 2, 3)
			question := &pb.AccountHistoryRequest{Account: testkit.Address("ana").String()}
			moved := await(t, "the transfer", n.apis[0].ListTransfers, question, func(l *pb.ListTransfersResponse) bool { return len(l.Transfers) == 1 })
			if err := n.awaitAnyOutcome(moved.Transfers[0].Height, id); err != nil {
				t.Errorf("block %d moved the money, and no validator has its outcome: %v", moved.Transfers[0].Height, err)
			}
		})
	}
}

// The disks honour fsync, and take 300 ms over one of the outcomes' store.
func TestAnOutcomeThatAClientWasToldSurvivesAPowerCut(t *testing.T) {
	for name, after := range map[string]time.Duration{"control: two seconds later": 2 * time.Second, "at once": 0} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			slow := errorfs.InjectorFunc(func(op errorfs.Op) error {
				isSync := op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData
				if isSync && strings.Contains(op.Path, "/outcomes/") && strings.HasSuffix(op.Path, ".log") {
					time.Sleep(300 * time.Millisecond)
				}
				return nil
			})
			var disks [4]*vfs.MemFS
			for v := range disks {
				disks[v] = vfs.NewCrashableMem()
				n.disks[v] = errorfs.Wrap(disks[v], slow)
			}
			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			quote := n.do(0, "ana", comebackQuote(), "resting")
			told := n.do(0, "ana", envelope.Action{Kind: envelope.Cancel, Target: unit.ID(quote.Id)}, "cancelled")

			time.Sleep(after)
			for v := range disks {
				n.disks[v] = disks[v].CrashClone(vfs.CrashCloneCfg{}) // only what was synced
			}
			n.stop(0, 1, 2, 3)
			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			if err := n.awaitAnyOutcome(told.Height, unit.ID(told.Id)); err != nil {
				t.Errorf("a client was told %q at height %d, and now no validator has that outcome: %v", told.Status, told.Height, err)
			}
		})
	}
}
