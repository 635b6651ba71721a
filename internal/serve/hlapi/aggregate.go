package hlapi

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A fillGroup is fills that are shown as one.
type fillGroup []history.Fill

// Where is the place of the group's first fill. All of them are in one block.
func (g fillGroup) Where() history.Place { return g[0].Place }

// addFill leaves a fill alone, unless the client asked to aggregate by time. It then
// joins the neighbours that one order made in one block, on the same side of the book.
func addFill(groups []fillGroup, f history.Fill, aggregate bool) []fillGroup {
	last := len(groups) - 1
	if aggregate && last >= 0 && ofOneOrder(&groups[last][0], &f) {
		groups[last] = append(groups[last], f)
		return groups
	}
	return append(groups, fillGroup{f})
}

// groupFills groups the fills of one block.
func groupFills(fills []history.Fill, aggregate bool) (groups []fillGroup) {
	for len(fills) > 0 {
		length := 1
		for aggregate && length < len(fills) && ofOneOrder(&fills[0], &fills[length]) {
			length++
		}
		groups, fills = append(groups, fills[:length]), fills[length:]
	}
	return groups
}

// fillGroups is the source of an account's past fills, as they are shown.
func (s *presenter) fillGroups(aggregate bool) source[unit.Address, fillGroup] {
	return entriesOf(s.History.Fills, func(groups []fillGroup, f history.Fill) []fillGroup { return addFill(groups, f, aggregate) })
}

func ofOneOrder(f, g *history.Fill) bool {
	return f.Height == g.Height && f.Order == g.Order && f.Market == g.Market && f.Kind == g.Kind && f.Taker == g.Taker
}

// describeGroup gives the sums and the average price, under the earliest fill's sequence and starting position.
func (s *describer) describeGroup(group *fillGroup) fill {
	fills := *group
	if len(fills) == 1 {
		return s.describeFill(&fills[0])
	}
	sum := slices.MinFunc(fills, func(f, g history.Fill) int { return int(f.Sequence) - int(g.Sequence) })
	sum.Size, sum.Fee, sum.BuilderFee, sum.ClosedPnL = 0, 0, 0, 0
	m := s.spec(sum.Market)
	var value wide.Int
	for i := range fills {
		f := &fills[i]
		sum.Size += f.Size
		sum.Fee += f.Fee
		sum.BuilderFee += f.BuilderFee
		sum.ClosedPnL += f.ClosedPnL
		value = value.Add(valueOf(m, f.Price, f.Size))
	}
	described := s.describeFill(&sum)
	described.Px = averagePrice(m, value, sum.Size)
	return described
}
