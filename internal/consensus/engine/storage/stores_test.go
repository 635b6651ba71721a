package storage

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cometbft/cometbft/types"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/base/cputime"
)

// storeBlock stores a block of random bytes, with a commit of 60 validators and a state as large as theirs.
func storeBlock(t testing.TB, s *Stores, random *rand.ChaCha8, height int64, size int) types.Tx {
	noise := func(n int) []byte {
		b := make([]byte, n)
		_, _ = random.Read(b) // It never fails.
		return b
	}
	tx := noise(size)
	block := types.MakeBlock(height, []types.Tx{tx}, &types.Commit{}, nil)
	block.ValidatorsHash, block.ProposerAddress = noise(32), noise(20)
	parts, err := block.MakePartSet(types.BlockPartSizeBytes)
	require.NoError(t, err)
	commit := &types.Commit{Height: height, BlockID: types.BlockID{Hash: block.Hash(), PartSetHeader: parts.Header()}}
	for range 60 {
		commit.Signatures = append(commit.Signatures, types.CommitSig{BlockIDFlag: types.BlockIDFlagCommit, ValidatorAddress: noise(20), Signature: noise(64)})
	}
	s.Blocks.SaveBlock(block, parts, commit)
	require.NoError(t, s.stateDB.Set([]byte("stateKey"), noise(12<<10)))
	require.NoError(t, s.stateDB.Set(fmt.Append(nil, "validatorsKey:", height), noise(8)))
	return tx
}

// BenchmarkStoringBlocks gives the bytes that are written for each byte of a block. Give it a few GiB, as with -benchtime 10000x.
func BenchmarkStoringBlocks(b *testing.B) {
	for name, size := range map[string]int{"peak": 150 << 10, "crash": 2 << 20} {
		b.Run(name, func(b *testing.B) {
			s, err := Open(b.TempDir(), slog.New(slog.DiscardHandler), func(err error) { b.Error(err) })
			require.NoError(b, err)
			defer s.Close()
			random, began := rand.NewChaCha8([32]byte{}), cputime.Used()
			height := int64(0)
			for b.Loop() {
				height++
				storeBlock(b, s, random, height, size)
				// A real chain leaves time for this. Compactions that fall behind rewrite less, which flatters the store.
				for m := s.db.kv.Metrics(); m.Compact.NumInProgress+m.Flush.NumInProgress > 0; m = s.db.kv.Metrics() {
					time.Sleep(time.Millisecond)
				}
			}
			b.ReportMetric(float64(s.db.kv.WrittenBytes())/float64(height)/float64(size), "written/byte")
			b.ReportMetric((cputime.Used()-began).Seconds()*1000/float64(height), "cpu-ms/block")
		})
	}
}
