package coldstore

import (
	"context"
	"io"
	"strings"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// A dripping store gives a name or a byte after each pause.
type dripping struct {
	Lister
	pause time.Duration
}

func (d dripping) List(ctx context.Context, _ string) (map[string]int64, error) {
	for range 5 {
		time.Sleep(d.pause)
		noteProgress(ctx)
	}
	return map[string]int64{"file": 5}, nil
}

func (d dripping) Get(context.Context, string, int64, int64) (io.ReadCloser, error) {
	return io.NopCloser(drippingFile{iotest.OneByteReader(strings.NewReader("bytes")), d.pause}), nil
}

type drippingFile struct {
	io.Reader
	pause time.Duration
}

func (f drippingFile) Read(p []byte) (int, error) {
	time.Sleep(f.pause)
	return f.Reader.Read(p)
}

// Bug 4146.
func TestAStoreIsGivenUpWhenItStopsMovingAndNotWhileItMoves(t *testing.T) {
	read := func(store Lister) error {
		file, err := store.Get(context.Background(), "file", 0, 5)
		if err != nil {
			return err
		}
		defer file.Close()
		_, err = io.ReadAll(file)
		return err
	}
	list := func(store Lister) error {
		_, err := store.List(context.Background(), "blocks")
		return err
	}
	synctest.Test(t, func(t *testing.T) {
		for _, call := range []func(Lister) error{read, list} {
			require.NoError(t, call(Impatient(dripping{pause: stallWait - time.Second})))
			hung, began := Impatient(dripping{pause: time.Hour}), time.Now()
			for _, call := range []func(Lister) error{call, read, list} {
				require.ErrorIs(t, call(hung), ErrStalled)
			}
			require.Equal(t, stallWait, time.Since(began))
		}
		time.Sleep(24 * time.Hour) // The abandoned calls end.
	})
}
