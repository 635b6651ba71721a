package envelope

import (
	"errors"

	"github.com/halyard-exchange/halyard/protocol/unit"
)

// An exit is a reduce-only order with a trigger: a stop-loss or a take-profit.
// A bracket is one or two exits and, if they are attached to an order, that
// order: their entry. The orders of a bracket stand side by side in one envelope,
// so that they reach the book together or not at all.

// Link is an order's part in a bracket.
type Link uint8

// The links.
const (
	Unlinked     Link = iota
	Entry             // the next one or two actions are its exits
	EntryExit         // an exit that waits for the Entry before it to fill
	PositionExit      // an exit of the position that the account holds when the exit arrives
)

// WholePosition is the size of an exit that closes the position, whatever that
// is when the exit fires. It is the largest size that any order may have, so such
// an exit needs no exception from the rule that no fill exceeds the signed size.
const WholePosition unit.Lots = 5e11

// IsExit reports whether o is a stop-loss or a take-profit that can only reduce a position.
func (o *Order) IsExit() bool { return o.ReduceOnly && o.HasTriggerPrice() }

// ClosesWholePosition reports whether o is an exit that takes its size from the position when it fires.
func (o *Order) ClosesWholePosition() bool { return o.IsExit() && o.Size == WholePosition }

// Bracket returns the actions that place an order with a stop-loss, a take-profit
// or both. It gives each exit the entry's market and the opposite side, and makes
// it reduce-only. An exit with no size gets the entry's. Sign the actions in one envelope.
func Bracket(entry Order, exits ...Order) []Action {
	entry.Link = Entry
	actions := []Action{{Kind: Place, Order: entry}}
	for _, exit := range exits {
		exit.Link = EntryExit
		exit.Market = entry.Market
		exit.Side = entry.Side.Opposite()
		exit.ReduceOnly = true
		if exit.Size == 0 {
			exit.Size = entry.Size
		}
		actions = append(actions, Action{Kind: Place, Order: exit})
	}
	return actions
}

// PositionExits returns the actions that attach a stop-loss, a take-profit or both
// to an open position. It makes each exit reduce-only. An exit with no size closes
// the whole position. Sign the actions in one envelope.
func PositionExits(exits ...Order) []Action {
	var actions []Action
	for _, exit := range exits {
		exit.Link = PositionExit
		exit.ReduceOnly = true
		if exit.Size == 0 {
			exit.Size = WholePosition
		}
		actions = append(actions, Action{Kind: Place, Order: exit})
	}
	return actions
}

// BracketLen is the number of orders in the bracket that begins with actions[0],
// which must be an Entry or a PositionExit. It is 3 at most.
func BracketLen(actions []Action) int {
	exitLink := actions[0].Order.Link
	firstExit := 0
	if exitLink == Entry {
		exitLink = EntryExit
		firstExit = 1
	}
	exits := actions[firstExit:]
	switch {
	case len(exits) == 0 || exits[0].Order.Link != exitLink:
		return firstExit
	case len(exits) > 1 && areSiblings(&exits[0].Order, &exits[1].Order):
		return firstExit + 2
	}
	return firstExit + 1
}

// areSiblings reports whether two neighbours are a stop-loss and a take-profit for the same thing.
func areSiblings(x, y *Order) bool {
	return x.Link == y.Link && x.Market == y.Market && x.Side == y.Side && x.Trigger != y.Trigger
}

// checkBrackets says what is wrong with the links among an envelope's actions, if anything is.
func checkBrackets(actions []Action) error {
	for len(actions) > 0 {
		length := 1
		switch actions[0].Order.Link {
		case EntryExit:
			return errors.New("an order's exits must follow it, and be at most one stop-loss and one take-profit")
		case Entry, PositionExit:
			length = BracketLen(actions)
			if err := checkBracket(actions[:length]); err != nil {
				return err
			}
		}
		actions = actions[length:]
	}
	return nil
}

func checkBracket(bracket []Action) error {
	first := &bracket[0].Order
	for i := range bracket {
		o := &bracket[i].Order
		switch {
		case o.Link == Entry && len(bracket) == 1:
			return errors.New("an entry must be followed by its exits")
		case o.Link == Entry && o.ReduceOnly:
			return errors.New("an order with exits cannot be reduce-only")
		case o.Link != Entry && !o.IsExit():
			return errors.New("an exit must be reduce-only and have a trigger")
		case o.Link == EntryExit && (o.Market != first.Market || o.Side == first.Side):
			return errors.New("an order's exits must be in its market and on the other side")
		case o.Link == EntryExit && o.Replaces != 0:
			return errors.New("an exit that is sent with its entry cannot replace another order")
		}
	}
	return nil
}
