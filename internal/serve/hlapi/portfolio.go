package hlapi

import (
	"context"
	"sort"

	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// maxPoints is about the most that a period of a portfolio shows.
const maxPoints = 200

// periods are those of a portfolio. Hyperliquid gives each twice: for all products, and for perpetuals alone.
var periods = []struct {
	name, perpName string
	length         unit.Time
}{
	{"day", "perpDay", oneDay},
	{"week", "perpWeek", 7 * oneDay},
	{"month", "perpMonth", 30 * oneDay},
	{"allTime", "perpAllTime", unit.MaxID.Time()},
}

// performance is an account's value and profit over one period, as pairs of a time and an amount.
type performance struct {
	Values  [][2]any `json:"accountValueHistory"`
	Profits [][2]any `json:"pnlHistory"`
	Volume  *dollars `json:"vlm,omitempty"`
	// Missed is Halyard's own: the milliseconds of the period of which this node cannot tell. If there are any, it gives
	// no Profits and no Volume, since they would differ from other nodes' and Hyperliquid's clients do not read this field.
	Missed int64 `json:"missedMs,omitempty"`
}

func (s *presenter) portfolio(ctx context.Context, r request) (any, error) {
	valuations, err := s.valuations(ctx, r)
	return portfolioOf(r.present, valuations), err
}

func portfolioOf(now present, valuations []history.Valuation) [][2]any {
	var all, perps [][2]any
	for _, period := range periods {
		p := performanceSince(now.state.Time()-period.length, valuations)
		all = append(all, [2]any{period.name, p})
		perps = append(perps, [2]any{period.perpName, p})
	}
	return append(all, perps...)
}

// valuations refuses if the last of them is not of the present.
func (s *presenter) valuations(ctx context.Context, r request) ([]history.Valuation, error) {
	all, err := s.History.Valuations(ctx, r.user)
	if len(all) > 0 && !s.isRecent(r.present, &all[len(all)-1]) {
		return nil, errNoHistory
	}
	return all, err
}

// performanceSince counts from the last valuation at or before start, or from nothing if there is none.
func performanceSince(start unit.Time, valuations []history.Valuation) performance {
	p := performance{Values: [][2]any{}, Profits: [][2]any{}}
	if len(valuations) == 0 {
		p.Volume = new(dollars)
		return p
	}
	var opening history.Valuation
	earlier := sort.Search(len(valuations), func(i int) bool { return valuations[i].Time > start })
	if earlier > 0 {
		valuations = valuations[earlier-1:]
		opening = valuations[0]
	}
	last := valuations[len(valuations)-1]
	spacing := (last.Time - valuations[0].Time) / maxPoints
	var nextShown unit.Time
	for _, v := range valuations {
		if v.Time < nextShown && v != last {
			continue
		}
		nextShown = v.Time + spacing
		p.Values = append(p.Values, [2]any{millis(v.Time), dollars(v.Equity)})
		p.Profits = append(p.Profits, [2]any{millis(v.Time), dollars(v.Profit() - opening.Profit())})
	}
	if missed := missedSince(start, valuations); missed > 0 {
		p.Profits, p.Missed = [][2]any{}, max(millis(missed), 1)
		return p
	}
	p.Volume = new(dollars(last.Volume - opening.Volume))
	return p
}

// missedSince is for how much of a period this node cannot answer. The valuations begin with the period's opening one.
func missedSince(start unit.Time, valuations []history.Valuation) unit.Time {
	first, last := valuations[0], valuations[len(valuations)-1]
	atOpening := min(first.Missed, max(first.Time-start, 0)) // at most
	// After an absence on either side of the opening valuation, other nodes may open the period at another block.
	for _, v := range valuations[:min(2, len(valuations))] {
		if v.UnsampledFrom != 0 && v.UnsampledFrom < start {
			atOpening = v.Time - v.UnsampledFrom
		}
	}
	return min(last.Missed-first.Missed+atOpening, last.Time-start)
}

// addTotal adds one of an account's totals over all time to a reply, unless this node has missed some of that time or is still counting.
func (s *presenter) addTotal(reply object, p present, field string, total unit.Micros, of *history.Valuation) object {
	if of.Missed == 0 && s.isRecent(p, of) {
		reply[field] = dollars(total)
	}
	return reply
}

func (s *presenter) isRecent(p present, v *history.Valuation) bool {
	return (p.state.Time() - v.Time).Duration() <= s.times.trail
}
