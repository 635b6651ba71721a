package hlapi

import (
	"encoding/json"

	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/hyperliquid"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

func (s *Server) coin(m unit.Market) string { return s.genesis.Markets[m].Name }

// firstTieredTable is the lowest id of a margin table with tiers. Clients take an id
// below 50 to mean one tier with that leverage.
const firstTieredTable = 1000

// meta lists the markets; an asset's id is its index.
func (s *Server) meta() object {
	var universe []object
	var tables [][2]any
	listed := map[int64]bool{}
	for i := range s.genesis.Markets {
		m := &s.genesis.Markets[i]
		table := m.MaxLeverage()
		if len(m.Tiers) > 0 {
			table = firstTieredTable + int64(i)
		}
		universe = append(universe, object{
			"name": s.coin(unit.Market(i)), "szDecimals": hyperliquid.SizeDecimals(m),
			"maxLeverage": m.MaxLeverage(), "marginTableId": table,
		})
		if !listed[table] {
			listed[table] = true
			tables = append(tables, [2]any{table, object{"description": "", "marginTiers": marginTiers(m)}})
		}
	}
	return object{"universe": universe, "marginTables": tables, "collateralToken": 0}
}

// marginTiers gives each tier's leverage. Here that binds only the part of a position
// within the tier, so a client that applies it to the whole errs on the safe side.
func marginTiers(m *genesis.Market) []object {
	tiers := []object{{"lowerBound": "0.0", "maxLeverage": m.MaxLeverage()}}
	for _, t := range m.Tiers {
		tiers = append(tiers, object{"lowerBound": dollars(t.Above), "maxLeverage": int64(unit.Million / t.InitialMargin)})
	}
	return tiers
}

// There is no spot trading, but the clients do not start without a list of
// tokens, and one of them not without a pair. Nothing trades under its id.
const (
	spotMeta = `{"tokens":[{"name":"USDC","index":0,"szDecimals":6,"weiDecimals":6,"tokenId":"0x00000000000000000000000000000000",` +
		`"isCanonical":true,"evmContract":null,"fullName":null}],"universe":[{"name":"@0","tokens":[0,0],"index":0,"isCanonical":false}]}`
	spotContexts = `[{"coin":"@0","markPx":"1.0","midPx":"1.0","prevDayPx":"1.0","dayNtlVlm":"0.0","dayBaseVlm":"0.0"}]`
)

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

func (s *Server) assetContext(p present, market unit.Market) (*assetContext, error) {
	d, err := s.depth(p, market, shownLevels)
	if err != nil {
		return nil, err
	}
	return remember(p.memo, topic{kind: "assetContext", market: market}, func() (*assetContext, error) {
		m, view := &s.genesis.Markets[market], p.state.Market(market)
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

func (s *Server) metaAndAssetContexts(p present, _ topic) (json.RawMessage, error) {
	if err := s.checkBook(); err != nil {
		return nil, err
	}
	return remember(p.memo, topic{kind: "metaAndAssetCtxs"}, func() (_ json.RawMessage, err error) {
		contexts := make([]*assetContext, len(s.genesis.Markets))
		for i := range contexts {
			if contexts[i], err = s.assetContext(p, unit.Market(i)); err != nil {
				return nil, err
			}
		}
		return encode([]any{s.encodedMeta(), contexts}), nil
	})
}

// allMids gives the index for a market that lacks a bid or an ask.
func (s *Server) allMids(p present, _ topic) (json.RawMessage, error) {
	if err := s.checkBook(); err != nil {
		return nil, err
	}
	return remember(p.memo, topic{kind: "allMids"}, func() (json.RawMessage, error) {
		mids := make(map[string]string, len(s.markets))
		for coin, market := range s.markets {
			d, err := s.depth(p, market, shownLevels)
			if err != nil {
				return nil, err
			}
			m := &s.genesis.Markets[market]
			if mid := d.mid(m); mid != nil {
				mids[coin] = *mid
			} else {
				mids[coin] = px(m, p.state.Price(market))
			}
		}
		return encode(mids), nil
	})
}
