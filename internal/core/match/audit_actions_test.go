package match_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// These tests fail if a few dollars can keep every account action out of a block.

// Eight $10 accounts spend their saved allowances on settings that change nothing.
func TestAuditFreeActionsCannotCrowdOutATopUpOrARevocation(t *testing.T) {
	g := testkit.Genesis(4, 1, "rich")
	addAccount(g, "victim", 100, 0)
	for i := range 8 {
		addAccount(g, fmt.Sprint("bot ", i), 10, 0)
	}
	v, key := newVenue(t, g), testkit.Address("stolen")
	v.commit(v.sign("rich", envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: key, Until: v.time + 3600*unit.Second}}))
	var envelopes []*envelope.Envelope
	for i := range 16 {
		nothing := envelope.Action{Kind: envelope.SetLeverage, Account: &envelope.AccountAction{}}
		envelopes = append(envelopes, v.sign(fmt.Sprint("bot ", i%8), slices.Repeat([]envelope.Action{nothing}, 128)...))
	}
	topUp := v.sign("rich", envelope.Action{Kind: envelope.Transfer, Account: &envelope.AccountAction{Address: testkit.Address("victim"), Amount: 1000 * unit.USD}})
	revocation := v.sign("rich", envelope.Action{Kind: envelope.RevokeKey, Account: &envelope.AccountAction{Address: key}})
	r := v.commit(append(envelopes, topUp, revocation)...)
	if a, b := v.outcome(r, topUp), v.outcome(r, revocation); a != "done" || b != "done" {
		t.Errorf("the top-up is %q and the revocation is %q; the attacker still has $%v a bot", a, b, v.equity("bot 0"))
	}
}

// A cancel in the envelope carries forged deposits past the gate. They spend no allowance,
// so 410 accounts of $10 can do this in every block within their message rates.
func TestAuditForgedDepositsCannotCrowdOutARealOne(t *testing.T) {
	g := testkit.Genesis(4, 1)
	addAccount(g, "victim", 100, 0)
	for i := range 17 {
		addAccount(g, fmt.Sprint("bot ", i), 10, 0)
	}
	v := newVenue(t, g)
	v.commit()
	var envelopes []*envelope.Envelope
	for i := range 17 {
		forged := envelope.Action{Kind: envelope.Deposit, Account: &envelope.AccountAction{Number: 1 << 40, Amount: 10 * unit.USD}} // with no attestation at all
		envelopes = append(envelopes, v.sign(fmt.Sprint("bot ", i), append(slices.Repeat([]envelope.Action{forged}, 127), envelope.Action{Kind: envelope.CancelAll})...))
	}
	deposit := v.sign("victim", testkit.Deposit(1, testkit.Address("victim"), 1000*unit.USD))
	if got := v.outcome(v.commit(append(envelopes, deposit)...), deposit); got != "done" {
		t.Errorf("a properly attested deposit is %q", got)
	}
}
