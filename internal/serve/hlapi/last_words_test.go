package hlapi

import (
	"testing"

	"github.com/stretchr/testify/require"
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
