package match_test

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/ledger"
	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Promise P21: what has been refused or has ended never takes effect, however late its bytes come again.

func TestAModificationThatANoopVoidedCancelsNothingHoweverLateItComes(t *testing.T) {
	for name, c := range map[string]struct {
		noopAfter unit.Time // the modification's nonce
		late      unit.Time
		stays     bool
	}{
		"within the nonce window":             {late: 10 * unit.Second, stays: true},
		"beyond it":                           {late: 40 * unit.Second, stays: true},
		"after a day":                         {late: 24 * 3600 * unit.Second, stays: true},
		"control: a noop of an earlier nonce": {noopAfter: -unit.Millisecond, late: 40 * unit.Second},
		"control: a noop of a later nonce":    {noopAfter: unit.Millisecond, late: 10 * unit.Second},
	} {
		for _, shed := range []bool{false, true} {
			v := newWalletVenue(t)
			resting := v.request("eve", bid)
			v.commit(resting)
			modification := bid
			modification.Order.Replaces = resting.Nonce
			modify := v.request("eve", modification)
			v.want("the noop", v.requestAt(v.time+c.noopAfter, "eve", "eve", noop), "done")
			if shed {
				modify = modify.WithoutPlacements()
			}
			v.time += c.late
			v.commitPastTheGate(modify)
			if stays := slices.Contains(v.evesOrders(), resting.Nonce); stays != c.stays {
				t.Errorf("%s (shed: %v): that the old order stays is %v", name, shed, stays)
			}
		}
	}
}

func TestARevocationBeyondTheRateIsNotRefusedAndThenCarriedOut(t *testing.T) {
	g := testkit.Genesis(4, 1, "ana")
	g.Rules.EquityPerMessage = genesis.MaxMoney
	v, key := newVenue(t, g), testkit.Address("bot")
	// These IDs use up the rate, and are about to leave the nonce window.
	old := unit.ID(v.time - g.Rules.NonceBehind + unit.Second)
	filler := slices.Repeat([]envelope.Action{{Kind: envelope.CancelAfter}}, 100)
	var flood []*envelope.Envelope
	for i := range unit.ID(ledger.MinMessageRate * g.Rules.NonceBehind / unit.Second / 100) {
		flood = append(flood, testkit.Sign(testkit.Key("ana"), old+100*i, filler...))
	}
	v.commitPastTheGate(flood...)

	revocation := v.sign("ana", envelope.Action{Kind: envelope.RevokeKey, Account: &envelope.AccountAction{Address: key}})
	first := v.outcome(v.commitPastTheGate(revocation), revocation)
	v.time += 2 * unit.Second
	grant := v.sign("ana", envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: key, Until: v.time + 3600*unit.Second}})
	if got := v.outcome(v.commit(grant), grant); got != "done" {
		t.Fatalf("the grant is %q", got)
	}
	second := v.outcome(v.commitPastTheGate(revocation), revocation)
	if first != "none" || second != "done" {
		t.Errorf("the revocation's outcome is %q at first, and %q once there is a key to remove", first, second)
	}
}
