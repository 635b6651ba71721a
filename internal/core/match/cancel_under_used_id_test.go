package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// docs/trading/orders.md: a cancel "beats every fill in its own block", "works even under an ID that has been used", and
// reaches the orders "still on their way". Two processes of one account have signed at the same moment here.
func TestACancelByClientIDUnderAUsedIDBeatsTheFillsOfItsBlock(t *testing.T) {
	name := unit.ClientID{7}
	for what, cancel := range map[string]envelope.Action{
		"a cancel of everything": {Kind: envelope.CancelAll},
		"a cancel of the market": {Kind: envelope.CancelMarket},
		"a cancel by client id":  {Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: name}},
	} {
		v := newVenue(t, testkit.Genesis(4, 1, "maker", "taker"))
		quote := v.sign("maker", testkit.Place(envelope.Order{Side: unit.Sell, Price: 100_000, Size: 10, Expiry: 1000, ClientID: name}))
		other := v.sign("maker", envelope.Action{Kind: envelope.CancelByClientID, Order: envelope.Order{ClientID: unit.ClientID{8}}})
		purchase := v.sign("taker", testkit.Place(envelope.Order{TimeInForce: envelope.IOC, Price: 100_000, Size: 10, Expiry: 1000}))
		if r := v.commit(quote, other, testkit.Sign(testkit.Key("maker"), other.Nonce, cancel), purchase); len(r.Fills) > 0 {
			t.Errorf("%s is in the block, and the quote is %q", what, v.outcome(r, quote))
		}
	}
}
