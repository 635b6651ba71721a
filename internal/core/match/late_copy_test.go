package match_test

import (
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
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

// staysAfterNoops reports whether an order outlives its modification, which comes 40 s late. Before that there come
// a noop of its nonce if it is voided, and a number of noops of later nonces.
func staysAfterNoops(t *testing.T, isVoided bool, laterNoops int) bool {
	v := newWalletVenue(t)
	resting := v.request("eve", bid)
	v.commit(resting)
	modification := bid
	modification.Order.Replaces = resting.Nonce
	modify := v.request("eve", modification)
	if isVoided {
		v.want("its noop", v.request("eve", noop), "done")
	}
	for range laterNoops {
		v.want("a later noop", v.requestAt(v.time+unit.Millisecond, "eve", "eve", noop), "done")
	}
	v.time += 40 * unit.Second
	v.commitPastTheGate(modify)
	return slices.Contains(v.evesOrders(), resting.Nonce)
}

// Promise P8: a replacement that has committed ends its old order.
func TestNoopsOfOtherNoncesDoNotVoidALateModification(t *testing.T) {
	for _, noops := range []int{1, 64, 65, 400} {
		if staysAfterNoops(t, false, noops) {
			t.Errorf("after %d noops of other nonces, the old order stays", noops)
		}
	}
}

func TestALateModificationStaysVoidHoweverManyNoopsFollowItsOwn(t *testing.T) {
	for _, noops := range []int{63, 64, 65, 400} {
		if !staysAfterNoops(t, true, noops) {
			t.Errorf("after %d more noops, the old order is cancelled", noops)
		}
	}
}

func TestANoopThatTheBookCannotKeepIsRefusedUntilTheOldOrdersEnd(t *testing.T) {
	g := testkit.Genesis(4, 1)
	g.Accounts = append(g.Accounts, genesis.Account{Address: wallet("eve"), Collateral: 50 * unit.USD}) // for ten orders
	v := walletVenue{newVenue(t, g)}
	resting := v.request("eve", bid)
	v.want("the order", resting, "resting")
	for range 64 + 10 {
		v.want("a noop", v.request("eve", noop), "done")
	}
	v.time += 120 * unit.Second
	spared := v.request("eve", bid)
	v.want("one noop too many", v.request("eve", noop), "refused rate_limited")
	v.want("the order that it would have voided", spared, "resting")
	v.commit(v.request("eve", envelope.Action{Kind: envelope.Cancel, Target: resting.Nonce}))
	v.want("a noop once the old order has ended", v.request("eve", noop), "done")
}

func TestAModificationThatProtocol1VoidedStaysVoid(t *testing.T) {
	g := testkit.Genesis(4, 1)
	g.Accounts = append(g.Accounts, genesis.Account{Address: wallet("eve"), Collateral: 1000 * unit.USD})
	g.Upgrade.Height = 80
	v := walletVenue{newVenue(t, g)}
	resting := v.request("eve", bid)
	v.commit(resting)
	modification := bid
	modification.Order.Replaces = resting.Nonce
	modify := v.request("eve", modification)
	for v.height <= g.Upgrade.Height { // Protocol 1 forgets the first of these, which is the modification's own.
		v.want("a noop", v.request("eve", noop), "done")
	}
	v.time += 40 * unit.Second
	v.commitPastTheGate(modify)
	if !slices.Contains(v.evesOrders(), resting.Nonce) {
		t.Error("the old order is cancelled")
	}
}

func TestAModificationByAWalletThatABlockCannotNoteIsNotDroppedAndThenCarriedOut(t *testing.T) {
	v, crowd := newCrowdOfWallets(t)
	resting := v.request("eve", bid)
	v.commit(resting)
	modification := bid
	modification.Order.Replaces = resting.Nonce
	modify := v.request("bot", modification)

	first := v.outcome(v.commitUnsigned(append(crowd, modify)...), modify)
	if !slices.Contains(v.evesOrders(), resting.Nonce) {
		t.Error("the old order must stay until the new one can be placed")
	}
	second := v.outcome(v.commitPastTheGate(modify), modify)
	if first != "none" || second != "resting" {
		t.Errorf("the modification's outcome is %q in the full block and %q in the next, which leaves the orders %v", first, second, v.evesOrders())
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

	revocation := v.sign("ana", revokeKey(key))
	first := v.outcome(v.commitPastTheGate(revocation), revocation)
	v.time += 2 * unit.Second
	grant := v.sign("ana", envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: key, Until: v.time + 3600*unit.Second}})
	if got := v.outcome(v.commit(grant), grant); got != "done" {
		t.Fatalf("the grant is %q", got)
	}
	second := v.outcome(v.commitPastTheGate(revocation), revocation)
	if first != "none" || second != "none" || len(v.keysOf(testkit.Address("ana"))) != 1 {
		t.Errorf("the revocation's outcome is %q at first and %q after a later grant, which must stand", first, second)
	}
}
