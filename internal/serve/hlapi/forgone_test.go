package hlapi

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// eventsAroundAGap is a source with events at the times 30 and 5, and a gap from 10 to 20.
func eventsAroundAGap(_ context.Context, cause history.Cause, page history.Page) (list history.List[unit.Time], _ error) {
	for _, at := range []unit.Time{30, 5} {
		if at >= page.From {
			list.Items = append(list.Items, at)
		}
	}
	if page.From <= 20 {
		list.Gaps = []history.Gap{{From: 10, To: 20, Cause: cause}}
	}
	return list, nil
}

func TestTheLatestEventsGoBackToAGapThatWillNeverBeFilled(t *testing.T) {
	list, err := whole(t.Context(), eventsAroundAGap, history.Forgone, history.Page{}, 0)
	require.NoError(t, err)
	require.Equal(t, []unit.Time{30}, list.Items)

	_, err = whole(t.Context(), eventsAroundAGap, history.Forgone, history.Page{From: 1}, 0)
	require.Equal(t, refusal.NotKept, refusal.CodeOf(err), "a span that was asked for")
	_, err = whole(t.Context(), eventsAroundAGap, history.Forgone, span{Start: new(uint64)}.page(maxListed, false), 0)
	require.Equal(t, refusal.NotKept, refusal.CodeOf(err), "a span from the time 0")
	_, err = whole(t.Context(), eventsAroundAGap, history.Missed, history.Page{}, 0)
	require.Equal(t, refusal.NotKept, refusal.CodeOf(err), "a gap that is being fetched")
}
