package hlapi

import (
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// afterJumpingOverBlocks is a validator that has a fill and a transfer from before a state sync and after it,
// and knows that it lacks the blocks between.
func afterJumpingOverBlocks(t *testing.T, options ...func(*Server)) *validator {
	c := newChain(t)
	act := func() {
		c.rest(ana, sell(1, 1001))
		c.rest(ben, buy(1, 1001))
		c.rest(ben, envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: ana.Address(), Amount: 20 * unit.USD}})
	}
	act()
	c.stopHistory()
	state, height := c.Ledger()
	if err := c.Archive.Jump(state, height+300); err != nil {
		t.Fatal(err)
	}
	c.Restart()
	c.run(c.OpenHistory().Run)
	act()
	return c.serve(options...)
}

func TestAListFromAStartTimeOfZeroIsWholeOrRefused(t *testing.T) {
	v := afterJumpingOverBlocks(t)
	for _, start := range []string{"1", "0"} { // the first is the control
		t.Run("from "+start, func(t *testing.T) {
			for _, kind := range []string{"userFillsByTime", "userNonFundingLedgerUpdates", "userFunding"} {
				if r := v.about(ana, kind, `,"startTime":`, start); r.status != http.StatusServiceUnavailable {
					t.Errorf("%s: HTTP %d with %s items, although 300 blocks of the span are missing", kind, r.status, r.at("#"))
				}
			}
			r := v.info(`{"type":"candleSnapshot","req":{"coin":"M0","interval":"1h","startTime":%s}}`, start)
			if r.status != http.StatusServiceUnavailable {
				t.Errorf("candleSnapshot: HTTP %d with %s", r.status, r.text)
			}
		})
	}
}

// A fix may refuse, or give only what came after the gap. It may not join the two sides as if nothing lay between.
func TestTheLatestFillsAndPaymentsDoNotSilentlySpanAGap(t *testing.T) {
	v := afterJumpingOverBlocks(t)
	if r := v.about(ana, "userFills"); r.status == http.StatusOK && r.at("#") == "2" {
		t.Error("userFills gives the fills from both sides of 300 missing blocks, and no sign of those")
	}
	for kind, field := range map[string]string{"userFills": "fills", "userNonFundingLedgerUpdates": ledgerUpdatesField} {
		c := v.dial().say(`{"method":"subscribe","subscription":{"type":%q,"user":"%v"}}`, kind, ana.Address())
		for range 2 { // the acknowledgement, and the snapshot
			text, err := c.read()
			r := reading{t: t, text: text}
			if websocket.CloseStatus(err) != -1 || r.at("channel") == "error" {
				break
			}
			if r.at("data."+field+".#") == "2" {
				t.Errorf("the snapshot of %s has the items from both sides of 300 missing blocks, and no sign of those", kind)
			}
		}
	}
}

func TestAFeedThatSpansAGapIsRefusedAndCostsNoOther(t *testing.T) {
	for subscription, liveMessages := range map[string]int{`{"type":"candle","coin":"M0","interval":"1M"}`: 0, `{"type":"trades","coin":"M0"}`: 1} {
		v := afterJumpingOverBlocks(t, reconnectAtOnce)
		socket := v.follow(ana, "orderUpdates").say(`{"method":"subscribe","subscription":%s}`, subscription)
		if r := socket.next(); r.at("channel") != "error" || !strings.Contains(r.at("data"), "not_kept") {
			t.Fatalf("%s is answered with %s", subscription, r.text)
		}
		socket.next().has("channel", "subscriptionResponse") // Otherwise a stock client forgets it after 10 s.
		time.Sleep(50 * time.Millisecond)                    // for a close, if one were to come
		for range 2 {
			v.rest(ana, sell(1, 1001))
			socket.next().has("channel", "orderUpdates", "data.0.status", "open")
			v.rest(ben, buy(1, 1001))
			heard := map[string]reading{}
			for range 1 + liveMessages {
				r := socket.next()
				heard[r.at("channel")] = r
			}
			heard["orderUpdates"].has("data.0.status", "filled")
			if liveMessages > 0 {
				heard["trades"].has("data.#", "1", "data.0.px", "1001")
			}
		}
		if liveMessages > 0 { // While it gives events, the socket has something to lose.
			socket.say(`{"method":"unsubscribe","subscription":%s}`, subscription)
			socket.say(`{"method":"subscribe","subscription":{"type":"candle","coin":"M0","interval":"1M"}}`)
		}
		socket.say(subscribeFormat, "unsubscribe", "orderUpdates", ana.Address()).closes("not_kept")
	}
}

func TestASocketWhoseOnlyFeedSpansAGapHearsEveryLaterFill(t *testing.T) {
	v := afterJumpingOverBlocks(t, reconnectAtOnce)
	socket := v.dial().say(subscribeFormat, "subscribe", "userFills", ana.Address())
	socket.next().has("channel", "error")
	socket.next().has("channel", "subscriptionResponse")
	for range 5 {
		time.Sleep(20 * time.Millisecond) // for a close, if one were to come
		quote := v.rest(ana, sell(1, 1001))
		v.rest(ben, buy(1, 1001))
		socket.next().has("channel", "userFills", "data.fills.0.oid", quote.ID(0))
	}
}

func reconnectAtOnce(s *Server) { s.times.reconnect = time.Millisecond }

func TestASocketEndsOnceItsRefusedFeedCanBeServed(t *testing.T) {
	v := afterJumpingOverBlocks(t, reconnectAtOnce)
	whole := topic{kind: "orderUpdates", user: ana.Address()}
	socket := v.follow(ana, "orderUpdates")
	v.server.feed.mu.Lock()
	for k := range v.server.feed.audiences[whole].members {
		k.watchGap(topic{kind: "userEvents", user: ana.Address()}) // as if it had had a gap, which is now filled
	}
	v.server.feed.mu.Unlock()
	socket.closes("not_kept")
}
