package match_test

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/eip712"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

var quoteName = unit.ClientID{7}

// later signs a request of eve's, so many milliseconds after the block's time.
func (v walletVenue) later(ms unit.Time, change func(*eip712.Message), actions ...envelope.Action) *envelope.Envelope {
	return testkit.Request(v.g, testkit.Wallet("eve"), wallet("eve"), unit.ID(v.time+ms*unit.Millisecond), change, actions...)
}

func namedBid(price unit.Ticks) envelope.Action {
	return testkit.Place(envelope.Order{Price: price, Size: 10, ClientID: quoteName})
}

func modifyByName(m *eip712.Message) {
	m.Type = eip712.BatchModify
	m.Items[0].TargetName = quoteName
}

func (v walletVenue) openPrices() (prices []unit.Ticks) {
	for _, o := range v.matcher.OpenOrders(wallet("eve")) {
		prices = append(prices, o.Order.Price)
	}
	return prices
}

func TestOfABlocksModificationsByClientIDTheLastSignedRests(t *testing.T) {
	for _, arrival := range [][]unit.Time{{1, 2}, {2, 1}, {1, 2, 3}, {1, 3, 2}, {2, 1, 3}, {3, 1, 2}, {1, 2, 1, 2}} {
		v := newWalletVenue(t)
		v.commit(v.request("eve", namedBid(99_000)))
		var modifications []*envelope.Envelope
		for _, ms := range arrival {
			modifications = append(modifications, v.later(ms, modifyByName, namedBid(99_000+unit.Ticks(ms))))
		}
		v.commit(modifications...)
		if got, want := v.openPrices(), 99_000+unit.Ticks(slices.Max(arrival)); !slices.Equal(got, []unit.Ticks{want}) {
			t.Errorf("after modifications %v the open prices are %v, want %v", arrival, got, want)
		}
	}
}

func TestAModificationDoesNotBringBackAQuoteThatWasCancelledInItsBlock(t *testing.T) {
	v := newWalletVenue(t)
	v.commit(v.request("eve", namedBid(99_000)))
	v.commit(
		v.later(1, modifyByName, namedBid(99_001)),
		v.later(2, nil, envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: quoteName}}),
		v.later(3, modifyByName, namedBid(99_003)),
	)
	if got := v.openPrices(); got != nil {
		t.Errorf("the open prices are %v", got)
	}
}
