package hlapi

import (
	"cmp"

	"github.com/halyard-exchange/halyard/internal/core/ledger"
	"github.com/halyard-exchange/halyard/internal/core/wide"
	"github.com/halyard-exchange/halyard/protocol/genesis"
	"github.com/halyard-exchange/halyard/protocol/unit"
)

type clearinghouse struct {
	Margin           summary         `json:"marginSummary"`
	CrossMargin      summary         `json:"crossMarginSummary"`
	CrossMaintenance dollars         `json:"crossMaintenanceMarginUsed"`
	Withdrawable     dollars         `json:"withdrawable"`
	Positions        []assetPosition `json:"assetPositions"`
	Time             int64           `json:"time"`
	Height           unit.Height     `json:"height"`
}

type summary struct {
	AccountValue dollars `json:"accountValue"`
	Notional     dollars `json:"totalNtlPos"`
	RawUSD       dollars `json:"totalRawUsd"` // the value without the positions, as if they had been paid for in full
	MarginUsed   dollars `json:"totalMarginUsed"`
}

// summaryOf is that of a pool or an account before its positions are added.
func summaryOf(equity unit.Micros) summary {
	return summary{AccountValue: dollars(equity), RawUSD: dollars(equity)}
}

func (s *summary) add(signedValue, marginUsed dollars) {
	s.Notional += abs(signedValue)
	s.RawUSD -= signedValue
	s.MarginUsed += marginUsed
}

type assetPosition struct {
	Type     string   `json:"type"`
	Position position `json:"position"`
}

type position struct {
	Coin           string     `json:"coin"`
	Szi            string     `json:"szi"`
	Leverage       leverage   `json:"leverage"`
	EntryPx        string     `json:"entryPx"`
	Value          dollars    `json:"positionValue"`
	UnrealizedPnl  dollars    `json:"unrealizedPnl"`
	ReturnOnEquity ratio      `json:"returnOnEquity"`
	LiquidationPx  *string    `json:"liquidationPx"`
	MarginUsed     dollars    `json:"marginUsed"`
	MaxLeverage    int64      `json:"maxLeverage"`
	CumFunding     cumFunding `json:"cumFunding"`
	// PartialFunding is Halyard's own. It says that this node has missed a payment, so that allTime counts only from
	// when the account was last emptied. To leave allTime out would keep a bot with strict types from connecting.
	PartialFunding bool `json:"partialFunding,omitempty"`
}

// cumFunding is positive for what has been paid.
type cumFunding struct {
	AllTime     dollars `json:"allTime"`
	SinceOpen   dollars `json:"sinceOpen"`
	SinceChange dollars `json:"sinceChange"`
}

type leverage struct {
	Type   string   `json:"type"`
	Value  int64    `json:"value"`
	RawUSD *dollars `json:"rawUsd,omitempty"`
}

func leverageOf(m *genesis.Market, v *ledger.PositionView) leverage {
	l := leverage{Type: "cross", Value: cmp.Or(int64(v.Leverage), m.MaxLeverage())}
	if v.Isolated {
		l.Type, l.RawUSD = "isolated", new(dollars(v.Margin-v.FundingOwed-v.Cost))
	}
	return l
}

// clearinghouse shows an account that does not exist as an empty one, as the clients expect.
func (s *presenter) clearinghouse(p present, user unit.Address) *clearinghouse {
	view, _ := p.state.View(user)
	c := &clearinghouse{
		Margin: summaryOf(view.Equity), CrossMargin: summaryOf(view.CrossEquity),
		CrossMaintenance: dollars(view.MaintenanceMargin), Withdrawable: dollars(view.MayWithdraw),
		Positions: []assetPosition{}, Time: millis(p.time), Height: p.height,
	}
	funding, fundingIsWhole := s.History.FundingOfAllTime(user, p.state)
	for i := range view.Positions {
		v := &view.Positions[i]
		if v.Size == 0 {
			continue
		}
		described := s.describePosition(v)
		if fundingIsWhole {
			described.CumFunding.AllTime = dollars(funding[v.Market])
		} else {
			described.PartialFunding = true
		}
		c.Positions = append(c.Positions, assetPosition{"oneWay", described})
		value := dollars(v.Cost + v.Unrealised)
		c.Margin.add(value, described.MarginUsed)
		if !v.Isolated {
			c.CrossMargin.add(value, described.MarginUsed)
		}
	}
	return c
}

func (s *describer) describePosition(v *ledger.PositionView) position {
	m := s.spec(v.Market)
	p := position{
		Coin: s.coin(v.Market), Szi: sz(m, v.Size), Leverage: leverageOf(m, v), MaxLeverage: m.MaxLeverage(),
		EntryPx: averagePrice(m, wide.Of(v.Cost).Abs(), abs(v.Size)),
		Value:   dollars(abs(v.Cost + v.Unrealised)), UnrealizedPnl: dollars(v.Unrealised),
		MarginUsed: dollars(v.InitialMargin),
		CumFunding: cumFunding{dollars(v.FundingAllTime), dollars(v.FundingSinceOpen), dollars(v.FundingOwed)},
	}
	cost := wide.Of(max(1, abs(v.Cost)))
	p.ReturnOnEquity = ratio(wide.Floor(wide.Of(v.Unrealised), wide.Of(p.Leverage.Value*unit.Million), cost).Micros())
	if v.Isolated {
		p.MarginUsed = dollars(v.Margin + v.Unrealised - v.FundingOwed)
	}
	if v.LiquidationPrice != 0 {
		p.LiquidationPx = new(px(m, v.LiquidationPrice))
	}
	return p
}

// activeAssetData gives an account's leverage in a market, with or without a
// position, and what it could buy and sell there at the index. availableToTrade is
// the value of that over the leverage, so that a client which multiplies gets the same size.
func (s *presenter) activeAssetData(p present, user unit.Address, market unit.Market) object {
	view, _ := p.state.View(user)
	m, index, v := s.spec(market), p.state.Price(market), ledger.PositionView{}
	for _, held := range view.Positions {
		if held.Market == market {
			v = held
		}
	}
	l := leverageOf(m, &v)
	var available [2]dollars
	var sizes [2]string
	for _, side := range []unit.Side{unit.Buy, unit.Sell} {
		size := p.state.LargestOrder(user, market, side)
		sizes[side] = sz(m, size)
		available[side] = dollars(wide.Floor(valueOf(m, index, size), wide.Of[int64](1), wide.Of(l.Value)).Micros())
	}
	return object{
		"user": user, "coin": s.coin(market), "leverage": l,
		"maxTradeSzs": sizes, "availableToTrade": available, "markPx": px(m, index),
	}
}

// extraAgents lists the API wallets that may trade.
func extraAgents(p present, user unit.Address) []object {
	view, _ := p.state.View(user)
	agents := []object{}
	for _, key := range view.Keys {
		agents = append(agents, object{
			"address": key.Address, "name": key.Name, "validUntil": millis(key.Until), "slot": p.state.SlotOf(key.Address, user),
		})
	}
	return agents
}

func userRole(p present, user unit.Address) object {
	answer := roleOf(p, user)
	if holder, isHeld := p.state.HolderOf(user); isHeld && answer["role"] != "agent" {
		answer["heldBy"] = holder // No role says that payments to it are refused.
	}
	return answer
}

func roleOf(p present, user unit.Address) object {
	if p.state.IsVault(user) {
		return object{"role": "vault"}
	}
	if view, ok := p.state.View(user); ok && view.Owner != (unit.Address{}) {
		return object{"role": "subAccount", "data": object{"master": view.Owner}}
	} else if ok {
		return object{"role": "user"}
	}
	// A wallet stays bound to its account after it has been removed or has expired, so the binding alone proves nothing.
	if account, ok := p.state.AccountOf(user); ok && hasKey(p, account, user) {
		return object{"role": "agent", "data": object{"user": account}}
	}
	return object{"role": "missing"}
}

// hasKey reports whether a key may now trade for the account.
func hasKey(p present, account, key unit.Address) bool {
	view, _ := p.state.View(account)
	for _, granted := range view.Keys {
		if granted.Address == key {
			return true
		}
	}
	return false
}
