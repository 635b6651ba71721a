package hlapi

// The book must be shown within 1.8 s of real time, so this test needs cores to itself.

import (
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// On a slow network every block is some seconds old when it commits. Its book is the present one all the same.
func TestASocketIsShownTheBookOfABlockThatWasSlowToCommit(t *testing.T) {
	t.Parallel()
	const late = 2200 * time.Millisecond
	c := newChain(t)
	v := c.serve(func(s *Server) { s.Node = trailingBook{c} })
	socket := v.dial().subscribe(`{"type":"l2Book","coin":"M0"}`)
	socket.next().has("channel", "l2Book", "data.height", 1)

	v.Pass(unit.Second)
	shown := v.Decide(v.sign(ana, sell(1, 1001)).Envelope)
	cut := v.Decide(v.sign(ana, sell(1, 1002)).Envelope).Header.Time.Clock()
	time.Sleep(time.Until(cut.Add(late)))
	v.Archive.PublishBook(shown.Header.Height, shown.Statements, shown.Terms, shown.Depth)
	socket.next().has("channel", "l2Book", "data.height", shown.Header.Height)
}
