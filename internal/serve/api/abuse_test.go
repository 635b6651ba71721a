package api

import (
	"bytes"
	"io"
	"net/http"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/orders/admission"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/refusal"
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
	if got := submit(t, c, history...); !strings.HasPrefix(got, "received") || !strings.Contains(got, "rate_limited") {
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

func TestAStreamOfNothingButRefusalsIsSlowed(t *testing.T) {
	v := start(t, nil)
	stream, junk := v.client().SubmitStream(t.Context()), &pb.SubmitRequest{Envelopes: make([][]byte, maxStreak+1)}
	began := time.Now()
	for _, request := range []*pb.SubmitRequest{junk, {Envelopes: [][]byte{v.sign("ana", cancelAll).Raw}}} {
		if err := stream.Send(request); err != nil {
			t.Fatal(err)
		}
		must(stream.Receive())
	}
	if took := time.Since(began); took < maxStreak*refusalPause {
		t.Errorf("the message after the junk was answered in %v", took)
	}
	equal(t, "envelopes in the lane", len(v.TakeLane()), 1)

	var s streak
	s.count(append(slices.Repeat([]error{io.EOF}, 10*maxStreak), nil, io.EOF))
	equal(t, "the pause once one is received", s.pause(), 0)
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
}

func TestResendingAfterAFailoverDoesNotSlowAStream(t *testing.T) {
	var s streak
	copies := slices.Repeat([]error{errBusy, refusal.Errorf(refusal.Replayed, "a copy")}, maxResent/2)
	s.count(copies)
	equal(t, "the pause after a resend", s.pause(), 0)
	if s.count(append([]error{nil}, copies...)); s.pause() == 0 {
		t.Error("an endless replay is not slowed")
	}
}

func TestAStreamThatHasHadItsShareOfTheLaneIsNotExcused(t *testing.T) {
	var s streak
	if s.count(slices.Repeat([]error{admission.ErrNoRoom}, maxStreak+1)); s.pause() == 0 {
		t.Error("a funded flood is not slowed")
	}
}
