package hlapi

import (
	"context"
	"net/http"
	"testing"

	"github.com/halyard-exchange/halyard/internal/orders/gate"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A trailingNode believes that it is current. Confirming its height takes what the test says.
type trailingNode struct {
	*chain
	confirm func() error
}

func (n trailingNode) Confirm(context.Context) (unit.Height, error) {
	err := n.confirm()
	_, height := n.Ledger()
	return height, err
}

func payment(to unit.Address, amount unit.Micros) envelope.Action {
	return envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: to, Amount: amount}}
}

func TestANodeThatIsABlockBehindDoesNotRefuseWhatThatBlockAllows(t *testing.T) {
	c := newChain(t)
	missed := make(chan unit.Micros, 2)
	v := c.serveAs(trailingNode{c, func() error {
		select {
		case amount := <-missed:
			c.rest(ana, payment(nobody.Address(), amount))
		default:
		}
		return nil
	}})
	large := v.sign(nobody, buy(10, 999))
	v.post("/exchange", large.json).is(http.StatusOK).has("code", "unknown_account")
	missed <- 10 * unit.USD
	v.post("/exchange", large.json).is(http.StatusServiceUnavailable).has("code", "catching_up")
	v.post("/exchange", large.json).has("response.data.statuses.0.code", "insufficient_margin")
	missed <- 5000 * unit.USD
	v.post("/exchange", large.json).is(http.StatusServiceUnavailable).has("code", "catching_up")
	v.trade(large).has("response.data.statuses.0.resting.oid", large.Nonce)
}

func TestASocketTakesACancelWhileARefusalWaitsToBeConfirmed(t *testing.T) {
	c := newChain(t)
	cutOff := make(chan struct{})
	v := c.serveAs(trailingNode{c, func() error {
		select {
		case <-cutOff:
		case <-t.Context().Done():
		}
		return gate.ErrCatchingUp
	}})
	const post = `{"method":"post","id":%d,"request":{"type":"action","payload":%s}}`
	socket := v.dial().say(post, 1, v.sign(nobody, buy(1, 999)).json).say(post, 2, v.sign(ana, cancelNamed).json)
	eventually(t, "the cancel is gossiped", func() bool { return v.Gossiped() > 0 })
	close(cutOff)
	socket.next().has("data.id", 1, "data.response.payload.code", "catching_up")
}
