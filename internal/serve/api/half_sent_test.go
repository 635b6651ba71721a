package api

import (
	"encoding/binary"
	"io"
	"net/http"
	"testing"
	"time"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
)

// Streams and sessions have no time limit, and what has come of a message is held against the budget of bytes.
func TestACallThatStopsHalfwayThroughALargeMessageIsDropped(t *testing.T) {
	half := make([]byte, 4*freeBytes)
	for name, sendHalf := range map[string]func(*testing.T, *validator){
		"a session": func(t *testing.T, v *validator) {
			s := v.openSession(t, "account=%v", account(5))
			_, _ = must(s.conn.Writer(t.Context(), websocket.MessageBinary)).Write(half) // fails only if it has been dropped
		},
		"a stream": func(t *testing.T, v *validator) {
			body, sender := io.Pipe()
			t.Cleanup(func() { _ = sender.Close() })
			request := must(http.NewRequestWithContext(t.Context(), "POST", v.url+halyardv1connect.ExchangeSubmitStreamProcedure, body))
			request.Header.Set("Content-Type", "application/grpc")
			transport := &http.Transport{Protocols: new(http.Protocols)}
			transport.Protocols.SetUnencryptedHTTP2(true)
			go func() { _, _ = transport.RoundTrip(request) }()
			prefix := binary.BigEndian.AppendUint32([]byte{0}, uint32(2*len(half)))
			_, _ = sender.Write(append(prefix, half...))
		},
	} {
		t.Run(name, func(t *testing.T) {
			ended := make(chan struct{})
			sendHalf(t, start(t, func(x *exchange, server *http.Server) {
				x.messageTimeout = 50 * time.Millisecond
				server.Handler = then(server.Handler, func() { close(ended) })
			}))
			select {
			case <-ended:
			case <-time.After(20 * time.Second):
				t.Error("the call still holds its bytes")
			}
		})
	}
}

func TestASessionMayRestAfterALargeMessage(t *testing.T) {
	const timeout = 2 * time.Second
	v := start(t, func(x *exchange, _ *http.Server) { x.messageTimeout = timeout })
	s := v.openSession(t, "account=%v", account(5))
	large := must(proto.Marshal(&pb.SubmitRequest{Envelopes: [][]byte{make([]byte, 2*freeBytes)}}))
	s.write(large)
	equal(t, "receipts", len(s.next().Receipts), 1)
	time.Sleep(timeout + timeout/4)
	s.write(large)
	equal(t, "receipts after a rest", len(s.next().Receipts), 1)
}
