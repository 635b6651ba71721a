package match_test

import (
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// This test fails if a trading key can use up the ID of its own revocation.
// The thief must see the revocation before its block and get ahead of it, which
// one lying validator can arrange by backdating a batch.
func TestAuditAStolenKeyCannotShadowItsRevocation(t *testing.T) {
	g := testkit.Genesis(4, 1, "owner", "thief")
	v, owner, key := newVenue(t, g), testkit.Address("owner"), testkit.Address("stolen")
	v.commit(v.sign("owner", envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: key, Until: v.time + 3600*unit.Second}}))

	revocation := v.sign("owner", envelope.Action{Kind: envelope.RevokeKey, Account: &envelope.AccountAction{Address: key}})
	shadow := testkit.SignFor(testkit.Key("stolen"), owner, revocation.Nonce, envelope.Action{Kind: envelope.SetLeverage, Account: &envelope.AccountAction{}})
	told := v.outcome(v.commit(shadow, revocation), revocation)
	v.commit(revocation) // sending it again does nothing

	if view, _ := v.state.View(owner); told != "done" || len(view.Keys) > 0 {
		t.Errorf("the owner's proved outcome is %q, and the account has %d keys", told, len(view.Keys))
	}

	// The key tries to trade the account away at the band's edge. Honest gates refuse
	// it now, so its orders come through the lying validator's lane.
	before := v.equity("thief")
	for range 3 {
		size := unit.Lots(v.equity("owner") / unit.USD * 45 / 100)
		for _, o := range []envelope.Order{{Side: unit.Sell, Price: 110_000}, {Side: unit.Buy, Price: 90_000}} {
			o.Size, o.Expiry = size, v.height
			maker := v.sign("thief", testkit.Place(o))
			o.Side, v.nonce = o.Side.Opposite(), v.nonce+1
			v.commitPastTheGate(maker, testkit.SignFor(testkit.Key("stolen"), owner, v.nonce, testkit.Place(o)))
		}
	}
	if taken := v.equity("thief") - before; taken != 0 {
		t.Errorf("the key still works, and took $%v of $1000000", taken)
	}
}
