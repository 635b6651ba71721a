package node

import (
	"fmt"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/base/watch"
	"github.com/halyard-exchange/halyard/internal/store/archive"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
)

func checkAfterSearch(t *testing.T, doubt error, given GoAhead) error {
	n := &node{Config: Config{Dir: t.TempDir(), Logger: slog.New(slog.DiscardHandler)}, storeDoubt: watch.New(doubt)}
	return n.checkSearched(t.Context(), given)
}

// searchRefusingBucket returns the error of a search in a bucket that answers with an S3 error code.
func searchRefusingBucket(t *testing.T, code string) error {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusForbidden)
		fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
	}))
	defer server.Close()
	bucket, err := coldstore.NewBucket(coldstore.BucketConfig{URL: server.URL + "/cold", AccessKey: "mock", SecretKey: "mock"})
	require.NoError(t, err)
	_, _, err = archive.NewestStored(t.Context(), t.TempDir(), bucket)
	require.ErrorContains(t, err, code)
	return err
}

func TestAKeyThatMayNotListStopsAGoAheadThatGivesNothingUp(t *testing.T) {
	denied := searchRefusingBucket(t, "AccessDenied")
	require.ErrorContains(t, checkAfterSearch(t, denied, GoAhead{Height: 200}), "s3:ListBucket")
	require.NoError(t, checkAfterSearch(t, denied, GoAhead{Height: 200, GivenUpTo: 201}))
	require.ErrorContains(t, checkAfterSearch(t, denied, GoAhead{}), "s3:ListBucket")
	require.NoError(t, checkAfterSearch(t, denied, GoAhead{GivenUpTo: 200}))

	wrongKey := searchRefusingBucket(t, "InvalidAccessKeyId")
	require.ErrorContains(t, checkAfterSearch(t, wrongKey, GoAhead{Height: 200}), "may hold later blocks")
}

func TestAStoredBlockOfUnknownSignersStopsOnlyAGoAheadBelowIt(t *testing.T) {
	doubt := uncheckedBlockError{144}
	require.ErrorContains(t, checkAfterSearch(t, doubt, GoAhead{Height: 143}), "it has a block 144")
	require.NoError(t, checkAfterSearch(t, doubt, GoAhead{Height: 144}))
	require.NoError(t, checkAfterSearch(t, doubt, GoAhead{Height: 218}))
}
