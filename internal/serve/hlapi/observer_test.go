package hlapi

import (
	"slices"
	"sync"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A silencedObserver has upstreams that give no verdict until the test ends.
type silencedObserver struct {
	*chain
	mu        sync.Mutex
	forwarded []unit.ID
}

func (o *silencedObserver) Forward(envelopes []*envelope.Envelope) func() []error {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, e := range envelopes {
		o.forwarded = append(o.forwarded, e.Nonce)
	}
	return func() []error {
		<-o.t.Context().Done()
		return make([]error, len(envelopes))
	}
}

// In a halt an observer can take seconds to give up on each cancel. If the next were not read meanwhile,
// most would still be unread when trading began again, or when the socket was closed.
func TestACancelDoesNotWaitForAnUpstreamsVerdictOnTheOneBefore(t *testing.T) {
	observer := &silencedObserver{chain: newChain(t)}
	v := observer.serveAs(observer)
	var quotes []unit.ID
	for price := range int64(10) {
		quotes = append(quotes, v.rest(ana, sell(1, 1001+price)).ID(0))
	}
	v.Behind.Store(true)
	socket := v.dial()
	var sent []unit.ID
	for i, quote := range quotes {
		request := v.sign(ana, cancel(quote))
		sent = append(sent, request.Nonce)
		socket.say(postFormat, i, "action", request.json)
	}
	eventually(t, "every cancel is forwarded, in the order sent", func() bool {
		observer.mu.Lock()
		defer observer.mu.Unlock()
		return slices.Equal(observer.forwarded, sent)
	})
}

// An upstream may take a quarter of a second over each call and never be blamed. If each order held the socket for
// that long, a cancel behind forty of them would wait for ten seconds. The last requests find no room to wait for a block.
func TestACancelDoesNotWaitForAnUpstreamsVerdictsOnOrders(t *testing.T) {
	observer := &silencedObserver{chain: newChain(t, func(g *genesis.Genesis) { g.Accounts[1].Collateral = 100_000_000 * unit.USD })}
	v := observer.serveAs(observer)
	first, second := v.rest(ana, sell(1, 1001)), v.rest(ana, sell(1, 1002))
	var requests []signed
	for range maxPosts {
		requests = append(requests, v.sign(ben, buy(1, 990)))
	}
	requests = append(requests, v.sign(ana, cancel(first.ID(0))), v.sign(ana, cancel(second.ID(0))))
	socket := v.dial()
	var sent []unit.ID
	for i, request := range requests {
		sent = append(sent, request.Nonce)
		socket.say(postFormat, i, "action", request.json)
	}
	eventually(t, "every request is forwarded, in the order sent", func() bool {
		observer.mu.Lock()
		defer observer.mu.Unlock()
		return slices.Equal(observer.forwarded, sent)
	})
}
