package api

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/coder/websocket"
	"google.golang.org/protobuf/proto"

	"github.com/halyard-exchange/halyard/client"
	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/protocol/block"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/merkle"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A testSession is the client's end of a session.
type testSession struct {
	t    *testing.T
	conn *websocket.Conn
}

func (v *validator) openSession(t *testing.T, format string, args ...any) testSession {
	conn, _, err := websocket.Dial(t.Context(), v.url+sessionPath+"?"+fmt.Sprintf(format, args...), nil)
	if err != nil {
		t.Fatal(err)
	}
	conn.SetReadLimit(-1)
	t.Cleanup(func() { _ = conn.CloseNow() })
	return testSession{t, conn}
}

func (s testSession) write(data []byte) {
	_ = s.conn.Write(s.t.Context(), websocket.MessageBinary, data)
}

func (s testSession) next() *pb.SessionUpdate {
	s.t.Helper()
	_, data, err := s.conn.Read(s.t.Context())
	update := new(pb.SessionUpdate)
	if err != nil || proto.Unmarshal(data, update) != nil {
		s.t.Fatalf("no update: %v", err)
	}
	return update
}

// end is the code with which the session ends.
func (s testSession) end() string {
	for {
		if update := s.next(); update.End != nil {
			return update.End.Code
		}
	}
}

// publishWithoutBook commits a block, and returns the function that publishes its outcomes.
func (v *validator) publishWithoutBook(fills []block.Fill, statements []block.Statement) (publishBook func()) {
	state, height := v.Ledger()
	r := &ledger.Result{State: state, Fills: fills}
	r.Header = block.Header{
		Height: height + 1, Body: unit.Sum(r.Body.Append(nil)),
		Fills: block.ListOf(merkle.Of(fills)), Statements: block.ListOf(merkle.Of(statements)),
	}
	applied := v.Apply(r)
	return func() { v.Archive.PublishBook(applied, statements, nil, nil) }
}

func statementsOf(accounts ...int) (statements []block.Statement) {
	for i, n := range accounts {
		statement := block.Statement{Account: account(n), First: uint32(i), Outcomes: []block.Outcome{{ID: 1}}}
		statements = append(statements, statement)
	}
	return statements
}

func TestASessionHoldsBackQuietBlocksAndSendsOneCommit(t *testing.T) {
	v := start(t, nil)
	v.invent(nil, statementsOf(2, 8), nil)
	s := v.openSession(t, "account=%v&from=%d&quiet_ms=10000", account(5), v.Archive.Height())
	equal(t, "statements at the start", len(s.next().Statements), 1)

	v.invent(nil, statementsOf(1, 2, 8, 9), nil)
	v.Apply(nil)
	time.Sleep(3 * minQuiet) // long enough for a session that does not hold back to have sent them
	publishBook := v.publishWithoutBook([]block.Fill{{Taker: block.Party{Account: account(5)}}}, statementsOf(2, 5, 8))

	// The fill does not wait for the book.
	update := s.next()
	var shape []string
	for _, b := range update.Blocks {
		_, err := client.NewVerifier(v.Genesis).Block(b.Proof)
		shape = append(shape, fmt.Sprintf("commit %v, %d fills", err == nil, len(b.Fills)))
	}
	for _, statement := range update.Statements {
		shape = append(shape, fmt.Sprintf("%d leaves", len(statement.Leaves)))
	}
	want := []string{"commit false, 0 fills", "commit false, 0 fills", "commit true, 1 fills", "2 leaves", "0 leaves"}
	if !slices.Equal(shape, want) {
		t.Errorf("got %q, want %q", shape, want)
	}

	publishBook()
	update = s.next()
	if len(update.Blocks) != 0 || len(update.Statements) != 1 || len(update.Statements[0].Leaves) != 1 {
		t.Errorf("once the book has followed: %v", update)
	}
}

func TestTheVerifyingClientAcceptsASessionsProofs(t *testing.T) {
	h := newHistory(start(t, nil))
	h.add(1, 3)
	// Account 3 never has a statement, and account 2 often does.
	var clients []*client.Client
	for _, n := range []int{2, 3} {
		config := client.Config{
			Genesis: h.Genesis, Endpoints: []string{h.url}, Account: account(n), Patience: time.Hour, Quiet: minQuiet,
		}
		config.Trace.Failed = func(_ int, reason error) {
			if errors.Is(reason, client.ErrBadProof) {
				t.Errorf("account %d: %v", n, reason)
			}
		}
		c := must(client.New(config))
		defer c.Close()
		if err := c.Connect(t.Context()); err != nil {
			t.Fatal(err)
		}
		clients = append(clients, c)
	}
	for i := range 40 {
		h.add(i%5*10, 30)
		if i%7 == 0 {
			h.Apply(nil)
		}
	}

	for _, c := range clients {
		sub := client.Subscription{From: client.Cursor{Height: 1}, Accounts: []unit.Address{c.Account()}}
		var fills, outcomes seen
		for b, err := range c.Fills(t.Context(), sub) {
			for _, f := range must(b, err).Fills {
				at := cursor{f.Height, f.Sequence}
				fills.items = append(fills.items, item{at: at, serial: fmt.Sprint(f.Maker.Order)})
			}
			if b.Height == h.Archive.Height() {
				break
			}
		}
		for b, err := range c.Outcomes(t.Context(), sub) {
			for _, o := range must(b, err).Outcomes {
				outcomes.items = append(outcomes.items, item{at: cursor{o.Height, o.Sequence}, serial: fmt.Sprint(o.ID)})
			}
			if b.Height == h.Archive.Height() {
				break
			}
		}
		own := ask{accounts: []string{c.Account().String()}}
		check(t, "fills", h.fills, own, cursor{}, []seen{fills})
		check(t, "outcomes", h.outcomes, own, cursor{}, []seen{outcomes})
	}
}

func TestASessionWhoseBookTrailsStopsItsBlocksAndEnds(t *testing.T) {
	t.Parallel()
	v := start(t, nil)
	from := v.Archive.Height() + 1
	for range maxBlocksAhead + 5 {
		v.publishWithoutBook(nil, statementsOf(2))
	}
	s := v.openSession(t, "account=%v&from=%d", account(5), from)
	var blocks int
	update := s.next()
	for ; update.End == nil; update = s.next() {
		blocks += len(update.Blocks)
	}
	equal(t, "blocks", blocks, maxBlocksAhead)
	equal(t, "the end", update.End.Code, "catching_up")
}

func TestASessionAnswersEachRequestInOrder(t *testing.T) {
	v := start(t, nil)
	s := v.openSession(t, "account=%v", account(5))
	good := v.sign("ana", cancelAll).Raw
	requests := [][][]byte{{good}, {}, {{1, 2, 3}, v.sign("ben", cancelAll).Raw}}
	for _, envelopes := range requests {
		s.write(must(proto.Marshal(&pb.SubmitRequest{Envelopes: envelopes})))
	}
	var got []string
	for len(got) < len(requests) {
		for _, response := range s.next().Receipts {
			got = append(got, verdicts(response))
		}
	}
	if want := []string{"received", "", "malformed received"}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestASessionSaysWhyItEnds(t *testing.T) {
	v := start(t, nil)
	equal(t, "no account", v.openSession(t, "from=1").end(), "bad_request")
	equal(t, "no number", v.openSession(t, "account=%v&from=-1", account(5)).end(), "bad_request")

	s := v.openSession(t, "account=%v", account(5))
	s.write([]byte{0xff})
	equal(t, "junk", s.end(), "malformed")

	s = v.openSession(t, "account=%v", account(5))
	go s.write(make([]byte, maxRequestBytes+1))
	equal(t, "a huge request", s.end(), "too_large")

	s = v.openSession(t, "account=%v", account(5))
	s.write(nil)
	s.next() // so the session is being served
	v.restart()
	equal(t, "a validator that stops", s.end(), "catching_up")
}

func TestASessionCountsAsAConnection(t *testing.T) {
	v := start(t, func(_ *exchange, server *http.Server) { limitConnections(server, 1, 2) })
	s := v.openSession(t, "account=%v", account(5))
	s.write(nil)
	s.next()
	if response, err := http.Get(v.url); err == nil {
		response.Body.Close()
		t.Error("a second connection was served")
	}
}
