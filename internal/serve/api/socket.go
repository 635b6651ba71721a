package api

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"
	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
)

// sessionPath is where sessions are served. They are WebSockets and not Connect's streams, because a
// browser cannot send on those, and because HTTP/2 costs several times as much CPU for each message.
const sessionPath = "/session"

// sessionHandler must run under metered. A session passes through the same interceptors as a stream.
func (x *exchange) sessionHandler(logger *slog.Logger, interceptors []connect.Interceptor) http.Handler {
	interceptors = append([]connect.Interceptor{translator{logger}}, interceptors...)
	return http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		defer keepCounting(&connectionsOf(r.Context()).own)()
		socket, err := acceptSocket(r, x.stallTimeout)
		if err != nil {
			return // the library has answered
		}
		defer socket.close()

		serve := func(ctx context.Context, conn connect.StreamingHandlerConn) error {
			return x.serveSession(ctx, conn, socket)
		}
		for _, interceptor := range slices.Backward(interceptors) {
			serve = interceptor.WrapStreamingHandler(serve)
		}
		if refused := refusalCarriedBy(serve(r.Context(), socket)); refused != nil {
			_ = socket.Send(&pb.SessionUpdate{End: refused}) // the session ends either way
		}
	})
}

// refusalCarriedBy undoes connectError. It is nil for any other error.
func refusalCarriedBy(err error) *pb.Refusal {
	failure, ok := errors.AsType[*connect.Error](err)
	if !ok || len(failure.Details()) == 0 {
		return nil
	}
	detail, _ := failure.Details()[0].Value()
	refused, _ := detail.(*pb.Refusal)
	return refused
}

// A socket is a WebSocket that carries one protobuf message in each binary message, within the port's
// budget of bytes. It has the interface of one of Connect's streams. One goroutine may receive while others send.
//
// Its reads and writes take no context, which would cost more than they do: closing the socket ends them.
type socket struct {
	meter   *meter
	request *http.Request
	conn    *websocket.Conn
	cork    *Cork
	readers sync.WaitGroup // the goroutines that end only when the socket is closed

	sending sync.Mutex
}

func acceptSocket(r *http.Request, stall time.Duration) (*socket, error) {
	m := r.Context().Value(meterKey{}).(*meter)
	cork := NewCork(m.ResponseWriter, stall)
	// Any origin may connect: authority lies in signatures, never in cookies.
	conn, err := websocket.Accept(cork, r, &websocket.AcceptOptions{InsecureSkipVerify: true})
	if err != nil {
		return nil, err
	}
	conn.SetReadLimit(2 * maxRequestBytes) // the meter refuses first, and with a code
	return &socket{meter: m, request: r, conn: conn, cork: cork}, nil
}

func (s *socket) close() {
	_ = s.conn.CloseNow()
	s.readers.Wait()
}

func (s *socket) stopReading() { _ = s.cork.conn.SetReadDeadline(time.Now()) }

// Receive returns io.EOF however the connection has ended.
func (s *socket) Receive(message any) error {
	_, body, err := s.conn.Reader(context.Background())
	if err != nil {
		return io.EOF
	}
	s.meter.ReadCloser = io.NopCloser(body)
	data, err := io.ReadAll(s.meter)
	if refusalCarriedBy(err) != nil {
		return err
	}
	if err != nil {
		return io.EOF
	}
	return protoCodec().Unmarshal(data, message)
}

// maxPooledBytes keeps a rare large message from making the pooled buffers large.
const maxPooledBytes = 64 << 10

var sendBuffers = sync.Pool{New: func() any { return new([]byte) }}

// Send writes a message with one system call, unless it is very large.
func (s *socket) Send(message any) error {
	buffer := sendBuffers.Get().(*[]byte)
	defer sendBuffers.Put(buffer)
	data, err := proto.MarshalOptions{}.MarshalAppend((*buffer)[:0], message.(proto.Message))
	if err != nil {
		return err
	}
	if cap(data) <= maxPooledBytes {
		*buffer = data
	}
	// Blocks and statements are on the session's lease.
	if size := int64(len(data)); size > freeBytes && len(message.(*pb.SessionUpdate).Receipts) > 0 {
		size *= copiesOfAnswer - 1
		if !s.meter.hold(size) {
			return errBusy
		}
		defer s.meter.release(size)
	}

	s.sending.Lock()
	defer s.sending.Unlock()
	s.cork.Gather()
	err = s.conn.Write(context.Background(), websocket.MessageBinary, data)
	if err := errors.Join(err, s.cork.Release()); err != nil {
		s.stopReading()
		return connect.NewError(connect.CodeCanceled, err)
	}
	return nil
}

func (s *socket) Spec() connect.Spec {
	return connect.Spec{StreamType: connect.StreamTypeBidi, Procedure: sessionPath}
}

func (s *socket) Peer() connect.Peer {
	return connect.Peer{Addr: s.request.RemoteAddr, Query: s.request.URL.Query()}
}

func (s *socket) RequestHeader() http.Header   { return s.request.Header }
func (s *socket) ResponseHeader() http.Header  { return http.Header{} }
func (s *socket) ResponseTrailer() http.Header { return http.Header{} }
