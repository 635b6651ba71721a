package storage

import (
	"bytes"
	"log/slog"
	"testing"

	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/consensus/engine/comet"
)

func openForTest(t *testing.T, dir string) *Stores {
	s, err := Open(dir, slog.New(slog.DiscardHandler), func(err error) { t.Error(err) })
	require.NoError(t, err)
	t.Cleanup(func() { s.Close() })
	return s
}

// blockOf returns a block of so many parts.
func blockOf(height int64, parts int) comet.Decided {
	tx := bytes.Repeat([]byte{byte(parts)}, (parts-1)*int(types.BlockPartSizeBytes))
	block := types.MakeBlock(height, []types.Tx{tx}, &types.Commit{}, nil)
	block.ValidatorsHash, block.ProposerAddress = make([]byte, 32), make([]byte, 20)
	set, _ := block.MakePartSet(types.BlockPartSizeBytes)
	commit := &types.Commit{
		Height: height, BlockID: types.BlockID{Hash: block.Hash(), PartSetHeader: set.Header()}, Signatures: []types.CommitSig{types.NewCommitSigAbsent()},
	}
	return comet.Decided{Block: block, Parts: set, Commit: commit}
}

func save(s *Stores, d comet.Decided) { s.SavingBlocks().SaveBlock(d.Block, d.Parts, d.Commit) }

// requireStored also requires that the height has no other part.
func requireStored(t *testing.T, s *Stores, d comet.Decided) {
	t.Helper()
	height, total := d.Block.Height, int(d.Parts.Total())
	require.Equal(t, types.NewBlockMeta(d.Block, d.Parts).ToProto(), s.Blocks.LoadBlockMeta(height).ToProto())
	for i := range total {
		want, _ := d.Parts.GetPart(i).ToProto()
		got, _ := s.Blocks.LoadBlockPart(height, i).ToProto()
		require.Equal(t, want, got)
	}
	require.Nil(t, s.Blocks.LoadBlockPart(height, total))
}

// CometBFT stores up to ten parts in the header's batch, and more by themselves.
func TestPartsThatWereWrittenAheadAreNotWrittenAgain(t *testing.T) {
	s := openForTest(t, t.TempDir())
	for i, parts := range []int{minPartsAhead, 20} {
		d := blockOf(int64(i+1), parts)
		s.WriteAhead(d.Block.Height, d.Parts)
		<-s.ahead.written
		_, _, err := s.EncodedBlock(d.Block.Height)
		require.ErrorIs(t, err, ErrNoBlock)
		require.Nil(t, s.Blocks.LoadBlock(d.Block.Height))

		before := s.db.kv.Metrics().WAL.BytesIn
		save(s, d)
		require.Less(t, s.db.kv.Metrics().WAL.BytesIn-before, uint64(types.BlockPartSizeBytes))
		requireStored(t, s, d)
	}
}

func TestAWrongGuessLeavesNothingBehind(t *testing.T) {
	s := openForTest(t, t.TempDir())
	for i, parts := range []int{2, 15, 30} {
		guess, decided := blockOf(int64(i+1), 20), blockOf(int64(i+1), parts)
		s.WriteAhead(guess.Block.Height, guess.Parts)
		s.WriteAhead(decided.Block.Height, decided.Parts)
		save(s, decided)
		requireStored(t, s, decided)
	}
}

func TestAStoredBlockIsNotWrittenOver(t *testing.T) {
	s := openForTest(t, t.TempDir())
	first, second := blockOf(1, 6), blockOf(2, 6)
	save(s, first)
	s.WriteAhead(1, blockOf(1, 20).Parts) // as in the replay of a log
	save(s, second)
	requireStored(t, s, first)
}

func TestAStartDropsThePartsOfAnUndecidedBlock(t *testing.T) {
	dir := t.TempDir()
	s := openForTest(t, dir)
	first, second := blockOf(1, 6), blockOf(2, 2)
	s.WriteAhead(1, first.Parts)
	save(s, first)
	s.WriteAhead(2, blockOf(2, 20).Parts)
	<-s.ahead.written
	require.NoError(t, s.Close())

	s = openForTest(t, dir)
	save(s, second)
	requireStored(t, s, first)
	requireStored(t, s, second)
}
