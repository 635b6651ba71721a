package gate

import (
	"testing"
	"time"

	"golang.org/x/time/rate"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/internal/testkit/bubble"
	"github.com/halyard-exchange/halyard/protocol/charter"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Anyone may send a decree, with no account, and each can cost a signature check for every seat.
func TestForgedDecreesUseUpTheirConnectionsCredit(t *testing.T) {
	bubble.Test(t, testForgedDecreesUseUpTheirConnectionsCredit)
}

func testForgedDecreesUseUpTheirConnectionsCredit(t *testing.T) {
	network := testkit.WithOperators(traders())
	v := newValidator(network)
	g := New(v)
	g.doubt = rate.NewLimiter(0, 0)
	decree := testkit.Decree(network, func(d *charter.Decree) { d.Expires = unit.TimeOf(time.Now().Add(time.Hour)) })
	decree.Signatures[0].Signature[0] ^= 1

	forger := connection(t)
	send := func() string { return admit(forger, g, v.sign("stranger", testkit.Enact(decree)).Raw) }
	equal(t, "the first", send(), "bad_signature")
	equal(t, "the second", send(), "overloaded")
	equal(t, "envelopes in the lane", len(v.lane), 0)
}

// A validator that is one block behind may lack a listing, new custodians, or the end of a charter's notice.
func TestARefusalThatRestsOnTheChartersIsProvisional(t *testing.T) {
	network := testkit.WithOperators(traders())
	v := newValidator(network)
	state, height := v.Ledger()
	for name, a := range map[string]envelope.Action{
		"an order in the next market":  testkit.Place(envelope.Order{Market: unit.Market(len(network.Markets)), Size: 1, Price: 1, Expiry: 100}),
		"a deposit of new custodians":  testkit.NewDeposit(1, testkit.Address("ana"), 100*unit.USD),
		"a decree for a later charter": testkit.Enact(testkit.Decree(network, func(d *charter.Decree) { d.Amends++ })),
	} {
		e := v.sign("ana", a)
		if err := state.Admit(e, height, unit.TimeOf(time.Now())); err == nil || !laterBlockCanUndo(e, err) {
			t.Errorf("%s gets %v for good", name, err)
		}
	}
}
