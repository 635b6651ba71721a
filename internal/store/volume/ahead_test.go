package volume

import (
	"errors"
	"math/rand/v2"
	"os"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
)

func TestAWalkDownTheStoredValuesTakesFewRoundTrips(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const blocks, parts = 200, 3
		backend, random := &coldtest.Slow{Backend: new(coldtest.Memory)}, rand.NewChaCha8([32]byte{})
		s := must(Open("v", Options{FS: vfs.NewMem(), Store: backend.Store()}))
		defer s.Close()
		var values, references [blocks][parts][]byte
		for b := range blocks {
			for p := range parts {
				values[b][p] = make([]byte, 8<<10)
				must(random.Read(values[b][p]))
				references[b][p] = must(s.Append([]byte("key"), 1, values[b][p]))
			}
		}
		require.NoError(t, errors.Join(s.SealBelow(2), s.MoveBelow(t.Context(), 2)))
		for b := blocks - 1; b >= 0; b-- {
			for p := range parts {
				require.Equal(t, values[b][p], must(s.Read(references[b][p])))
			}
		}
		require.Less(t, backend.Reads.Load(), int64(blocks/5))
	})
}

func TestAWrongByteThatWasReadAheadIsFound(t *testing.T) {
	_, stored, start := storedInAFolder(t)
	s := start()
	require.NoError(t, errors.Join(stored.add(s, 4, 20), s.MoveBelow(t.Context(), 21)))
	damaged, _ := decodeRef(stored[5])
	v, _ := s.lookUp(damaged.volume)
	folder := t.TempDir()
	wrong := must(s.Store.Read(t.Context(), s.nameInStore(v), 0, v.size, func([]byte) bool { return true }))
	wrong[damaged.offset+int64(damaged.length)-1] ^= 1
	require.NoError(t, errors.Join(os.Mkdir(folder+"/v", 0o700), os.WriteFile(folder+"/"+s.nameInStore(v), wrong, 0o600)))
	s.Store = (&coldtest.Slow{Backend: coldstore.Folder(folder)}).Store()
	for position := uint64(20); position > 5; position-- {
		require.Equal(t, valueAt(position), must(s.Read(stored[position])))
	}
	_, err := s.Read(stored[5])
	require.ErrorIs(t, err, coldstore.ErrLost)
}
