package coldstore_test

import (
	"context"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
)

// A watched backend calls a function before it takes each file but that of the ID.
type watched struct {
	coldstore.Backend
	beforePut func() (takesIt bool)
}

func (w watched) Put(ctx context.Context, name string, content *io.SectionReader) error {
	if name != coldtest.ID.File() && !w.beforePut() {
		return nil
	}
	return w.Backend.Put(ctx, name, content)
}

func TestNothingIsSavedToAnotherStore(t *testing.T) {
	dir := t.TempDir()
	s := coldstore.New(coldstore.Folder(dir), quiet)
	require.ErrorIs(t, save(t.Context(), s, "a", []byte("some")), coldstore.ErrUnavailable, "before it has adopted any")
	s.Expect("")
	require.ErrorContains(t, s.Identify(t.Context()), "has yet to adopt a store")
	require.NoError(t, s.Label(t.Context(), coldstore.NewID()))
	id := coldstore.NewID()
	s.Expect(id)
	require.ErrorIs(t, save(t.Context(), s, "a", []byte("some")), coldstore.ErrUnavailable)
	require.NoFileExists(t, filepath.Join(dir, "a"))

	require.NoError(t, s.Label(t.Context(), id))
	require.NoError(t, save(t.Context(), s, "a", []byte("some")))
}

func TestAFileDoesNotCountIfTheMountGoesWhileItIsSaved(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "mount")
	require.NoError(t, os.Mkdir(dir, 0o700))
	s := coldtest.Adopt(watched{coldstore.Folder(dir), func() bool {
		return os.Rename(dir, dir+"-away") == nil && os.Mkdir(dir, 0o700) == nil
	}})
	require.ErrorIs(t, save(t.Context(), s, "a", []byte("some")), coldstore.ErrUnavailable)
	require.FileExists(t, filepath.Join(dir, "a"), "it went to the bare mount point")
}

func TestAFileThatIsNotGivenBackIsSeldomUploadedAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		uploads, wellAt := 0, time.Now().Add(time.Hour)
		s := coldtest.Adopt(watched{new(coldtest.Memory), func() bool { uploads++; return time.Now().After(wellAt) }})
		require.NoError(t, coldstore.Persist(t.Context(), func() error { return save(t.Context(), s, "a", []byte("some")) }))
		require.LessOrEqual(t, uploads, 12)
		require.Less(t, time.Since(wellAt), time.Hour)
	})
}
