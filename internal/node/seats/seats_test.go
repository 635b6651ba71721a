package seats

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Leavers and newcomers are sent orders throughout, and each order that one takes must fill.
func TestEveryFounderIsReplacedWhileTradingGoesOn(t *testing.T) {
	n := newNetwork(t, 4, 40)
	founders := n.members
	founders[0].do("cy", restingOrder())
	stopTrading := n.trade()

	var watcher *member
	oldDisk := filepath.Join(t.TempDir(), "data")
	for i, leaver := range founders {
		newcomer := n.newcomer()
		newcomer.start()
		n.tradeThrough(n.members[i:]...)
		begins := n.change(leaver, newcomer)
		leaver.reach(begins + 5)
		ready(n.sitting()...)
		require.False(t, leaver.status().Voting)
		leaver.kill()
		if i == 0 {
			watcher = n.observer("watcher", newcomer)
			require.NoError(t, newcomer.process.Signal(syscall.SIGSTOP))
			time.Sleep(50 * time.Millisecond)
			require.NoError(t, os.CopyFS(oldDisk, os.DirFS(newcomer.data())))
			require.NoError(t, newcomer.process.Signal(syscall.SIGCONT))
			ready(newcomer)
		}
	}
	pairs := stopTrading()
	fills, gap := tradingIn(n.checkAgreement(append(n.sitting(), watcher)...))
	t.Logf("%d pairs of orders were taken, and made %d fills. The longest gap between two was %v.", pairs, fills, gap)
	require.GreaterOrEqual(t, fills, pairs)
	require.Greater(t, pairs, 100)

	// A disk from three changes ago knows only one of today's validators, which is itself. Its operator names another.
	returned, wiped := n.members[4], n.members[5]
	named := map[string]config.Peer{"v7": n.members[7].card.Peer}
	returned.kill()
	require.NoError(t, os.RemoveAll(returned.data()))
	require.NoError(t, os.Rename(oldDisk, returned.data()))
	require.NoError(t, os.Remove(filepath.Join(returned.home, "seats")))
	returned.configure(func(c *config.Config) { c.Addresses, c.StateSyncAfter = named, 10_000 })
	returned.checkNoStaleAnswer(returned.start)
	ready(returned)

	wiped.kill()
	wiped.lose("data", signrecord.FileName, "seats")
	late := n.observer("late", n.members[6])
	wiped.checkNoStaleAnswer(func() { wiped.startWith(sluggish) })
	require.Contains(t, wiped.log(), "fetched the ledger")
	ready(wiped)

	// Its ledger cannot vouch for its own signers, so without the handovers it asks for them again.
	wiped.kill()
	require.NoError(t, os.Remove(filepath.Join(wiped.data(), "archive", "seats")))
	require.NoError(t, os.Remove(filepath.Join(wiped.home, "seats")))
	wiped.start()
	ready(wiped)

	n.members[7].kill() // so that every block needs the votes of both
	n.checkAgreement(returned, wiped, n.members[6], late, watcher)
}

// tradingIn counts a chain's fills, and finds the longest time between two blocks with any.
func tradingIn(chain []*pb.GetBlockResponse) (fills int, gap time.Duration) {
	var last unit.Time
	for _, b := range chain {
		if now := unit.Time(b.Block.Time); b.Block.Fills > 0 {
			fills, gap, last = fills+int(b.Block.Fills), max(gap, (now-cmp.Or(last, now)).Duration()), now
		}
	}
	return fills, gap
}

// checkNoStaleAnswer changes a balance while a node is away, and asks for it from just before the node is back.
func (m *member) checkNoStaleAnswer(bringBack func()) {
	m.t.Helper()
	other := m.sitting()[0]
	other.do("ana", envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: testkit.Address("cy"), Amount: 500 * unit.USD}})
	var want *pb.GetAccountResponse
	m.await("the balance", func() bool { want = other.account("cy"); return want != nil })

	early := make(chan *pb.GetAccountResponse)
	go func() { early <- m.account("cy") }()
	time.Sleep(100 * time.Millisecond)
	bringBack()
	got := <-early
	m.await("an answer from "+m.name, func() bool {
		if got == nil {
			got = m.account("cy")
		}
		return got != nil
	})
	require.Equal(m.t, want.Collateral, got.Collateral)
}

// The block two before the change tells CometBFT, the next is the old validators' last, and the next the new ones' first.
func TestAllAreKilledAtABoundary(t *testing.T) {
	t.Parallel()
	for _, before := range []unit.Height{2, 1, 0} {
		t.Run(fmt.Sprint(before, " blocks before it"), func(t *testing.T) {
			n := newNetwork(t, 4, 80)
			n.members[0].do("cy", restingOrder())
			n.trade()
			leaver, newcomer := n.members[0], n.newcomer()
			begins := n.change(leaver, newcomer)
			for _, m := range n.members[:4] {
				m.kill()
			}
			for _, m := range n.members {
				m.startToFail(syscall.SIGKILL, begins-before)
			}
			// The first to die may leave the others short of the votes for that block.
			n.await("the first to be killed", func() bool {
				return slices.ContainsFunc(n.members, func(m *member) bool { return m.process.Signal(syscall.Signal(0)) != nil })
			})
			for _, m := range n.members {
				_ = m.process.Kill()
				<-m.exited
			}

			for _, m := range n.members {
				m.start()
			}
			newcomer.reach(begins + 5)
			ready(n.sitting()...)
			leaver.kill()
			n.members[1].kill() // so that every block needs the newcomer's vote
			chain := n.checkAgreement(n.members[2:]...)
			n.await("a fill", func() bool {
				chain = newcomer.blocks(unit.Height(len(chain) + 10))
				fills, _ := tradingIn(chain[begins:])
				return fills > 0
			})
		})
	}
}

// The leaver's own set never decides another block, so it alone would say that nothing has happened.
func TestAValidatorThatIsPausedAcrossABoundaryGivesNoStaleBalance(t *testing.T) {
	n := newNetwork(t, 4, 20)
	n.members[0].do("cy", restingOrder())
	stayer, leaver, newcomer := n.members[1], n.members[0], n.newcomer()
	newcomer.start()
	for _, paused := range []*member{stayer, leaver} {
		require.NoError(t, paused.process.Signal(syscall.SIGSTOP))
		if paused == stayer {
			newcomer.reach(n.change(nil, newcomer))
		} else {
			newcomer.reach(n.change(leaver, nil))
		}
		ready(newcomer)
		paused.checkNoStaleAnswer(func() { require.NoError(t, paused.process.Signal(syscall.SIGCONT)) })
		ready(n.sitting()...)
	}
	n.checkAgreement(n.members...)
}

func TestAValidatorMovesWithoutItsPeersRestarting(t *testing.T) {
	n := newNetwork(t, 4, 20)
	n.members[0].do("cy", restingOrder())
	mover, moved := n.members[3], config.Peer{Consensus: n.port(), Control: n.port(), Orders: n.port()}
	mover.kill()
	mover.configure(func(c *config.Config) {
		c.Listen.Consensus, c.Listen.Control, c.Listen.Orders = moved.Consensus, moved.Control, moved.Orders
	})
	mover.start()
	for _, m := range n.members[:3] {
		m.configure(func(c *config.Config) { c.Addresses = map[string]config.Peer{mover.name: moved} })
	}
	ready(mover)
	n.members[0].kill()
	n.checkAgreement(n.members[1:]...)
}
