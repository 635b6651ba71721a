package api

import (
	"bytes"
	"encoding/binary"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func TestWhatWouldBeShedCostsNoSignatureCheck(t *testing.T) {
	v := start(t, nil)
	v.LaneFull.Store(true)
	equal(t, "a forgery", submit(t, v.client(), flip(v.sign("ana", cancelAll).Raw, inSignature)), "overloaded")

	v.LaneFull.Store(false)
	deposit := testkit.Deposit(1, testkit.Address("nobody"), 100*unit.USD)
	deposit.Account.Amount++
	raw := v.sign("nobody", deposit).Raw
	equal(t, "the custodians' signatures come last", submit(t, v.client(), flip(raw, inSignature), raw), "bad_signature bad_deposit")
	equal(t, "a cancel carries no forged deposit", submit(t, v.client(), v.sign("ana", deposit, cancelAll).Raw), "bad_deposit")
}

func TestReplayedOldCancelsDoNotSpendTheirAccountsAllowance(t *testing.T) {
	v := start(t, nil)
	c, cancels := v.client(), slices.Repeat([]envelope.Action{cancelAll}, envelope.MaxActions)
	var history [][]byte
	for i := range 100 {
		nonce := unit.ID(time.Now().Add(-2*time.Hour).UnixMicro()) + unit.ID(i*envelope.MaxActions)
		history = append(history, testkit.Sign(testkit.Key("poor"), nonce, cancels...).Raw)
	}
	if got := submit(t, c, history...); !strings.HasPrefix(got, "received") || !strings.Contains(got, "nonce_too_old") {
		t.Errorf("old cancels should pass, but not without limit: %s", got)
	}
	equal(t, "the owner's own", submit(t, c, v.sign("poor", cancels...).Raw), "received")
}

func TestARequestThatCannotBeReadHasARefusalCode(t *testing.T) {
	v := start(t, nil)
	for _, bad := range []struct {
		name, contentType string
		body              []byte
		want              string
	}{
		{"not JSON", "application/json", []byte("{\xff"), "malformed: "},
		{"an unknown field", "application/json", []byte(`{"envelope": []}`), "malformed: "},
		{"not protobuf", "application/proto", []byte{0xff}, "malformed: "},
		{"too long", "application/json", bytes.Repeat([]byte(" "), maxRequestBytes+1), "too_large: the request is over"},
		{"empty items", "application/proto", bytes.Repeat([]byte{0x0a, 0}, maxRequestItems+1), "too_large: the request has over"},
		{"empty JSON items", "application/json", []byte(`{"envelopes": [` + strings.Repeat(`"",`, maxRequestItems+1) + `""]}`), "too_large: the request has over"},
	} {
		response := must(http.Post(v.url+"/halyard.v1.Exchange/Submit", bad.contentType, bytes.NewReader(bad.body)))
		answer := string(must(io.ReadAll(response.Body)))
		response.Body.Close()
		if !strings.Contains(answer, `"message":"`+bad.want) || !strings.Contains(answer, "halyard.v1.Refusal") {
			t.Errorf("%s: %s", bad.name, answer)
		}
	}
}

func TestConnectionsLeaveHalfOfTheOpenFiles(t *testing.T) {
	var files syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &files); err != nil {
		t.Fatal(err)
	}
	if err := syscall.Setrlimit(syscall.RLIMIT_NOFILE, &syscall.Rlimit{Cur: 256, Max: files.Max}); err != nil {
		t.Fatal(err)
	}
	defer syscall.Setrlimit(syscall.RLIMIT_NOFILE, &files)
	equal(t, "connections", connectionLimit(), 128)
	equal(t, "with upgrades", portLimit(), 192)
	equal(t, "upgrades", UpgradeLimit(), 160)
}

func TestUpgradesTakeThePlacesOfOtherConnectionsWhenFilesAreShort(t *testing.T) {
	port := &Port{all: http.NewServeMux()}
	upgraded, release := make(chan struct{}), make(chan struct{})
	port.HandleUpgrade("/ws", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		conn, _, _ := http.NewResponseController(w).Hijack()
		defer conn.Close()
		upgraded <- struct{}{}
		<-release
	}))
	server := httptest.NewUnstartedServer(port)
	limitConnections(server.Config, 2, 2)
	server.Start()
	defer server.Close()
	defer close(release)
	for range 2 {
		go func() { _, _ = http.Get(server.URL + "/ws") }()
		<-upgraded
	}
	if answer, err := http.Get(server.URL); err == nil {
		answer.Body.Close()
		t.Error("a third connection was served")
	}
}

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
