package node

import (
	"context"
	"io"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	pb "github.com/halyard-exchange/halyard/protocol/halyardv1"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A severedWriter holds everything back while its link is cut.
type severedWriter struct {
	io.Writer
	ctx context.Context
	cut *atomic.Bool
}

func (s severedWriter) Write(p []byte) (int, error) {
	for s.cut.Load() && s.ctx.Err() == nil {
		time.Sleep(10 * time.Millisecond)
	}
	return s.Writer.Write(p)
}

// severable returns an address that leads to target while the link is not cut.
func severable(t *testing.T, target string, cut *atomic.Bool) string {
	port, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { port.Close() })
	pipe := func(to, from net.Conn) {
		_, _ = io.Copy(severedWriter{to, t.Context(), cut}, from)
		to.Close()
	}
	go func() {
		for near, err := port.Accept(); err == nil; near, err = port.Accept() {
			far, err := net.Dial("tcp", target)
			if err != nil {
				near.Close()
				continue
			}
			go pipe(near, far)
			go pipe(far, near)
		}
	}()
	return port.Addr().String()
}

// A cancel is confirmed, and only then is the other validator asked. It may refuse or wait, but must not say that the order is open.
func TestACutOffValidatorDoesNotCallACancelledOrderOpen(t *testing.T) {
	const cutOff = 3 // which the others dial
	for name, wait := range map[string]time.Duration{"control: five seconds later": 5 * time.Second, "at once": 0} {
		t.Run(name, func(t *testing.T) {
			n := newComebackNetwork(t)
			var cut atomic.Bool
			peers := slices.Clone(n.configs[0].Settings.Peers)
			peers[cutOff].Consensus = severable(t, peers[cutOff].Consensus, &cut)
			for v := range cutOff {
				n.configs[v].Settings.Peers = peers
			}
			n.start(0, 1, 2, 3)
			n.ready(0, 1, 2, 3)
			quote := n.do(0, "ana", comebackQuote(), "resting")
			n.setUp("the order", func() bool { return n.status(cutOff).GetBookOrders() == 1 })

			cut.Store(true)
			defer cut.Store(false)
			cancelled := n.do(0, "ana", envelope.Action{Kind: envelope.Cancel, Target: unit.ID(quote.Id)}, "cancelled")
			time.Sleep(wait)
			answer, err := comebackAsk(n.apis[cutOff].GetOrder, &pb.GetOrderRequest{Account: testkit.Address("ana").String(), Id: quote.Id})
			if err == nil && answer.Order.GetStatus() != "cancelled" {
				t.Errorf("block %d has cancelled the order, and GetOrder then says %q, with height %d and no error",
					cancelled.Height, answer.Order.GetStatus(), answer.Order.GetHeight())
			}
		})
	}
}
