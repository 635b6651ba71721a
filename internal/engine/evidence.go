package engine

import (
	"errors"

	"github.com/cometbft/cometbft/evidence"
	"github.com/cometbft/cometbft/types"
)

// evidencePool judges a block's proofs of double signing by their signatures
// alone. CometBFT would also look up the block of their height, and so a
// validator that lacks old blocks would reject what the others commit.
type evidencePool struct {
	*evidence.Pool
	engine *Engine
}

func (p evidencePool) CheckEvidence(list types.EvidenceList) error {
	for _, item := range list {
		double, ok := item.(*types.DuplicateVoteEvidence)
		if !ok {
			return errors.New("evidence of anything but a double vote")
		}
		if err := evidence.VerifyDuplicateVote(double, p.engine.cfg.ChainID, p.engine.validators); err != nil {
			return err
		}
	}
	return nil
}
