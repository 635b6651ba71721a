package hlapi

import (
	"context"
	"encoding/json"
	"slices"
	"strings"
	"time"

	"github.com/halyard-exchange/halyard/internal/store/history"
	"github.com/halyard-exchange/halyard/protocol/block"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// A channel is one type of subscription. It shows either a state or events.
type channel struct {
	name  string // on its messages
	takes arguments

	// A state is sent on subscribing, then once in each span of pace, and
	// whenever the topic's user has a fill.
	state func(*presenter, present, topic) (any, error)
	pace  unit.Time
	// gist, if any, gives the part of a state whose change has it sent in any block. With no pace, nothing else has it sent.
	gist func(*presenter, present, topic) []block.Level
	// onlyNewest says that a socket which has fallen behind is sent only the newest of the states that wait for it.
	onlyNewest bool

	// events gives a message for each thing that a block did. An error ends the
	// subscribers' sockets. backlog, if any, gives those before the subscription.
	events  func(*presenter, *happenings, topic) ([]any, error)
	backlog func(*presenter, context.Context, topic, unit.Height) (any, error)
	// checkHistory, if any, refuses a subscription whose events would fail for a gap.
	checkHistory func(*presenter, context.Context, present, topic) error

	// tellsOfEnds says that a client may keep a list of open orders from these events.
	tellsOfEnds bool
}

const halfSecond = unit.Second / 2

var channels = map[string]*channel{
	"l2Book": {name: "l2Book", takes: aCoin | aRounding, pace: halfSecond, gist: (*presenter).shownBook, onlyNewest: true, state: func(s *presenter, p present, t topic) (any, error) {
		return s.l2Book(p, t)
	}},
	"l2": {name: "l2", takes: aCoin | aRounding, pace: halfSecond, gist: (*presenter).shownBook, onlyNewest: true, state: func(s *presenter, p present, t topic) (any, error) {
		book, err := s.l2Book(p, t)
		return object{"s": book}, err // always a snapshot, since a state that has grown old is skipped
	}},
	"bbo": {name: "bbo", takes: aCoin, gist: (*presenter).bestLevels, state: (*presenter).bbo},
	"allMids": {name: "allMids", pace: halfSecond, state: func(s *presenter, p present, t topic) (any, error) {
		mids, err := s.allMids(p, t)
		return object{"mids": mids}, err
	}},
	"activeAssetCtx": {name: "activeAssetCtx", takes: aCoin, pace: unit.Second, state: func(s *presenter, p present, t topic) (any, error) {
		c, err := s.assetContext(p, t.market)
		return object{"coin": s.coin(t.market), "ctx": c}, err
	}},
	"activeAssetData": {name: "activeAssetData", takes: aCoin | aUser, pace: 2 * unit.Second, state: func(s *presenter, p present, t topic) (any, error) {
		return s.activeAssetData(p, t.user, t.market), nil
	}},
	"clearinghouseState": {name: "clearinghouseState", takes: aUser, pace: 2 * unit.Second, state: func(s *presenter, p present, t topic) (any, error) {
		return object{"user": t.user, "dex": "", "clearinghouseState": s.clearinghouse(p, t.user)}, nil
	}},
	"allDexsClearinghouseState": {name: "allDexsClearinghouseState", takes: aUser, pace: 2 * unit.Second, state: func(s *presenter, p present, t topic) (any, error) {
		return object{"user": t.user, "clearinghouseStates": inTheOnlyDex(s.clearinghouse(p, t.user))}, nil
	}},
	"assetCtxs": {name: "assetCtxs", pace: 2 * unit.Second, state: func(s *presenter, p present, _ topic) (any, error) {
		contexts, err := s.assetContexts(p)
		return object{"dex": "", "ctxs": contexts}, err
	}},
	"fastAssetCtxs": {name: "fastAssetCtxs", pace: halfSecond, state: func(s *presenter, p present, t topic) (any, error) {
		return s.fastAssetContexts(p, t)
	}},
	"allDexsAssetCtxs": {name: "allDexsAssetCtxs", pace: 2 * unit.Second, state: func(s *presenter, p present, _ topic) (any, error) {
		contexts, err := s.assetContexts(p)
		return object{"ctxs": inTheOnlyDex(contexts)}, err
	}},
	"pac": {name: "pac", pace: 2 * unit.Second, state: func(s *presenter, p present, t topic) (any, error) {
		contexts, err := s.assetContexts(p)
		if err != nil {
			return nil, err
		}
		return remember(p.memo, t, func() (json.RawMessage, error) { return encodeDeflated(inTheOnlyDex(contexts)) })
	}},
	"spotState": {name: "spotState", takes: aUser, pace: minute, state: func(_ *presenter, _ present, t topic) (any, error) {
		return object{"user": t.user, "spotState": json.RawMessage(spotState)}, nil
	}},
	"openOrders": {name: "openOrders", takes: aUser, pace: 2 * unit.Second, state: func(s *presenter, _ present, t topic) (any, error) {
		open, err := s.open(t.user)
		return object{"user": t.user, "dex": "", "orders": each(open, s.describeOpen)}, err
	}},
	"webData2": {name: "webData2", takes: aUser, pace: 2 * unit.Second, state: (*presenter).webData2},
	"webData3": {name: "webData3", takes: aUser, pace: 2 * unit.Second, state: (*presenter).webData3},

	l4Book: {name: l4Book, takes: aCoin}, // its messages come from an orderRelay

	"trades":       {name: "trades", takes: aCoin, events: (*presenter).tradeEvents, backlog: (*presenter).tradeBacklog},
	"candle":       {name: "candle", takes: aCoin | anInterval, events: (*presenter).candleEvents, checkHistory: (*presenter).checkCandle},
	"orderUpdates": {name: "orderUpdates", takes: aUser, events: (*presenter).orderEvents, tellsOfEnds: true},
	"userFills":    {name: "userFills", takes: aUser | anAggregation, events: (*presenter).fillEvents, backlog: (*presenter).fillBacklog},
	"userEvents":   {name: "user", takes: aUser, events: (*presenter).userEvents},

	"twapStates": {name: "twapStates", takes: aUser, pace: 2 * unit.Second, state: (*presenter).showTWAPStates},
	"userTwapHistory": {
		name: "userTwapHistory", takes: aUser, events: (*presenter).twapHistoryEvents, backlog: (*presenter).twapHistoryBacklog, tellsOfEnds: true,
	},
	"userTwapSliceFills": {
		name: "userTwapSliceFills", takes: aUser, events: (*presenter).sliceFillEvents, backlog: (*presenter).sliceFillBacklog,
	},

	"notification": {name: "notification", takes: aUser, events: (*presenter).notices},
	"userFundings": {name: "userFundings", takes: aUser, events: (*presenter).fundingEvents, backlog: (*presenter).fundingBacklog},
	"userHistoricalOrders": {
		name: "userHistoricalOrders", takes: aUser, events: (*presenter).orderHistoryEvents, backlog: (*presenter).orderHistoryBacklog, tellsOfEnds: true,
	},
	"userNonFundingLedgerUpdates": {
		name: "userNonFundingLedgerUpdates", takes: aUser, events: (*presenter).transferEvents, backlog: (*presenter).transferBacklog,
	},
}

// inTheOnlyDex is a list by exchange. Hyperliquid hosts several, and calls its own "".
func inTheOnlyDex(value any) [][2]any { return [][2]any{{"", value}} }

// withoutBraces keeps a client's words from hiding the subscription that an error quotes.
var withoutBraces = strings.NewReplacer("{", "(", "}", ")")

func (s *describer) parseTopic(subscription json.RawMessage) (topic, error) {
	var q query
	if err := decode(subscription, &q); err != nil {
		return topic{}, err
	}
	switch q.Type {
	case "user": // as Hummingbot calls it
		q.Type = "userEvents"
	case "l2":
		q.Coin, q.SigFigs, q.Mantissa = q.C, q.S, q.M
	}
	c, ok := channels[q.Type]
	if !ok {
		return topic{}, unserved("subscriptions", q.Type)
	}
	return s.topicOf(&q, c.takes)
}

type bbo struct {
	Coin string    `json:"coin"`
	Time int64     `json:"time"`
	Best [2]*level `json:"bbo"`
}

func (s *presenter) bbo(p present, t topic) (any, error) {
	d, err := s.depth(p, t.market, shownLevels)
	if err != nil {
		return nil, err
	}
	return &bbo{s.coin(t.market), millis(d.time), d.best(s.spec(t.market))}, nil
}

// happenings is one block, ready for the channels of events.
type happenings struct {
	ctx       context.Context // ends when the block is too old to be news
	block     *history.Block
	updates   *history.Updates
	trades    map[unit.Market][]history.Trade
	transfers map[unit.Address][]history.Transfer

	spentOnTWAPs time.Duration // see newTWAPEvents
}

func (s *presenter) happeningsOf(ctx context.Context, height unit.Height) (h *happenings, err error) {
	h = &happenings{ctx: ctx, trades: map[unit.Market][]history.Trade{}, transfers: map[unit.Address][]history.Transfer{}}
	if h.block, err = s.History.Block(ctx, height); err != nil {
		return nil, err
	}
	if !h.block.Detailed() { // its payments are not known
		return nil, errFeedBroken
	}
	for _, t := range h.block.Trades() {
		h.trades[t.Market] = append(h.trades[t.Market], t)
	}
	for _, t := range h.block.Transfers() {
		if !isPayment(&t) {
			continue
		}
		h.transfers[t.From] = append(h.transfers[t.From], t)
		h.transfers[t.To] = append(h.transfers[t.To], t)
	}
	delete(h.transfers, unit.Address{}) // the other end of deposits and withdrawals
	h.updates, err = s.History.Updates(ctx, height)
	return h, err
}

// maxItems is how many trades, fills or orders go in one message.
const maxItems = 1000

// A laterMessage is made only as it is encoded, so that a large block is never all in memory as descriptions.
type laterMessage func() any

// inMessages cuts items into messages, which describe them.
func inMessages[T, D any](items []T, describe func(*T) D, wrap func([]D) any) (messages []any) {
	for items := range slices.Chunk(items, maxItems) {
		messages = append(messages, laterMessage(func() any { return wrap(each(items, describe)) }))
	}
	return messages
}

func bare[D any](items []D) any { return items }

func (s *presenter) tradeEvents(h *happenings, t topic) ([]any, error) {
	return inMessages(h.trades[t.market], s.describeTrade, bare), nil
}

func (s *presenter) fillEvents(h *happenings, t topic) ([]any, error) {
	return inMessages(groupFills(h.block.Fills(t.user), t.aggregate), s.describeGroup, under[fill]("fills", t)), nil
}

func (s *presenter) userEvents(h *happenings, t topic) ([]any, error) {
	messages := inMessages(h.block.Fills(t.user), s.describeFill, func(fills []fill) any { return object{"fills": fills} })
	for _, p := range h.block.FundingPayments(t.user) {
		messages = append(messages, object{"funding": s.describeFunding(&p)})
	}
	var ended []object
	for _, o := range withTerms(h.updates.Orders(t.user)) {
		if wasEndedByRule(&o) {
			ended = append(ended, object{"coin": s.coin(o.Market), "oid": o.ID})
		}
	}
	for some := range slices.Chunk(ended, maxItems) {
		messages = append(messages, object{"nonUserCancel": some})
	}
	return messages, nil
}

// orderEvents fails at a reset of the book, which ends every order without a word.
func (s *presenter) orderEvents(h *happenings, t topic) ([]any, error) {
	if h.updates.Reset {
		return nil, errFeedBroken
	}
	return inMessages(withTerms(h.updates.Orders(t.user)), s.describeBriefUpdate, bare), nil
}

// candleEvents sends the candle that the block's trades fell in. Each replaces
// the last, so while the history trails it sends none. It fails if the history has a gap in the candle.
func (s *presenter) candleEvents(h *happenings, t topic) ([]any, error) {
	if indexed, _ := s.History.Height(); len(h.trades[t.market]) == 0 || indexed+s.genesis.Rules.Blocks(maxTrailingBlocks) < h.block.Height {
		return nil, nil
	}
	list, err := s.History.Candles(h.ctx, t.market, intervals[t.interval], history.Page{From: h.block.Time, To: h.block.Time})
	if err != nil || list.Height < h.block.Height {
		return nil, nil
	}
	if err := checkCovered(list, h.block.Height); err != nil {
		return nil, err
	}
	return each(list.Items, func(c *history.Candle) any { return s.describeCandle(t, c) }), nil
}

// checkCandle fails if the history has a gap in the present candle. It may trail.
func (s *presenter) checkCandle(ctx context.Context, p present, t topic) error {
	now := p.state.Time()
	list, err := s.History.Candles(ctx, t.market, intervals[t.interval], history.Page{From: now, To: now})
	if err != nil {
		return err
	}
	return checkCovered(list, list.Height)
}

const (
	maxTrailingBlocks = 2
	backlogItems      = 100
)

func (s *presenter) tradeBacklog(ctx context.Context, t topic, upTo unit.Height) (any, error) {
	trades, err := backlogOf(ctx, s.History.Trades, t.market, upTo)
	if len(trades) == 0 {
		return nil, err
	}
	return each(trades, s.describeTrade), err
}

func (s *presenter) fillBacklog(ctx context.Context, t topic, upTo unit.Height) (any, error) {
	fills, err := backlogOf(ctx, s.fillGroups(t.aggregate), t.user, upTo)
	return snapshot("fills", t, each(fills, s.describeGroup)), err
}
