package hlapi

import (
	"strings"
	"sync/atomic"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// oneBlockBehind is a validator whose book, while open is set, has yet to follow the newest block.
type oneBlockBehind struct {
	*chain
	open *atomic.Pointer[[]match.OpenOrder]
}

func (n oneBlockBehind) OpenOrders(account unit.Address) ([]match.OpenOrder, unit.Height, error) {
	orders, height, err := n.chain.OpenOrders(account)
	if old := n.open.Load(); old != nil {
		return append([]match.OpenOrder(nil), *old...), height - 1, err
	}
	return orders, height, err
}

// docs/api/hyperliquid-answers.md: "A socket never skips a trade, a fill or an order update". A bot subscribes and then reads its open
// orders, while the book trails by one block. An order that it reads as open must end on the socket.
func TestAnOrderThatIsOpenAfterSubscribingEndsOnTheSocket(t *testing.T) {
	for name, othersListen := range map[string]bool{"control: others are subscribed": true, "it is the first subscriber": false} {
		t.Run(name, func(t *testing.T) {
			c := newChain(t)
			node := oneBlockBehind{c, new(atomic.Pointer[[]match.OpenOrder])}
			v := c.serve(func(s *Server) { s.Node = node })
			order := v.rest(ana, buy(1, 999))
			if othersListen {
				v.dial().subscribe(`{"type":"orderUpdates","user":"%v"}`, ben.Address())
			}
			before, _, _ := c.OpenOrders(ana.Address())
			node.open.Store(&before)
			filled := v.Decide(v.sign(ben, sell(1, 999, ioc)).Envelope)

			socket := v.dial().subscribe(`{"type":"orderUpdates","user":"%v"}`, ana.Address())
			if v.about(ana, "openOrders").at("#") != "1" {
				return // it was never told that the order is open
			}

			node.open.Store(nil)
			v.Archive.PublishBook(filled.Header.Height, filled.Statements, filled.Terms, filled.Depth)
			v.rest(ana, buy(1, 900)) // so that there is a next message
			if next := socket.next(); !strings.Contains(string(next.text), `"filled"`) {
				t.Errorf("order %d was open after the subscription and has filled, but the socket goes on to order %s",
					order.Nonce, next.at("data.0.order.oid"))
			}
		})
	}
}

func TestTheFirstSubscriberGetsWhatTheBookHasYetToFollow(t *testing.T) {
	v := newChain(t).serve()
	order := v.rest(ana, buy(1, 999))
	filled := v.Decide(v.sign(ben, sell(1, 999, ioc)).Envelope)
	socket := v.dial().subscribe(`{"type":"orderUpdates","user":"%v"}`, ana.Address())

	v.Archive.PublishBook(filled.Header.Height, filled.Statements, filled.Terms, filled.Depth)
	v.rest(ana, buy(1, 900)) // so that there is a next message in any case
	socket.next().has("data.0.order.oid", order.Nonce, "data.0.status", "filled")
}
