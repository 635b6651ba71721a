package api

import (
	"encoding/json"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/base/milestone"
)

func TestTheAdminPortServesALongTrace(t *testing.T) {
	const events = 5000
	for range events {
		milestone.Verified.Passed(1, 2, false)
	}
	answer, err := http.Get(serve(t, NewServer(AdminHandler(start(t, nil)))) + milestone.Path)
	require.NoError(t, err)
	defer answer.Body.Close()
	var page milestone.Page
	require.NoError(t, json.NewDecoder(answer.Body).Decode(&page))
	require.GreaterOrEqual(t, len(page.Events), events)
}
