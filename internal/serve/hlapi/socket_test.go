package hlapi

import (
	"encoding/base64"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net/http"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/coder/websocket"
	"golang.org/x/sync/semaphore"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/serve/api"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const ping = `{"method":"ping"}`

func TestSubscriptionsAreEchoedAndThenServed(t *testing.T) {
	v := newChain(t).serve()
	const book = `{"coin":"M0","mantissa":null,"nSigFigs":null,"type":"l2Book"}`
	c := v.dial().say(`{"method":"subscribe","subscription":` + book + `}`)
	c.next().has("channel", "subscriptionResponse", "data.method", "subscribe", "data.subscription", book)
	c.next().has("channel", "l2Book", "data.levels", "[[],[]]")
	v.Pass(unit.Second)
	v.rest(ana, sell(1, 1001))
	c.next().has("channel", "l2Book", "data.levels.1.0.px", 1001, "data.height", 2)

	c.say(`{"method":"unsubscribe","subscription":`+book+`}`).next().has("data.method", "unsubscribe")
	v.holdsNothing()
	c.say(ping).next().has("", `{"channel":"pong"}`)
}

func TestEveryChannelHearsOfATrade(t *testing.T) {
	v := newChain(t).serve()
	ask := v.rest(ana, sell(1, 1001, named))
	const noMid = `{"markPx":"1000.0","midPx":null}`
	const marksAndMids = `{"M0":` + noMid + `,"M1":` + noMid + `,"M2":` + noMid + `}`
	want := map[string][]any{
		"l2Book":             {"data.levels.1.#", 0},
		"bbo":                {"data.bbo", "[null,null]"},
		"allMids":            {"data.mids.M0", 1000},
		"activeAssetCtx":     {"data.coin", "M0", "data.ctx.openInterest", 1},
		"activeAssetData":    {"data.user", ana.Address(), "data.leverage.value", 20},
		"clearinghouseState": {"data.dex", "", "data.clearinghouseState.assetPositions.0.position.szi", -1},
		"trades":             {"data.0.px", 1001, "data.0.side", "B"},
		"candle":             {"data.c", 1001, "data.n", 1},
		"orderUpdates":       {"data.0.status", "filled", "data.0.order.cloid", name, "data.0.order.sz", 0},
		"userFills":          {"data.isSnapshot", "<absent>", "data.user", ana.Address(), "data.fills.0.oid", ask.ID(0)},
		"userEvents":         {"data.fills.0.sz", 1},

		"allDexsClearinghouseState": {"data.clearinghouseStates.0.0", "", "data.clearinghouseStates.0.1.assetPositions.0.position.szi", -1},
		"assetCtxs":                 {"data.ctxs.#", 3, "data.ctxs.0.openInterest", 1},
		"fastAssetCtxs":             {"data", base64.StdEncoding.EncodeToString(must(deflate([]byte(marksAndMids))))},
		"allDexsAssetCtxs":          {"data.ctxs.0.1.0.openInterest", 1},
		"openOrders":                {"data.user", ana.Address(), "data.orders", "[]"},
		"webData2":                  {"data.openOrders", "[]", "data.clearinghouseState.assetPositions.0.position.szi", -1, "data.cumLedger", 100_000},
		"webData3":                  {"data.userState.user", ana.Address(), "data.perpDexStates.#", 1},
		"userHistoricalOrders":      {"data.isSnapshot", "<absent>", "data.orderHistory.0.status", "filled"},
	}
	// These have tests of their own.
	channels := maps.Clone(channels)
	for _, kind := range slices.Concat(twapChannels, []string{l4Book, "l2", "pac", "spotState", "notification", "userFundings", "userNonFundingLedgerUpdates"}) {
		delete(channels, kind)
	}
	clients := map[string]*client{}
	for kind, c := range channels {
		clients[kind] = v.dial().subscribe("%s", strings.Replace(anyQuery(kind), ana.Address().String(), "0x"+strings.ToUpper(ana.Address().String()[2:]), 1))
		if c.state != nil || (c.backlog != nil && kind != "trades") {
			clients[kind].next().has("channel", c.name)
		}
	}
	v.Pass(2 * unit.Second)
	v.rest(ben, buy(1, 1001))
	for kind, c := range channels {
		if want[kind] == nil {
			t.Errorf("%s is not tested", kind)
		}
		clients[kind].next().has("channel", c.name).has(want[kind]...)
	}
}

func TestTheBestPricesAreSentOnlyWhenTheyChange(t *testing.T) {
	v := newChain(t).serve()
	c := v.dial().subscribe(`{"type":"bbo","coin":"M0"}`)
	c.next()
	v.rest(ana, sell(1, 1002))
	c.next().has("data.bbo.1.px", 1002)
	v.rest(ana, sell(1, 1003))
	v.rest(ana, sell(1, 1001))
	c.next().has("data.bbo.1.px", 1001)
}

func TestASnapshotAndItsFeedHaveEachFillOnce(t *testing.T) {
	const fills = 40
	v := newChain(t).serve()
	v.rest(ana, sell(fills, 1001))
	var trading sync.WaitGroup
	trading.Go(func() {
		for range fills {
			v.rest(ben, buy(1, 1001))
		}
	})
	var clients []*client
	for range 20 {
		clients = append(clients, v.dial().subscribe(`{"type":"userFills","user":"%v"}`, ben.Address()))
	}
	trading.Wait()
	for _, c := range clients {
		for seen, snapshot := 0, "true"; seen < fills && !t.Failed(); snapshot = "<absent>" {
			m := c.next().has("data.isSnapshot", snapshot)
			for i := 0; fmt.Sprint(i) != m.at("data.fills.#"); i, seen = i+1, seen+1 {
				m.has(fmt.Sprintf("data.fills.%d.startPosition", i), seen)
			}
		}
	}
}

func TestPostsAreAnsweredByTheirID(t *testing.T) {
	v := newChain(t).serve()
	const post = `{"method":"post","id":%d,"request":{"type":%q,"payload":%s}}`
	order := v.sign(ana, sell(1, 1001))
	c := v.dial().say(post, 1, "action", order.json).say(post, 2, "info", `{"type":"allMids"}`)
	c.next().has("channel", "post", "data.id", 2, "data.response.type", "info", "data.response.payload.type", "allMids", "data.response.payload.data.M0", 1000)
	v.commit()
	c.next().has("data.id", 1, "data.response.type", "action", "data.response.payload."+first+".resting.oid", order.ID(0))
	c.say(post, 3, "action", `{}`).next().has("data.id", 3, "data.response.payload.status", "err")
	c.say(post, 4, "info", `{}`).next().has("data.id", 4, "data.response.type", "error")
}

func TestASocketThatIsFullOfWaitingOrdersStillPassesOnACancel(t *testing.T) {
	v := newChain(t).serve()
	const post = `{"method":"post","id":%d,"request":{"type":"action","payload":%s}}`
	ask := v.rest(ana, sell(1, 1001))
	c := v.dial()
	for id := range maxPosts + 1 {
		c.say(post, id, v.sign(ben, buy(1, 990)).json)
	}
	c.next().has("data.id", maxPosts, "data.response.payload.code", "overloaded")
	c.say(post, 0, v.sign(ana, cancel(ask.ID(0))).json).next().has("data.response.payload.code", "unknown_outcome")
	v.commit()
	v.about(ana, "openOrders").has("#", 0)
}

func TestAWaitingPostCannotHoldALargeID(t *testing.T) {
	v := newChain(t).serve()
	c := v.dial().say(`{"method":"post","id":"%060000d","request":{"type":"action","payload":%s}}`, 1, v.sign(ana, sell(1, 1001)).json).say(ping)
	if c.next().has("channel", "error"); v.Gossiped() != 0 {
		t.Error("the order was taken")
	}
}

// panicky is a validator with a bug in one query.
type panicky struct{ Node }

func (panicky) OpenOrders(unit.Address) ([]match.OpenOrder, unit.Height, error) { panic("a bug") }

func TestABugEndsTheSocketAndNotTheValidator(t *testing.T) {
	v := newChain(t).serve(func(s *Server) { s.Node, s.Logger = panicky{s.Node}, slog.New(slog.DiscardHandler) })
	if _, err := v.dial().say(`{"method":"post","id":1,"request":{"type":"info","payload":%s}}`, anyQuery("openOrders")).read(); err == nil {
		t.Error("the socket stays open")
	}
	v.dial().say(ping).next().has("channel", "pong")
}

func TestAMistakeLeavesTheSocketOpen(t *testing.T) {
	c := newChain(t).serve().dial()
	c.say(`nonsense`).next().has("channel", "error", "data", "malformed…")
	c.say(`{"method":"dance"}`).next().has("channel", "error")
	c.say(`{"method":"subscribe","subscription":{"type":"trades","coin":"{X}"}}`).next().
		has("data", `Invalid subscription: unknown_market: no coin is named "(X)"; meta lists them: {"type":"trades","coin":"{X}"}`)
	c.say(ping).next().has("channel", "pong")
}

func TestAFeedWithAGapIsEnded(t *testing.T) {
	v := newChain(t).serve()
	c := v.dial().subscribe(`{"type":"orderUpdates","user":"%v"}`, ana.Address())
	v.Decide(v.sign(ana, sell(1, 1001)).Envelope)
	v.commit()
	c.closes("catching_up")
	v.holdsNothing()
}

func TestAFeedWithNoBlocksIsEnded(t *testing.T) {
	c := newChain(t)
	c.Pass(minute) // so that the last block is not too old to subscribe
	c.commit()
	c.serve(func(s *Server) { s.times.silence = 20 * time.Millisecond }).dial().subscribe(`{"type":"trades","coin":"M0"}`).closes("catching_up")
}

func TestAValidatorWithNoBookTakesNoSubscription(t *testing.T) {
	v := newChain(t).serve()
	v.Lag.Store(int64(time.Hour))
	v.dial().say(`{"method":"subscribe","subscription":{"type":"trades","coin":"M0"}}`).next().has("channel", "error", "data", "Invalid subscription: catching_up…")
}

func TestSocketsAreBounded(t *testing.T) {
	v := newChain(t).serve(func(s *Server) { s.sockets = semaphore.NewWeighted(1) })
	c := v.dial()
	if _, response, err := websocket.Dial(t.Context(), v.url+"/ws", nil); err == nil || response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("a socket too many: %v", err)
	}
	for i := range maxSocketUsers {
		c.subscribe(`{"type":"orderUpdates","user":"0x%040d"}`, i+1)
	}
	c.say(`{"method":"subscribe","subscription":{"type":"orderUpdates","user":"%v"}}`, ana.Address()).next().has("channel", "error")

	_ = c.conn.Write(t.Context(), websocket.MessageText, make([]byte, maxRequestBytes+2)) // it may be cut off halfway
	if _, err := c.read(); err == nil {
		t.Error("a message too large was taken")
	}
	v.holdsNothing()
	eventually(t, "its place is free", func() bool { return v.server.sockets.TryAcquire(1) })
}

func TestAnIdleSocketIsClosed(t *testing.T) {
	newChain(t).serve(func(s *Server) { s.times.idle = time.Millisecond }).dial().closes("silent")
}

func TestASlowReaderLosesOnlyItsOwnSocket(t *testing.T) {
	v := newChain(t).serve(func(s *Server) { s.times.stall = 2 * time.Second })
	slow, quick := v.dial(), v.dial().subscribe(`{"type":"trades","coin":"M0"}`)
	slow.subscribe(`{"type":"trades","coin":"M0"}`)
	echoed := fmt.Appendf(nil, `{"method":"unsubscribe","subscription":{"type":"allMids","ballast":"%060000d"}}`, 0)
	var err error
	for err == nil { // it never reads the echoes
		err = slow.conn.Write(t.Context(), websocket.MessageText, echoed)
	}
	v.rest(ana, sell(1, 1001))
	v.rest(ben, buy(1, 1001))
	quick.next().has("channel", "trades")
	_ = errors.Join(quick.conn.CloseNow(), slow.conn.CloseNow())
	v.holdsNothing()
	for range 8 { // No larger piece may have the last quarter.
		eventually(t, "all bytes are given back", func() bool { return v.server.queued.ShareOf(t.Context()).TryAcquire(maxQueuedBytes / 8) })
	}
}

func TestASpentBudgetLeavesRoomForThoseWhoKeepPace(t *testing.T) {
	budget := api.NewBound(4 * freeBytes).ShareOf(t.Context())
	budget.TryAcquire(3 * freeBytes) // which leaves freeBytes
	slow, quick, half := newOutbox(budget), newOutbox(budget), letter{text: make([]byte, freeBytes/2-letterBytes)}
	for i := range 5 {
		if got := slow.put(half); got != (i < 4) {
			t.Errorf("letter %d was taken: %v", i, got)
		}
	}
	for range 10 {
		if !quick.put(half) {
			t.Fatal("a socket that keeps pace was refused")
		}
		quick.release(quick.take())
	}
	if slow.release(slow.take()); slow.put(half) {
		t.Error("a letter followed a gap")
	}
}

// A question can wait for a quorum or a block, and in a halt that is long.
func TestACancelDoesNotWaitBehindAQuestionOnItsSocket(t *testing.T) {
	v := newChain(t).serve(func(s *Server) { s.times.trail = time.Hour })
	const post = `{"method":"post","id":%d,"request":{"type":%q,"payload":%s}}`
	ask := v.rest(ana, sell(1, 1001))
	state, _ := v.Ledger()
	question := fmt.Sprintf(`{"type":"userFillsByTime","user":"%v","startTime":1,"endTime":%d}`, ana.Address(), millis(state.Time())+1)
	c := v.dial().say(post, 1, "info", question).say(post, 2, "action", v.sign(ana, cancel(ask.ID(0))).json)
	eventually(t, "the cancel is gossiped", func() bool { return v.Gossiped() == 1 })

	v.Pass(unit.Second)
	v.commit()
	if answered := c.next().at("data.response.type") + " " + c.next().at("data.response.type"); answered != "info action" && answered != "action info" {
		t.Errorf("the answers are of the types %s", answered)
	}
}

func TestABookIsSentInEachBlockThatChangesIt(t *testing.T) {
	v := newChain(t).serve()
	c := v.dial().subscribe(`{"type":"l2Book","coin":"M0"}`)
	c.next().has("data.levels", "[[],[]]")
	for asks := range int64(10) { // which take far less than its pace
		v.rest(ana, sell(1, 1001+asks))
		c.next().has("data.levels.1.#", 1+asks)
	}
}

func TestASocketThatHasFallenBehindGetsOnlyTheNewestBook(t *testing.T) {
	stateOf := func(kind string, market unit.Market, height unit.Height) letter {
		return letter{state: &shownState{topic: topic{kind: kind, market: market}, height: height}}
	}
	letters := []letter{stateOf("l2Book", 0, 1), stateOf("l2Book", 1, 1), stateOf("bbo", 0, 1), {}, stateOf("l2Book", 0, 2), stateOf("bbo", 0, 2)}
	if newest := newestStates(letters[:4]); newest != nil {
		t.Errorf("a socket that keeps up would skip for %v", newest)
	}
	if newest := newestStates(letters); len(newest) != 1 || newest[letters[0].state.topic] != letters[4].state {
		t.Errorf("the newest are %v", newest)
	}
}
