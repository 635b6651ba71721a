package match

// An account's equity buys it places for open orders, which bounds the book's memory. Each order takes one place. But a
// large EIP-712 request stays in the book until its last order ends, so its orders together take at least as many places as it needs.
// In protocol 1 each of them took that many.

import (
	"github.com/halyard-exchange/halyard/internal/core/book"
	"github.com/halyard-exchange/halyard/protocol/envelope"
)

// request is the EIP-712 request that the order was signed in, or nil.
func (p *placement) request() *envelope.Request {
	if p.fired != nil {
		return p.fired.Request
	}
	return p.Request
}

// weight is the most places that the order can take.
func (p *placement) weight() int { return 1 + int(bulkOf(p.request())) }

// placesOf is how many places a trader's open orders take.
func (r *frame) placesOf(t *trader) int {
	if r.isProtocol1() {
		return t.Weight()
	}
	return t.Places()
}

// placesFor is how many more they would take with p among them.
func (r *frame) placesFor(p *placement) int {
	bulk := bulkOf(p.request())
	if bulk == 0 || r.isProtocol1() {
		return p.weight()
	}
	return p.trader.PlacesFor([]byte(p.request().Encoding()), bulk) // with which the order's evidence begins
}

// countFreedPlaces is book.CountFreedPlaces by the block's protocol.
func (r *frame) countFreedPlaces(t *trader) func(book.Handle) int {
	if !r.isProtocol1() {
		return r.book.CountFreedPlaces(t.Account)
	}
	return func(h book.Handle) int {
		o, _ := r.book.Order(h)
		return 1 + int(o.Bulk)
	}
}
