package restart

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/serve/health"
	"github.com/halyard-exchange/halyard/internal/store/coldstore"
	"github.com/halyard-exchange/halyard/protocol/genesis"
)

// searchRefusingBucket returns the findings in a bucket that answers with an S3 error code.
func searchRefusingBucket(t *testing.T, code string) []Finding {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(http.StatusForbidden)
		fmt.Fprintf(w, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
	}))
	defer server.Close()
	bucket, err := coldstore.NewBucket(coldstore.BucketConfig{URL: server.URL + "/cold", AccessKey: "mock", SecretKey: "mock"})
	require.NoError(t, err)
	return Search(t.Context(), Sources{Store: bucket, Scratch: t.TempDir()}, new(health.Report))
}

func TestAKeyThatMayNotListStopsAGoAheadThatDoesNotGiveTheStoreUp(t *testing.T) {
	denied := searchRefusingBucket(t, "AccessDenied")
	require.ErrorContains(t, GoAhead{Height: 200}.covers(denied), "s3:ListBucket")
	require.ErrorContains(t, GoAhead{Height: 200, GivenUpTo: 201}.covers(denied), "--give-up-store")
	require.NoError(t, GoAhead{Height: 200, GivesUpStore: true}.covers(denied))
	require.ErrorContains(t, GoAhead{}.covers(denied), "s3:ListBucket")
	require.NoError(t, GoAhead{GivesUpStore: true}.covers(denied))
	require.ErrorContains(t, GoAhead{Height: 200}.covers(searchRefusingBucket(t, "InvalidAccessKeyId")), "may hold later blocks")
}

// A hungStore answers nothing until the test ends.
type hungStore struct {
	coldstore.Lister
	ended <-chan struct{}
}

func (s hungStore) List(context.Context, string) (map[string]int64, error) {
	<-s.ended
	return nil, context.Canceled
}

// Bug 4146.
func TestAStoreThatHangsHoldsASearchForSeconds(t *testing.T) {
	scratch := t.TempDir()
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
		defer cancel()
		began := time.Now()
		found := Search(t.Context(), Sources{Store: hungStore{ended: ctx.Done()}, Scratch: scratch}, &health.Report{Ledger: health.Ledger{Height: 9}})
		require.Less(t, time.Since(began), 15*time.Second)
		require.ErrorContains(t, GoAhead{Height: 9}.covers(found), "--give-up-store")
	})
}

func TestAStoredBlockIsGivenUpOnlyByItsHeight(t *testing.T) {
	found := []Finding{{Source: theStore, Height: 144}}
	require.ErrorContains(t, GoAhead{Height: 143}.covers(found), "holds block 144")
	require.ErrorContains(t, GoAhead{Height: 16, GivenUpTo: 143}.covers(found), "--give-up 144")
	require.ErrorContains(t, GoAhead{Height: 16, GivesUpStore: true}.covers(found), "--give-up 144")
	require.NoError(t, GoAhead{Height: 16, GivenUpTo: 144}.covers(found))
	require.NoError(t, GoAhead{Height: 144}.covers(found))
}

func TestTheAdviceNamesAllThatWouldBeGivenUp(t *testing.T) {
	r := &health.Report{Name: "ana", Started: true, Ledger: health.Ledger{Height: 16, Proven: 16, Root: "ab", InDoubt: true, AllInDoubt: true}}
	require.Contains(t, Advise("/h", r, nil), "\n  halyard recover --home /h --height 16 --root ab\n")

	found := append(searchRefusingBucket(t, "AccessDenied"), Finding{Source: "copy", Height: 144})
	advice := Advise("/h", r, found)
	require.Contains(t, advice, "blocks 17 to 144")
	require.Contains(t, advice, "--root ab --give-up 144 --give-up-store\n")

	require.NotContains(t, advice, "NO TIMELINE")
	r.Protocol = genesis.Protocol3
	require.Contains(t, Advise("/h", r, nil), "NO TIMELINE")

	r.Ledger.SignedAt = 30
	require.Contains(t, Advise("/h", r, nil), "--forget")

	// Bug 2502. A validator with a remote signer does not forget given-up blocks by itself.
	r.Ledger.Timelines.Count, r.Network.VotingPower, r.Network.QuorumPower = 1, 3, 3
	advice = Advise("/h", r, nil)
	require.Contains(t, r.WhyNotVoting(), "--forget")
	require.Contains(t, advice, "halyard recover --home /h --forget")
	require.NotContains(t, advice, "all operators")
	require.NotContains(t, advice, "backup")
}
