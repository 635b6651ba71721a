package envelope

import (
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// A mass quote is a Quote action and its ladder: the plain post-only orders that follow it. Each level is signed as any
// order is, so a block carries it as one. Only the envelope spells it shortly, in about three bytes.

// LadderAfter is the ladder of the Quote in actions[0]: as many of the next actions as are its levels.
func LadderAfter(actions []Action) []Action {
	end := 1
	for end < len(actions) && actions[end].isLevel(actions[0].Order.Market, actions[1].Order.Expiry) {
		end++
	}
	return actions[1:end]
}

func (a *Action) isLevel(market unit.Market, expiry unit.Height) bool {
	o := &a.Order
	plain := Order{Market: market, Side: o.Side, TimeInForce: PostOnly, Price: o.Price, Size: o.Size, Expiry: expiry}
	return a.Kind == Place && *o == plain && o.Price >= 0 && o.Size >= 0
}

func appendLadder(b []byte, levels []Action) []byte {
	if b = wire.AppendUint(b, uint64(len(levels))); len(levels) > 0 {
		b = wire.AppendUint(b, levels[0].Order.Expiry)
	}
	var previous unit.Ticks
	for i := range levels {
		o := &levels[i].Order
		b = wire.AppendUint(wire.AppendInt(b, o.Price-previous), uint64(o.Size)<<1|uint64(o.Side))
		previous = o.Price
	}
	return b
}

// A ladderReader follows the decoding of an envelope's actions.
type ladderReader struct {
	quote, end int   // the latest Quote's index, and the one after its levels; or zero
	level      Order // the last to be read
}

// follow is told of each action that is not a level, and begins the ladder of a Quote.
// A ladder must be as long as it can be, or one signature would make several envelopes.
func (l *ladderReader) follow(r *wire.Reader, actions []Action, i int) {
	if i > 0 && i == l.end && actions[i].isLevel(l.level.Market, actions[l.quote+1].Order.Expiry) {
		r.Fail("action %d belongs in the ladder before it", i)
	}
	if actions[i].Kind != Quote {
		return
	}
	levels := int(wire.UpTo(r, uint64(len(actions)-i-1)))
	*l = ladderReader{quote: i, end: i + 1 + levels, level: Order{Market: actions[i].Order.Market, TimeInForce: PostOnly}}
	if levels > 0 {
		l.level.Expiry = wire.Uint[unit.Height](r)
	}
}

func (l *ladderReader) readLevel(r *wire.Reader, a *Action) {
	if l.level.Price += wire.Int[unit.Ticks](r); l.level.Price < 0 { // as it also is after an overflow
		r.Fail("a level's price is out of range")
	}
	sizeAndSide := wire.Uint[uint64](r)
	l.level.Size, l.level.Side = unit.Lots(sizeAndSide>>1), unit.Side(sizeAndSide&1)
	*a = Action{Kind: Place, Order: l.level}
}

// Protection has the book pull all of an account's quotes once they have filled Limit within one Window. It then takes
// none for Pause, or for the network's NonceAhead if that is longer. The zero Protection switches that off.
type Protection struct {
	Limit         unit.Micros
	Window, Pause unit.Time
}

// MaxProtectionTime bounds a Protection's Window and its Pause.
const MaxProtectionTime = 3600 * unit.Second

// IsValid reports whether a block would accept p.
func (p Protection) IsValid() bool {
	isInRange := p.Limit > 0 && p.Limit <= genesis.MaxMoney && p.Window > 0 && p.Pause >= 0 && max(p.Window, p.Pause) <= MaxProtectionTime
	return isInRange || p == Protection{}
}

// Action sets p. It borrows the fields of other kinds, so that the millions of other actions are no larger for it.
func (p Protection) Action() Action {
	return Action{Kind: Protect, Order: Order{Price: unit.Ticks(p.Limit), Size: unit.Lots(p.Window)}, Deadline: p.Pause}
}

// Protection is what an action of kind Protect sets.
func (a *Action) Protection() Protection {
	return Protection{Limit: unit.Micros(a.Order.Price), Window: unit.Time(a.Order.Size), Pause: a.Deadline}
}

func (p Protection) append(b []byte) []byte {
	return wire.AppendInt(wire.AppendInt(wire.AppendInt(b, p.Limit), p.Window), p.Pause)
}

func readProtection(r *wire.Reader) Protection {
	return Protection{Limit: wire.Int[unit.Micros](r), Window: wire.Int[unit.Time](r), Pause: wire.Int[unit.Time](r)}
}
