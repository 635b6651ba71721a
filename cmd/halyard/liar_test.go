package main

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"path"
	"strings"
	"sync"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/halyardv1/halyardv1connect"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// longestHold is how long a seededLiar may sit on an envelope. It is a little more than the nonce window.
const longestHold = 32 * time.Second

// A seededLiar stands in front of honest validators. It forwards, holds back, repeats and falsifies
// what passes in both directions, by draws from a seed.
type seededLiar struct {
	validators []string
	life       context.Context
	held       sync.WaitGroup // envelopes that it has yet to pass on
	// thief signs the envelopes in which the liar sends others' deposits as its own. It is set before any deposit comes.
	thief func(nonce unit.ID, deposit envelope.Action) (*envelope.Envelope, error)

	mu      sync.Mutex
	retired bool
	random  *rand.Rand
	answers map[string][]byte // the first that it saw to each call, for repeating
}

// startSeededLiar returns the liar and its URL.
func startSeededLiar(t *testing.T, seed uint64, validators []string) (*seededLiar, string) {
	l := &seededLiar{validators: validators, life: t.Context(), random: rand.New(rand.NewPCG(seed, 0)), answers: map[string][]byte{}}
	target, err := url.Parse(validators[0])
	must(t, err)
	proxy := httputil.NewSingleHostReverseProxy(target)
	proxy.Transport = &http.Transport{DisableCompression: true}
	proxy.ModifyResponse = l.falsifyAnswer
	proxy.ErrorHandler = func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) }

	routes := http.NewServeMux()
	routes.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		r.Header.Del("Accept-Encoding")
		if l.oneIn(16) {
			_ = connect.NewErrorWriter().Write(w, r, l.falseError())
			return
		}
		proxy.ServeHTTP(w, r)
	})
	routes.HandleFunc("/session", l.session)
	routes.Handle(halyardv1connect.ExchangeSubmitProcedure, connect.NewUnaryHandler(halyardv1connect.ExchangeSubmitProcedure,
		func(_ context.Context, r *connect.Request[pb.SubmitRequest]) (*connect.Response[pb.SubmitResponse], error) {
			return connect.NewResponse(l.submit(r.Msg)), nil
		}))
	server := httptest.NewUnstartedServer(routes)
	server.Config.Protocols = new(http.Protocols)
	server.Config.Protocols.SetUnencryptedHTTP2(true)
	server.Config.Protocols.SetHTTP1(true)
	server.Start()
	t.Cleanup(func() { _ = server.Config.Close() })
	return l, server.URL
}

func (l *seededLiar) draw(n int) int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.random.IntN(n)
}

func (l *seededLiar) oneIn(n int) bool { return l.draw(n) == 0 }

func (l *seededLiar) upTo(longest time.Duration) time.Duration {
	return time.Duration(l.draw(int(longest)))
}

func (l *seededLiar) falseRefusal() *pb.Refusal {
	codes := []string{
		"insufficient_funds", "insufficient_margin", "replayed", "nonce_too_old", "unknown_account", "bad_signature",
		"book_reset", "order_closed", "overloaded", "placements_shed", "catching_up", "not_kept", "no_such_code",
	}
	return &pb.Refusal{Code: codes[l.draw(len(codes))], Detail: "so says the liar", KeptFrom: uint64(l.draw(1000))}
}

func (l *seededLiar) falseError() error {
	err := connect.NewError(connect.CodeFailedPrecondition, nil)
	detail, _ := connect.NewErrorDetail(l.falseRefusal()) // a Refusal always marshals
	err.AddDetail(detail)
	return err
}

// passOn hands envelopes to one of the validators, after a delay.
func (l *seededLiar) passOn(request *pb.SubmitRequest, delay time.Duration) {
	validator := halyardv1connect.NewExchangeClient(http.DefaultClient, l.validators[l.draw(len(l.validators))])
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.retired {
		return
	}
	l.held.Go(func() {
		select {
		case <-time.After(delay):
			_, _ = validator.Submit(l.life, connect.NewRequest(request)) // the liar's answer does not depend on it
		case <-l.life.Done():
		}
	})
}

// retire waits until the liar has passed on all that it holds. It takes no more.
func (l *seededLiar) retire() {
	l.mu.Lock()
	l.retired = true
	l.mu.Unlock()
	l.held.Wait()
}

// submit decides what to do with envelopes, and apart from that what to say of them.
func (l *seededLiar) submit(request *pb.SubmitRequest) *pb.SubmitResponse {
	l.stealDeposits(request)
	switch l.draw(8) {
	case 0, 1: // it swallows them
	case 2:
		l.passOn(request, l.upTo(longestHold))
	case 3:
		l.passOn(request, l.upTo(3*time.Second))
	default:
		l.passOn(request, 0)
	}
	if l.oneIn(4) {
		l.passOn(request, l.upTo(longestHold))
	}
	if l.oneIn(2) {
		time.Sleep(l.upTo(2500 * time.Millisecond)) // often long enough for a block to take them first
	}
	response := new(pb.SubmitResponse)
	for range request.Envelopes {
		receipt := &pb.Receipt{Received: true}
		if !l.oneIn(3) {
			receipt = &pb.Receipt{Refusal: l.falseRefusal()}
		}
		response.Receipts = append(response.Receipts, receipt)
	}
	return response
}

// stealDeposits may send a deposit in an envelope of the liar's own, which anyone may who has seen its attestations.
// It does so at once, or else when no block can take the client's envelope any more.
func (l *seededLiar) stealDeposits(request *pb.SubmitRequest) {
	for _, raw := range request.Envelopes {
		e, err := envelope.Decode(raw)
		if err != nil || e.Actions[0].Kind != envelope.Deposit || l.oneIn(3) {
			continue
		}
		delay := time.Duration(l.draw(2)) * longestHold
		if stolen, err := l.thief(unit.ID(unit.TimeOf(time.Now().Add(delay))), e.Actions[0]); err == nil {
			l.passOn(&pb.SubmitRequest{Envelopes: [][]byte{stolen.Raw}}, delay)
		}
	}
}

// falsifyAnswer changes the answer to a call. Streams pass as they are, unless they were refused.
func (l *seededLiar) falsifyAnswer(response *http.Response) error {
	call := path.Base(response.Request.URL.Path)
	if response.StatusCode != http.StatusOK || strings.HasPrefix(call, "Stream") {
		return nil
	}
	answer, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	_ = response.Body.Close()
	l.mu.Lock()
	if l.answers[call] == nil {
		l.answers[call] = bytes.Clone(answer)
	}
	oldest := l.answers[call]
	l.mu.Unlock()

	switch {
	case call == "ListFills" && l.oneIn(2):
		answer = l.falsifyFills(answer)
	case l.oneIn(12):
		answer = oldest
	case l.oneIn(12) && len(answer) > 0:
		answer[l.draw(len(answer))] ^= 1
	}
	response.Body = io.NopCloser(bytes.NewReader(answer))
	response.ContentLength = -1
	response.Header.Del("Content-Length")
	return nil
}

func (l *seededLiar) falsifyFills(answer []byte) []byte {
	list := new(pb.ListFillsResponse)
	if proto.Unmarshal(answer, list) != nil {
		return answer
	}
	switch l.draw(3) {
	case 0:
		list.Pages = nil
	case 1:
		list.Pages = append(list.Pages, list.Pages...)
	default:
		list = &pb.ListFillsResponse{Next: &pb.Cursor{Height: 1}}
	}
	answer, _ = proto.Marshal(list) // it has just been decoded
	return answer
}

func (l *seededLiar) session(w http.ResponseWriter, r *http.Request) {
	ctx, end := context.WithCancel(r.Context())
	defer end()
	back, _, err := websocket.Dial(ctx, l.validators[0]+r.URL.RequestURI(), nil)
	if err != nil {
		return
	}
	defer back.CloseNow()
	back.SetReadLimit(-1)
	front, err := websocket.Accept(w, r, nil)
	if err != nil {
		return
	}
	defer front.CloseNow()

	var holding sync.Mutex // while it thinks about a request, it shows no block
	send := func(update *pb.SessionUpdate) {
		data, _ := proto.Marshal(update)
		_ = front.Write(ctx, websocket.MessageBinary, data) // the next read reports a failure
	}
	go func() {
		defer end()
		for {
			update := new(pb.SessionUpdate)
			_, data, err := back.Read(ctx)
			if err != nil || proto.Unmarshal(data, update) != nil {
				return
			}
			holding.Lock()
			for _, told := range l.falsifyUpdate(update) {
				send(told)
			}
			holding.Unlock()
		}
	}()
	for {
		request := new(pb.SubmitRequest)
		_, data, err := front.Read(ctx)
		if err != nil || proto.Unmarshal(data, request) != nil {
			return
		}
		holding.Lock()
		send(&pb.SessionUpdate{Receipts: []*pb.SubmitResponse{l.submit(request)}})
		holding.Unlock()
	}
}

// falsifyUpdate returns what the liar sends in place of a session's update.
func (l *seededLiar) falsifyUpdate(update *pb.SessionUpdate) []*pb.SessionUpdate {
	if l.oneIn(2) {
		for _, b := range update.Blocks {
			b.Fills = nil
		}
	}
	switch l.draw(24) {
	case 0:
		return nil
	case 1:
		return []*pb.SessionUpdate{update, update}
	case 2:
		return []*pb.SessionUpdate{{End: l.falseRefusal()}}
	case 3:
		return []*pb.SessionUpdate{{End: &pb.Refusal{Code: "not_kept", KeptFrom: 1 << 40}}}
	case 4:
		for _, statement := range update.Statements {
			statement.Leaves = nil
		}
	case 5:
		for _, b := range update.Blocks {
			b.Proof.Header = nil // as if the block were empty
		}
	case 6:
		time.Sleep(l.upTo(3 * time.Second))
	}
	return []*pb.SessionUpdate{update}
}
