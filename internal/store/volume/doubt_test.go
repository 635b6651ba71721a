package volume

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"path"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/internal/testkit/coldtest"
)

// A failing backend sends the reads that it picks to a bucket which always answers 500.
type failing struct {
	coldstore.Backend
	broken coldstore.Backend
	picks  func(name string, offset, length int64) bool
	isWell atomic.Bool
}

func (f *failing) Get(ctx context.Context, name string, offset, length int64) (io.ReadCloser, error) {
	if !f.isWell.Load() && f.picks(name, offset, length) {
		return f.broken.Get(ctx, name, offset, length)
	}
	return f.Backend.Get(ctx, name, offset, length)
}

// storedInTwoFiles has values 1 to 3 in one file, and 4 to 6 in another.
func storedInTwoFiles(t *testing.T) (*Set, refs, *failing) {
	file, stored, start := storedInAFolder(t)
	s := start()
	require.NoError(t, errors.Join(stored.add(s, 4, 6), s.MoveBelow(t.Context(), 7)))
	require.Len(t, must(os.ReadDir(path.Dir(file))), 2)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusInternalServerError) }))
	t.Cleanup(server.Close)
	backend := &failing{
		Backend: coldstore.Folder(strings.TrimSuffix(path.Dir(file), "/v")),
		broken:  must(coldstore.NewBucket(coldstore.BucketConfig{URL: server.URL + "/bucket", AccessKey: "a", SecretKey: "b"})),
	}
	s.Store = coldtest.Adopt(backend)
	return s, stored, backend
}

// surveyInVain makes enough surveys for a doubt to be overdue, as if a long time passed after each.
func surveyInVain(t *testing.T, s *Set, name id) {
	for range leastMisses {
		require.ErrorIs(t, s.Survey(t.Context()), coldstore.ErrUnavailable)
		require.Zero(t, s.Usage().Lost)
		s.change(name, func(v *volume) { v.doubt.firstMiss = v.doubt.firstMiss.Add(-busyFor) })
	}
}

func TestAFileThatIsBusyForGoodIsLost(t *testing.T) {
	for name, isWhole := range map[string]bool{"whole": true, "one value": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, stored, backend := storedInTwoFiles(t)
			r, _ := decodeRef(stored[2])
			v, _ := s.lookUp(r.volume)
			backend.picks = func(name string, offset, length int64) bool {
				return name == s.nameInStore(v) && (isWhole || offset <= r.offset && r.offset < offset+length)
			}
			_, err := s.Read(stored[2])
			require.True(t, coldstore.IsDown(err))
			require.True(t, s.HasDoubts(), "a survey is asked for")

			surveyInVain(t, s, v.id)
			require.NoError(t, s.Survey(t.Context()))
			require.Equal(t, 1, s.Usage().Lost)
			s.changeLoss(v.id, func(l *loss) { l.goneAt = time.Time{} }) // so that the store is asked
			_, err = s.Read(stored[2])
			require.ErrorIs(t, err, coldstore.ErrLost)

			backend.isWell.Store(true)
			require.NoError(t, s.Survey(t.Context()))
			require.Zero(t, s.Usage().Lost)
			require.False(t, s.HasDoubts())
			require.Equal(t, valueAt(2), must(s.Read(stored[2])))
		})
	}
}

func TestAStoreThatIsBusyForAllFilesHasLostNone(t *testing.T) {
	t.Parallel()
	s, stored, backend := storedInTwoFiles(t)
	backend.picks = func(string, int64, int64) bool { return true }
	r, _ := decodeRef(stored[2])
	_, err := s.Read(stored[2])
	require.True(t, coldstore.IsDown(err))
	surveyInVain(t, s, r.volume)
	v, _ := s.lookUp(r.volume)
	require.False(t, v.doubt.isOverdue)

	backend.isWell.Store(true)
	require.NoError(t, s.Survey(t.Context()))
	require.Zero(t, s.Usage().Lost)
	require.False(t, s.HasDoubts())
}
