package intake

import (
	"math"
	"strings"
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/cometbft/cometbft/version"

	"github.com/halyard-exchange/halyard/internal/consensus/rota"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/handover"
)

func TestAHeaderHasRoomForTheLargestRota(t *testing.T) {
	const longestSignedVote = 120
	hash := make([]byte, 32)
	for _, n := range []int{1, 4, 60, 150, genesis.MaxValidators} {
		header := cmtproto.Header{
			ChainID: strings.Repeat("x", types.MaxChainIDLen), Height: math.MaxInt64, Time: time.Unix(1<<36, 999_999_999),
			LastBlockId:    cmtproto.BlockID{Hash: hash, PartSetHeader: cmtproto.PartSetHeader{Total: math.MaxUint32, Hash: hash}},
			LastCommitHash: hash, DataHash: hash, ValidatorsHash: hash, NextValidatorsHash: hash, ConsensusHash: hash,
			LastResultsHash: hash, EvidenceHash: hash, ProposerAddress: hash[:20],
			AppHash: make([]byte, len(hash)+handover.LinksBytes+rota.MaxBytes(n)),
		}
		encoded, err := (&cmtproto.Block{Header: header}).Marshal()
		if err != nil {
			t.Fatal(err)
		}
		rules := Rules{Validators: &types.ValidatorSet{Validators: make([]*types.Validator, n)}, MaxBlockBytes: 1 << 20}
		if err := rules.checkSizes(encoded); err != nil {
			t.Errorf("with %d validators: %v", n, err)
		}
		header.Version.Block = version.BlockProtocol
		alone, _ := (&cmtproto.SignedHeader{Header: &header}).Marshal()
		if _, err := handover.ParseHeader(header.ChainID, alone); err != nil {
			t.Errorf("with %d validators, a client refuses the header: %v", n, err)
		}
		// Clients, those of the first release too, refuse a signed header beyond this.
		signed := int64(header.Size()+n*longestSignedVote) + types.MaxCommitOverheadBytes
		if limit := types.MaxHeaderBytes + types.MaxCommitBytes(n); signed > limit {
			t.Errorf("with %d validators, a signed header may have %d bytes, and clients allow %d", n, signed, limit)
		}
	}
}
