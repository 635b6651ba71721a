package node

import (
	"log/slog"
	"path/filepath"
	"testing"

	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/manifest"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// chartered is as much of a ledger as a seating.Record needs.
type chartered struct{ charter.History }

func (c chartered) Charters() charter.History { return c.History }
func (c chartered) ProveCharters() *block.CharterProof {
	return &block.CharterProof{Charters: c.History}
}

// Bug 4104. A decree has seated a second validator beside the only founder.
func TestDamagedDataIsKeptOnlyByTheValidatorThatIsNowAQuorumAlone(t *testing.T) {
	g := testkit.WithOperators(testkit.Genesis(1, 1))
	g.Rules.DecreeNotice = 10
	ledger := chartered{testkit.Reseated(charter.Founding(g), charter.Amendment{Seats: charter.SeatChanges{Add: []charter.Seat{testkit.Seat(1)}}}, 100)}
	logger := slog.New(slog.DiscardHandler)
	seats, err := seating.Open(filepath.Join(t.TempDir(), seatsFile), g, logger)
	require.NoError(t, err)
	root := ledger.ProveCharters().Root()
	founder, both := handovertest.Council{testkit.ValidatorKey(0)}, handovertest.Council{testkit.ValidatorKey(0), testkit.ValidatorKey(1)}
	last := founder.Sign(cmt.Header{ChainID: testkit.ChainID, Height: 99, Time: testkit.Start, AppHash: root[:]}, both)
	afterDamage := func() error {
		n := &node{Config: Config{Genesis: g, Key: testkit.ValidatorKey(0), Dir: t.TempDir(), Logger: logger}}
		return n.prepareDisk(&node{seats: seats}, archive.ErrDamaged)
	}
	require.ErrorIs(t, afterDamage(), manifest.ErrDamaged)
	require.NoError(t, seats.Applied(unit.Height(99), last, ledger, ledger))
	require.NoError(t, afterDamage())
}
