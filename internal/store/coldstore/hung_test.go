package coldstore

import (
	"context"
	"io"
	"log/slog"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A badFile store hangs on one file, whatever the context says, until it is mended.
type badFile struct {
	Backend
	mended chan struct{}
}

func (b badFile) Get(_ context.Context, name string, _, _ int64) (io.ReadCloser, error) {
	if name == "bad" {
		<-b.mended
	}
	return io.NopCloser(strings.NewReader("bytes")), nil
}

// Bug 3949.
func TestOneFileWhoseReadsHangLeavesTheOthersReadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		backend := badFile{mended: make(chan struct{})}
		s := New(backend, slog.New(slog.DiscardHandler))
		try := func(name string) error {
			_, err := s.Try(t.Context(), name, 0, 5, func([]byte) bool { return true })
			return err
		}
		for range 3 * maxReads {
			go try("bad") // Readers that come together all hang.
		}
		for range 3 * maxReads {
			require.Equal(t, ErrBusy, try("bad"))
			time.Sleep(restAfterTimeout)
		}
		readable := try("good")
		close(backend.mended)
		require.NoError(t, readable)
		synctest.Wait()
		require.NoError(t, try("bad"))
	})
}
