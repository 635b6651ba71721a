package hlapi

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/envelope"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// The most in one reply, but see inSpan.
const (
	maxListed  = 2000
	maxCandles = history.MaxLimit
)

func fromMillis(millis uint64) unit.Time {
	return unit.Time(min(millis, uint64(unit.MaxID)/1000)) * unit.Millisecond
}

// end is the last moment of the span, or 0 if it has none.
func (p span) end() unit.Time {
	if p.End == 0 {
		return 0
	}
	return fromMillis(p.End) + unit.Millisecond - 1
}

func (p span) page(limit int, oldest bool) history.Page {
	page := history.Page{To: p.end(), Limit: limit, Oldest: oldest}
	if p.Start != nil {
		page.From = max(fromMillis(*p.Start), 1) // A page from 0 names no start.
	}
	return page
}

// each is never nil, which JSON would write as null.
func each[T, D any](items []T, describe func(*T) D) []D {
	described := make([]D, len(items))
	for i := range items {
		described[i] = describe(&items[i])
	}
	return described
}

type trade struct {
	Coin     string           `json:"coin"`
	Side     string           `json:"side"`
	Px       string           `json:"px"`
	Sz       string           `json:"sz"`
	Time     int64            `json:"time"`
	Tid      uint64           `json:"tid"`
	Hash     string           `json:"hash"`
	Users    *[2]unit.Address `json:"users,omitempty"` // the buyer and the seller
	Height   unit.Height      `json:"height"`          // with Sequence, by which the native API proves it
	Sequence uint32           `json:"sequence"`
}

func (s *describer) describeDeal(at history.Place, d *history.Deal, of unit.Side) trade {
	m := s.spec(d.Market)
	return trade{
		Coin: s.coin(d.Market), Side: side(of), Px: px(m, d.Price), Sz: sz(m, d.Size), Time: millis(at.Time),
		Tid: tradeID(at.Height, at.Sequence), Hash: place(at.Height, uint64(at.Sequence)), Height: at.Height, Sequence: at.Sequence,
	}
}

func (s *describer) describeTrade(t *history.Trade) trade {
	described := s.describeDeal(t.Place, &t.Deal, t.TakerSide)
	described.Users = new([2]unit.Address)
	described.Users[t.TakerSide], described.Users[t.TakerSide.Opposite()] = t.Taker, t.Maker
	return described
}

func (s *presenter) recentTrades(ctx context.Context, r request) (any, error) {
	trades, err := latest(ctx, s.History.Trades, r.market, backlogItems, r)
	return each(trades, s.describeTrade), err
}

type fill struct {
	trade
	Oid        unit.ID  `json:"oid"`
	Cloid      *string  `json:"cloid,omitempty"`
	Crossed    bool     `json:"crossed"`
	Fee        dollars  `json:"fee"`
	FeeToken   string   `json:"feeToken"`
	BuilderFee dollars  `json:"builderFee,omitzero"` // part of Fee
	Dir        string   `json:"dir"`
	TwapID     *unit.ID `json:"twapId"`
	// Haircut is Halyard's own, in a deleveraging: what the account paid toward a bankruptcy.
	// Hyperliquid would close at a worse price instead, so ClosedPnl is net of it.
	Haircut *dollars `json:"haircut,omitempty"`
	// These two, and the cloid, are unknown in a block whose fills came from a peer.
	StartPosition string       `json:"startPosition,omitempty"`
	ClosedPnl     string       `json:"closedPnl,omitempty"`
	Liquidation   *liquidation `json:"liquidation,omitempty"`
}

type liquidation struct {
	User   unit.Address `json:"liquidatedUser"`
	MarkPx string       `json:"markPx,omitempty"` // may be unknown, as ClosedPnl may
	Method string       `json:"method"`
}

func (s *describer) describeFill(f *history.Fill) fill {
	m := s.spec(f.Market)
	fee, haircut := f.Kind.SplitFee(f.Fee, f.Taker)
	described := fill{
		trade: s.describeDeal(f.Place, &f.Deal, f.Side()),
		Oid:   f.Order, Cloid: cloid(f.ClientID), Crossed: f.Taker, Fee: dollars(fee), FeeToken: "USDC", Dir: direction(f),
		BuilderFee: dollars(f.BuilderFee),
	}
	if f.Slice {
		described.TwapID = &f.Order
	}
	if f.Kind == block.Deleverage {
		described.Haircut = new(dollars(haircut))
	}
	if f.Detailed {
		described.StartPosition = sz(m, f.StartPosition)
		described.ClosedPnl = dollars(f.ClosedPnL - haircut).String()
	}
	if s.isSettlement(f) {
		described.Dir, described.Haircut = "Settlement", nil
	} else if f.Taker && f.Kind != block.Trade {
		described.Liquidation = describeLiquidation(m, f)
	}
	return described
}

// isSettlement reports whether a fill closed a position because a decree had ended its market.
func (s *describer) isSettlement(f *history.Fill) bool {
	state, _ := s.ledger()
	return f.Kind.Cause(state.Charters(), f.Market, f.Height, f.Fee) == block.Settlement
}

func describeLiquidation(m *genesis.Market, f *history.Fill) *liquidation {
	if f.Kind == block.Deleverage { // which is at the index, unless the backstop took it
		return &liquidation{User: f.Account, MarkPx: px(m, cmp.Or(f.Index, f.Price)), Method: "backstop"}
	}
	described := &liquidation{User: f.Account, Method: "market"}
	if f.Detailed {
		described.MarkPx = px(m, f.Index)
	}
	return described
}

func direction(f *history.Fill) string {
	towards, from := "Long", "Short"
	if f.Side() == unit.Sell {
		towards, from = from, towards
	}
	switch held := f.Side().Signed(f.StartPosition); {
	case f.Kind == block.Deleverage && !f.Taker && (!f.Detailed || held+f.Size <= 0): // Only the backstop's position can grow so.
		return "Auto-Deleveraging"
	case !f.Detailed:
		return [...]string{unit.Buy: "Buy", unit.Sell: "Sell"}[f.Side()]
	case held >= 0:
		return "Open " + towards
	case held+f.Size <= 0:
		return "Close " + from
	}
	return from + " > " + towards
}

func (s *presenter) userFills(ctx context.Context, r request) (any, error) {
	fills, err := latest(ctx, s.fillGroups(r.aggregate), r.user, maxListed, r)
	return each(fills, s.describeGroup), err
}

func (s *presenter) userFillsByTime(ctx context.Context, r request) (any, error) {
	fills, err := inSpan(ctx, s.fillGroups(r.aggregate), r.user, r)
	return each(fills, s.describeGroup), err
}

type candle struct {
	Start    int64  `json:"t"`
	End      int64  `json:"T"`
	Coin     string `json:"s"`
	Interval string `json:"i"`
	Open     string `json:"o"`
	High     string `json:"h"`
	Low      string `json:"l"`
	Close    string `json:"c"`
	Volume   string `json:"v"`
	Trades   uint64 `json:"n"`
}

func (s *describer) describeCandle(t topic, c *history.Candle) candle {
	m := s.spec(t.market)
	return candle{
		millis(c.Start), millis(c.Start+intervals[t.interval]) - 1, s.coin(t.market), t.interval,
		px(m, c.Open), px(m, c.High), px(m, c.Low), px(m, c.Close), sz(m, c.Volume), c.Trades,
	}
}

// candles lists the latest in the span, oldest first.
func (s *presenter) candles(ctx context.Context, r request) (any, error) {
	list, err := s.History.Candles(ctx, r.market, intervals[r.interval], r.page(maxCandles, false))
	dense := withFlatCandles(list.Items, intervals[r.interval])
	slices.Reverse(dense)
	candles := each(dense, func(c *history.Candle) candle { return s.describeCandle(r.topic, c) })
	return candles, cmp.Or(err, checkCovered(list, r.confirmed))
}

// withFlatCandles gives each quiet interval between two candles one at the last close, as Hyperliquid does: bots take
// a missing one for lost data. The candles are newest first, and it returns at most maxCandles.
func withFlatCandles(traded []history.Candle, interval unit.Time) (dense []history.Candle) {
	for i, c := range traded {
		start := c.Start
		if i > 0 {
			start = traded[i-1].Start - interval
		}
		for ; start > c.Start && len(dense) < maxCandles; start -= interval {
			dense = append(dense, history.Candle{Start: start, Open: c.Close, High: c.Close, Low: c.Close, Close: c.Close})
		}
		if len(dense) < maxCandles {
			dense = append(dense, c)
		}
	}
	return dense
}

// day is a market's last 24 hours.
type day struct {
	PrevDayPx  string  `json:"prevDayPx"`
	DayNtlVlm  dollars `json:"dayNtlVlm"`
	DayBaseVlm string  `json:"dayBaseVlm"`
	// Partial is Halyard's own, and says that the history lacks some of those hours. To refuse
	// would keep a bot from loading the markets, and so would a null if its types are strict.
	Partial bool `json:"partialDay,omitempty"`
}

func (s *presenter) day(p present, market unit.Market) day {
	days, err := remember(p.memo, topic{kind: "days"}, func() (history.List[history.Candle], error) {
		ctx, cancel := context.WithTimeout(s.stopped, 10*time.Millisecond) // a day can do without its last block
		defer cancel()
		return s.History.Days(ctx)
	})
	var sum history.Candle
	if err == nil && int(market) < len(days.Items) {
		sum = days.Items[market]
	}
	m := s.spec(market)
	recentEnough := p.height - min(p.height, s.genesis.Rules.Blocks(maxTrailingBlocks))
	return day{
		PrevDayPx: px(m, cmp.Or(sum.Open, p.state.Price(market))), DayNtlVlm: dollars(sum.Value), DayBaseVlm: sz(m, sum.Volume),
		Partial: err != nil || checkCovered(days, recentEnough) != nil,
	}
}

func (s *presenter) fundingHistory(ctx context.Context, r request) (any, error) {
	rates, err := inSpan(ctx, s.History.FundingRates, r.market, r)
	return each(rates, func(f *history.FundingRate) object {
		return object{
			"coin": s.coin(f.Market), "fundingRate": withPoint(f.ExactRate()),
			"premium": ratio(f.Premium), "time": millis(f.Time),
		}
	}), err
}

func (s *describer) describeFunding(f *history.FundingPayment) object {
	return object{
		"type": "funding", "coin": s.coin(f.Market), "usdc": dollars(f.Amount),
		"szi":         sz(s.spec(f.Market), f.Position),
		"fundingRate": withPoint(f.ExactRate()), "nSamples": nil, "time": millis(f.Time),
	}
}

func (s *presenter) userFunding(ctx context.Context, r request) (any, error) {
	payments, err := inSpan(ctx, s.History.FundingPayments, r.user, r)
	return each(payments, func(f *history.FundingPayment) object { return ledgerEntry(f.Place, s.describeFunding(f)) }), err
}

func (s *presenter) ledgerUpdates(ctx context.Context, r request) (any, error) {
	transfers, err := inSpan(ctx, s.payments(), r.user, r)
	return each(transfers, describeTransfer), err
}

// isPayment is false of the issue of shares for a deposit that has waited, which Hyperliquid's clients would take for a second deposit.
func isPayment(t *history.Transfer) bool { return !t.IssuesShares() }

func (s *presenter) payments() source[unit.Address, history.Transfer] {
	return only(s.History.Transfers, isPayment)
}

func describeTransfer(t *history.Transfer) object {
	switch t.Kind {
	case envelope.Deposit:
		return ledgerEntry(t.Place, object{"type": "deposit", "usdc": dollars(t.Amount)})
	case envelope.Withdraw:
		return ledgerEntry(t.Place, object{
			"type": "withdraw", "usdc": dollars(t.Amount), "fee": "0.0", "nonce": t.Number, "destination": t.Destination,
		})
	}
	if t.Kind.NeedsProtocol4() {
		return ledgerEntry(t.Place, describeVaultMovement(&t.Transfer))
	}
	if isSubaccountTransfer(&t.Transfer) {
		return ledgerEntry(t.Place, object{
			"type": "subAccountTransfer", "usdc": dollars(t.Amount), "user": t.From, "destination": t.To,
		})
	}
	return ledgerEntry(t.Place, object{
		"type": "internalTransfer", "usdc": dollars(t.Amount), "fee": "0.0", "user": t.From, "destination": t.To,
	})
}

func ledgerEntry(at history.Place, delta object) object {
	return object{"time": millis(at.Time), "hash": place(at.Height, uint64(at.Sequence)), "delta": delta}
}
