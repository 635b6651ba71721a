package seats

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/node/upgrade"
	"github.com/halyard-exchange/halyard/internal/testkit"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A validator with this file in its home prunes sooner than its config could say.
const prunesEarlyFile = "prunes-early"

func prune(c *config.Config) { c.KeepBlocks, c.KeepOutcomes.Duration = 64, time.Second }

func (m *member) pruneEarly() {
	require.NoError(m.t, os.WriteFile(filepath.Join(m.home, prunesEarlyFile), nil, 0o600))
}

// beginWithProtocol1 has a sole founder, which has yet to start, run protocol 1 up to a height.
func (m *member) beginWithProtocol1(upTo unit.Height) {
	key, err := config.ReadKey(filepath.Join(m.home, config.KeyFile))
	require.NoError(m.t, err)
	f, err := upgrade.Draft(m.genesis, upTo, []*upgrade.File{upgrade.Enter(testkit.ChainID, key, m.card.OperatorKey)})
	require.NoError(m.t, errors.Join(err, f.Sign(m.genesis, key)))
	for _, dir := range []string{m.home, m.founding()} {
		require.NoError(m.t, config.WriteUpgrade(filepath.Join(dir, config.UpgradeFile), f))
	}
}

func TestAReceiptOfProtocol1OutlastsItsHeadersAndItsSigners(t *testing.T) {
	const upgradeAt = 140
	n := newNetwork(t, 1, 20, func(m *member) { m.beginWithProtocol1(upgradeAt) }, (*member).pruneEarly)
	founder := n.members[0]
	receipt, paidAt := founder.withdraw(25 * unit.USD)
	require.Less(t, paidAt, unit.Height(upgradeAt-64), "the test needs a header between the two that no node keeps")
	founder.reach(upgradeAt + 2)

	heir := n.newcomer()
	heir.pruneEarly()
	heir.start()
	heir.reach(n.change(nil, heir))
	hasReceipt := func(m *member) func() bool {
		return func() bool { return ask(m.api.GetWithdrawal, &pb.GetWithdrawalRequest{Number: 1}) != nil }
	}
	n.await("the heir to have the receipt", hasReceipt(heir))
	ready(heir)
	heir.reach(n.change(founder, nil) + 2)
	founder.kill()
	lacking := &pb.GetAncestryRequest{Height: uint64(paidAt), FromHeight: upgradeAt - 40}
	n.await("the pruning", func() bool { return ask(heir.api.GetAncestry, lacking) == nil })

	late := n.observerWithSeats("late", heir, prune)
	n.await("a new node to have the receipt", hasReceipt(late))
	for _, m := range []*member{heir, late} {
		c := m.client("bo")
		n.await("the receipt to verify through "+m.name, func() bool {
			_, headErr := c.Head(t.Context()) // from which the client learns of the retirement
			w, err := c.VerifyReceipt(t.Context(), receipt)
			return headErr == nil && err == nil && w.Amount == 25*unit.USD
		})
	}
}
