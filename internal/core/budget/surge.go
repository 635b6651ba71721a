package budget

import (
	"github.com/halyard-exchange/halyard/protocol/unit"
	"github.com/halyard-exchange/halyard/protocol/wire"
)

// When a price jumps, makers pull their quotes, and their cancels can need the whole budget. They must get it, or the
// quiet lanes' takers pass the busy lanes' cancels. Liars that place orders only to cancel them make the same claims.
// But a jump is soon over, and liars go on. So cancels may have more than half of the budget, for a bounded time.

const (
	// maxSurge is for how long at a stretch.
	maxSurge = 20 * unit.Second
	// Each second of a surge is made up for by surgeRest seconds in which cancels claim no more than half.
	surgeRest = 9
)

// A surge says whether cancels may have more than half of the budget until the next block.
type surge struct {
	active bool
	spent  unit.Time // in surges, and not yet made up for
}

// next is the surge after a block that came elapsed after the one before.
func (s surge) next(elapsed unit.Time, cancelsClaimOverHalf bool) surge {
	switch {
	case s.active:
		s.spent += elapsed
	case !cancelsClaimOverHalf:
		s.spent = max(s.spent-elapsed/surgeRest, 0)
	}
	s.active = cancelsClaimOverHalf && s.spent < maxSurge
	return s
}

func (s surge) append(b []byte) []byte { return wire.AppendInt(wire.AppendBool(b, s.active), s.spent) }

func readSurge(r *wire.Reader) surge {
	var s surge
	s.active = r.Bool()
	s.spent = wire.Int[unit.Time](r)
	return s
}
