package hlapi

import (
	"encoding/json"

	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

const (
	shownLevels = 20
	// A rounded view reads roundedLevels of the book, or deepestLevels if those are not enough.
	roundedLevels = 2000
	deepestLevels = 20_000
)

// depth is the top of a committed book.
type depth struct {
	bids, asks []block.Level
	height     unit.Height
	time       unit.Time
}

func (s *presenter) depth(p present, market unit.Market, levels int) (*depth, error) {
	if err := s.checkBook(); err != nil {
		return nil, err
	}
	return remember(p.memo, topic{kind: "depth", market: market, levels: levels}, func() (*depth, error) {
		bids, asks, height, err := s.Node.Depth(market, levels)
		if err != nil {
			return nil, err
		}
		record, err := s.Archive.Block(height)
		if err != nil {
			return nil, errNoBook
		}
		return &depth{bids, asks, height, s.timeOf(record)}, nil
	})
}

// mid is nil unless both sides have an order.
func (d *depth) mid(m *genesis.Market) *string {
	if len(d.bids) == 0 || len(d.asks) == 0 {
		return nil
	}
	return new(dollars(unit.Micros(d.bids[0].Price+d.asks[0].Price) * m.Tick / 2).String())
}

// crossedBy reports whether an order would trade with this book.
func (d *depth) crossedBy(side unit.Side, price unit.Ticks) bool {
	opposite := d.asks
	if side == unit.Sell {
		opposite = d.bids
	}
	return len(opposite) > 0 && side.Accepts(price, opposite[0].Price)
}

type level struct {
	Px string `json:"px"`
	Sz string `json:"sz"`
	N  int32  `json:"n"` // orders
}

func describeLevels(m *genesis.Market, levels []block.Level) []level {
	described := make([]level, len(levels))
	for i, l := range levels {
		described[i] = level{px(m, l.Price), sz(m, l.Size), l.Orders}
	}
	return described
}

func (s *presenter) l2Book(p present, t topic) (json.RawMessage, error) {
	prices := shownLevels
	if t.rounding != (rounding{}) {
		prices = roundedLevels
	}
	d, isWhole, err := s.shownDepth(p, t, prices)
	if err == nil && !isWhole {
		d, isWhole, err = s.shownDepth(p, t, deepestLevels)
	}
	if err != nil {
		return nil, err
	}
	return remember(p.memo, t, func() (json.RawMessage, error) {
		m := s.spec(t.market)
		book := object{
			"coin": s.coin(t.market), "time": millis(d.time), "height": d.height,
			"levels": [2][]level{describeLevels(m, d.bids), describeLevels(m, d.asks)},
		}
		if !isWhole {
			book["partial"] = true // Halyard's own: there are orders beyond the last level of a short side
		}
		return encode(book), nil
	})
}

// shownDepth reads so many prices a side, and merges them as the topic asks. A merged level that
// may go on beyond those prices is left out, and the view is then not whole.
func (s *presenter) shownDepth(p present, t topic, prices int) (*depth, bool, error) {
	d, err := s.depth(p, t.market, prices)
	if err != nil || t.rounding == (rounding{}) {
		return d, true, err
	}
	type view struct {
		*depth
		isWhole bool
	}
	key := topic{kind: "merged", market: t.market, rounding: t.rounding, levels: prices}
	v, err := remember(p.memo, key, func() (view, error) {
		m := s.spec(t.market)
		bids, hasAllBids := t.rounding.mergeWhole(m, d.bids, len(d.bids) == prices)
		asks, hasAllAsks := t.rounding.mergeWhole(m, d.asks, len(d.asks) == prices)
		return view{&depth{bids, asks, d.height, d.time}, hasAllBids && hasAllAsks}, nil
	})
	return v.depth, v.isWhole, err
}

// shownBook is the gist of l2Book. A rounded book has none, since it costs too much to read in every block.
func (s *presenter) shownBook(p present, t topic) []block.Level {
	if t.rounding != (rounding{}) {
		return nil
	}
	return s.topLevels(p, t.market, shownLevels)
}

// bestLevels is the gist of bbo.
func (s *presenter) bestLevels(p present, t topic) []block.Level { return s.topLevels(p, t.market, 1) }

// topLevels has up to so many levels of each side. It is nil only if the book cannot be read.
func (s *presenter) topLevels(p present, market unit.Market, levels int) []block.Level {
	d, err := s.depth(p, market, shownLevels)
	if err != nil {
		return nil
	}
	top := append([]block.Level{}, d.bids[:min(levels, len(d.bids))]...)
	return append(top, d.asks[:min(levels, len(d.asks))]...)
}

// best is the first level of each side, or nil.
func (d *depth) best(m *genesis.Market) (best [2]*level) {
	for i, levels := range [2][]block.Level{d.bids, d.asks} {
		if len(levels) > 0 {
			best[i] = &describeLevels(m, levels[:1])[0]
		}
	}
	return best
}

// A rounding merges prices to so many significant figures, the last of which
// goes in steps of mantissa. The zero value merges nothing.
type rounding struct{ figures, mantissa int }

func parseRounding(figures, mantissa int) (rounding, error) {
	switch {
	case figures == 0 && mantissa == 0:
		return rounding{}, nil
	case figures >= 2 && figures <= 5 && mantissa <= 1 && mantissa >= 0:
		return rounding{figures, 1}, nil
	case figures == 5 && (mantissa == 2 || mantissa == 5):
		return rounding{figures, mantissa}, nil
	}
	return rounding{}, refusal.Errorf(refusal.BadRequest, "nSigFigs is from 2 to 5, and with 5 the mantissa may be 1, 2 or 5")
}

// merge rounds bids down and asks up, so that no size shows at a better price than it has.
func (r rounding) merge(m *genesis.Market, levels []block.Level) (merged []block.Level) {
	if r == (rounding{}) {
		return levels
	}
	for _, l := range levels {
		step := r.step(m, l.Price)
		if l.Side == unit.Sell {
			l.Price += step - 1
		}
		l.Price -= l.Price % step
		switch n := len(merged); {
		case n > 0 && merged[n-1].Price == l.Price:
			merged[n-1].Size += l.Size
			merged[n-1].Orders += l.Orders
		case n == shownLevels:
			return merged
		default:
			merged = append(merged, l)
		}
	}
	return merged
}

// mergeWhole is merge for levels that may be only the first of their side. It reports whether it had enough of them.
func (r rounding) mergeWhole(m *genesis.Market, levels []block.Level, mayGoOn bool) ([]block.Level, bool) {
	merged := r.merge(m, levels)
	if !mayGoOn {
		return merged, true
	}
	last := len(merged) - 1
	farthest := r.merge(m, levels[len(levels)-1:])[0]
	if merged[last].Price != farthest.Price {
		return merged, true
	}
	return merged[:last], false
}

// step is the width of a merged level at that price.
func (r rounding) step(m *genesis.Market, price unit.Ticks) unit.Ticks {
	digits, step := unit.Micros(price)*m.Tick, unit.Micros(r.mantissa)
	for range r.figures {
		digits /= 10
	}
	for ; digits > 0; digits /= 10 {
		step *= 10
	}
	return unit.Ticks(max(1, step/m.Tick))
}
