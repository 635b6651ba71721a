package milestone

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestTheRingKeepsTheNewestEventsInOrder(t *testing.T) {
	r := new(ring)
	require.Empty(t, r.from(0).Events)
	for i := range uint64(kept + 5) {
		r.add(Event{Of: i})
	}
	all := r.from(0)
	require.Len(t, all.Events, kept)
	require.EqualValues(t, 5, all.Events[0].Of)
	require.Equal(t, Page{Events: []Event{{Of: kept + 4}}, Next: kept + 5}, r.from(kept+4))
	require.Empty(t, r.from(2*kept).Events, "as when the reader has not noticed a restart")
}

func TestOnlyTheIOCOrdersOfAnEnvelopeAreServed(t *testing.T) {
	e := &envelope.Envelope{Actions: []envelope.Action{
		{Kind: envelope.Cancel}, {Kind: envelope.Place}, {Kind: envelope.Place, Order: envelope.Order{TimeInForce: envelope.IOC}},
	}}
	e.Nonce, e.Account = 100, unit.Address{19: 7}
	first := recent.from(0).Next
	Sealed.PassedAt(55, e)

	answer := httptest.NewRecorder()
	ServeRecent(answer, httptest.NewRequest(http.MethodGet, fmt.Sprint(Path, "?from=", first), nil))
	var page Page
	require.NoError(t, json.Unmarshal(answer.Body.Bytes(), &page))
	require.Equal(t, Page{Events: []Event{{Name: "sealed", At: 55, Of: 102, Key: 7}}, Next: first + 1}, page)

	answer = httptest.NewRecorder()
	ServeRecent(answer, httptest.NewRequest(http.MethodGet, Path+"?from=soon", nil))
	require.Equal(t, http.StatusBadRequest, answer.Code)
}
