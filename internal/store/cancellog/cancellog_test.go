package cancellog

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/core/lane/lanetest"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
)

var cancels = []*envelope.Envelope{lanetest.Cancels(1<<50, envelope.MaxActions)}

func encoded(number uint64) [][]byte {
	return [][]byte{(&Entry{Tip: block.Tip{Number: number}, Envelopes: cancels}).Append(nil)}
}

func TestAPowerCutLosesNothingThatIsNeededAndTheFileStaysSmall(t *testing.T) {
	const saves = 2_000
	disk := vfs.NewCrashableMem()
	l := New(disk, "/cancels", "chain")
	for number := range uint64(saves) {
		require.NoError(t, l.Save(encoded(0), encoded(number+1)))
	}
	entries, err := New(disk.CrashClone(vfs.CrashCloneCfg{}), "/cancels", "chain").Load()
	require.NoError(t, err)
	require.Less(t, len(entries), saves/2)
	require.EqualValues(t, 0, entries[0].Tip.Number)
	require.Equal(t, encoded(saves)[0], entries[len(entries)-1].Append(nil))

	entries, err = New(disk, "/cancels", "another").Load()
	require.Error(t, err)
	require.Empty(t, entries)
}

func TestATornEndCostsOnlyItsOwnEntry(t *testing.T) {
	path := filepath.Join(t.TempDir(), "cancels")
	l := New(vfs.Default, path, "chain")
	defer l.Close()
	require.NoError(t, l.Save(encoded(1), encoded(2)))
	l.Close()
	require.NoError(t, os.Truncate(path, l.records.Size()-1))
	entries, err := l.Load()
	require.Error(t, err)
	require.Len(t, entries, 1)

	require.NoError(t, l.Save(encoded(1), encoded(3)))
	entries, err = l.Load()
	require.NoError(t, err)
	require.Len(t, entries, 2)
}
