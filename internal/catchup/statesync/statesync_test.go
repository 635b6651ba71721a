package statesync

import (
	"log/slog"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/mesh"
	"github.com/halyard-exchange/halyard/internal/mesh/meshtest"
	"github.com/halyard-exchange/halyard/internal/orders/replica"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// deaf is an outlet that nothing comes in by.
type deaf struct{ meshtest.Outlet }

func (deaf) Handle(mesh.Kind, func(int, []byte)) {}

// charge spends up to so much of the credit of a peer that has asked.
func (d *donor) charge(v unit.Validator, chunks int) {
	d.mu.Lock()
	defer d.mu.Unlock()
	credit := d.askers[v].credit
	credit.AllowN(time.Now(), min(chunks, int(credit.Tokens())))
}

func TestADonorChargesForTheLedgerAndMakesADebtorWait(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		const debtor, honest = 1, 2
		g := testkit.Genesis(4, 1, "ana")
		network := deaf{meshtest.Outlet{Sent: map[int]int{}}}
		l := New(peering.Node{
			Genesis: g, Control: network, Orders: network, Head: watch.New(voter.Head{}),
			Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler),
		})
		writes := func(height unit.Height, halted bool) bool {
			item := l.prepare(Snapshot{height, ledger.New(g)}, halted)
			if item == nil {
				return false
			}
			item.Close()
			return true
		}
		if writes(ledgerPeriod, false) {
			t.Error("wrote a ledger that nobody wanted")
		}
		l.onWant(debtor, &transfer.Want{})
		l.charge(debtor, chunksPerHour-1)
		if !writes(ledgerPeriod, false) || writes(3*ledgerPeriod, false) {
			t.Error("the first ledger was refused, or was free")
		}
		if writes(3*ledgerPeriod, false) {
			t.Error("a debtor did not have to wait")
		}
		if !writes(debtorsPeriod, false) || !writes(3*ledgerPeriod+1, true) {
			t.Error("a debtor was refused for good, or in a halt")
		}
		l.onWant(honest, &transfer.Want{})
		if !writes(5*ledgerPeriod, false) {
			t.Error("another's debt made an honest validator wait")
		}
	})
}

// Bug 2540. At each height the liar with the most credit asks. The larger ledger is more than anybody's credit.
func TestLiarsGetFewLedgers(t *testing.T) {
	const liars, blocksPerHour = 19, 3 * 3600
	for _, ledgerBytes := range []int{12 << 20, 200 << 20} {
		bubble.Test(t, func(t *testing.T) {
			network := deaf{meshtest.Outlet{Sent: map[int]int{}}}
			d := newDonor(peering.Node{Genesis: testkit.Genesis(60, 1), Control: network, Orders: network})
			for v := range unit.Validator(liars) {
				d.onWant(v, &transfer.Want{})
			}
			var written [3]int // by hour
			for height := unit.Height(ledgerPeriod); height < 3*blocksPerHour; height += ledgerPeriod {
				time.Sleep(ledgerPeriod * time.Second / 3)
				var richest unit.Validator
				for v := range unit.Validator(liars) {
					if d.askers[v].credit.Tokens() > d.askers[richest].credit.Tokens() {
						richest = v
					}
				}
				d.onWant(richest, &transfer.Want{})
				if due := d.dueAt(height, false); due != nil {
					shareCost(due, ledgerBytes/transfer.ChunkBytes)
					written[height/blocksPerHour]++
				}
			}
			t.Logf("of %d bytes, written in each hour: %v, of %d with no ration", ledgerBytes, written, blocksPerHour/ledgerPeriod)
			if written[0] > 120 || written[2] > 45 {
				t.Error("those are too many")
			}
		})
	}
}

func TestWhenAJumpIsNeeded(t *testing.T) {
	const head, farBehind, none = 100, 256, 0
	for name, test := range map[string]struct {
		behind              uint64
		stranded, hasOrders bool
		waited              time.Duration
		from                unit.Height
	}{
		"a little behind":                     {10, false, false, time.Hour, none},
		"far behind":                          {300, false, true, 0, head + 129},
		"stranded one block behind":           {1, true, false, time.Hour, none},
		"stranded with nothing to lose":       {10, true, false, 0, head + 2},
		"stranded with a book, for a moment":  {10, true, true, strandedWithBook - 1, none},
		"stranded with a book, for long":      {10, true, true, strandedWithBook, head + 2},
		"stranded with a book, far behind it": {300, true, true, 0, head + 2},
	} {
		need, began := jumpNeed{farBehind: farBehind}, time.Now()
		need.targets(head, 0, false, test.hasOrders, began)
		got, needed := need.targets(head, test.behind, test.stranded, test.hasOrders, began.Add(test.waited))
		if needed != (test.from != none) || (needed && got.from != test.from) {
			t.Errorf("%s: needed %v, from height %d", name, needed, got.from)
		}
	}
}

func TestALoneLedgerIsWorthATryWhileAFarChainStandsStill(t *testing.T) {
	for name, test := range map[string]struct {
		grown                             uint64
		hasOrders, hasSpareBook, isUrgent bool
	}{
		"the chain stands still":      {isUrgent: true},
		"the chain goes on":           {grown: 1},
		"the last book would be lost": {hasOrders: true},
		"a peer has a newer book":     {hasOrders: true, hasSpareBook: true, isUrgent: true},
	} {
		need, began := jumpNeed{farBehind: 256, hasSpareBook: test.hasSpareBook}, time.Now()
		need.targets(0, 5000, false, test.hasOrders, began)
		got, needed := need.targets(100, 4900+test.grown, false, test.hasOrders, began.Add(haltedAfter))
		if !needed || got.urgent != test.isUrgent {
			t.Errorf("%s: needed %v, urgent %v", name, needed, got.urgent)
		}
	}
}

// A slowChain has ten blocks that this validator lacks. Some peer has the first of them, but has yet to deliver it.
type slowChain struct{ Chain }

func (slowChain) Behind() (uint64, bool) { return 10, true }
func (slowChain) NextBlockIsGone() bool  { return false }

// Bug 6. A jump makes the saved book useless, and after a restart it may take 20 s to learn how many orders that has.
func TestABookThatIsBeingReadFromDiskIsWorthWaitingFor(t *testing.T) {
	for _, restoring := range []bool{false, true} {
		l := newLedgerNetwork(t, testkit.Genesis(4, 1))[0]
		l.Replica.Position.Store(replica.Position{Restoring: restoring})
		if _, jumps := l.targets(slowChain{}, &jumpNeed{farBehind: 256}); jumps == restoring {
			t.Errorf("that it is reading its book is %v, and that it jumps at once is %v", restoring, jumps)
		}
	}
}
