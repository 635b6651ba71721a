package api

import (
	"bytes"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"connectrpc.com/connect"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
)

func withBounds(calls, bytes int64, after func()) func(*exchange, *http.Server) {
	return func(x *exchange, server *http.Server) {
		_, handler := halyardv1connect.NewExchangeHandler(x, handlerOptions(slog.New(slog.DiscardHandler)))
		server.Handler = then(metered(calls, bytes, NewBound(bytes), handler), after)
	}
}

func TestCallsBeyondTheLimitAreRefused(t *testing.T) {
	c := start(t, withBounds(1, 0, func() {})).client()
	must(c.StreamBlocks(t.Context(), connect.NewRequest(&pb.StreamBlocksRequest{}))).ResponseHeader()
	equal(t, "the second call", refusalIn(failure(t, c.GetStatus, &pb.GetStatusRequest{})).GetCode(), "overloaded")
}

func TestTheBudgetKeepsOutLargeRequestsButNotCancels(t *testing.T) {
	const budget = 100 << 10
	ended := make(chan struct{}, 8)
	v := start(t, withBounds(maxCalls, budget, func() { ended <- struct{}{} }))
	c, fits, tooMuch := v.client(), make([]byte, budget), make([]byte, 2*budget)
	equal(t, "beyond the budget", refusalIn(failure(t, c.Submit, &pb.SubmitRequest{Envelopes: [][]byte{tooMuch}})).GetCode(), "overloaded")
	<-ended
	for range 2 {
		equal(t, "within it, as each call gives its bytes back", submit(t, c, fits), "too_large")
		<-ended
	}

	// A stream gives them back message by message.
	stream := c.SubmitStream(t.Context())
	for range 10 {
		equal(t, "sending", stream.Send(&pb.SubmitRequest{Envelopes: [][]byte{fits[:budget/2]}}), nil)
		equal(t, "the receipt", verdicts(must(stream.Receive())), "too_large")
	}

	v = start(t, withBounds(maxCalls, 0, func() {}))
	equal(t, "a cancel with no budget left", submit(t, v.client(), v.sign("ana", cancelAll).Raw), "received")
}

func TestAResponseBeyondTheBudgetFailsRatherThanSeemEmpty(t *testing.T) {
	h := newHistory(start(t, withBounds(maxCalls, 0, func() {})))
	h.add(fillsPerPage, 2)
	for _, c := range []halyardv1connect.ExchangeClient{h.client(), halyardv1connect.NewExchangeClient(http.DefaultClient, h.url)} {
		if failure(t, c.GetBlock, &pb.GetBlockRequest{}) == nil {
			t.Error("the call succeeded")
		}
		call(t, c.GetBlock, &pb.GetBlockRequest{HeaderOnly: true})
	}
}

func TestConnectionsBeyondTheLimitAreClosed(t *testing.T) {
	v := start(t, func(_ *exchange, server *http.Server) { limitConnections(server, 1, 2) })
	served := func() bool {
		conn := must(net.Dial("tcp", strings.TrimPrefix(v.url, "http://")))
		defer conn.Close()
		_, _ = io.WriteString(conn, "OPTIONS / HTTP/1.1\r\nHost: halyard\r\n\r\n") // the read says how it went
		reply := make([]byte, len("HTTP/1.1 204"))
		_, _ = io.ReadFull(conn, reply)
		return bytes.HasSuffix(reply, []byte("204"))
	}
	transport := &http.Transport{Protocols: new(http.Protocols)}
	transport.Protocols.SetUnencryptedHTTP2(true)
	call(t, halyardv1connect.NewExchangeClient(&http.Client{Transport: transport}, v.url).GetStatus, &pb.GetStatusRequest{})
	equal(t, "a second connection served", served(), false)
	for !served() { // until the server has seen the first go
		transport.CloseIdleConnections()
		time.Sleep(time.Millisecond)
	}
}
