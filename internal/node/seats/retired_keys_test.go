package seats

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/consensus/signrecord"
	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/internal/testkit"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// copyFiles leaves out folders, and the record of what a key has signed.
func copyFiles(t *testing.T, from, to string) {
	require.NoError(t, os.MkdirAll(to, 0o700))
	files, err := os.ReadDir(from)
	require.NoError(t, err)
	for _, file := range files {
		if !file.Type().IsRegular() || strings.HasPrefix(file.Name(), signrecord.FileName) {
			continue
		}
		if contents, err := os.ReadFile(filepath.Join(from, file.Name())); err == nil { // or it was a temporary one
			require.NoError(t, os.WriteFile(filepath.Join(to, file.Name()), contents, 0o600))
		}
	}
}

// twin runs a sole founder's keys again from the genesis, and so signs another block for each of its heights.
func (m *member) twin() *member {
	twin := m.newMember("twin")
	copyFiles(m.t, m.home, twin.home)
	twin.configure(func(c *config.Config) { c.Listen = twin.settings.Listen })
	_ = os.Remove(filepath.Join(twin.home, seating.FileName)) // It has none before a decree.
	twin.start()
	require.NoError(m.t, twin.goAhead(twin.awaitReport("all to be in doubt", isAllInDoubt), 0))
	ready(twin)
	return twin
}

func (m *member) withdraw(amount unit.Micros) (*client.WithdrawalReceipt, unit.Height) {
	m.reach(10) // by when it has prices
	c := m.client("ana")
	result, err := c.Do(m.t.Context(), client.Withdraw(amount, "bank"))
	require.NoError(m.t, err)
	require.Zero(m.t, result.Reason)
	receipt, w, err := c.WithdrawalReceipt(m.t.Context(), testkit.Address("ana"), result.ID)
	require.NoError(m.t, err)
	return receipt, w.Height
}

// observerWithSeats has no block yet, and the handovers of another node.
func (n *network) observerWithSeats(name string, of *member, edit func(*config.Config)) *member {
	m := n.newObserver(name, of)
	m.configure(edit)
	copyFiles(n.t, of.data(), m.data())
	copyFiles(n.t, filepath.Join(of.data(), "archive"), filepath.Join(m.data(), "archive"))
	m.start()
	return m
}

func TestRetiredKeysFoolNobodyWhoHasSeenThemRetire(t *testing.T) {
	n := newNetwork(t, 1, 20)
	founder, heir := n.members[0], n.newcomer()
	pruner := n.newObserver("pruner", founder)
	pruner.configure(prune)
	pruner.configure(func(c *config.Config) {
		c.Follow.Upstreams = append(c.Follow.Upstreams, "any@"+heir.settings.Listen.Follow)
	})
	pruner.start()
	heir.start()
	twin := founder.twin()
	genuine, genuineAt := founder.withdraw(25 * unit.USD)
	forged, forgedAt := twin.withdraw(900 * unit.USD)

	founder.reach(forgedAt)
	heir.reach(n.change(nil, heir))
	ready(heir)
	retired := n.change(founder, nil)
	heir.reach(retired + 2)
	founder.reach(retired)

	// An observer that replays the chain leaves the twin's for the founder's own, which is the true one.
	replayer := n.observerWithSeats("replayer", heir, func(c *config.Config) {
		c.Follow.Upstreams, c.StateSyncAfter = []string{twin.settings.Listen.Follow}, 10_000
	})
	n.await("the twin's block to be refused", func() bool { return strings.Contains(replayer.log(), "block 1: its signers have retired") })
	replayer.kill()
	replayer.configure(func(c *config.Config) {
		c.Follow.Upstreams = append(c.Follow.Upstreams, founder.settings.Listen.Follow)
	})
	replayer.start()
	replayer.reach(retired)
	require.NotContains(t, replayer.log(), "fetched the ledger")
	w, err := replayer.client("bo").Withdrawal(t.Context(), 1)
	require.NoError(t, err)
	require.Equal(t, 25*unit.USD, w.Amount)
	replayer.kill()
	founder.kill()

	// Neither of these has the receipt's block, and the second never had any block near it.
	pruner.reach(max(genuineAt+4*handover.Stride, retired))
	n.await("the pruning", func() bool {
		return ask(pruner.api.GetBlock, &pb.GetBlockRequest{Height: uint64(genuineAt + handover.Stride)}) == nil
	})
	late := n.observerWithSeats("late", pruner, prune)
	late.reach(retired)
	for _, m := range []*member{pruner, late} {
		c := m.client("bo")
		n.await("the receipt to verify through "+m.name, func() bool {
			if _, err = c.Head(t.Context()); err == nil {
				w, err = c.VerifyReceipt(t.Context(), genuine)
			}
			return err == nil
		})
		require.Equal(t, 25*unit.USD, w.Amount)
		_, err = c.VerifyReceipt(t.Context(), forged)
		require.Regexp(t, "is forged|its signers have retired", err)
	}
	_, err = client.NewVerifier(n.genesis).Withdrawal(forged)
	require.NoError(t, err, "the forgery must be one that the genesis alone lets through")
}
