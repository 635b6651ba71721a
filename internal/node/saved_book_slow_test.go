package node

// These tests take down every validator at once, and require the book to come back from their own disks.

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/store/savedbook"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var everyValidator = []int{0, 1, 2, 3}

// A neverSeeking validator asks no peer for a checkpoint, so any book that it has is from its own disk.
type neverSeeking struct{ mesh.Network }

func (m neverSeeking) Send(to int, kind mesh.Kind, msg []byte) bool {
	return kind == mesh.KindWant || m.Network.Send(to, kind, msg)
}

func (n *comebackNetwork) neverSeek(validators ...int) {
	for _, v := range validators {
		n.configs[v].Taps.Control = func(m mesh.Network) mesh.Network { return neverSeeking{m} }
	}
}

// openOrders is ana's, once the validator will say.
func (n *comebackNetwork) openOrders(v int) (orders []*pb.OpenOrder) {
	n.t.Helper()
	n.setUp("the open orders", func() bool {
		answer, err := comebackAsk(n.apis[v].GetOpenOrders, &pb.GetOpenOrdersRequest{Account: testkit.Address("ana").String()})
		orders = answer.GetOrders()
		return err == nil
	})
	return orders
}

// placeOneOfEach gives ana a quote, a stop and a TWAP whose limit is never met.
func (n *comebackNetwork) placeOneOfEach() []*pb.OpenOrder {
	n.t.Helper()
	stop := envelope.Order{Side: unit.Sell, Trigger: envelope.Stop, TriggerPrice: 90_000, Price: 89_000, Size: 100, Expiry: 100_000}
	twap := envelope.Order{Side: unit.Sell, Price: 101_000, Size: 10_000, Expiry: 100_000}
	twap.SetSchedule(envelope.Schedule{Slices: 100, Seconds: 30, Slippage: 10_000})
	n.do(0, "ana", comebackQuote(), "resting")
	n.do(0, "ana", testkit.Place(stop), "armed")
	n.do(0, "ana", testkit.Place(twap), "armed")
	return n.openOrders(0)
}

func (n *comebackNetwork) requireOrders(want []*pb.OpenOrder, validators ...int) {
	n.t.Helper()
	n.ready(validators...)
	for _, v := range validators {
		got := n.openOrders(v)
		if len(want) == 0 || !slices.EqualFunc(got, want, func(a, b *pb.OpenOrder) bool { return proto.Equal(a, b) }) {
			n.t.Fatalf("validator %d has the orders %v, and before had %v", v, got, want)
		}
	}
}

// crashableDisks gives every validator a disk that can lose power. onOperation sees all that is done to them.
// After cutPower, the next start finds only what had been synced by then.
func (n *comebackNetwork) crashableDisks(onOperation func(v int, op errorfs.Op)) (cutPower func()) {
	var disks [4]*vfs.MemFS
	isCut := new(atomic.Bool)
	install := func(v int, disk *vfs.MemFS) {
		disks[v] = disk
		isCut := isCut
		n.disks[v] = errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			onOperation(v, op)
			if isCut.Load() && strings.Contains(op.Path, "/book/") {
				return errorfs.ErrInjected // or else a witness could vote for a cut that only the abandoned disk has
			}
			return nil
		}))
	}
	for v := range disks {
		install(v, vfs.NewCrashableMem())
	}
	return func() {
		isCut.Store(true)
		time.Sleep(100 * time.Millisecond) // for any sync that has just begun
		isCut = new(atomic.Bool)
		for v := range disks {
			install(v, disks[v].CrashClone(vfs.CrashCloneCfg{}))
		}
	}
}

func (n *comebackNetwork) savedBookHeight(v int) unit.Height {
	n.t.Helper()
	saved, err := savedbook.Open(n.disks[v], filepath.Join(n.configs[v].Dir, bookDir))
	if err != nil {
		n.t.Fatal(err)
	}
	return saved.Label().Height
}

// requireCancelOnlyAfter looks at the first block above a height whose cut is later than a time.
func (n *comebackNetwork) requireCancelOnlyAfter(height uint64, stoppedAt unit.Time) {
	n.t.Helper()
	for ; ; height++ {
		b := await(n.t, "a block", n.apis[0].GetBlock, &pb.GetBlockRequest{Height: height}, nil).Block
		if b.Empty || unit.Time(b.Time) <= stoppedAt {
			continue
		}
		if !b.CancelOnly {
			n.t.Errorf("trading resumed with block %d, which is not cancel-only", height)
		}
		return
	}
}

// The three have forgotten any cancel that the fourth took meanwhile, and are enough to witness a cut that leaves it out.
// From protocol 4 their saved floors see to that.
func TestTradingResumesWithCancelOnlyBlocksHoweverQuickTheRestart(t *testing.T) {
	n := newComebackNetwork(t)
	n.configs[0].Genesis.Upgrade.Founding = genesis.Protocol3
	n.configs[0].Genesis.Rules.HaltGap = genesis.DefaultRules().HaltGap
	n.start(everyValidator...)
	n.ready(everyValidator...)
	n.pass(0, 3)
	before := n.status(0).GetHeight()
	n.stop(1, 2, 3)
	stoppedAt := unit.TimeOf(time.Now())
	n.start(1, 2, 3)
	n.requireCancelOnlyAfter(before, stoppedAt)
}

func TestOrdersStopsTWAPsAndADeadManSwitchSurviveAPowerCutOfAll(t *testing.T) {
	n := newComebackNetwork(t)
	n.configs[0].Genesis.Rules.HaltGap = genesis.DefaultRules().HaltGap
	for v := range n.configs {
		n.configs[v].Settings.KeepBlocks = 64 // fewer than lie between the saved books and the ledgers
	}
	n.neverSeek(everyValidator...)
	var checkpoints atomic.Int32
	cutPower := n.crashableDisks(func(_ int, op errorfs.Op) {
		if op.Kind == errorfs.OpRename && strings.Contains(op.Path, "/book/") && !strings.Contains(op.Path, "cancels") {
			checkpoints.Add(1)
		}
	})
	n.start(everyValidator...)
	n.ready(everyValidator...)
	orders := n.placeOneOfEach()
	n.do(0, "bo", comebackQuote(), "resting")
	n.setUp("a checkpoint beyond the four of genesis", func() bool { return checkpoints.Load() > 4 })
	n.pass(0, 3)
	outage := genesis.DefaultRules().HaltGap.Duration()
	deadline := time.Now().Add(outage + 10*time.Second)
	n.do(0, "bo", envelope.Action{Kind: envelope.CancelAfter, Deadline: unit.TimeOf(deadline)}, "done")

	before := n.status(0).GetHeight()
	cutPower()
	n.stop(everyValidator...)
	stoppedAt := unit.TimeOf(time.Now())
	if first, last := n.savedBookHeight(0), n.savedBookHeight(3); first != 0 || last == 0 {
		t.Fatalf("the test could not be set up: the saved books are of heights %d and %d", first, last)
	}
	time.Sleep(outage) // A shorter one is no halt.
	n.start(everyValidator...)
	n.requireOrders(orders, everyValidator...)

	n.requireCancelOnlyAfter(before, stoppedAt)
	switchFired := func() bool { return n.status(0).GetBookOrders() == uint64(len(orders)) }
	if !comebackWithin(time.Until(deadline)+30*time.Second, switchFired) {
		t.Error("the dead-man switch has not cancelled its account's quote")
	}
}

func TestASecondPowerCutDuringTheReplayLosesNothing(t *testing.T) {
	// Checkpoints are 16 blocks apart among the four, and a block may have just one batch. So all but one must stall.
	const readsBeforeStall = 10
	n := newComebackNetwork(t)
	n.neverSeek(everyValidator...)
	var stalling atomic.Bool
	var reads [4]atomic.Int32
	cutPower := n.crashableDisks(func(v int, op errorfs.Op) {
		readsABatch := op.Kind == errorfs.OpFileReadAt && op.Offset%4096 > 64 && strings.Contains(op.Path, "/cuts/")
		if readsABatch && reads[v].Add(1) > readsBeforeStall {
			comebackWithin(2*time.Minute, func() bool { return !stalling.Load() })
		}
	})
	n.start(everyValidator...)
	n.ready(everyValidator...)
	n.pass(0, 60)
	orders := n.placeOneOfEach()
	placedBy := n.status(0).GetHeight()
	cutPower()
	n.stop(everyValidator...)

	stalling.Store(true)
	defer stalling.Store(false)
	for v := range reads {
		reads[v].Store(0)
	}
	n.start(everyValidator...)
	// Validators save their books in turn, so one of them may have just done so, and have next to nothing to replay.
	n.setUp("a part of the replay", func() bool {
		var partway, done int
		for v := range n.configs {
			switch at := n.status(v).GetBookHeight(); {
			case at >= placedBy:
				done++
			case at > 0:
				partway++
			}
		}
		return partway+done == len(n.configs) && done <= 1
	})
	cutPower()
	stalling.Store(false)
	n.stop(everyValidator...)

	n.start(everyValidator...)
	n.requireOrders(orders, everyValidator...)
}

func TestADamagedOrOldSavedBookIsHarmless(t *testing.T) {
	flip := func(t *testing.T, path string) {
		contents, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		contents[len(contents)-5] ^= 1
		if err := os.WriteFile(path, contents, 0o600); err != nil {
			t.Fatal(err)
		}
	}
	for name, c := range map[string]struct {
		harm       func(t *testing.T, book, backup string)
		needsPeers bool // for a checkpoint
	}{
		"a flipped bit in the checkpoint": {func(t *testing.T, book, _ string) { flip(t, filepath.Join(book, "checkpoint")) }, true},
		"a flipped bit in every cut": {harm: func(t *testing.T, book, _ string) {
			cuts, _ := filepath.Glob(filepath.Join(book, "cuts", "*"))
			for _, path := range cuts {
				contents, err := os.ReadFile(path)
				for page := range slices.Chunk(contents, 4096) { // Each cut is padded to a whole number of these.
					page[max(len(bytes.TrimRight(page, "\x00"))-5, 0)] ^= 1
				}
				if err := errors.Join(err, os.WriteFile(path, contents, 0o600)); err != nil {
					t.Fatal(err)
				}
			}
		}},
		"the book of a backup": {harm: func(t *testing.T, book, backup string) {
			if err := errors.Join(os.RemoveAll(book), os.Rename(filepath.Join(backup, bookDir), book)); err != nil {
				t.Fatal(err)
			}
		}},
		"the rest of the data is set aside": {harm: func(t *testing.T, book, _ string) {
			manifests, _ := filepath.Glob(filepath.Join(book, "..", archiveDir, "ledger", "MANIFEST-*"))
			for _, path := range manifests {
				if err := os.WriteFile(path, []byte("damage, and more of it"), 0o600); err != nil {
					t.Fatal(err)
				}
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			if !c.needsPeers {
				n.neverSeek(3)
			}
			n.start(everyValidator...)
			n.ready(everyValidator...)
			n.stop(3)
			backup := n.backUp(3)
			n.start(3)
			n.ready(3)
			orders := n.placeOneOfEach()
			n.pass(3, 20)

			n.stop(everyValidator...)
			c.harm(t, filepath.Join(n.configs[3].Dir, bookDir), backup)
			n.start(everyValidator...)
			n.requireOrders(orders, everyValidator...)

			// What it has now is on its disk.
			n.stop(3)
			n.neverSeek(3)
			n.start(3)
			n.requireOrders(orders, 3)
		})
	}
}
