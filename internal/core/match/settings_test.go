package match_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (v *venue) grantKey(key unit.Address) envelope.Action {
	return envelope.Action{Kind: envelope.GrantKey, Account: &envelope.AccountAction{Address: key, Until: v.time + 3600*unit.Second}}
}

func revokeKey(key unit.Address) envelope.Action {
	return envelope.Action{Kind: envelope.RevokeKey, Account: &envelope.AccountAction{Address: key}}
}

func (v *venue) keysOf(account unit.Address) (keys []unit.Address) {
	view, _ := v.state.View(account)
	for _, key := range view.Keys {
		keys = append(keys, key.Address)
	}
	return keys
}

// deliverShuffled commits envelopes in a random order and in random blocks. It returns the last action that took effect.
func (v *venue) deliverShuffled(seed uint64, signed []*envelope.Envelope) (last *envelope.AccountAction) {
	random := rand.New(rand.NewPCG(seed, 0))
	random.Shuffle(len(signed), func(i, j int) { signed[i], signed[j] = signed[j], signed[i] })
	for len(signed) > 0 {
		n := 1 + random.IntN(len(signed))
		for _, done := range v.commit(signed[:n]...).Body.Actions {
			last = done.Action.Account
		}
		signed = signed[n:]
	}
	return last
}

// inSequence has eve sign account actions of one kind, a millisecond apart.
func (v walletVenue) inSequence(kind envelope.Kind, actions ...envelope.AccountAction) (signed []*envelope.Envelope) {
	for i := range actions {
		signed = append(signed, v.requestAt(v.time+unit.Time(i)*unit.Millisecond, "eve", "eve", envelope.Action{Kind: kind, Account: &actions[i]}))
	}
	return signed
}

const shuffles uint64 = 20

func TestTheLeverageThatWasSignedLastStands(t *testing.T) {
	for seed := range shuffles {
		v := newWalletVenue(t)
		signed := v.inSequence(envelope.SetLeverage, []envelope.AccountAction{{Leverage: 2}, {Leverage: 9}, {Leverage: 4}, {Leverage: 7}}...)
		if last := v.deliverShuffled(seed, signed); last.Leverage != 7 {
			t.Errorf("seed %d leaves a leverage of %d", seed, last.Leverage)
		}
	}
}

func TestTheNameThatWasSignedLastStands(t *testing.T) {
	sub := wallet("eve").Subaccount(0)
	for seed := range shuffles {
		v := newWalletVenue(t)
		signed := v.inSequence(envelope.NameSubaccount, []envelope.AccountAction{
			{Address: sub, Name: "first"}, {Address: sub, Name: "second"}, {Address: sub, Name: "last"},
			{Address: wallet("eve").Subaccount(1), Name: "another's"},
		}...)
		v.deliverShuffled(seed, signed)
		if listed := v.state.Subaccounts(wallet("eve")); len(listed) != 2 || listed[0].Name != "last" {
			t.Errorf("seed %d leaves the subaccounts %+v", seed, listed)
		}
	}
}

func TestTheApprovalThatWasSignedLastStands(t *testing.T) {
	for seed := range shuffles {
		v := newWalletVenue(t)
		v.deliverShuffled(seed, v.inSequence(envelope.GrantKey, []envelope.AccountAction{
			{Name: "rotated", Address: wallet("old")}, {Name: "rotated", Address: wallet("new")},
			{Name: "removed", Address: wallet("gone")}, {Name: "removed"},
		}...))
		if keys := v.keysOf(wallet("eve")); !slices.Equal(keys, []unit.Address{wallet("new")}) {
			t.Errorf("seed %d leaves the wallets %v", seed, keys)
		}
	}
}

func TestOfAGrantAndARevocationTheOneSignedLastStands(t *testing.T) {
	revoked, regranted := testkit.Address("revoked"), testkit.Address("regranted")
	for seed := range shuffles {
		v := newGuardedVenue(t)
		v.deliverShuffled(seed, []*envelope.Envelope{
			v.sign("maker", v.grantKey(revoked)), v.sign("maker", revokeKey(revoked)),
			v.sign("maker", v.grantKey(regranted)), v.sign("maker", revokeKey(regranted)), v.sign("maker", v.grantKey(regranted)),
		})
		if keys := v.keysOf(testkit.Address("maker")); !slices.Equal(keys, []unit.Address{regranted}) {
			t.Errorf("seed %d leaves the keys %v", seed, keys)
		}
	}
}

func TestARefusedSettingSupersedesNothing(t *testing.T) {
	v := newWalletVenue(t)
	signed := v.inSequence(envelope.SetLeverage, envelope.AccountAction{Leverage: 5}, envelope.AccountAction{Leverage: 500})
	v.want("the later setting", signed[1], "refused bad_leverage")
	v.want("the earlier one", signed[0], "done")
}

func TestAStolenKeyCannotSupersedeItsRevocation(t *testing.T) {
	v, key := newGuardedVenue(t), testkit.Address("bot")
	v.commit(v.sign("maker", v.grantKey(key)))
	ahead := unit.ID(v.time + 4*unit.Second)
	v.commitPastTheGate(testkit.SignFor(testkit.Key("bot"), testkit.Address("maker"), ahead, revokeKey(key), v.grantKey(key)))
	revocation := v.sign("maker", revokeKey(key))
	if got := v.outcome(v.commit(revocation), revocation); got != "done" {
		t.Errorf("the owner's revocation is %q", got)
	}
}
