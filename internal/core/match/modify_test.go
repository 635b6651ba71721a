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

// Request 0 places the quote, and each of the others modifies it.
func TestAnOrderCanBeModifiedByItsClientIDInItsOwnBlock(t *testing.T) {
	for _, arrival := range [][]unit.Time{{0, 1}, {1, 0}, {0, 1, 2}, {0, 2, 1}, {2, 0, 1}, {0, 1, 0, 1}} {
		v := newWalletVenue(t)
		var requests []*envelope.Envelope
		for _, ms := range arrival {
			change := modifyByName
			if ms == 0 {
				change = nil
			}
			requests = append(requests, v.later(1+ms, change, namedBid(99_000+unit.Ticks(ms))))
		}
		v.commit(requests...)
		if got, want := v.openPrices(), 99_000+unit.Ticks(slices.Max(arrival)); !slices.Equal(got, []unit.Ticks{want}) {
			t.Errorf("after requests %v the open prices are %v, want %v", arrival, got, want)
		}
	}
}

func TestAModificationDoesNotBringBackAnOrderOfItsBlockThatHasEnded(t *testing.T) {
	byName := envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: quoteName}}
	for _, how := range []string{"by ID", "by client ID", "by ID, in an earlier block"} {
		v := newWalletVenue(t)
		quote := v.later(1, nil, namedBid(99_000))
		cancel := v.later(2, nil, envelope.Action{Kind: envelope.Cancel, Target: quote.ID(0)})
		switch how {
		case "by client ID":
			cancel = v.later(2, nil, byName)
		case "by ID, in an earlier block":
			v.commit(quote)
			v.commit(cancel)
		}
		v.commit(quote, cancel, v.later(3, modifyByName, namedBid(99_003)))
		if got := v.openPrices(); got != nil {
			t.Errorf("after a cancel %s the open prices are %v", how, got)
		}
	}
}
