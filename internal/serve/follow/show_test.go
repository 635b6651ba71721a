package follow

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/testkit"
)

func TestShowingACommitNeedsNoPlaceAndTakesNone(t *testing.T) {
	call := func(caller string, node *member, path string, request []byte) error {
		ups, err := NewUpstreams(testkit.Genesis(1, 1), testkit.Key(caller), []Address{node.address}, slog.New(slog.DiscardHandler))
		require.NoError(t, err)
		defer ups.all[0].client.CloseIdleConnections()
		_, err = ups.all[0].call(t.Context(), time.Minute, path, request, maxStatusBytes)
		return err
	}
	seed, commit := startMember(t, "seed", 1), []byte("a commit")
	require.NoError(t, call("grandchild", seed, "/commit", commit))
	require.NoError(t, call("child", seed, "/status", nil), "the only place has been taken")
	require.NoError(t, call("grandchild", seed, "/commit", commit), "a full seed does not listen")

	require.ErrorContains(t, call("stranger", startMember(t, "private", 0), "/commit", commit), errNotAdmitted.Error())
}
