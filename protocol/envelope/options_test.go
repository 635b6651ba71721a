package envelope

import (
	"crypto/ed25519"
	"testing"

	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func signOnTestChain(actions ...Action) (*Envelope, error) {
	return Sign("test", ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)), unit.Address{1}, 1000, actions...)
}

func TestOptionsNeedAnOrderThatTheyFit(t *testing.T) {
	with := func(o Options) Action { return Action{Kind: WithOptions, Options: o} }
	place := func(o Order) Action { return Action{Kind: Place, Order: o} }
	for name, actions := range map[string][]Action{
		"no order":            {with(CancelTaker)},
		"a cancel":            {with(CancelTaker), {Kind: CancelAll}},
		"a trigger":           {with(CancelTaker), place(Order{Trigger: Stop})},
		"two rules":           {with(CancelTaker | CancelBoth), place(Order{})},
		"nothing to replace":  {with(OnlyWhatIsLeft), place(Order{})},
		"reduce-only":         {with(OnlyWhatIsLeft), place(Order{Replaces: 1, ReduceOnly: true})},
		"fill-or-kill":        {with(OnlyWhatIsLeft), place(Order{Replaces: 1, TimeInForce: FOK})},
		"an unknown option":   {with(allOptions + 1), place(Order{})},
		"a shrink to nothing": {{Kind: Shrink, Target: 1}},
	} {
		if _, err := signOnTestChain(actions...); refusal.CodeOf(err) != refusal.Malformed {
			t.Errorf("%s: %v", name, err)
		}
	}
	e, err := signOnTestChain(with(AcrossOwner), place(Order{}), place(Order{}))
	if err != nil || !e.NeedsProtocol2 || e.OptionsOf(1) != AcrossOwner || e.OptionsOf(2) != 0 {
		t.Errorf("got %+v, %v", e, err)
	}
}
