package node

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
)

func checkAfterSearch(t *testing.T, found storeFinding, given GoAhead) error {
	n := &node{Config: Config{Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}}
	return n.checkSearched(found, given)
}

// searchRefusingBucket returns the finding of a search in a bucket that answers with an S3 error code.
func searchRefusingBucket(t *testing.T, code string) storeFinding {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusForbidden)
		fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
	}))
	defer server.Close()
	bucket, err := coldstore.NewBucket(coldstore.BucketConfig{URL: server.URL + "/cold", AccessKey: "mock", SecretKey: "mock"})
	require.NoError(t, err)
	_, _, err = archive.NewestStored(t.Context(), t.TempDir(), bucket)
	require.ErrorContains(t, err, code)
	return storeFinding{unread: err}
}

func TestAKeyThatMayNotListStopsAGoAheadThatDoesNotGiveTheStoreUp(t *testing.T) {
	denied := searchRefusingBucket(t, "AccessDenied")
	require.ErrorContains(t, checkAfterSearch(t, denied, GoAhead{Height: 200}), "s3:ListBucket")
	require.ErrorContains(t, checkAfterSearch(t, denied, GoAhead{Height: 200, GivenUpTo: 201}), "--give-up-store")
	require.NoError(t, checkAfterSearch(t, denied, GoAhead{Height: 200, GivesUpStore: true}))
	require.ErrorContains(t, checkAfterSearch(t, denied, GoAhead{}), "s3:ListBucket")
	require.NoError(t, checkAfterSearch(t, denied, GoAhead{GivesUpStore: true}))

	wrongKey := searchRefusingBucket(t, "InvalidAccessKeyId")
	require.ErrorContains(t, checkAfterSearch(t, wrongKey, GoAhead{Height: 200}), "may hold later blocks")
}

func TestAStoredBlockOfUnknownSignersStopsOnlyAGoAheadBelowIt(t *testing.T) {
	doubt := storeFinding{unheeded: 144}
	require.ErrorContains(t, checkAfterSearch(t, doubt, GoAhead{Height: 143}), "it has a block 144")
	require.NoError(t, checkAfterSearch(t, doubt, GoAhead{Height: 144}))
	require.NoError(t, checkAfterSearch(t, doubt, GoAhead{Height: 218}))
}

func TestAStoredBlockIsGivenUpOnlyByItsHeight(t *testing.T) {
	found := storeFinding{unheeded: 144}
	require.ErrorContains(t, checkAfterSearch(t, found, GoAhead{Height: 16, GivenUpTo: 143}), "--give-up 144")
	require.ErrorContains(t, checkAfterSearch(t, found, GoAhead{Height: 16, GivesUpStore: true}), "--give-up 144")
	require.NoError(t, checkAfterSearch(t, found, GoAhead{Height: 16, GivenUpTo: 144}))
}

func TestEachGoAheadHasAFreshSearch(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		q := newSearchQueue()
		go func() {
			var found storeFinding // Its height counts the searches.
			for _, takes := range []time.Duration{0, 0, 2 * searchWait, 2 * searchWait, 0} {
				<-q.wanted
				time.Sleep(takes)
				found.unheeded++
				q.answer(found)
			}
		}()
		require.EqualValues(t, 1, q.ask(t.Context()).unheeded)
		require.EqualValues(t, 2, q.ask(t.Context()).unheeded)

		require.ErrorIs(t, q.ask(t.Context()).unread, errStoreUnsearched)
		time.Sleep(2 * searchWait)
		require.EqualValues(t, 3, q.ask(t.Context()).unheeded, "a slow search serves the next try")

		require.ErrorIs(t, q.ask(t.Context()).unread, errStoreUnsearched)
		time.Sleep(2 * findingKeeps)
		require.EqualValues(t, 5, q.ask(t.Context()).unheeded, "but not a much later one")
	})
}
