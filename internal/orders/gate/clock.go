package gate

import "github.com/halyard-exchange/halyard/protocol/refusal"

var errWrongClock = refusal.Errorf(refusal.CatchingUp, "this validator's clock differs from its peers', so it cannot judge a nonce; try another")

// A Timekeeper is a Node that can tell when its own clock is wrong.
type Timekeeper interface {
	ClockIsWrong() bool
}

func (g *Gate) clockIsWrong() bool {
	keeper, canTell := g.node.(Timekeeper)
	return canTell && keeper.ClockIsWrong()
}

// restsOnClock reports whether a refusal may be the fault of the node's clock, and not of the envelope.
func restsOnClock(refused error) bool {
	code := refusal.CodeOf(refused)
	return code == refusal.NonceTooOld || code == refusal.NonceTooNew || code == refusal.Expired
}
