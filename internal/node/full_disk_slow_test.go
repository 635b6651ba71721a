package node

import (
	"os"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/node/config"
	"github.com/halyard-exchange/halyard/lab/sim/simtest"
)

func TestADiskThatFilledWhileItsStoreWasDownIsEmptiedIntoItAtAStart(t *testing.T) {
	simtest.Run(t, func(t *testing.T) {
		n, store := newSimulatedComeback(t), t.TempDir()
		n.configs[3].Settings.Store = config.Store{Location: store, LocalBlocks: 64}
		n.start(everyValidator...)
		awaitMoreStored(t, n.configs[3])
		n.stop(3)
		cfg := n.configs[3]
		away, stop := runBesideABareMountPoint(t, cfg)
		stop()

		// The disk has room only once something more has reached the store.
		stored := bytesIn(away)
		cfg.DiskUsage = func(string) (vfs.DiskUsage, error) {
			if bytesIn(store) > stored {
				return vfs.DiskUsage{TotalBytes: 1 << 40, AvailBytes: 1 << 39}, nil
			}
			return vfs.DiskUsage{TotalBytes: 1 << 40}, nil
		}
		require.NoError(t, cfg.prepareStart())
		require.Error(t, cfg.makeRoomToStart(t.Context()))
		require.NoError(t, os.Remove(store))
		require.NoError(t, os.Rename(away, store))
		require.NoError(t, cfg.prepareStart())
		require.NoError(t, cfg.makeRoomToStart(t.Context()))
	})
}
