package seats

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/internal/store/kv"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A validator with this file in its home prunes sooner than its config could say.
const prunesEarlyFile = "prunes-early"

func prune(c *config.Config) { c.KeepBlocks, c.KeepOutcomes.Duration = 64, time.Second }

func (m *member) pruneEarly() {
	require.NoError(m.t, os.WriteFile(filepath.Join(m.home, prunesEarlyFile), nil, 0o600))
}

// These begin the archive's keys.
const headerSpace, spareSpace, recordSpace = 'h', 'p', 'b'

// loseHeaders leaves a stopped node's archive as the first release's pruning did. This release can make no withdrawal of protocol 1.
func (m *member) loseHeaders(below unit.Height, spaces ...byte) {
	db, err := kv.Open(filepath.Join(m.data(), "archive", "ledger"), kv.Options{Logger: slog.New(slog.DiscardHandler)})
	require.NoError(m.t, err)
	b := db.NewBatch()
	for _, space := range spaces {
		err = errors.Join(err, b.DeleteRange([]byte{space}, binary.BigEndian.AppendUint64([]byte{space}, uint64(below)), nil))
	}
	require.NoError(m.t, errors.Join(err, b.Commit(pebble.Sync), b.Close(), db.Close()))
}

func TestAReceiptOutlastsItsHeadersAndItsSigners(t *testing.T) {
	n := newNetwork(t, 1, 20, (*member).pruneEarly)
	founder := n.members[0]
	receipt, paidAt := founder.withdraw(25 * unit.USD)
	lostBelow := paidAt + 2*handover.Stride
	founder.reach(lostBelow + 4*handover.Stride)
	founder.kill()
	founder.loseHeaders(lostBelow, headerSpace)
	founder.start()
	ready(founder)
	founder.reach(unit.Height(founder.status().GetHeight()) + 3) // It seems ready on its last block from before the kill.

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
	heir.kill() // Its book came with the records since the genesis, from the founder's spares.
	heir.loseHeaders(lostBelow, headerSpace, spareSpace, recordSpace)
	heir.start()
	n.await("the heir to serve the receipt again", hasReceipt(heir))
	lacking := &pb.GetAncestryRequest{Height: uint64(paidAt), FromHeight: uint64(paidAt/handover.Stride+1) * handover.Stride}
	require.Nil(t, ask(heir.api.GetAncestry, lacking), "the header is not gone")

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
