package booksync

import (
	"log/slog"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/catchup/peering"
	"github.com/halyard-exchange/halyard/internal/catchup/transfer"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/orders/voter"
	"github.com/halyard-exchange/halyard/internal/store/seating"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// chartered is a ledger of which only the charters matter.
type chartered struct {
	seating.Ledger
	charters charter.History
}

func (c chartered) Charters() charter.History { return c.charters }

func TestRetiredKeysCannotGiveAnObserverABookOfTheirTime(t *testing.T) {
	g := testkit.WithOperators(signingGenesis(4, 1))
	reseated := chartered{charters: charter.Founding(g)}
	for leaver := range 2 {
		reseated.charters = testkit.Reseated(reseated.charters, testkit.Replace(leaver, 4+leaver), unit.Height(1000*(leaver+1)))
	}
	seats, err := seating.Open(filepath.Join(t.TempDir(), "seats"), g, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	require.NoError(t, seats.Applied(2000, nil, reseated, reseated))
	node := peering.Node{Genesis: g, Seats: seats, Self: 1, Head: watch.New(voter.Head{Height: 2000, State: ledger.New(g)})}

	for _, test := range []struct {
		signers    []int
		isBelieved bool
	}{{[]int{0, 1}, false}, {[]int{0, 1, 2}, false}, {[]int{2, 3}, true}, {[]int{0, 1, 2, 3}, true}} {
		c := certified{Checkpoint: transfer.Checkpoint{Height: 999, Chunks: block.List{Count: 1}}}
		for _, v := range test.signers {
			signed := signature.Sign(testkit.ValidatorKey(v), checkpointMessage(g.ChainID, c.Checkpoint))
			c.Signers = append(c.Signers, block.Endorsement{Validator: unit.Validator(v), Signature: signed})
		}
		s := &ObserverSeeker{seeker: newSeeker(Config{Node: node}, nil)}
		s.onCertified(0, wire.AppendList(nil, []certified{c}))
		require.Equal(t, test.isBelieved, len(s.seeker.Survey().Offers[0].Checkpoints) == 1, "signed by %v", test.signers)
	}
}
