package hlapi

import (
	"slices"

	"github.com/halyard-exchange/halyard/internal/history"
	"github.com/halyard-exchange/halyard/internal/wide"
)

// A fillGroup is fills that are shown as one.
type fillGroup []history.Fill

// groupFills leaves each fill alone, unless the client asked to aggregate by time. It then
// joins the neighbours that one order made in one block, on the same side of the book.
func groupFills(fills []history.Fill, aggregate bool) (groups []fillGroup) {
	for i := range fills {
		if aggregate && i > 0 && ofOneOrder(&fills[i-1], &fills[i]) {
			last := &groups[len(groups)-1]
			*last = fills[i-len(*last) : i+1]
		} else {
			groups = append(groups, fills[i:i+1])
		}
	}
	return groups
}

func ofOneOrder(f, g *history.Fill) bool {
	return f.Height == g.Height && f.Order == g.Order && f.Market == g.Market && f.Kind == g.Kind && f.Taker == g.Taker
}

// describeGroup gives the sums and the average price, under the earliest fill's sequence and starting position.
func (s *Server) describeGroup(group *fillGroup) fill {
	fills := *group
	if len(fills) == 1 {
		return s.describeFill(&fills[0])
	}
	sum := slices.MinFunc(fills, func(f, g history.Fill) int { return int(f.Sequence) - int(g.Sequence) })
	sum.Size, sum.Fee, sum.ClosedPnL = 0, 0, 0
	m := &s.genesis.Markets[sum.Market]
	var value wide.Int
	for i := range fills {
		f := &fills[i]
		sum.Size += f.Size
		sum.Fee += f.Fee
		sum.ClosedPnL += f.ClosedPnL
		value = value.Add(valueOf(m, f.Price, f.Size))
	}
	described := s.describeFill(&sum)
	described.Px = averagePrice(m, value, sum.Size)
	return described
}
