package envelope

import "errors"

// Options change how the book treats one order. They are an action of their own, just before that order. A block
// carries the orders that fill, so a new field in an order would make it unreadable to clients of protocol 1.
type Options uint8

// The options. An order that meets one of its own account's removes that order and goes on, unless they say otherwise.
const (
	OnlyWhatIsLeft Options = 1 << iota // a replacement is no larger than what is left of its old order
	CancelTaker                        // the order stops at one of its own, which stays
	CancelBoth                         // the order stops at one of its own, which is removed
	AcrossOwner                        // the orders of an owner and all its subaccounts count as its own
	OrKeepOld                          // a replacement is an edit: its old order stays unless it trades or rests. Needs protocol 4.

	allOptions Options = 1<<iota - 1
)

// Has reports whether any of those options is set.
func (o Options) Has(options Options) bool { return o&options != 0 }

// OptionsOf is the options of the order in action i.
func (e *Envelope) OptionsOf(i int) Options {
	if i == 0 {
		return 0
	}
	return e.Actions[i-1].Options
}

// IsEdit reports whether action i is a replacement with the option OrKeepOld.
func (e *Envelope) IsEdit(i int) bool { return e.OptionsOf(i).Has(OrKeepOld) }

// HasEdit reports whether any action IsEdit. The protocols before 4 find such an envelope malformed.
func (e *Envelope) HasEdit() bool { return e.NeedsProtocol2 && e.hasAction(e.IsEdit) }

// NeedsProtocol4 reports whether e has an edit, or an action on vaults or rewards.
func (e *Envelope) NeedsProtocol4() bool {
	return e.NeedsProtocol2 && e.hasAction(func(i int) bool { return e.IsEdit(i) || e.Actions[i].Kind.NeedsProtocol4() })
}

// checkOptions says what is wrong with the options among an envelope's actions, if anything is.
func checkOptions(actions []Action) error {
	for i := range actions {
		if actions[i].Kind != WithOptions {
			continue
		}
		if i+1 == len(actions) || actions[i+1].Kind != Place {
			return errors.New("options must be followed by their order")
		}
		switch options, o := actions[i].Options, &actions[i+1].Order; {
		case o.Trigger != NoTrigger:
			return errors.New("an order with a trigger takes no options")
		case options.Has(CancelTaker) && options.Has(CancelBoth):
			return errors.New("an order has one rule for self-trades")
		case options.Has(OnlyWhatIsLeft) && (o.Replaces == 0 || o.ReduceOnly || o.TimeInForce == FOK):
			return errors.New("only a replacement that is neither reduce-only nor fill-or-kill can be held to what is left")
		case options.Has(OrKeepOld) && (o.Replaces == 0 || !o.TimeInForce.Rests() || o.Link != Unlinked):
			return errors.New("only a replacement that can rest, and brings no exits of its own, can keep its old order")
		}
	}
	return nil
}
