package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/match"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A thief rests 500 bids of $20 a tick over the index in each of 40 markets. Each is the only survivor
// of a large EIP-712 request. Every later block has to measure the premium over them.
func BenchmarkAnIdleBlockOverBidsFromLargeRequests(b *testing.B) {
	const markets, bids = 40, 500
	g := testkit.Genesis(4, markets)
	key := testkit.Wallet("thief")
	g.Accounts = append(g.Accounts, genesis.Account{Address: key.Address(), Collateral: 10_000_000 * unit.USD})
	v := newVenue(b, g)
	for market := range unit.Market(markets) {
		actions := make([]envelope.Action, eip712.MaxOrders)
		for i := range actions {
			actions[i] = testkit.Place(envelope.Order{Market: market, TimeInForce: envelope.IOC, Price: 90_000, Size: 2})
		}
		actions[0] = testkit.Place(envelope.Order{Market: market, Price: 100_010, Size: 2})
		var requests []*envelope.Envelope
		for i := range bids {
			nonce := unit.ID(v.time + unit.Time(i)*unit.Millisecond)
			requests = append(requests, testkit.Request(g, key, key.Address(), nonce, nil, actions...))
		}
		v.commit(requests...)
		v.time += unit.Second * 3
	}
	v.commit()
	for b.Loop() {
		r := v.matcher.Run(v.state, match.Input{Height: v.height, Time: v.time, Cut: v.state.Cut()})
		if len(r.Body.Impacts) != markets {
			b.Fatalf("%d markets have a premium", len(r.Body.Impacts))
		}
	}
}
