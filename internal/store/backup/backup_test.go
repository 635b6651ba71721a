package backup

import (
	"archive/tar"
	"bytes"
	"compress/gzip"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/manifest"
)

func skipNone(string) bool { return false }

func into(dir string) func(string) (string, error) {
	return func(name string) (string, error) { return filepath.Join(dir, name), nil }
}

func write(t *testing.T, path, text string) {
	require.NoError(t, os.MkdirAll(filepath.Dir(path), 0o700))
	require.NoError(t, os.WriteFile(path, []byte(text), 0o600))
}

func requireText(t *testing.T, want, path string) {
	got, err := os.ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, want, string(got))
}

// sample has files that were deleted and appended to after they were added.
func sample(t *testing.T) []byte {
	dir := t.TempDir()
	write(t, dir+"/deleted", "a table")
	write(t, dir+"/log/grown", "a log")
	files := NewSet()
	defer files.Close()
	require.NoError(t, files.AddMoment("data", dir, skipNone))
	require.NoError(t, os.Remove(dir+"/deleted"))
	write(t, dir+"/log/grown", "a log, and more")
	var written bytes.Buffer
	require.NoError(t, files.Write(&written, &manifest.Manifest{Release: "test"}))
	return written.Bytes()
}

func TestABackupHasItsFilesAsTheyWereWhenAdded(t *testing.T) {
	dir := t.TempDir()
	m, err := Unpack(bytes.NewReader(sample(t)), into(dir))
	require.NoError(t, err)
	require.Equal(t, "test", m.Release)
	requireText(t, "a table", dir+"/data/deleted")
	requireText(t, "a log", dir+"/data/log/grown")
}

func TestABackupThatIsCutShortOrChangedIsRefused(t *testing.T) {
	whole := sample(t)
	for length := 0; length < bytes.LastIndexByte(whole, '}'); length += 64 {
		_, err := Unpack(bytes.NewReader(whole[:length]), func(string) (string, error) { return "", nil })
		require.ErrorIs(t, err, ErrBad, "its first %d bytes", length)
	}
	_, err := Verify(bytes.NewReader(bytes.Replace(whole, []byte("a table"), []byte("a fable"), 1)))
	require.ErrorContains(t, err, "data/deleted is damaged")
	_, err = Verify(bytes.NewReader(bytes.Replace(whole, []byte(`"version": 1`), []byte(`"version": 2`), 1)))
	require.ErrorContains(t, err, "other_format")
	_, err = Verify(strings.NewReader(strings.Repeat("some other file\n", 100)))
	require.ErrorIs(t, err, ErrBad)
}

func plainTar(t *testing.T, members ...*tar.Header) *bytes.Buffer {
	var written bytes.Buffer
	compressed := gzip.NewWriter(&written)
	out := tar.NewWriter(compressed)
	for _, header := range members {
		require.NoError(t, out.WriteHeader(header))
		_, err := out.Write(bytes.Repeat([]byte("x"), int(header.Size)))
		require.NoError(t, err)
	}
	require.NoError(t, out.Close())
	require.NoError(t, compressed.Close())
	return &written
}

func TestAPlainTarIsUnpackedWithItsHardLinks(t *testing.T) {
	dir := t.TempDir()
	m, err := Unpack(plainTar(t,
		&tar.Header{Name: "./data/", Typeflag: tar.TypeDir},
		&tar.Header{Name: "./data/anchor", Size: 3},
		&tar.Header{Name: "./data/base", Typeflag: tar.TypeLink, Linkname: "./data/anchor"},
	), into(dir))
	require.NoError(t, err)
	require.Nil(t, m)
	requireText(t, "xxx", dir+"/data/base")
}

func TestNoMemberLeadsOutOfTheFolder(t *testing.T) {
	outside := filepath.Join(t.TempDir(), "outside")
	write(t, outside, "kept")
	for _, header := range []*tar.Header{
		{Name: "data/../../outside", Size: 1},
		{Name: outside, Size: 1},
		{Name: "data/link", Typeflag: tar.TypeSymlink, Linkname: outside},
		{Name: "data/link", Typeflag: tar.TypeLink, Linkname: "../outside"},
	} {
		_, err := Unpack(plainTar(t, header), into(filepath.Join(filepath.Dir(outside), "home")))
		require.ErrorIs(t, err, ErrBad, header.Name)
	}
	requireText(t, "kept", outside)
}

func TestAStoreThatIsNotMountedIsNotPassedOver(t *testing.T) {
	dir := t.TempDir()
	require.NoError(t, os.Symlink(dir+"/unmounted", dir+"/archive"))
	require.Error(t, NewSet().AddFolder("data", dir, skipNone))
}

func TestABackupThatWouldFillTheDiskIsNotUnpacked(t *testing.T) {
	var start bytes.Buffer
	require.NoError(t, tar.NewWriter(&start).WriteHeader(&tar.Header{Name: "data/volume", Size: 1 << 60}))
	_, err := Unpack(&start, into(t.TempDir()))
	require.ErrorContains(t, err, "too little room")
}
