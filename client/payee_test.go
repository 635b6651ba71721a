package client_test

import (
	"encoding/json"
	"net/http"
	"net/http/httptest"
	"os"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/payees"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestPayeesAndAmountsAreReadAsInEveryClient(t *testing.T) {
	var cases struct {
		Amounts []struct {
			Text   string
			Micros int64
		}
	}
	text, err := os.ReadFile("testdata/payments.json")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(text, &cases))
	for _, c := range payees.Table(t) {
		_, err := client.ParsePayee(c.Text)
		require.Equal(t, c.IsPayee, err == nil, "%q as a payee", c.Text)
		require.Equal(t, c.IsDestination, client.CheckDestination(c.Text) == nil, "%q as a destination", c.Text)
	}
	for _, c := range cases.Amounts {
		amount, err := unit.ParseMicros(c.Text)
		require.Equal(t, c.Micros != 0, err == nil, c.Text)
		require.EqualValues(t, c.Micros, amount, c.Text)
	}
}

func TestAPaymentThatWouldBeLostIsNotSent(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	c, err := client.New(client.Config{Genesis: testkit.Genesis(1, 1, "ana"), Endpoints: []string{server.URL}, Key: testkit.Key("ana")})
	require.NoError(t, err)
	defer c.Close()
	for _, payment := range []envelope.Action{client.Transfer(unit.Address{}, unit.USD), client.Transfer(unit.Address{18: 0xde, 19: 0xad}, unit.USD), client.Withdraw(unit.USD, "0x123")} {
		_, err := c.Send(t.Context(), payment)
		require.Equal(t, refusal.Malformed, refusal.CodeOf(err))
	}
}
