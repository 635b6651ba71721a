package hlapi

import (
	"bytes"
	"compress/flate"
	"context"
	"encoding/json"
	"errors"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/refusal"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

// terms are those in force.
func (s *describer) terms() *genesis.Genesis {
	state, _ := s.ledger()
	return state.Terms()
}

func (s *describer) spec(m unit.Market) *genesis.Market {
	state, _ := s.ledger()
	return state.Spec(m)
}

func (s *describer) coin(m unit.Market) string { return s.spec(m).Name }

// A listing is what follows from one edition of the terms.
type listing struct {
	terms   *genesis.Genesis
	meta    json.RawMessage
	markets map[string]unit.Market // by coin
}

func (s *describer) listingOf(terms *genesis.Genesis) *listing {
	if last := s.listing.Load(); last != nil && last.terms == terms {
		return last
	}
	l := &listing{terms: terms, meta: encode(meta(terms)), markets: map[string]unit.Market{}}
	for i := range terms.Markets {
		l.markets[terms.Markets[i].Name] = unit.Market(i)
	}
	s.listing.Store(l)
	return l
}

func (s *describer) encodedMeta() json.RawMessage { return s.listingOf(s.terms()).meta }

// firstTieredTable is the lowest id of a margin table with tiers. Clients take an id
// below 50 to mean one tier with that leverage.
const firstTieredTable = 1000

// meta lists the markets; an asset's id is its index. So one that is settled stays in the list, as on Hyperliquid.
func meta(terms *genesis.Genesis) object {
	var universe []object
	var tables [][2]any
	listed := map[int64]bool{}
	for i := range terms.Markets {
		m := &terms.Markets[i]
		table := marginTableID(m, i)
		asset := object{"name": m.Name, "szDecimals": hyperliquid.SizeDecimals(m), "maxLeverage": m.MaxLeverage(), "marginTableId": table}
		if m.IsSettled() {
			asset["isDelisted"] = true
		}
		universe = append(universe, asset)
		if !listed[table] {
			listed[table] = true
			tables = append(tables, [2]any{table, marginTableOf(m)})
		}
	}
	return object{"universe": universe, "marginTables": tables, "collateralToken": 0}
}

func marginTableID(m *genesis.Market, asset int) int64 {
	if len(m.Tiers) > 0 {
		return firstTieredTable + int64(asset)
	}
	return m.MaxLeverage()
}

func (s *presenter) marginTable(_ context.Context, r request) (any, error) {
	markets := s.terms().Markets
	for i := range markets {
		if marginTableID(&markets[i], i) == r.ID {
			return marginTableOf(&markets[i]), nil
		}
	}
	return nil, refusal.Errorf(refusal.BadRequest, "there is no margin table %d: meta gives each market's marginTableId", r.ID)
}

// marginTableOf gives each tier's leverage. Here that binds only the part of a position
// within the tier, so a client that applies it to the whole errs on the safe side.
func marginTableOf(m *genesis.Market) object {
	tiers := []object{{"lowerBound": "0.0", "maxLeverage": m.MaxLeverage()}}
	for _, t := range m.Tiers {
		tiers = append(tiers, object{"lowerBound": dollars(t.Above), "maxLeverage": int64(unit.Million / t.InitialMargin)})
	}
	return object{"description": "", "marginTiers": tiers}
}

// assetContext is a market's prices. Positions are valued at the index, so that is the mark too.
type assetContext struct {
	MarkPx       string   `json:"markPx"`
	OraclePx     string   `json:"oraclePx"`
	MidPx        *string  `json:"midPx"`
	ImpactPxs    []string `json:"impactPxs"` // the best bid and ask, which is what ccxt takes them for
	Funding      ratio    `json:"funding"`
	Premium      ratio    `json:"premium"`
	OpenInterest string   `json:"openInterest"`
	day
}

func (s *presenter) assetContext(p present, market unit.Market) (*assetContext, error) {
	d, err := s.depth(p, market, shownLevels)
	if err != nil {
		return nil, err
	}
	return remember(p.memo, topic{kind: "assetContext", market: market}, func() (*assetContext, error) {
		m, view := s.spec(market), p.state.Market(market)
		c := &assetContext{
			MarkPx: px(m, view.Price), OraclePx: px(m, view.Price), MidPx: d.mid(m),
			Funding: ratio(view.FundingRate), Premium: ratio(view.Premium),
			OpenInterest: sz(m, view.OpenInterest), day: s.day(p, market),
		}
		if c.MidPx != nil {
			c.ImpactPxs = []string{px(m, d.bids[0].Price), px(m, d.asks[0].Price)}
		}
		return c, nil
	})
}

// assetContexts lists every market's.
func (s *presenter) assetContexts(p present) (json.RawMessage, error) {
	if err := s.checkBook(); err != nil {
		return nil, err
	}
	return remember(p.memo, topic{kind: "assetContexts"}, func() (_ json.RawMessage, err error) {
		contexts := make([]*assetContext, len(p.state.Terms().Markets))
		for i := range contexts {
			if contexts[i], err = s.assetContext(p, unit.Market(i)); err != nil {
				return nil, err
			}
		}
		return encode(contexts), nil
	})
}

// fastAssetContexts gives every coin's mark and mid, as JSON that is compressed with DEFLATE and then written in base64.
func (s *presenter) fastAssetContexts(p present, t topic) (json.RawMessage, error) {
	if err := s.checkBook(); err != nil {
		return nil, err
	}
	return remember(p.memo, t, func() (json.RawMessage, error) {
		prices := object{}
		for coin, market := range s.listingOf(p.state.Terms()).markets {
			d, err := s.depth(p, market, shownLevels)
			if err != nil {
				return nil, err
			}
			m := s.spec(market)
			prices[coin] = object{"markPx": px(m, p.state.Price(market)), "midPx": d.mid(m)}
		}
		return encodeDeflated(prices)
	})
}

// encodeDeflated gives a value's JSON compressed, as a string in base 64.
func encodeDeflated(value any) (json.RawMessage, error) {
	compressed, err := deflate(encode(value))
	return encode(compressed), err
}

func deflate(text []byte) ([]byte, error) {
	var compressed bytes.Buffer
	w, err := flate.NewWriter(&compressed, flate.BestSpeed)
	if err != nil {
		return nil, err
	}
	_, err = w.Write(text)
	err = errors.Join(err, w.Close())
	return compressed.Bytes(), err
}

func (s *presenter) metaAndAssetContexts(p present, _ topic) (json.RawMessage, error) {
	contexts, err := s.assetContexts(p)
	if err != nil {
		return nil, err
	}
	return remember(p.memo, topic{kind: "metaAndAssetCtxs"}, func() (json.RawMessage, error) {
		return encode([]any{s.listingOf(p.state.Terms()).meta, contexts}), nil
	})
}

// predictedFundings gives each market's next payment, under the name that the clients know for the venue's own.
func (s *presenter) predictedFundings(p present, t topic) (json.RawMessage, error) {
	return remember(p.memo, t, func() (json.RawMessage, error) {
		var markets [][2]any
		for i := range p.state.Terms().Markets {
			view := p.state.Market(unit.Market(i))
			next := object{"fundingRate": ratio(view.FundingRate), "nextFundingTime": millis(view.NextFunding)}
			if interval := s.genesis.Rules.FundingInterval; interval%hour == 0 {
				next["fundingIntervalHours"] = int64(interval / hour)
			}
			markets = append(markets, [2]any{s.coin(unit.Market(i)), [][2]any{{"HlPerp", next}}})
		}
		return encode(markets), nil
	})
}

func (s *presenter) atOpenInterestCap(p present) []string {
	coins := []string{}
	for i := range p.state.Terms().Markets {
		if p.state.Market(unit.Market(i)).AtCap {
			coins = append(coins, s.coin(unit.Market(i)))
		}
	}
	return coins
}

// allMids gives the index for a market that lacks a bid or an ask.
func (s *presenter) allMids(p present, _ topic) (json.RawMessage, error) {
	if err := s.checkBook(); err != nil {
		return nil, err
	}
	return remember(p.memo, topic{kind: "allMids"}, func() (json.RawMessage, error) {
		mids := map[string]string{}
		for coin, market := range s.listingOf(p.state.Terms()).markets {
			d, err := s.depth(p, market, shownLevels)
			if err != nil {
				return nil, err
			}
			m := s.spec(market)
			if mid := d.mid(m); mid != nil {
				mids[coin] = *mid
			} else {
				mids[coin] = px(m, p.state.Price(market))
			}
		}
		return encode(mids), nil
	})
}
