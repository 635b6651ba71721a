package hlapi

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/solo"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// patience ends a wait that should not have been long at all.
const patience = time.Minute

// chain is a network of one with a history. Markets are at $1,000, with a tick of
// $0.01 and a lot of 0.01.
type chain struct {
	*solo.Chain
	unneeded

	t     testing.TB
	nonce atomic.Int64

	stopHistory func()
}

// unneeded stands for the methods that only the native API calls.
type unneeded struct{ api.Node }

func wallet(name string) *signature.WalletKey {
	return new(signature.WalletKey(unit.Sum([]byte(name))))
}

var ana, ben, nobody = wallet("ana"), wallet("ben"), wallet("nobody")

// newChain gives ana and ben $100,000 each, and makes the first block.
func newChain(t testing.TB, changes ...func(*genesis.Genesis)) *chain {
	g := testkit.Genesis(1, 3)
	g.Rules.NonceBehind, g.Rules.NonceAhead = hour, hour // however slow the machine
	for _, key := range []*signature.WalletKey{ana, ben} {
		g.Accounts = append(g.Accounts, genesis.Account{Address: key.Address(), Collateral: 100_000 * unit.USD})
	}
	for _, change := range changes {
		change(g)
	}
	c := &chain{Chain: solo.New(t, g), t: t}
	c.stopHistory = c.run(c.OpenHistory().Run)
	c.nonce.Store(time.Now().Add(10 * time.Minute).UnixMilli()) // so that no IOC order expires
	c.commit()
	return c
}

// run runs a part until the test ends, or stop is called.
func (c *chain) run(part func(context.Context) error) (stop func()) {
	var running sync.WaitGroup
	ctx, cancel := context.WithCancel(c.t.Context())
	running.Go(func() { _ = part(ctx) })
	stop = func() {
		cancel()
		running.Wait()
	}
	c.t.Cleanup(stop)
	return stop
}

// commit is Commit, and waits until the history has the block.
func (c *chain) commit(others ...*envelope.Envelope) {
	r := c.Commit(others...)
	if err := c.History().Await(c.t.Context(), r.Header.Height); err != nil {
		c.t.Error(err)
	}
	eventually(c.t, "the history has the block's orders", func() bool { _, book := c.History().Height(); return book >= r.Header.Height })
}

// signed is a request as it is posted, and as it is gossiped.
type signed struct {
	json []byte
	*envelope.Envelope
}

func (c *chain) sign(key *signature.WalletKey, actions ...envelope.Action) signed {
	return c.signAt(unit.Time(c.nonce.Add(1))*unit.Millisecond, key, actions...)
}

func (c *chain) signAt(at unit.Time, key *signature.WalletKey, actions ...envelope.Action) signed {
	text, e, err := hyperliquid.Sign(c.Genesis, key, key.Address(), unit.ID(at), actions...)
	if err != nil {
		c.t.Fatal(err)
	}
	return signed{text, e}
}

// rest commits a request that some other validator took.
func (c *chain) rest(key *signature.WalletKey, actions ...envelope.Action) signed {
	r := c.sign(key, actions...)
	c.commit(r.Envelope)
	return r
}

// buy and sell take whole contracts and dollars, in M0.
func buy(size, price int64, options ...func(*envelope.Order)) envelope.Action {
	o := envelope.Order{Side: unit.Buy, Size: unit.Lots(100 * size), Price: unit.Ticks(100 * price)}
	for _, option := range options {
		option(&o)
	}
	return testkit.Place(o)
}

func sell(size, price int64, options ...func(*envelope.Order)) envelope.Action {
	return buy(size, price, append(options, func(o *envelope.Order) { o.Side = unit.Sell })...)
}

func ioc(o *envelope.Order)      { o.TimeInForce = envelope.IOC }
func postOnly(o *envelope.Order) { o.TimeInForce = envelope.PostOnly }
func named(o *envelope.Order)    { o.ClientID = unit.ClientID{15: 7} }

const name = "0x00000000000000000000000000000007"

func cancel(id unit.ID) envelope.Action { return envelope.Action{Kind: envelope.Cancel, Target: id} }

var cancelNamed = envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: unit.ClientID{15: 7}}}

// validator is one API port on a chain, with a gate of its own.
type validator struct {
	*chain
	server *Server
	url    string
}

// serve starts a validator whose timeouts never pass, unless tune says so.
func (c *chain) serve(tune ...func(*Server)) *validator { return c.serveAs(c, tune...) }

// serveAs is serve with another node behind the port.
func (c *chain) serveAs(node api.Node, tune ...func(*Server)) *validator {
	logger := slog.New(slog.NewTextHandler(failOnLog{c.t}, nil))
	port := api.Handler(node, c.Archive, logger)
	s := New(Config{Node: c, Port: port, Archive: c.Archive, History: c.History(), Logger: logger})
	s.times = timeouts{answer: patience, suspect: patience, trail: patience, silence: 10 * patience, stall: patience, idle: patience, reconnect: patience}
	s.times.acknowledge = 10 * patience
	for _, tune := range tune {
		tune(s)
	}
	c.run(s.Run)
	listener, server := must(net.Listen("tcp", "127.0.0.1:0")), api.NewServer(port)
	go func() { _ = server.Serve(listener) }()
	c.t.Cleanup(func() { _ = server.Close() })
	return &validator{c, s, "http://" + listener.Addr().String()}
}

// failOnLog fails the test: this package logs only its own faults.
type failOnLog struct{ t testing.TB }

func (f failOnLog) Write(line []byte) (int, error) {
	f.t.Errorf("logged %s", line)
	return len(line), nil
}

// reading is some JSON that a client got.
type reading struct {
	t      testing.TB
	status int
	text   []byte
}

// at follows keys and indexes, separated by dots. "#" is a list's length.
func (r reading) at(path string) string {
	var value any
	decoder := json.NewDecoder(bytes.NewReader(r.text))
	decoder.UseNumber()
	if err := decoder.Decode(&value); err != nil {
		return fmt.Sprintf("<%v>", err)
	}
	for step := range strings.FieldsFuncSeq(path, func(c rune) bool { return c == '.' }) {
		list, isList := value.([]any)
		fields, _ := value.(object)
		if i, err := strconv.Atoi(step); err == nil && i < len(list) {
			value = list[i]
		} else if field, ok := fields[step]; ok {
			value = field
		} else if step == "#" && isList {
			value = len(list)
		} else {
			return "<absent>"
		}
	}
	if text, ok := value.(string); ok {
		return text
	}
	return string(encode(value))
}

// has checks pairs of a path and its value. A value that ends in … need only start so.
// A whole number may be given without its ".0", which TestEveryNumberHasAPoint checks.
func (r reading) has(pairs ...any) reading {
	r.t.Helper()
	for i := 0; i < len(pairs); i += 2 {
		got, want := r.at(pairs[i].(string)), fmt.Sprint(pairs[i+1])
		got = strings.ReplaceAll(strings.TrimSuffix(got, ".0"), `.0"`, `"`)
		if start, open := strings.CutSuffix(want, "…"); got != want && (!open || got == "<absent>" || !strings.HasPrefix(got, start)) {
			r.t.Errorf("%s is %s, want %s, in %s", pairs[i], got, want, r.text)
		}
	}
	return r
}

func (r reading) is(status int) reading {
	r.t.Helper()
	if r.status != status {
		r.t.Errorf("HTTP status %d, want %d, with %s", r.status, status, r.text)
	}
	return r
}

func (v *validator) post(path string, body []byte) reading {
	response, err := http.Post(v.url+path, "application/json", bytes.NewReader(body))
	if err != nil {
		v.t.Error(err)
		return reading{t: v.t}
	}
	defer response.Body.Close()
	if kind := response.Header.Get("Content-Type"); kind != "application/json" {
		v.t.Errorf("the reply is %q", kind)
	}
	return reading{v.t, response.StatusCode, must(io.ReadAll(response.Body))}
}

func (v *validator) info(format string, args ...any) reading {
	return v.post("/info", fmt.Appendf(nil, format, args...))
}

// about asks about an account.
func (v *validator) about(key *signature.WalletKey, kind string, more ...string) reading {
	return v.info(`{"type":%q,"user":"%v"%s}`, kind, key.Address(), strings.Join(more, ""))
}

// send posts a request, and returns once it is in the gossip.
func (v *validator) send(r signed) (answer <-chan reading) {
	v.t.Helper()
	answered, before := make(chan reading, 1), v.Gossiped()
	go func() { answered <- v.post("/exchange", r.json) }()
	eventually(v.t, "the request is gossiped or refused", func() bool { return v.Gossiped() > before || len(answered) > 0 })
	return answered
}

// trade posts a request and commits it.
func (v *validator) trade(r signed) reading {
	v.t.Helper()
	answer := v.send(r)
	v.commit()
	return <-answer
}

type client struct {
	t    testing.TB
	conn *websocket.Conn
}

func (v *validator) dial() *client {
	conn, _, err := websocket.Dial(v.t.Context(), v.url+"/ws", nil)
	if err != nil {
		v.t.Fatal(err)
	}
	conn.SetReadLimit(-1)
	v.t.Cleanup(func() { _ = conn.CloseNow() })
	return &client{v.t, conn}
}

func (c *client) say(format string, args ...any) *client {
	c.t.Helper()
	if err := c.conn.Write(c.t.Context(), websocket.MessageText, fmt.Appendf(nil, format, args...)); err != nil {
		c.t.Fatal(err)
	}
	return c
}

func (c *client) read() ([]byte, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), patience)
	defer cancel()
	_, text, err := c.conn.Read(ctx)
	return text, err
}

func (c *client) next() reading {
	c.t.Helper()
	text, err := c.read()
	if err != nil {
		c.t.Fatal(err)
	}
	return reading{t: c.t, text: text}
}

func (c *client) subscribe(format string, args ...any) *client {
	c.t.Helper()
	c.say(`{"method":"subscribe","subscription":`+format+`}`, args...).next().has("channel", "subscriptionResponse")
	return c
}

// closes reads to the socket's end, and checks that the client was told to come again.
func (c *client) closes(reason string) {
	c.t.Helper()
	_, err := c.read()
	for err == nil {
		_, err = c.read()
	}
	if websocket.CloseStatus(err) != websocket.StatusTryAgainLater || !strings.Contains(err.Error(), reason) {
		c.t.Errorf("the socket ended with %v, want %q", err, reason)
	}
}

func eventually(t testing.TB, what string, holds func() bool) {
	t.Helper()
	for deadline := time.Now().Add(patience); !holds(); time.Sleep(time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("waited in vain until %s", what)
		}
	}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
