package hlapi

import (
	"context"
	"encoding/json"
	"errors"

	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A query is the body of POST /info, or a subscription. Other fields are ignored.
type query struct {
	Type      string          `json:"type"`
	Coin      string          `json:"coin"`
	User      string          `json:"user"`
	Dex       string          `json:"dex"`
	Interval  string          `json:"interval"`
	SigFigs   int             `json:"nSigFigs"`
	Mantissa  int             `json:"mantissa"`
	Oid       json.RawMessage `json:"oid"`
	ID        int64           `json:"id"` // of a margin table
	Aggregate bool            `json:"aggregateByTime"`
	span
	Req struct { // of a candleSnapshot
		Coin     string `json:"coin"`
		Interval string `json:"interval"`
		span
	} `json:"req"`
}

// span is in milliseconds. An end of 0 means none.
type span struct {
	Start uint64 `json:"startTime"`
	End   uint64 `json:"endTime"`
}

// decode reads a stranger's JSON, and refuses in terms of the JSON rather than of Go.
func decode(text []byte, into any) error {
	err := json.Unmarshal(text, into)
	if e, ok := errors.AsType[*json.UnmarshalTypeError](err); ok {
		return refusal.Errorf(refusal.Malformed, "%.40s cannot stand at %q", e.Value, "."+e.Field)
	} else if err != nil {
		return refusal.Errorf(refusal.Malformed, "that is not JSON: %v", err)
	}
	return nil
}

// A request is a query whose arguments have been checked, at the present moment.
type request struct {
	present
	topic
	*query
	confirmed unit.Height // the answer must take in every block up to this one
}

// A reply says how to answer one type of query.
type reply struct {
	takes arguments
	// costly ones wait their turn among the port's queries. The others are cached or constant.
	costly bool
	answer func(*Server, context.Context, request) (any, error)
}

func cheap(takes arguments, answer func(*Server, request) any) reply {
	return reply{takes: takes, answer: func(s *Server, _ context.Context, r request) (any, error) { return answer(s, r), nil }}
}

// shared answers with what the channel of the same name shows.
func shared(takes arguments, show func(*Server, present, topic) (json.RawMessage, error)) reply {
	return reply{takes: takes, answer: func(s *Server, _ context.Context, r request) (any, error) { return show(s, r.present, r.topic) }}
}

func ofAccount(takes arguments, answer func(*Server, request) any) reply {
	r := cheap(aUser|takes, answer)
	r.costly = true
	return r
}

var replies = map[string]reply{
	"meta":             cheap(0, func(s *Server, _ request) any { return s.encodedMeta() }),
	"allPerpMetas":     cheap(0, func(s *Server, _ request) any { return []any{s.encodedMeta()} }),
	"userFees":         ofAccount(0, func(_ *Server, r request) any { return userFees(r.present, r.user) }),
	"exchangeStatus":   cheap(0, func(_ *Server, r request) any { return object{"time": millis(r.time), "specialStatuses": nil} }),
	"metaAndAssetCtxs": shared(theBook, (*Server).metaAndAssetContexts),
	"allMids":          shared(theBook, (*Server).allMids),
	"l2Book":           shared(aCoin|aRounding|theBook, (*Server).l2Book),

	"marginTable":            {0, false, (*Server).marginTable},
	"predictedFundings":      shared(0, (*Server).predictedFundings),
	"perpsAtOpenInterestCap": cheap(0, func(s *Server, r request) any { return s.atOpenInterestCap(r.present) }),

	"webData2":         {aUser | theBook | theTotals, true, (*Server).askWebData2},
	"userRateLimit":    {aUser | theTotals, true, (*Server).userRateLimit},
	"referral":         {aUser | theTotals, true, (*Server).referral},
	"preTransferCheck": ofAccount(0, (*Server).preTransferCheck),

	"clearinghouseState": ofAccount(0, func(s *Server, r request) any { return s.clearinghouse(r.present, r.user) }),
	"activeAssetData":    ofAccount(aCoin, func(s *Server, r request) any { return s.activeAssetData(r.present, r.user, r.market) }),
	"extraAgents":        ofAccount(0, func(_ *Server, r request) any { return extraAgents(r.present, r.user) }),
	"subAccounts":        ofAccount(0, (*Server).subAccounts),
	"subAccounts2":       ofAccount(0, (*Server).subAccounts2),
	"userRole":           ofAccount(0, func(_ *Server, r request) any { return userRole(r.present, r.user) }),

	"openOrders":                  {aUser | theBook, true, (*Server).openOrders},
	"frontendOpenOrders":          {aUser | theBook, true, (*Server).frontendOpenOrders},
	"orderStatus":                 {aUser | theBook, true, (*Server).orderStatus},
	"historicalOrders":            {aUser | theBook, true, (*Server).historicalOrders},
	"userFills":                   {aUser | anAggregation, true, (*Server).userFills},
	"userFillsByTime":             {aUser | anAggregation | aSpan, true, (*Server).userFillsByTime},
	"twapHistory":                 {aUser | theBook, true, (*Server).twapHistory},
	"userTwapSliceFills":          {aUser, true, (*Server).userTwapSliceFills},
	"userTwapSliceFillsByTime":    {aUser | aSpan, true, (*Server).userTwapSliceFillsByTime},
	"recentTrades":                {aCoin, true, (*Server).recentTrades},
	"candleSnapshot":              {aCoin | anInterval | aSpan, true, (*Server).candles},
	"fundingHistory":              {aCoin | aSpan, true, (*Server).fundingHistory},
	"portfolio":                   {aUser | theTotals, true, (*Server).portfolio},
	"userFunding":                 {aUser | aSpan, true, (*Server).userFunding},
	"userNonFundingLedgerUpdates": {aUser | aSpan, true, (*Server).ledgerUpdates},
}

func (s *Server) info(ctx context.Context, body []byte) (json.RawMessage, error) {
	var q query
	if err := decode(body, &q); err != nil {
		return nil, err
	}
	return s.ask(ctx, &q)
}

func (s *Server) ask(ctx context.Context, q *query) (text json.RawMessage, err error) {
	how, err := replyTo(q.Type)
	if err != nil {
		return nil, err
	}
	if q.Type == "candleSnapshot" {
		q.Coin, q.Interval, q.span = q.Req.Coin, q.Req.Interval, q.Req.span
	}
	r := request{query: q}
	if r.topic, err = s.topicOf(q, how.takes); err != nil {
		return nil, err
	}
	if r.confirmed, err = s.confirm(ctx, q, how.takes); err != nil {
		return nil, err
	}
	if how.takes&theTotals != 0 {
		if err := s.awaitTotals(ctx, r.confirmed); err != nil {
			return nil, err
		}
	}
	answer := func() (err error) {
		if r.present, err = s.now(); err != nil {
			return err
		}
		data, err := how.answer(s, ctx, r)
		if err == nil {
			text = encode(data)
		}
		return err
	}
	switch {
	case q.Type == "orderStatus":
		err = s.Port.Search(ctx, answer)
	case how.costly:
		err = s.Port.Query(ctx, answer)
	default:
		err = answer()
	}
	return text, err
}
