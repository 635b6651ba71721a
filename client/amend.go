package client

import (
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// Shrink lets an order fill at most size in all, counting what it has filled. The order keeps its ID and
// its place in the queue, and is cancelled if too little is left. Shrink may overtake that order.
// It is refused for a protected or fill-or-kill order, and cancels one that it has overtaken by a block.
func Shrink(order unit.ID, size unit.Lots) envelope.Action {
	return envelope.Action{Kind: envelope.Shrink, Target: order, Order: envelope.Order{Size: size}}
}

// PlaceWith places an order with options. Pass both actions to one Send. The order's Ticket is the second.
func PlaceWith(options envelope.Options, o envelope.Order) []envelope.Action {
	return []envelope.Action{{Kind: envelope.WithOptions, Options: options}, Place(o)}
}

// Move replaces an order with one that is no larger than what is left of it. So however old the news of
// their fills, an order and all its moves together fill no more than its size. See PlaceWith for the tickets.
func Move(order unit.ID, to envelope.Order) []envelope.Action {
	to.Replaces = order
	return PlaceWith(envelope.OnlyWhatIsLeft, to)
}

// Edit replaces a resting order, which stays as it was unless the new one trades or rests. It needs protocol 4.
// An edit is no cancel: until it has an outcome, a cancel of its ID only withdraws it, so cancel both orders to be rid of both.
// More options may be given, such as OnlyWhatIsLeft. See PlaceWith for the tickets.
func Edit(order unit.ID, to envelope.Order, more envelope.Options) []envelope.Action {
	to.Replaces = order
	return PlaceWith(envelope.OrKeepOld|more, to)
}
