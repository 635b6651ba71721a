package trust

import (
	"encoding/json"
	"os"
	"testing"
	"time"

	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/handover"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// restarted is a block of a timeline that kept the blocks up to a height, and began long after the handovers.
func restarted(signers handovertest.Council, kept, height unit.Height) *halyardv1.BlockProof {
	began, nothing := time.Unix(1000, 0), unit.Sum(nil)
	list := timeline.List{Count: 1, Starts: []timeline.Start{{Kept: kept, ID: timeline.ID{1}, Began: unit.TimeOf(began)}}}
	header := cmt.Header{ChainID: "test", Height: int64(height), Time: began.Add(time.Minute), DataHash: nothing[:], AppHash: list.Append(make([]byte, 33))}
	return &halyardv1.BlockProof{SignedHeader: signers.Sign(header, signers)}
}

// The TypeScript client's test reads these. If they are missing, this writes them.
func TestTheVectorsOfAGivenUpHandoverAreCurrent(t *testing.T) {
	const file = "../../protocol/timeline/testdata/given-up-handover.json"
	founders, second, third := handovertest.Of(0, 1, 2, 3), handovertest.Of(0, 1, 2, 4), handovertest.Of(0, 1, 4, 5)
	text, err := json.MarshalIndent(map[string]any{
		"founders":        founders.Members(),
		"saved":           []handover.Handover{founders.HandOver("test", 10, second), second.HandOver("test", 20, third)},
		"by_retired_keys": restarted(handovertest.Of(0, 2, 3), 5, 40).SignedHeader,
		"keeps_both":      restarted(third, 30, 40).SignedHeader,
		"gives_one_up":    [][]byte{restarted(second, 15, 18).SignedHeader, restarted(second, 15, 40).SignedHeader},
	}, "", " ")
	require.NoError(t, err)
	stored, err := os.ReadFile(file)
	if os.IsNotExist(err) {
		require.NoError(t, os.WriteFile(file, text, 0o644))
	}
	require.JSONEq(t, string(text), string(stored))
}

// Bug 2503. The second of two handovers is given up.
func TestARollbackAcrossAChangeOfSeatsIsToldOnceAndTheNextRunWorks(t *testing.T) {
	founders, second, third := handovertest.Of(0, 1, 2, 3), handovertest.Of(0, 1, 2, 4), handovertest.Of(0, 1, 4, 5)
	g := &genesis.Genesis{ChainID: "test"}
	for _, member := range founders.Members() {
		g.Validators = append(g.Validators, genesis.Validator{Key: member.Key, Power: 1})
	}
	for name, height := range map[string]unit.Height{"the chain is below the handover": 18, "it has passed it": 40} {
		t.Run(name, func(t *testing.T) {
			folder := t.TempDir()
			run := func(proof *halyardv1.BlockProof) (*client.Verifier, error) {
				verifier, err := Resume(g, folder, func(err error) { t.Error(err) })
				require.NoError(t, err)
				save := RecallPlace(verifier, g, folder)
				_, err = verifier.Block(proof)
				require.NoError(t, save())
				return verifier, err
			}
			first, _ := run(nil)
			require.NoError(t, first.Learn(founders.HandOver("test", 10, second), second.HandOver("test", 20, third)))

			// One of the newest validators may lie, and keys that have retired count for nothing.
			_, err := run(restarted(handovertest.Of(0, 2, 3), 5, height))
			require.Error(t, err)
			require.NotErrorIs(t, err, client.ErrRolledBack)
			// A restart that has kept the handovers stops nobody.
			verifier, _ := Resume(g, folder, nil)
			_, err = verifier.Block(restarted(third, 30, 40))
			require.NoError(t, err)

			_, err = run(restarted(second, 15, height))
			require.Equal(t, &client.RollbackError{Kept: 14}, err)
			next, err := run(restarted(second, 15, height+1))
			require.NoError(t, err)
			require.Equal(t, second.Members(), next.Validators(40).Members)
			require.EqualValues(t, 11, next.Validators(40).First)
		})
	}
}
