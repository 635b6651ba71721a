package engine

import (
	"testing"
	"time"

	cmtproto "github.com/cometbft/cometbft/proto/tendermint/types"
	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/intake"
	"github.com/halyard-exchange/halyard/protocol/timeline"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The evidence is the placeholder, or else the liar's own double vote, which would give the same kind of header.
func TestALiarsOpeningBlockGetsNoVotes(t *testing.T) {
	for name, evidence := range map[string]func(s *stage, made *types.Block) types.Evidence{
		"with no restart": func(s *stage, _ *types.Block) types.Evidence {
			return intake.Opening(s.height, time.Now(), unit.Hash{1})
		},
		"by true evidence": func(s *stage, made *types.Block) types.Evidence {
			vote := func(block byte) *types.Vote {
				m := s.bothVotes(s.liars[0], position{height: s.height - 1, round: 9}, blockNamed(block))[0].Message
				vote, err := types.VoteFromProto(m.(interface{ GetVote() *cmtproto.Vote }).GetVote())
				s.check(err)
				return vote
			}
			proof, err := types.NewDuplicateVoteEvidence(vote('a'), vote('b'), made.Time, s.engines[0].validators)
			s.check(err)
			return proof
		},
	} {
		t.Run(name, func(t *testing.T) {
			s := newStage(t, 1, func(s *stage) {
				for v := range s.configs {
					s.configs[v].ProposeTimeout, s.configs[v].Timelines = 3*time.Second, func(int64) bool { return true }
				}
			})
			liar := s.liars[0]
			var encoded cmtproto.Block
			s.check(encoded.Unmarshal(s.made))
			made, err := types.BlockFromProto(&encoded)
			s.check(err)
			block := &types.Block{Header: made.Header, LastCommit: made.LastCommit, Evidence: types.EvidenceData{Evidence: types.EvidenceList{evidence(s, made)}}}
			block.DataHash, block.EvidenceHash = block.Data.Hash(), block.Evidence.Hash()
			parts, err := block.MakePartSet(types.BlockPartSizeBytes)
			s.check(err)
			_, err = s.engines[0].rules().Check(s.height, parts)
			require.NoError(t, err)
			require.True(t, timeline.MayOpen(&block.Header))

			opening := draft{block.Hash(), parts}
			s.send(liar, s.honest, s.offer(0, -1, opening)...)
			s.send(liar, s.honest, s.bothVotes(liar, position{s.height, 0}, opening.id())...)
			require.NotEqual(t, liar, s.decided().Proposer)
		})
	}
}

func TestOnlyWhatWasSignedBeforeATimelineBeganIsGivenUp(t *testing.T) {
	now := time.Now()
	present := presentTimeline{List: timeline.List{Count: 1}, opened: 10, began: now.Add(-time.Minute)}
	require.True(t, present.gaveUp(11, now.Add(-time.Hour)))
	require.False(t, present.gaveUp(11, present.began.Add(-time.Second/2)), "a clock that is a little slow")
	require.False(t, present.gaveUp(10, now.Add(-time.Hour)), "a block that was kept")

	present.began = now.Add(time.Hour)
	require.False(t, present.gaveUp(11, now), "every proposal would be dropped until the chain's inherited date had come")
}
