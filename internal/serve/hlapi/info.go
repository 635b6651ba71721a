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
	Type         string          `json:"type"`
	Coin         string          `json:"coin"`
	User         string          `json:"user"`
	VaultAddress string          `json:"vaultAddress"`
	Builder      string          `json:"builder"`
	Dex          string          `json:"dex"`
	Interval     string          `json:"interval"`
	SigFigs      int             `json:"nSigFigs"`
	Mantissa     int             `json:"mantissa"`
	Oid          json.RawMessage `json:"oid"`
	ID           int64           `json:"id"` // of a margin table
	Aggregate    bool            `json:"aggregateByTime"`
	Reversed     bool            `json:"reversed"` // newest first
	// An l2 subscription has these names for a coin, nSigFigs and a mantissa.
	C string `json:"c"`
	S int    `json:"s"`
	M int    `json:"m"`
	span
	Req struct { // of a candleSnapshot
		Coin     string `json:"coin"`
		Interval string `json:"interval"`
		span
	} `json:"req"`
}

// span is in milliseconds. An end of 0 means none.
type span struct {
	Start *uint64 `json:"startTime"`
	End   uint64  `json:"endTime"`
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
	answer func(*presenter, context.Context, request) (any, error)
}

func cheap(takes arguments, answer func(*presenter, request) any) reply {
	return reply{takes: takes, answer: func(s *presenter, _ context.Context, r request) (any, error) { return answer(s, r), nil }}
}

// shared answers with what the channel of the same name shows.
func shared(takes arguments, show func(*presenter, present, topic) (json.RawMessage, error)) reply {
	return reply{takes: takes, answer: func(s *presenter, _ context.Context, r request) (any, error) { return show(s, r.present, r.topic) }}
}

func ofAccount(takes arguments, answer func(*presenter, request) any) reply {
	r := cheap(aUser|takes, answer)
	r.costly = true
	return r
}

var replies = map[string]reply{
	"meta":             cheap(0, func(s *presenter, _ request) any { return s.encodedMeta() }),
	"allPerpMetas":     cheap(0, func(s *presenter, _ request) any { return []any{s.encodedMeta()} }),
	"userFees":         ofAccount(0, func(_ *presenter, r request) any { return userFees(r.present, r.user) }),
	"exchangeStatus":   cheap(0, func(_ *presenter, r request) any { return object{"time": millis(r.time), "specialStatuses": nil} }),
	"metaAndAssetCtxs": shared(theBook, (*presenter).metaAndAssetContexts),
	"allMids":          shared(theBook, (*presenter).allMids),
	"l2Book":           shared(aCoin|aRounding|theBook, (*presenter).l2Book),

	"marginTable":            {0, false, (*presenter).marginTable},
	"predictedFundings":      shared(0, (*presenter).predictedFundings),
	"perpsAtOpenInterestCap": cheap(0, func(s *presenter, r request) any { return s.atOpenInterestCap(r.present) }),

	"webData2":         {aUser | theBook | theTotals, true, (*presenter).askWebData2},
	"userRateLimit":    {aUser | theTotals, true, (*presenter).userRateLimit},
	"referral":         {aUser | theTotals, true, (*presenter).referral},
	"preTransferCheck": ofAccount(0, (*presenter).preTransferCheck),

	"clearinghouseState": ofAccount(0, func(s *presenter, r request) any { return s.clearinghouse(r.present, r.user) }),
	"activeAssetData":    ofAccount(aCoin, func(s *presenter, r request) any { return s.activeAssetData(r.present, r.user, r.market) }),
	"extraAgents":        ofAccount(0, func(_ *presenter, r request) any { return extraAgents(r.present, r.user) }),
	"subAccounts":        ofAccount(0, (*presenter).subAccounts),
	"subAccounts2":       ofAccount(0, (*presenter).subAccounts2),
	"userRole":           ofAccount(0, func(_ *presenter, r request) any { return userRole(r.present, r.user) }),

	"vaultDetails":      {theTotals, true, (*presenter).vaultDetails},
	"vaultSummaries":    {0, true, (*presenter).vaultSummaries},
	"userVaultEquities": ofAccount(0, userVaultEquities),
	"leadingVaults":     ofAccount(0, func(_ *presenter, r request) any { return leadingVaults(r.present, r.user) }),
	"maxBuilderFee":     {aUser, true, (*presenter).maxBuilderFee},
	"approvedBuilders":  ofAccount(0, approvedBuilders),

	"openOrders":                  {aUser | theBook, true, (*presenter).openOrders},
	"frontendOpenOrders":          {aUser | theBook, true, (*presenter).frontendOpenOrders},
	"orderStatus":                 {aUser | theBook, true, (*presenter).orderStatus},
	"historicalOrders":            {aUser | theBook, true, (*presenter).historicalOrders},
	"userFills":                   {aUser | anAggregation, true, (*presenter).userFills},
	"userFillsByTime":             {aUser | anAggregation | aSpan, true, (*presenter).userFillsByTime},
	"twapHistory":                 {aUser | theBook, true, (*presenter).twapHistory},
	"userTwapSliceFills":          {aUser, true, (*presenter).userTwapSliceFills},
	"userTwapSliceFillsByTime":    {aUser | aSpan, true, (*presenter).userTwapSliceFillsByTime},
	"recentTrades":                {aCoin, true, (*presenter).recentTrades},
	"candleSnapshot":              {aCoin | anInterval | aSpan, true, (*presenter).candles},
	"fundingHistory":              {aCoin | aSpan, true, (*presenter).fundingHistory},
	"portfolio":                   {aUser | theTotals, true, (*presenter).portfolio},
	"userFunding":                 {aUser | aSpan, true, (*presenter).userFunding},
	"userNonFundingLedgerUpdates": {aUser | aSpan, true, (*presenter).ledgerUpdates},
}

func (s *Server) info(ctx context.Context, body []byte) (json.RawMessage, error) {
	var q query
	if err := decode(body, &q); err != nil {
		return nil, err
	}
	return s.ask(ctx, &q)
}

// ask needs a context with a lease: see api.Port.Lease.
func (s *Server) ask(ctx context.Context, q *query) (json.RawMessage, error) {
	how, err := replyTo(q.Type)
	if err != nil {
		return nil, err
	}
	if q.Type == "candleSnapshot" {
		q.Coin, q.Interval, q.span = q.Req.Coin, q.Req.Interval, q.Req.span
	}
	r := request{query: q}
	r.topic, err = s.topicOf(q, how.takes)
	if refusal.CodeOf(err) == refusal.UnknownMarket { // A node that is behind may lack the decree that lists it.
		if _, err = s.Port.ConfirmCurrent(ctx); err == nil {
			r.topic, err = s.topicOf(q, how.takes)
		}
	}
	if err != nil {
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
	answer := func(ctx context.Context) (_ []byte, err error) {
		if r.present, err = s.now(); err != nil {
			return nil, err
		}
		data, err := how.answer(s.presenter, ctx, r)
		if err != nil {
			return nil, err
		}
		return encode(data), nil
	}
	switch {
	case q.Type == "orderStatus":
		return s.Port.Search(ctx, answer)
	case how.costly:
		return s.Port.Answer(ctx, answer)
	}
	return answer(ctx)
}
