package block

import (
	"bytes"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/internal/wiretest"
	"github.com/halyard-exchange/halyard/protocol/signature"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// request is unsigned. Each n gives another.
func request(t testing.TB, n, orders int) *envelope.Envelope {
	g := &genesis.Genesis{EIP712: genesis.MainnetDomains(""), Markets: []genesis.Market{{Tick: 1, Lot: 1}}}
	items := slices.Repeat([]eip712.Item{{ClientID: unit.ClientID{1}}}, orders)
	m := &eip712.Message{Type: eip712.Order, Domain: "a", Nonce: 1_800_000_000_000 + uint64(n), Items: items}
	e, err := envelope.Wrap(g, m, signature.Recoverable{}, unit.Address{1}, unit.Address{1})
	if err != nil {
		t.Fatal(err)
	}
	return e
}

func withRequests(t testing.TB) Body {
	a, b := request(t, 0, 3), request(t, 1, 1)
	native := excerpt(t, envelope.Action{Kind: envelope.Place})
	return Body{Orders: []envelope.Excerpt{native, a.Excerpt(2), b.Excerpt(0), a.Excerpt(0), a.Excerpt(1)}}
}

func TestARequestIsCarriedOnce(t *testing.T) {
	body := withRequests(t)
	wiretest.RoundTrip(t, body)
	encoded := body.Append(nil)
	sibling := []byte{sameRequest, 1, 1}
	front, found := bytes.CutSuffix(encoded[:len(encoded)-2], sibling)
	if !found || len(body.Signed()) != 3 {
		t.Fatalf("the body is %x", encoded)
	}
	for name, last := range map[string][]byte{
		"the request again":          body.Orders[4].Append(nil),
		"a native order's sibling":   {sameRequest, 0, 0},
		"a sibling's sibling":        {sameRequest, 3, 1},
		"its own sibling":            {sameRequest, 4, 1},
		"an action beyond the count": {sameRequest, 1, 3},
	} {
		if _, err := wire.Decode[Body](slices.Concat(front, last, []byte{0, 0})); err == nil {
			t.Errorf("%s decodes", name)
		}
	}
}

func TestRequestsAreBounded(t *testing.T) {
	for _, orders := range []int{1, eip712.MaxOrders} {
		var body Body
		for size := 0; size <= MaxRequestBytes && len(body.Orders) <= MaxRequests; {
			e := request(t, len(body.Orders), orders)
			body.Orders, size = append(body.Orders, e.Excerpt(0)), size+len(e.Raw)
		}
		_, beyond := wire.Decode[Body](body.Append(nil))
		body.Orders = body.Orders[:len(body.Orders)-1]
		if _, within := wire.Decode[Body](body.Append(nil)); beyond == nil || within != nil {
			t.Errorf("%d requests of %d orders: %v, and with one more: %v", len(body.Orders), orders, within, beyond)
		}
	}
}

func FuzzBodyWithRequests(f *testing.F) { wiretest.Fuzz(f, withRequests(f)) }
