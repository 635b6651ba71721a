package hlapi

import (
	"context"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// trailingBook is a validator whose depth is of the last block that its book has followed.
type trailingBook struct{ *chain }

func (n trailingBook) Depth(m unit.Market, levels int) (bids, asks []block.Level, height unit.Height, err error) {
	bids, asks, _, err = n.chain.Depth(m, levels)
	return bids, asks, n.Archive.BookHeight(), err
}

// A node is cut off for five seconds, and then gets the blocks that it missed all at once. The newest is fresh, so
// the node is current again, and its book has only just begun to trail. An open socket may be closed, or told nothing yet.
func TestASocketIsNotShownTheBookOfABlockThatTheChainLeftLongAgo(t *testing.T) {
	t.Parallel()
	const away = 5 * time.Second
	c := newChain(t)
	v := c.serve(func(s *Server) { s.Node = trailingBook{c} })
	socket := v.dial().subscribe(`{"type":"l2Book","coin":"M0"}`)
	socket.next().has("channel", "l2Book", "data.height", 1)

	v.Pass(unit.Second)
	old := v.Decide(v.sign(ana, sell(1, 1001)).Envelope)
	left := v.Decide(v.sign(ana, sell(1, 1002)).Envelope).Header.Time.Clock()
	time.Sleep(time.Until(left.Add(away)))
	v.Pass(unit.Time(time.Since(left).Microseconds()))
	v.Decide(v.sign(ana, sell(1, 1003)).Envelope)
	v.Archive.PublishBook(old.Header.Height, old.Statements, old.Terms, old.Depth)

	ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
	defer stop()
	if _, text, err := socket.conn.Read(ctx); err == nil {
		t.Errorf("the socket was shown a book which the chain had left %v before: %s", time.Since(left), text)
	}
}
