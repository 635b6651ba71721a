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
		"nothing to keep":     {with(OrKeepOld), place(Order{})},
		"an edit to IOC":      {with(OrKeepOld), place(Order{Replaces: 1, TimeInForce: IOC})},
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

// So it gets no cancel's receipt or priority, and an overloaded validator sheds it whole.
func TestAnEditIsNoCancel(t *testing.T) {
	options, order := Action{Kind: WithOptions, Options: OrKeepOld}, Action{Kind: Place, Order: Order{Replaces: 1}}
	if e, err := signOnTestChain(options, order); err != nil || !e.HasEdit() || e.EndsOrders() {
		t.Errorf("alone: %+v, %v", e, err)
	}
	if e, err := signOnTestChain(options, order, order); err != nil || e.Cancels(1) || !e.Cancels(2) {
		t.Errorf("beside a plain replacement: %+v, %v", e, err)
	}
}
