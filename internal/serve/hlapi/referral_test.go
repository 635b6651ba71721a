package hlapi

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/refusal"
)

// eventsAroundAGap is a source with events at the times 30 and 5, and a gap from 10 to 20, in which the peers have one more.
func eventsAroundAGap(_ context.Context, peersVouch bool, page history.Page) (history.List[history.Place], error) {
	if page.AsksPeers && peersVouch {
		return history.List[history.Place]{Items: []history.Place{{Time: 30}, {Time: 15}, {Time: 5}}}, nil
	}
	return history.List[history.Place]{Items: []history.Place{{Time: 30}, {Time: 5}}, Gaps: []history.Gap{{From: 10, To: 20}}}, nil
}

func TestAListAcrossAGapIsMadeWholeByThePeersOrRefused(t *testing.T) {
	for name, list := range map[string]func(peersVouch bool) ([]history.Place, error){
		"the latest": func(vouch bool) ([]history.Place, error) {
			return latest(t.Context(), eventsAroundAGap, vouch, maxListed, request{query: &query{}})
		},
		"a span": func(vouch bool) ([]history.Place, error) {
			return inSpan(t.Context(), eventsAroundAGap, vouch, request{query: &query{}})
		},
		"a snapshot": func(vouch bool) ([]history.Place, error) { return backlogOf(t.Context(), eventsAroundAGap, vouch, 0) },
	} {
		events, err := list(true)
		require.NoError(t, err, name)
		require.Len(t, events, 3, name)
		_, err = list(false)
		require.Equal(t, refusal.NotKept, refusal.CodeOf(err), name)
	}
}
