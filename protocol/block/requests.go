package block

import (
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// Bounds on the EIP-712 requests behind a block's orders. Each is carried whole,
// and checked, once however many of its orders fill.
const (
	MaxRequests     = 8192
	MaxRequestBytes = 4 << 20 // in all
)

// sameRequest stands where an excerpt's form would, for an order of a request
// that is already in the list.
const sameRequest = 0

// siblingBytes is the most that such an order takes: that mark, an index in the list and one in the request.
const siblingBytes = 1 + 3 + 2

// leastSignedBytes is less than any order takes that has a signature of its own.
const leastSignedBytes = 96

// firstUses gives the index in a list of the first order of each request.
type firstUses map[string]int

// note returns the index of an earlier order of x's request, or else records x's.
func (f firstUses) note(x *envelope.Excerpt, index int) (first int, repeated bool) {
	if x.Request == nil {
		return 0, false
	}
	if first, repeated = f[x.Request.Encoding()]; !repeated {
		f[x.Request.Encoding()] = index
	}
	return first, repeated
}

// Signed lists the orders whose signatures stand for all of y's.
func (y *Body) Signed() []*envelope.Excerpt {
	signed, firsts := make([]*envelope.Excerpt, 0, len(y.Orders)), firstUses{}
	for i := range y.Orders {
		if _, repeated := firsts.note(&y.Orders[i], i); !repeated {
			signed = append(signed, &y.Orders[i])
		}
	}
	return signed
}

func appendOrders(b []byte, orders []envelope.Excerpt) []byte {
	b, firsts := wire.AppendUint(b, uint64(len(orders))), firstUses{}
	for i := range orders {
		if first, repeated := firsts.note(&orders[i], i); repeated {
			b = wire.AppendUint(wire.AppendUint(append(b, sameRequest), uint64(first)), orders[i].Index)
		} else {
			b = orders[i].Append(b)
		}
	}
	return b
}

func readOrders(r *wire.Reader) (orders []envelope.Excerpt) {
	firsts, requestBytes := firstUses{}, 0
	n := r.Count(2 * MaxMatches)
	// Room is reserved by the bytes that have come, and not by the count that they claim.
	if room := min(n, len(r.Rest())/leastSignedBytes); room > 0 {
		orders = make([]envelope.Excerpt, 0, room)
	}
	for i := 0; i < n && r.Err() == nil; i++ {
		if rest := r.Rest(); len(rest) > 0 && rest[0] == sameRequest {
			orders = append(orders, readSibling(r, orders, firsts))
			continue
		}
		orders = append(orders, envelope.Excerpt{})
		x := &orders[i]
		if x.Read(r); x.Request == nil {
			continue
		}
		requestBytes += len(x.Request.Encoding())
		if _, repeated := firsts.note(x, i); repeated || len(firsts) > MaxRequests || requestBytes > MaxRequestBytes {
			r.Fail("order %d repeats a request, or is one too many", i)
		}
	}
	return orders
}

func readSibling(r *wire.Reader, orders []envelope.Excerpt, firsts firstUses) envelope.Excerpt {
	_, first, index := wire.Uint[uint8](r), int(wire.Uint[uint32](r)), wire.Uint[uint8](r)
	if first < len(orders) {
		if x := &orders[first]; x.Request != nil && firsts[x.Request.Encoding()] == first && index < x.Count {
			return x.Sibling(index)
		}
	}
	r.Fail("order %d is not the first of a request with an action %d", first, index)
	return envelope.Excerpt{}
}
