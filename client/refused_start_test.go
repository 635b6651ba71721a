package client

import (
	"context"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/testkit"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A replayClaimer answers every request for a block with the refusal replayed.
type replayClaimer struct {
	halyardv1connect.UnimplementedExchangeHandler
}

func (replayClaimer) GetBlock(context.Context, *connect.Request[pb.GetBlockRequest]) (*connect.Response[pb.GetBlockResponse], error) {
	err := connect.NewError(connect.CodeFailedPrecondition, nil)
	detail, _ := connect.NewErrorDetail(&pb.Refusal{Code: "replayed"}) // a Refusal always marshals
	err.AddDetail(detail)
	return nil, err
}

// A client reads a block before it first sends. To a custodian, a deposit that fails with replayed has been credited.
func TestALiarsRefusalOfABlockIsNotGivenAsThatOfAnAction(t *testing.T) {
	_, handler := halyardv1connect.NewExchangeHandler(replayClaimer{})
	server := httptest.NewUnstartedServer(handler)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Start()
	t.Cleanup(func() { _ = server.Config.Close() })
	c, err := New(Config{Genesis: testkit.Genesis(1, 1), Endpoints: []string{server.URL}, Key: testkit.Key("ana")})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)

	_, err = c.Send(deadline(t), Deposit(7, unit.Address{1}, unit.USD))
	if refusal.CodeOf(err) != refusal.None || !errors.Is(err, ErrUnreachable) {
		t.Errorf("nothing was sent, but the deposit fails with %v", err)
	}
}
