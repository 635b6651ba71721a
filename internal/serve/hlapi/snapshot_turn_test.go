package hlapi

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/serve/api"
)

func TestAStuckReaderGivesUpItsSnapshotsTurn(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := &feed{snapshots: api.NewTurns(1)}
		unread, w := io.Pipe()
		defer unread.Close()
		write := must(f.awaitSnapshotTurn(t.Context())).watch(w)
		go func() { _, _ = write([]byte("orders")) }()

		began := time.Now()
		must(f.awaitSnapshotTurn(t.Context())).end()
		require.Equal(t, snapshotStall, time.Since(began))
	})
}
