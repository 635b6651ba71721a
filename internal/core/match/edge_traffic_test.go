package match

import (
	"cmp"
	"math"

	"github.com/halyard-exchange/halyard/internal/testkit"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// unpricedBlocks is how long traffic with edges leaves market 1 at the price of the genesis.
const unpricedBlocks = 12

// edge draws an envelope that other traffic has too seldom, and may change its nonce.
func (t *traffic) edge(account int, nonce unit.ID) (unit.ID, []envelope.Action) {
	bid := envelope.Order{Price: t.prices[0] / 100 * 100, Size: 40, Expiry: t.height + 20}
	switch t.IntN(8) {
	case 0: // a move that is out of bounds, and a move of that
		move := envelope.Action{Kind: envelope.WithOptions, Options: envelope.OnlyWhatIsLeft}
		first, second := bid, bid
		first.Price, first.Replaces, second.Replaces = math.MaxInt64, t.target(account), nonce+1
		return nonce, []envelope.Action{move, testkit.Place(first), move, testkit.Place(second)}
	case 1: // a shrink in its order's block
		return nonce, []envelope.Action{testkit.Place(t.order(account)), shrinkTo(nonce, unit.Lots(1+t.IntN(3)))}
	case 2: // a cancel or a shrink of an ID that is as far ahead as may be
		t.ahead[account] = unit.ID(t.time) + unit.ID(t.IntN(3*int(t.genesis.Rules.NonceAhead)))
		if t.oneIn(2) {
			return nonce, []envelope.Action{shrinkTo(t.ahead[account], 1)}
		}
		return nonce, []envelope.Action{{Kind: envelope.Cancel, Target: t.ahead[account]}}
	case 3: // the order with that ID
		return cmp.Or(t.ahead[account], nonce), []envelope.Action{testkit.Place(t.order(account))}
	case 4:
		return nonce, []envelope.Action{envelope.Protection{Limit: 1, Window: 1, Pause: unit.Time(t.IntN(30)) * unit.Second}.Action()}
	}
	// A stop that is due and finds no quotes, in the place of the last.
	stop := envelope.Order{
		Side: unit.Sell, TimeInForce: envelope.IOC, Price: 105_000, Size: 2, Expiry: t.height + 40,
		Trigger: envelope.Stop, TriggerPrice: 120_000, Replaces: t.stops[account],
	}
	if t.stops[account] = nonce; t.oneIn(6) {
		stop.Replaces = 0
	}
	return nonce, []envelope.Action{testkit.Place(stop)}
}

func shrinkTo(target unit.ID, size unit.Lots) envelope.Action {
	return envelope.Action{Kind: envelope.Shrink, Target: target, Order: envelope.Order{Size: size}}
}
