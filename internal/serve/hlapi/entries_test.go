package hlapi

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// countdown is a history with one record at each time from newest down to 1, and a gap at one time.
func countdown(newest, gap unit.Time) source[struct{}, history.Place] {
	return func(_ context.Context, _ struct{}, page history.Page) (list history.List[history.Place], _ error) {
		for ; newest > 0 && len(list.Items) < page.Limit; newest-- {
			list.Items = append(list.Items, history.Place{Time: newest})
			if newest == gap {
				list.Gaps = append(list.Gaps, history.Gap{From: gap, To: gap, Cause: history.Missed})
			}
		}
		if newest > 0 {
			list.Next = history.Place{Time: newest + 1}.Cursor()
		}
		return list, nil
	}
}

func TestAListRefusesAMillisecondOfTooManyRecordsAndNamesTheNext(t *testing.T) {
	const at = 5000 * unit.Millisecond
	read := 0
	oneLargeBlock := func(_ context.Context, _ struct{}, page history.Page) (list history.List[history.Place], _ error) {
		for ; read < 3*maxRecordsRead && len(list.Items) < page.Limit; read++ {
			list.Items = append(list.Items, history.Place{Time: at, Sequence: uint32(read)})
		}
		if read < 3*maxRecordsRead {
			list.Next = list.Items[len(list.Items)-1].Cursor()
		}
		return list, nil
	}
	_, err := inSpan(t.Context(), oneLargeBlock, struct{}{}, request{query: &query{span: span{Start: new(uint64(1))}}})
	require.Equal(t, refusal.NotKept, refusal.CodeOf(err))
	require.ErrorContains(t, err, "startTime of 5001")
	require.LessOrEqual(t, read, maxRecordsRead+history.MaxLimit)
}

func TestAFilteredListIsWholeOrRefused(t *testing.T) {
	latestTwo := func(newest, gap, every unit.Time) ([]history.Place, error) {
		passes := func(p *history.Place) bool { return p.Time%every == 0 }
		return latest(t.Context(), only(countdown(newest, gap), passes), struct{}{}, 2, request{})
	}
	if list, err := latestTwo(1000, 500, 100); err != nil || len(list) != 2 || list[1].Time != 900 {
		t.Errorf("with a gap beyond its end, the list is %v, %v", list, err)
	}
	if list, err := latestTwo(1000, 950, 100); refusal.CodeOf(err) != refusal.NotKept {
		t.Errorf("with a gap in its second page of records, the list is %v, %v", list, err)
	}
	_, err := latestTwo(2*maxRecordsRead, 0, 2*maxRecordsRead)
	require.Equal(t, refusal.NotKept, refusal.CodeOf(err))
	require.ErrorContains(t, err, "would have to be made from over 100000 records")
}
