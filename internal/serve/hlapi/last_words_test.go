package hlapi

import (
	"net"
	"net/http"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/halyard-exchange/halyard/internal/serve/api"
)

func TestASocketAnswersItsHeldActionsBeforeItIsClosed(t *testing.T) {
	v := newChain(t).serve()
	order := v.sign(ana, buy(1, 990))
	socket := v.follow(ana, "orderUpdates").say(postFormat, 7, "action", order.json)
	eventually(t, "it is gossiped", func() bool { return v.Gossiped() == 1 })
	v.server.feed.evictAll(v.Archive.Height() + 1) // as a stall does

	answer := socket.next().has("data.id", 7, "data.response.payload.code", "unknown_outcome")
	require.Contains(t, answer.at("data.response.payload.response"), string(encode(order.Nonce)))
	socket.closes("catching_up")
	v.holdsNothing()
}

func TestAServerIsClosedOnlyOnceItsHeldActionsAreAnswered(t *testing.T) {
	v := newChain(t).serve()
	listener, server := must(net.Listen("tcp", "127.0.0.1:0")), api.NewServer(v.server.Port)
	go func() { _ = server.Serve(listener) }()
	v.url = "http://" + listener.Addr().String()
	held := v.send(v.sign(ana, buy(1, 990)))

	time.AfterFunc(100*time.Millisecond, v.server.stop) // A node tells both at once, and either may be first.
	api.Close(server)
	(<-held).is(http.StatusGatewayTimeout).has("code", "unknown_outcome")
}
