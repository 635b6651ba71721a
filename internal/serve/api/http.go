package api

import (
	"context"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
)

// stallTimeout is how long a stream may leave one message unread, once the
// transport's buffers are full, before it is dropped.
const stallTimeout = 10 * time.Second

// messageTimeout is how long a request may take to arrive, and so may each large message of a stream or a session.
const messageTimeout = 30 * time.Second

// NewServer returns a server for a handler of this package. It speaks HTTP/1
// and, for gRPC, HTTP/2, with or without TLS. End it with Close.
func NewServer(handler http.Handler) *http.Server {
	protocols := new(http.Protocols)
	protocols.SetHTTP1(true)
	protocols.SetHTTP2(true)
	protocols.SetUnencryptedHTTP2(true)
	server := &http.Server{
		Handler:           handler,
		ConnContext:       gate.WithCaller,
		Protocols:         protocols,
		MaxHeaderBytes:    64 << 10,
		ReadHeaderTimeout: 10 * time.Second,
		ReadTimeout:       messageTimeout,   // streams lift this
		WriteTimeout:      60 * time.Second, // and this
		IdleTimeout:       5 * time.Minute,
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams:          4096,
			MaxReceiveBufferPerConnection: receiveWindow,
			MaxReceiveBufferPerStream:     receiveWindow,
			MaxReadFrameSize:              16 << 10, // the least allowed; each connection keeps a buffer this large
			SendPingTimeout:               30 * time.Second,
			WriteByteTimeout:              30 * time.Second,
		},
	}
	limitConnections(server, connectionLimit(), portLimit())
	return server
}

// allowBrowsers lets a page from any origin call the API. That is safe since
// authority lies in signatures, and never in cookies or in where a call is from.
func allowBrowsers(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		header := w.Header()
		header.Set("Access-Control-Allow-Origin", "*")
		if r.Method != http.MethodOptions {
			header.Set("Access-Control-Expose-Headers", "*")
			next.ServeHTTP(w, r)
			return
		}
		header.Set("Access-Control-Allow-Methods", "GET, POST")
		header.Set("Access-Control-Allow-Headers", "*")
		header.Set("Access-Control-Max-Age", "7200")
		w.WriteHeader(http.StatusNoContent)
	})
}

// longCall is a call that is exempt from the server's timeouts. Setting a
// deadline fails only on a dead connection, which the next write will report.
type longCall struct {
	*meter
	stall time.Duration
}

func prolong(ctx context.Context, stall time.Duration) longCall {
	m := ctx.Value(meterKey{}).(*meter)
	m.isStream = true
	_ = m.controller.SetReadDeadline(time.Time{})
	_ = m.controller.SetWriteDeadline(time.Time{})
	return longCall{m, stall}
}

// stopReading ends the stream's reader, if it has one.
func (c longCall) stopReading() { _ = c.controller.SetReadDeadline(time.Now()) }

// send sends one message, and breaks the stream if the client does not take it in time.
func send[M any](call longCall, stream interface{ Send(*M) error }, message *M) error {
	disarm := call.armStallTimer()
	err := stream.Send(message)
	disarm()
	if err != nil {
		call.stopReading()
		return connect.NewError(connect.CodeCanceled, err)
	}
	return nil
}

// sendAll is send for several messages, which then leave together. Each would otherwise take a system call and a packet.
func sendAll[M any](call longCall, stream interface{ Send(*M) error }, messages []*M) error {
	for i, message := range messages {
		call.moreFollows = i < len(messages)-1
		if err := send(call, stream, message); err != nil {
			call.moreFollows = false
			return err
		}
	}
	return nil
}

// armStallTimer breaks the stream unless disarm is called in time.
//
// The deadline is set only when half of the time has passed. So a validator that was frozen in the middle of
// a write does not blame its client as it wakes, and lose the cancels that wait in that client's stream.
func (c longCall) armStallTimer() (disarm func()) {
	deadlineSet := make(chan struct{})
	halfway := time.AfterFunc(c.stall/2, func() {
		_ = c.controller.SetWriteDeadline(time.Now().Add(c.stall / 2))
		close(deadlineSet)
	})
	return func() {
		stoppedInTime := halfway.Stop()
		if !stoppedInTime {
			<-deadlineSet
			_ = c.controller.SetWriteDeadline(time.Time{})
		}
	}
}
