package api

import (
	"log/slog"
	"net/http"
	"testing"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

type buggyLane struct{ Node }

func (buggyLane) Admits(*envelope.Envelope) error { panic("a planted bug") }

func TestABugEndsTheStreamAndNotTheValidator(t *testing.T) {
	v := start(t, func(x *exchange, server *http.Server) {
		server.Handler = Handler(buggyLane{x.node}, x.archive, slog.New(slog.DiscardHandler))
	})
	c := v.client()
	stream := c.SubmitStream(t.Context())
	if err := stream.Send(&pb.SubmitRequest{Envelopes: [][]byte{v.sign("ana", order(unit.Buy, 1, 100_000)).Raw}}); err != nil {
		t.Fatal(err)
	}
	_, err := stream.Receive()
	equal(t, "the stream's end", connect.CodeOf(err), connect.CodeInternal)
	call(t, c.GetStatus, &pb.GetStatusRequest{})
}
