package client

import (
	"bytes"
	"context"
	"encoding/binary"
	"io"
	"net/http"
	"net/http/httptest"
	"runtime"
	"strings"
	"testing"
	"time"

	"github.com/coder/websocket"
)

// An empty element of a repeated field takes two bytes on the wire, and a whole struct in memory. The client
// reads up to 64 MiB, and decodes it all before it counts anything. This liar sends only a sixteenth of that.
func TestOneAnswerOfALiarCannotTakeGigabytes(t *testing.T) {
	const sent = maxMessageBytes / 16
	empties := func(field byte) []byte { return bytes.Repeat([]byte{field<<3 | 2, 0}, sent/2) }
	const blocksOfAnUpdate, positionsOfAnAccount = 2, 10

	for name, call := range map[string]func(context.Context, *Client){
		"a session": func(ctx context.Context, c *Client) {
			for range c.followSession(c.conns[0], ctx, Subscription{From: Cursor{Height: 2}}) {
			}
		},
		"a query": func(ctx context.Context, c *Client) { _, _ = c.Holdings(ctx, trader) },
	} {
		t.Run(name, func(t *testing.T) {
			update, account := empties(blocksOfAnUpdate), empties(positionsOfAnAccount)
			liar := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
				if !strings.HasPrefix(r.URL.Path, "/session") {
					w.Header().Set("Content-Type", "application/proto")
					_, _ = w.Write(account)
				} else if socket, err := websocket.Accept(w, r, nil); err == nil {
					_ = socket.Write(r.Context(), websocket.MessageBinary, update)
					_ = socket.Close(websocket.StatusNormalClosure, "")
				}
			}))
			liar.Config.Protocols = new(http.Protocols)
			liar.Config.Protocols.SetUnencryptedHTTP2(true)
			liar.Config.Protocols.SetHTTP1(true)
			liar.Start()
			defer liar.Config.Close()
			c, err := New(Config{Genesis: ordinaryChain().genesis, Endpoints: []string{liar.URL}, Key: traderKey, Patience: time.Minute})
			if err != nil {
				t.Fatal(err)
			}
			defer c.Close()

			c.provedAt.Store(new(time.Now())) // or the query would bring a second answer, with a block
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			call(deadline(t), c)
			runtime.ReadMemStats(&after)
			if took := after.TotalAlloc - before.TotalAlloc; took > 16*sent {
				t.Errorf("an answer of %d MiB took %d MiB, so one at the client's limit takes %.1f GiB", sent>>20, took>>20, float64(16*took)/(1<<30))
			}
		})
	}
}

// The JSON of an error expands as a message does, and does not go through the same decoder.
func TestOneErrorOfALiarCannotTakeGigabytes(t *testing.T) {
	const sent = maxMessageBytes / 16
	failure := `{"code":"internal","details":[` + strings.Repeat("{},", sent/3) + `{}]}`
	liar := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if strings.Contains(r.URL.Path, "Stream") {
			w.Header().Set("Content-Type", "application/connect+proto")
			_, _ = w.Write(binary.BigEndian.AppendUint32([]byte{2}, uint32(len(failure)+len(`{"error":}`))))
			_, _ = io.WriteString(w, `{"error":`+failure+`}`)
			return
		}
		w.Header().Set("Content-Type", "application/json")
		w.WriteHeader(http.StatusInternalServerError)
		_, _ = io.WriteString(w, failure)
	}))
	liar.Config.Protocols = new(http.Protocols)
	liar.Config.Protocols.SetUnencryptedHTTP2(true)
	liar.Start()
	defer liar.Config.Close()
	conn := must(NewConn(liar.URL, NewVerifier(ordinaryChain().genesis)))
	defer conn.Close()

	for name, call := range map[string]func(){
		"a call": func() { _, _ = conn.Block(deadline(t), 0) },
		"a stream": func() {
			for range conn.Fills(deadline(t), mine) {
			}
		},
	} {
		var before, after runtime.MemStats
		runtime.ReadMemStats(&before)
		call()
		runtime.ReadMemStats(&after)
		if took := after.TotalAlloc - before.TotalAlloc; took > 16*sent {
			t.Errorf("%s: an error of %d MiB took %d MiB", name, sent>>20, took>>20)
		}
	}
}
