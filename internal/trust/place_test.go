package trust

import (
	"testing"
	"time"

	cmt "github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/handover/handovertest"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Bug 3007. A long command and a short one overlap, and the chain is taken back to block 15.
func TestCommandsThatOverlapTellOfARollbackJustOnce(t *testing.T) {
	signers := handovertest.Of(0)
	g := &genesis.Genesis{ChainID: "test", Validators: genesis.Validators{{Key: signers.Members()[0].Key, Power: 1}}}
	before := func(height int64) *halyardv1.BlockProof {
		nothing := unit.Sum(nil)
		header := cmt.Header{ChainID: "test", Height: height, Time: time.Unix(height, 0), DataHash: nothing[:], AppHash: make([]byte, 33)}
		return &halyardv1.BlockProof{SignedHeader: signers.Sign(header, signers)}
	}
	after := restarted(signers, 15, 40)
	for name, c := range map[string]struct {
		long    *halyardv1.BlockProof
		short   []*halyardv1.BlockProof // one command for each
		nextErr error
	}{
		"the long one proved only a block that stands": {before(10), []*halyardv1.BlockProof{before(20)}, client.ErrRolledBack},
		"it saw only the new chain":                    {after, []*halyardv1.BlockProof{before(20)}, client.ErrRolledBack},
		"a short one has told of it":                   {before(30), []*halyardv1.BlockProof{before(20), after}, nil},
	} {
		t.Run(name, func(t *testing.T) {
			folder := t.TempDir()
			begin := func(proof *halyardv1.BlockProof) (end func() error, err error) {
				verifier := client.NewVerifier(g)
				end = RecallPlace(verifier, g, folder)
				_, err = verifier.Block(proof)
				return end, err
			}
			endLong, err := begin(c.long)
			require.NoError(t, err)
			for _, proof := range c.short {
				end, _ := begin(proof)
				require.NoError(t, end())
			}
			require.NoError(t, endLong())
			_, err = begin(after)
			require.ErrorIs(t, err, c.nextErr)
		})
	}
}
