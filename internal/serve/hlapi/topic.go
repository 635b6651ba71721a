package hlapi

import (
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A topic is what a query or a subscription is about. Only the arguments that
// its kind takes are set, so two that mean the same are equal.
type topic struct {
	kind      string
	market    unit.Market
	user      unit.Address
	interval  string
	rounding  rounding
	aggregate bool // the fills of one order in one block
	levels    int  // of a remembered depth
}

type arguments uint8

const (
	aCoin arguments = 1 << iota
	aUser
	anInterval
	aRounding
	anAggregation
	// These are no fields of a query. They say what its answer must wait for.
	theBook
	aSpan
	theTotals
)

const (
	minute = 60 * unit.Second
	hour   = 60 * minute
	oneDay = 24 * hour
)

// intervals are those of candles, each of which starts at a multiple of its own length.
var intervals = map[string]unit.Time{
	"1m": minute, "3m": 3 * minute, "5m": 5 * minute, "15m": 15 * minute, "30m": 30 * minute,
	"1h": hour, "2h": 2 * hour, "4h": 4 * hour, "8h": 8 * hour, "12h": 12 * hour,
	"1d": oneDay, "3d": 3 * oneDay, "1w": 7 * oneDay, "1M": 30 * oneDay,
}

func (s *describer) topicOf(q *query, takes arguments) (t topic, err error) {
	if t.kind = q.Type; q.Dex != "" {
		return t, refusal.Errorf(refusal.BadRequest, "there is no dex %.40q: all markets are in the default one", q.Dex)
	}
	var ok bool
	if takes&aCoin != 0 {
		if t.market, ok = s.listingOf(s.terms()).markets[q.Coin]; !ok {
			return t, refusal.Errorf(refusal.UnknownMarket, "no coin is named %.40q; meta lists them", q.Coin)
		}
	}
	if takes&aUser != 0 {
		if t.user, err = unit.ParseAddress(q.User); err != nil {
			return t, refusal.Errorf(refusal.BadRequest, "user: %v", err)
		}
	}
	if takes&anInterval != 0 {
		if t.interval = q.Interval; intervals[q.Interval] == 0 {
			return t, refusal.Errorf(refusal.BadRequest, "%.40q is not an interval such as 1m, 4h or 1d", q.Interval)
		}
	}
	t.aggregate = takes&anAggregation != 0 && q.Aggregate
	if takes&aRounding != 0 {
		t.rounding, err = parseRounding(q.SigFigs, q.Mantissa)
	}
	return t, err
}
